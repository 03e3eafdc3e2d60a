package act_test

import (
	"sync"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestHerCancelLeavesALostCallThatIsAnotherEmergency(t *testing.T) {
	for way, in := range map[string]call.Intent{"practice": {Exercise: call.NewExerciseID()}, "split": {}} {
		desk, restored := newNode(t, 1), newNode(t, 9)
		before := newNode(t, 9)
		old := before.sos("ann", call.Intent{Danger: call.Life})
		next, err := restored.CallAgain(t.Context(), old, phone("ann"), in, "key")
		check(t, err)
		if desk.hear(before).hear(restored); way == "split" {
			desk.say("clerk", old, call.Split)
			restored.hear(desk)
		}
		if restored.say("ann", next.Call, call.Cancel); desk.hear(restored).group(old).State != call.StateOpen {
			t.Errorf("%s: her first call has ended", way)
		}
	}
}

func TestSigningOffTakesBackNoClose(t *testing.T) {
	n := newNode(t, 1)
	id := n.sos("ann", call.Intent{})
	n.do("", id, call.Intent{Act: call.Assign, Crew: n.signOn("boat", false)})
	n.say("boat", id, call.Close)
	if n.signOn("boat", true); n.group(id).State != call.StateClosed {
		t.Error("the call is open again")
	}
}

func TestSigningOffAfterARescueIsNotShownAsTurningBack(t *testing.T) {
	n := newNode(t, 1)
	id := n.sos("ann", call.Intent{})
	n.signOn("boat", false)
	n.say("boat", id, call.OnMyWay)
	n.say("clerk", id, call.Close)
	n.signOn("boat", true)
	for _, r := range n.group(id).Replies {
		if r.Act == call.Withdraw {
			t.Error("she is told that the crew has turned back")
		}
	}
}

// watchedDisk tells when its oldest messages are read.
type watchedDisk struct {
	slowDisk
	atOldest func()
}

func (d watchedDisk) Newest(before floodlight.Cursor, most int) (floodlight.Page, error) {
	page, err := d.disk.Newest(before, most)
	if len(page.Entries) < most {
		d.atOldest()
	}
	return page, err
}

// rebuilding has a fresh call, and an index that has yet to read the long history before that, which begins with its duplicate.
func rebuilding(t *testing.T, atOldest func()) (*node, floodlight.ID) {
	n := newNode(t, 1)
	duplicate := n.sos("bob", call.Intent{})
	n.flood(2000)
	id := n.sos("ann", call.Intent{})
	n.join(duplicate, id)
	n.start(watchedDisk{slowDisk{disk: disk{new(*n.History), n}}, atOldest}) // a copy, since it reads on during a send
	n.Writer = act.NewWriter(disk{n.History, n}, n.index)
	return n, id
}

func TestACrewsAnswerToAFreshCallDoesNotWaitForAllOfHistory(t *testing.T) {
	n, id := rebuilding(t, func() { t.Error("all of history was read first") })
	n.do("boat", id, call.Intent{Act: call.OnMyWay})
}

func TestAnActThatWaitsForTheIndexHoldsUpNoPlea(t *testing.T) {
	for _, in := range []call.Intent{{Act: call.Resolved}, {Act: call.Close}, {Act: call.Triage, Danger: call.Life}} {
		reached, goOn := make(chan struct{}), make(chan struct{})
		n, id := rebuilding(t, sync.OnceFunc(func() { close(reached); <-goOn }))
		var clerk sync.WaitGroup
		clerk.Go(func() {
			if _, err := n.Act(t.Context(), id, phone("clerk"), in, ""); err != nil {
				t.Error(err)
			}
		})
		<-reached
		free := sync.OnceFunc(func() { close(goOn) })
		stuck := time.AfterFunc(time.Minute, free)
		_, err := n.Act(t.Context(), id, phone("ann"), call.Intent{Act: call.Update}, "")
		if !stuck.Stop() || err != nil {
			t.Errorf("her update waited for a %s, or failed: %v", in.Act, err)
		}
		free()
		clerk.Wait()
	}
}
