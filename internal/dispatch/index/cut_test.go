package index

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

// crampedRig has an index with room on no disk, and in memory for about a hundred calls.
func crampedRig(t *testing.T) *rig {
	missing := filepath.Join(t.TempDir(), "missing")
	r := newRig(t)
	r.index = New(&limited{Source: r.History}, Options{Dir: t.TempDir(), Trust: trust, Upgraded: indextest.BeforeGrants, MaxBytes: 200_000, Now: func() time.Time { return r.now }})
	t.Cleanup(r.index.Close)
	t.Setenv("TMPDIR", missing)
	t.Setenv("TMP", missing)
	return r
}

func TestACutIndexHasTheLatestCallsAfterACatchUp(t *testing.T) {
	r := crampedRig(t)
	for i := 1000; i > 0; i-- {
		r.Arrive(stranger(i, "help"), r.now, true)
	}
	v := r.view()
	for i := 950; i <= 1000; i++ {
		if _, held := v.Call(stranger(i, "help").ID, 0); !held || !v.Cut() {
			t.Fatalf("call %d of 1000 is held: %v; cut: %v", i, held, v.Cut())
		}
	}
}

func TestACutIndexShowsEachCallRightlyOrNotAtAll(t *testing.T) {
	r, dice := crampedRig(t), rand.New(rand.NewPCG(1, 0))
	whole := &rig{t: t, History: r.History, now: r.now}
	whole.restart()
	var messages []floodlight.Message
	for i := range 600 {
		first := sos(1, int64(i), "help")
		messages = append(messages, first, say(county, dice.Int64N(2000), call.Close, first)) // the desk's clock may be anywhere
	}
	dice.Shuffle(len(messages), func(i, j int) { messages[i], messages[j] = messages[j], messages[i] })
	for some := range slices.Chunk(messages, 25) {
		for _, m := range some {
			r.Arrive(m, r.now, true)
		}
		r.giveUp(r.Entries[dice.IntN(len(r.Entries))].Message)
		for _, state := range []call.State{call.StateOpen, call.StateClosed} {
			q := Query{Filter: Filter{States: []call.State{state}}, Most: math.MaxInt}
			want := whole.view().List(q).IDs
			for _, id := range r.view().List(q).IDs {
				if !slices.Contains(want, id) {
					t.Fatalf("after %d messages, %v is wrongly listed as %s", len(r.Entries), id, state)
				}
			}
		}
	}
	if listed := len(r.all()); listed < 50 || !r.view().Cut() {
		t.Errorf("%d calls are listed; cut: %v", listed, r.view().Cut())
	}
}

func TestACutIndexFindsEveryCheckInThatStands(t *testing.T) {
	safe := func(who byte, name string) floodlight.Message {
		m := send(who, 1, call.Body{Safe: true, Name: name, Text: call.SafeText})
		m.Kind = floodlight.KindStatus
		return m
	}
	r, stands, withdrawn := crampedRig(t), safe(2, "Ann Lee"), safe(3, "Ann Roe")
	r.Add(send(3, 2, call.Body{Act: call.Strike, Call: call.NoCall, Seq: 1, Seen: withdrawn.ID}), stands, withdrawn,
		safe(4, "Ann Poe"), send(4, 2, call.Body{Name: "Ann Poe", Text: "On the roof"}))
	for i := range 1000 {
		r.Add(stranger(10+i, "help"))
	}
	v := r.view()
	if found, _ := v.CheckIns("ann", 9); len(found) != 1 || found[0].Name != "Ann Lee" || !v.Cut() {
		t.Errorf("it finds %+v; cut: %v", found, v.Cut())
	}
	if _, held := v.CheckIn(stands.ID); !held {
		t.Error("her check-in could not be withdrawn")
	}
}

func TestACutIndexFindsAnEndThatOvertookItsCall(t *testing.T) {
	r, first := crampedRig(t), sos(1, 2990, "help")
	r.Arrive(say(county, 1, call.Close, first), r.now, true)
	for i := range 1000 {
		r.Arrive(stranger(10+i, "help"), r.now, true)
	}
	r.view()
	r.Arrive(first, r.now.Add(10*time.Second), false)
	if c, _ := r.view().Call(first.ID, 0); c.State != call.StateClosed || !r.view().Cut() {
		t.Errorf("it is %s; cut: %v", c.State, r.view().Cut())
	}
}
