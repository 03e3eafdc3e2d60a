package floodlight_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

func small(cfg *floodlight.Config) { cfg.MaxBytes = 128e3 }

func behind(by time.Duration) meshtest.Option {
	return func(cfg *floodlight.Config) { cfg.Clock = func() time.Time { return time.Now().Add(-by) } }
}

// outlive has the node named phone give up and forget all that it has had so far.
func outlive(t *testing.T, mesh *meshtest.Mesh) {
	busy := must(mesh.Add("busy"))
	mesh.Connect("busy", "phone")
	time.Sleep(5 * time.Second)
	hoard(t, busy, 10_000)
	time.Sleep(time.Minute)
	wantError(t, mesh.Stop("busy"), nil)
}

// drain takes all that the inbox has, and counts what it says that it has left out.
func drain(t *testing.T, node *floodlight.Node, receipt *floodlight.Receipt) (ids []floodlight.ID, leftOut int) {
	for {
		batch := must(node.Poll(t.Context(), *receipt, 0))
		if *receipt = batch.Receipt; len(batch.Messages)+batch.GivenUp == 0 {
			return ids, leftOut
		}
		for _, m := range batch.Messages {
			ids = append(ids, m.ID)
		}
		leftOut += batch.GivenUp
	}
}

// A folder of an earlier release has no list of senders either.
func TestSlowClockIsShownWithoutTheListOfSenders(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		var receipt floodlight.Receipt
		must(mesh.Add("phone", small))
		outlive(t, mesh)
		wantError(t, errors.Join(mesh.Stop("phone"), os.Remove(filepath.Join(mesh.Dir("phone"), "senders"))), nil)
		phone, slow, right := must(mesh.Restart("phone")), must(mesh.Add("slow", behind(time.Hour))), must(mesh.Add("right"))
		drain(t, phone, &receipt)
		mesh.Connect("slow", "phone", "right")
		time.Sleep(10 * time.Second)
		doubtful, sure := send(t, slow, "Two on the roof", 3), send(t, right, "In the attic", 1)
		eventually(t, "all the calls", func() bool { return hasAll(phone, slices.Concat(doubtful, sure)...) })
		if ids, leftOut := drain(t, must(mesh.Restart("phone")), &receipt); !slices.Equal(ids, sure) || leftOut != len(doubtful) {
			t.Errorf("it handed over %d messages, and said that it left out %d", len(ids), leftOut)
		}
	})
}

// retryOnARestoredDisk sends some calls twice, from a folder that does not know of the first tries by the second.
func retryOnARestoredDisk(t *testing.T, mesh *meshtest.Mesh, count int, between func()) (caller *floodlight.Node) {
	call := func() {
		caller = must(mesh.Restart("original"))
		for i := range count {
			must(caller.Send(t.Context(), floodlight.KindSOS, []byte("Two on the roof"), strconv.Itoa(i)))
		}
		mesh.Connect("original", "phone")
		time.Sleep(30 * time.Second)
	}
	copyFolder(t, mesh, "backup")
	call()
	mesh.Cut("original", "phone")
	wantError(t, mesh.Stop("original"), nil)
	replaceDir(t, mesh.Dir("original"), mesh.Dir("backup"))
	between()
	call()
	return caller
}

func TestRetryOnARestoredDiskCountsOnce(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		phone := must(mesh.Add("phone"))
		caller := retryOnARestoredDisk(t, mesh, 1, func() {})
		if p, c := phone.Status(), caller.Status(); p.Received != 2 || p.Messages != 1 || c.Messages != 1 {
			t.Errorf("after %d tries, the nodes count %d and %d messages", p.Received, p.Messages, c.Messages)
		}
	})
}

func TestClockThatIsSetBackIsShownAndCounted(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		var receipt floodlight.Receipt
		phone := must(mesh.Add("phone", small))
		outlive(t, mesh)
		replaceDir(t, mesh.Dir("set back"), mesh.Dir("busy"))
		caller := must(mesh.Add("set back", behind(time.Hour)))
		must(mesh.Add("slow", behind(time.Hour))) // or the phone's clock alone would show the caller that its own is wrong
		mesh.Connect("slow", "set back", "phone")
		time.Sleep(time.Minute)
		drain(t, phone, &receipt)
		call := send(t, caller, "Two on the roof", 1)
		eventually(t, "the call", func() bool { return hasAll(phone, call...) })
		next := send(t, phone, "In the attic", 1) // a count comes with the next batch
		if ids, leftOut := drain(t, phone, &receipt); !slices.Equal(ids, next) || leftOut != 1 {
			t.Errorf("it handed over %d messages, and said that it left out %d", len(ids), leftOut)
		}
	})
}

func TestForgetfulPhoneCatchesUpWhateverTheClocks(t *testing.T) {
	for name, clocks := range map[string]struct{ busy, caller time.Duration }{"fast": {busy: -time.Hour}, "slow": {caller: time.Hour}} {
		t.Run(name, func(t *testing.T) {
			inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
				var receipt floodlight.Receipt
				phone, busy := must(mesh.Add("phone", small)), must(mesh.Add("busy", behind(clocks.busy)))
				caller, relay := must(mesh.Add("caller", behind(clocks.caller))), must(mesh.Add("relay"))
				mesh.Connect("busy", "phone")
				time.Sleep(5 * time.Second)
				hoard(t, busy, 10_000)
				time.Sleep(time.Minute)
				wantError(t, mesh.Stop("busy"), nil)
				mesh.Connect("caller", "relay")
				mesh.Connect("relay", "phone")
				time.Sleep(3 * time.Minute)
				drain(t, phone, &receipt)
				wantError(t, mesh.Stop("phone"), nil)
				calls := send(t, caller, "Two on the roof", 40)
				eventually(t, "the relay to have the calls", func() bool { return hasAll(relay, calls...) })
				wantError(t, mesh.Stop("caller"), nil)
				time.Sleep(time.Minute)

				phone = must(mesh.Restart("phone"))
				eventually(t, "the phone to be current", func() bool { return !phone.Status().CatchingUp })
				time.Sleep(200 * time.Millisecond) // for the sync
				if ids, _ := drain(t, phone, &receipt); !slices.Equal(ids, calls) {
					t.Errorf("it is current, and has handed over %d messages for %d calls", len(ids), len(calls))
				}
			})
		})
	}
}

// buriedCalls leaves three calls at a relay, under far more than the phone can keep. The phone is off, and has lost the first, its own.
func buriedCalls(t *testing.T, mesh *meshtest.Mesh) (calls []floodlight.ID) {
	must(mesh.Add("phone", small))
	relay, caller := must(mesh.Add("relay")), must(mesh.Add("caller"))
	wantError(t, mesh.Stop("phone"), nil)
	replaceDir(t, mesh.Dir("backup"), mesh.Dir("phone"))
	phone := must(mesh.Restart("phone"))
	mesh.Connect("phone", "relay")
	calls = send(t, phone, "Help", 1)
	eventually(t, "the relay to have its call", func() bool { return hasAll(relay, calls...) })
	wantError(t, mesh.Stop("phone"), nil)
	mesh.Connect("caller", "relay")
	calls = append(calls, send(t, caller, "Two on the roof", 2)...)
	eventually(t, "the relay to have all calls", func() bool { return hasAll(relay, calls...) })
	wantError(t, mesh.Stop("caller"), nil)
	time.Sleep(time.Minute)
	hoard(t, relay, 10_000)
	replaceDir(t, mesh.Dir("phone"), mesh.Dir("backup"))
	return calls
}

// The others' calls may come before the rest of the backlog, and then rightly make way for it.
func TestForgetfulPhoneDigsUpItsOwnCallWhileItCatchesUp(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		calls := buriedCalls(t, mesh)
		phone := must(mesh.Restart("phone"))
		if time.Sleep(5 * time.Minute); !hasAll(phone, calls[0]) {
			t.Errorf("it lacks it, and its status is %+v", phone.Status())
		}
	})
}

// It has forgotten the time of the relay's whole backlog, so nothing but a dig can bring them.
func TestForgetfulPhoneDigsUpAnOldCallAndItsOwn(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		calls := buriedCalls(t, mesh)
		wantError(t, mesh.Stop("relay"), nil)
		phone := must(mesh.Restart("phone"))
		outlive(t, mesh)
		must(mesh.Restart("relay"))
		time.Sleep(5 * time.Minute)
		for i, call := range calls {
			if !hasAll(phone, call) {
				t.Errorf("it lacks call %d, and its status is %+v", i, phone.Status())
			}
		}
	})
}
