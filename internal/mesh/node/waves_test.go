package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/medium"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// inWaves gives a node on shared air its parent, and a child with so many phones below it.
func inWaves(t *testing.T, below uint32) (r *rig, parent, child *puppet) {
	r = newRig(t, wifi)
	parent, child = r.crowdedParent(40, new(uint8)), r.link(wire.Child)
	child.amend = func(a *wire.Advert) { a.Size, a.Period = below, 2 }
	r.run(settled)
	return r, parent, child
}

// waves sends some waves, each of so many status.
func (p *puppet) waves(count, messages int) {
	for range count {
		p.pushAged(messages, 0)
		p.promise(sendqueue.Below.Silence())
		p.rig.run(medium.WavePeriod)
	}
}

func TestOnSharedAirTheTreeHasPulsesOnlyUnderTraffic(t *testing.T) {
	for name, c := range map[string]struct {
		below    uint32
		messages int
		up, down time.Duration
	}{
		"the backbone": {200, 4, 150 * time.Millisecond, 150 * time.Millisecond},
		"a branch":     {10, 4, link.MaxGap, 380 * time.Millisecond},
		"an idle one":  {200, 0, link.Unwatched, link.Unwatched},
	} {
		r := newRig(t, wifi)
		parent, child := r.crowdedParent(40, new(uint8)), r.link(wire.Child)
		child.amend = func(a *wire.Advert) { a.Size, a.Period = c.below, 2 }
		up, down := parent.promises(), child.promises()
		for r.run(settled); r.now < settled+5*time.Second; r.run(100 * time.Millisecond) {
			parent.pushAged(c.messages, 0)
		}
		if *up != c.up || *down != c.down {
			t.Errorf("%s: the parent is promised a frame every %v, and the child every %v", name, *up, *down)
		}
	}
}

func TestWaveGoesOnAsSoonAsItsPulseHasCome(t *testing.T) {
	r, parent, child := inWaves(t, 10)
	parent.waves(20, 3)
	for range 5 {
		m := parent.pushAged(3, 0)
		if r.run(20 * time.Millisecond); child.disk.Has(m.Key) {
			t.Fatal("a part of the wave has gone ahead")
		}
		parent.promise(sendqueue.Below.Silence())
		if r.run(3 * step); !child.disk.Has(m.Key) {
			t.Fatal("the wave has stopped")
		}
		r.run(100 * time.Millisecond)
	}
}

func TestMissingWaveShowsADeadParentAndThenADeadSpareLink(t *testing.T) {
	r, parent, _ := inWaves(t, 10)
	var spares [2]*puppet
	for i := range spares {
		spares[i] = r.link(0)
		spares[i].leads, spares[i].amend = true, func(a *wire.Advert) { a.Distance, a.Total, a.Period = 16+4*uint32(i+1), 4000, 2 }
		spares[i].promise(link.Unwatched)
	}
	parent.waves(20, 8)
	parent.silent, spares[0].silent = true, true
	if r.run(1500 * time.Millisecond); spares[1].heard.Flags&wire.Child == 0 {
		t.Errorf("it has not taken the one parent that lives: %+v", r.status().Links)
	}
}

func TestBacklogIsLetInEvenlyUnderTrafficAndAtOnceWithout(t *testing.T) {
	const boats = 200
	for _, traffic := range []int{0, 4} {
		r, parent, child := inWaves(t, 200)
		boat := r.link(0)
		parent.waves(20, traffic)
		var keys []message.Key
		for range boats {
			keys = append(keys, boat.pushAged(1, wire.FreshFor).Key)
		}
		for _, c := range []struct{ waves, least, most int }{{16, 0, 0}, {60, boats / 3, 2 * boats / 3}, {56, boats, boats}} {
			parent.waves(c.waves, traffic)
			got := 0
			for _, key := range keys {
				if child.disk.Has(key) {
					got++
				}
			}
			if traffic == 0 && got != boats || traffic > 0 && (got < c.least || got > c.most) {
				t.Errorf("beside %d status a wave, %d had been let in at %v", traffic, got, r.now)
			}
		}
	}
}

func TestNodeTakesTheAirForSharedOnlyOnTheWordOfManyBeacons(t *testing.T) {
	for saying, believed := range map[int]bool{2: false, 12: true} {
		r := newRig(t, wifi)
		child := r.link(wire.Child)
		child.amend = func(a *wire.Advert) { a.Period = 1 }
		promised := child.promises()
		r.run(time.Second)
		scan := radio.Event{Kind: radio.Scanned}
		for i := range 24 {
			beacon := r.beacon
			if beacon.ID += link.ID(i + 1); i < saying {
				beacon.Flags |= wire.Shared
			}
			scan.Sightings = append(scan.Sightings, radio.Sighting{Peer: radio.Addr(1000 + i), Beacon: beacon.Fit(32)})
		}
		r.node.Radio(r.now, &scan)
		if r.run(5 * time.Second); (*promised == link.Unwatched) != believed || r.beacon.Flags&wire.Shared != 0 {
			t.Errorf("on the word of %d it promises %v, and its beacon has the flags %b", saying, *promised, r.beacon.Flags)
		}
	}
}
