//go:build full

package membership_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// A message may wait for a turn at each hub. Which runs are late shifts with any change of timing, so it tries one after another.
func TestKnownBugHubsInSeriesAreLate(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, draws.FirstMiss(t, 160, func(t *testing.T, draw int64) error {
		return hubsInSeries(draw+1, 1, 20, 20, 20, 20).lateness(t)
	}))
}

// These are three hubs of Aachen's graph, whose rounds are too long even with no waste.
func TestKnownBugAachensWorstHubsAreLate(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, hubsInSeries(1, 10, 31, 25, 30).lateness(t))
}

// hubsInSeries is a line of hubs of four slots.
func hubsInSeries(seed int64, perSecond float64, dependants ...int) *stage {
	s := newStage(seed, 130)
	hubs := s.scatter(len(dependants), 4, 0, 0)
	for i, hub := range hubs {
		if i > 0 {
			s.contact(0, hub, hubs[i-1])
		}
		for _, household := range s.scatter(dependants[i], 4, 0, 0) {
			s.contact(0, hub, household)
		}
	}
	s.chatter(30, 95, perSecond)
	return s
}

// On a LAN a dial takes five round trips, and a turn up to eight more.
func TestKnownBugHubOnALongPathIsLate(t *testing.T) {
	t.Parallel()
	s := newStage(1, 200)
	s.Radio.LatencyMS, s.Radio.DialS, s.Radio.DialFailure = 1400, [2]float64{14, 14.1}, 0
	hub := s.scatter(1, 4, 0, 0)[0]
	for _, dependant := range s.scatter(8, 4, 0, 0) {
		s.contact(0, hub, dependant)
	}
	s.chatter(45, 120, 1)
	knownbug.Shows(t, s.lateness(t))
}

// A message may wait for its sender's turn, and then for its reader's.
func lateInTurns(wait time.Duration) error {
	if 2*wait <= 30*time.Second {
		return nil
	}
	return fmt.Errorf("a laptop waited %v for its turn", wait)
}

func TestKnownBugLaptopsThatHearNoBeaconsWaitLongForTurns(t *testing.T) {
	eachRig(t, 7, func(r *rig) {
		r.scans(30) // its own beacon is now that of a laptop which hears nobody
		knownbug.Shows(r.t, lateInTurns(r.longestWaitForATurn(r.beacon.Rivals, 1)))
	})
}

// A dial takes five round trips, here of 600 ms.
func TestDeskThatTakesNoCallsGivesTurnsInTime(t *testing.T) {
	eachRig(t, 7, func(r *rig) {
		if err := lateInTurns(r.longestWaitForATurn(1, 3)); err != nil {
			r.t.Error(err)
		}
	})
}

// No beacon shows that a firewall has opened until somebody has got through it, so each laptop is tried in its turn.
func TestKnownBugLaptopThatOpensItsFirewallWaitsForItsTurn(t *testing.T) {
	eachRig(t, 7, func(r *rig) {
		laptops := several(30, wire.SeveralSlots, r.foreigner)
		r.firewalled(300, nil, laptops...)
		hung := r.dialling()[0]
		hung.closed = true
		r.Ended(r.now, r.Slot(hung.id), true)
		justTried := laptops[slices.IndexFunc(laptops, func(p *phone) bool { return p.addr == hung.addr })]
		var symptom error
		if calls, _ := r.firewalled(60, justTried, laptops...); calls == 0 {
			symptom = errors.New("it has not been called in a minute")
		}
		if calls, _ := r.firewalled(120, justTried, laptops...); calls == 0 {
			r.t.Error("its turn never comes")
		}
		knownbug.Shows(r.t, symptom)
	})
}
