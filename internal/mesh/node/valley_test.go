package node_test

import (
	"math"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// crowdedParent puts the node in a large cluster of some depth, whose air is shared.
func (r *rig) crowdedParent(depth uint32, price *uint8) *puppet {
	p := r.link(0)
	p.leads, p.amend = true, func(a *wire.Advert) {
		a.Total, a.Depth, a.Crowding, a.Price, a.Period = 4000, depth, math.MaxUint8, *price, 2
	}
	return p
}

func TestPriceHoldsStatusBesideBacklogInALongMesh(t *testing.T) {
	saved := func(depth uint32) int {
		r, price := newRig(t, wifi), uint8(0)
		p := r.crowdedParent(depth, &price)
		for r.run(settled); r.now < settled+5*time.Second; r.run(100 * time.Millisecond) {
			p.pushAged(5, justOld)
		}
		price = 6
		r.run(500 * time.Millisecond)
		return r.swamp(2 * time.Second)
	}
	if town, valley := saved(30), saved(200); town < 2*valley || town == 0 {
		t.Errorf("%d were saved in a town, and %d in a valley", town, valley)
	}
}

func TestPriceIsToldInALongMeshUntilBacklogHasTheAirToItself(t *testing.T) {
	const wait = 80 * time.Millisecond
	told := func(depth uint32, oldInFive int) int {
		r := newRig(t, wifi)
		p := r.crowdedParent(depth, new(uint8))
		r.run(settled)
		for delay := time.Duration(0); r.now < settled+8*time.Second; delay = wait {
			r.hearCrowd(40)
			p.out = wire.AppendTiming(p.out, wire.Timing{Clock: uint16((r.now - delay).Milliseconds()), Wait: wait, LinkWait: wait})
			p.pushAged(oldInFive, justOld)
			p.pushAged(5-oldInFive, 0)
			r.run(100 * time.Millisecond)
		}
		return int(p.heard.Price)
	}
	none, little, all, town := told(200, 0), told(200, 1), told(200, 5), told(30, 1)
	if none == 0 || little != none || 3*all > none || town >= none {
		t.Errorf("it tells a price of %d with no backlog, %d with a little, %d with nothing else, and %d with a little in a town", none, little, all, town)
	}
}

// hearCrowd gives the node a scan of so many phones like itself.
func (r *rig) hearCrowd(phones int) {
	scan, beacon := radio.Event{Kind: radio.Scanned}, r.beacon
	for i := range phones {
		beacon.ID++
		scan.Sightings = append(scan.Sightings, radio.Sighting{Peer: radio.Addr(1000 + i), Beacon: beacon.Fit(32)})
	}
	r.node.Radio(r.now, &scan)
}
