package index

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

func TestAFloodOfRepliesIsReadOnlyAFewTimes(t *testing.T) {
	const replies = 3000
	for _, live := range []bool{true, false} {
		flooded := sos(1, 0, "roof")
		r := newRig(t, flooded)
		disk := r.watch()
		r.index = New(disk, Options{MaxBytes: 200_000, Now: func() time.Time { return r.now }})
		if live {
			r.view()
		}
		for i := range replies {
			r.Add(send(2, int64(i), call.Body{Act: call.OnMyWay, Call: flooded.ID, Device: fmt.Sprint(i)}))
		}
		v := r.view()
		if reads := disk.reads.Load(); reads > 4*replies {
			t.Errorf("live %v: %d replies took %d reads", live, replies, reads)
		}
		if c, _ := v.Call(flooded.ID, 0); c.Coming != replies {
			t.Errorf("live %v: %d are coming", live, c.Coming)
		}
	}
}

func TestLongCallsAreTheSameInAnyStepsThroughLossesAndFailedReads(t *testing.T) {
	for seed := range uint64(4) {
		dice, h := rand.New(rand.NewPCG(seed, 1)), new(indextest.History)
		now := func() time.Time { return time.Unix(int64(10*len(h.Entries)), 0) }
		disk, calls := &watched{Source: h}, []floodlight.Message{sos(0, 0, "roof"), sos(1, 0, "car")}
		x := New(disk, Options{Dir: t.TempDir(), Trust: trust, Upgraded: indextest.BeforeGrants, MaxBytes: 80_000, Now: now})
		h.Add(calls...)
		for turn := range 8 {
			chatter(dice, h)
			for range longCall {
				act := []call.Act{call.Update, call.OnMyWay, call.Withdraw, call.Cancel, call.Close}[dice.IntN(5)]
				h.Arrive(say([]byte{0, 1, 2, county}[dice.IntN(4)], now().Unix(), act, calls[dice.IntN(2)]), now(), false)
			}
			switch dice.IntN(3) {
			case 0:
				h.GiveUp(now().Add(-time.Hour), func(floodlight.Entry) bool { return dice.IntN(20) == 0 })
			case 1:
				disk.err = os.ErrInvalid
				if err := x.ReadAll(t.Context(), func(*View) {}); !errors.Is(err, disk.err) {
					t.Errorf("a failed read gave %v", err)
				}
				disk.err = nil
			}
			// With its default memory, a new index takes all of this in at once.
			if got, want := answers(t, x, 0), answers(t, New(h, Options{Trust: trust, Upgraded: indextest.BeforeGrants, Now: now}), 0); !slices.Equal(got, want) {
				t.Fatalf("seed %d, turn %d:\n got %s\nwant %s", seed, turn, got, want)
			}
		}
		x.Close()
	}
}
