//go:build full

package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Each load is offered to every phone with room. The simulated dials are slow, so with no ferry the slowest takes 35 s.
func TestFerryWithSevenDependantsAddsLittleToTheWaitOfLiveSOS(t *testing.T) {
	t.Parallel()
	draws.AtMost(t, 2, 8, func(t *testing.T, draw int64) error {
		longest := longestWaitBesideAFerry(t, draw)
		if longest > 2*wire.FreshFor {
			t.Errorf("an SOS took %v", longest)
		}
		return symptomIf(longest > 3*wire.FreshFor/2, "an SOS took %v", longest)
	})
}

func longestWaitBesideAFerry(t *testing.T, draw int64) (longest time.Duration) {
	s := ferried(7, 60)
	s.Seed += draw
	for i := 1; i < len(s.Phones); i++ {
		s.Phones[i].DiskMB = s.Phones[deskAtHub].DiskMB
	}
	desks := all(s)[deskAtHub:]
	pour(s, message.SOS, 100, 0.5, lastComesAt+40, s.DurationS, desks...)
	seenAt := map[message.Key]time.Duration{}
	simulate(t, s, sim.Options{ObserveEvery: time.Second, Observe: func(view sim.View) {
		if view.Now < (lastComesAt+40)*time.Second {
			return
		}
		for _, phone := range desks {
			for _, key := range view.Store(phone).KeysBelow(message.EndKey, len(s.Sends), nil) {
				if seenAt[key] == 0 && !view.Store(boatAtHub).Holds(key) { // so it is none of the backlog
					seenAt[key] = view.Now
				}
			}
		}
		for key, at := range seenAt {
			if slices.ContainsFunc(all(s)[1:], func(phone int) bool { return !view.Store(phone).Holds(key) }) {
				longest = max(longest, view.Now-at)
			}
		}
	}})
	return longest
}

// The run ends 65 s after the desk has come, and old messages are due in 60.
func TestKnownBugFerryPassesALongHistoryOnLate(t *testing.T) {
	t.Parallel()
	s := ferried(7, -55)
	for i := 1; i < len(s.Phones); i++ {
		s.Phones[i].DiskMB = s.Phones[deskAtHub].DiskMB
	}
	lacks, _ := deskLacks(t, s)
	knownbug.Shows(t, symptomIf(lacks > 0, "the desk still lacks %d", lacks))
}
