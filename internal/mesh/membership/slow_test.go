package membership_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// eachSlowRig is eachRig on the Bluetooth between phones.
func eachSlowRig(t *testing.T, slots int, test func(r *rig)) {
	t.Helper()
	eachRig(t, slots, func(r *rig) {
		r.slowDown()
		test(r)
	})
}

func (r *rig) slowDown() {
	r.slow = true
	r.tree.SetLoad(0, tree.Load{Interval: 2 * time.Second})
}

func (r *rig) isDialling(p *phone) bool {
	return slices.ContainsFunc(r.dialling(), func(e *end) bool { return e.addr == p.addr })
}

// lose has a link fall silent, and then the radio give it up.
func (r *rig) lose(e *end) {
	r.tree.Silent(r.now, e.slot, true)
	r.Advertise(r.now)
	r.end(e)
}

func TestSlowRadioMakesItsFirstThreeLinksTogether(t *testing.T) {
	eachSlowRig(t, 3, func(r *rig) {
		r.neighbours(asParent)
		r.scans(1, several(5, wire.OneSlot, r.kin)...)
		r.want(len(r.dialling()) == 2, "it has not made two dials")
	})
}

func TestSlowRadioDialsAPhoneOfTheLastScanFirst(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		ends := r.neighbours(asParent, asSpare, asSpare)
		relay := r.kin(wire.SeveralSlots)
		relay.FullToll = 1
		leaf, crowd := r.kin(wire.SeveralSlots), several(3, wire.NoRoom, r.kin)
		r.scans(1, append(crowd[1:], leaf)...)
		r.scans(1, append(crowd, relay)...)
		r.lose(ends[1])
		r.want(r.isDialling(relay) && !r.isDialling(leaf), "it has dialled the one that it saw a scan ago")
	})
}

func TestDialToAPhoneThatHasGoneMakesWay(t *testing.T) {
	eachSlowRig(t, 3, func(r *rig) {
		r.scans(1, several(3, wire.SeveralSlots, r.kin)...)
		r.want(len(r.dialling()) == 3, "it has a free slot")
		ahead := r.kin(wire.SeveralSlots)
		r.scans(1, ahead)
		r.want(r.isDialling(ahead), "it waits for a dial to fail")
	})
}

func TestSlowRadioThatHasLostALinkDialsTheNearestPhone(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		ends := r.neighbours(asParent, asSpare, asSpare)
		phones := several(10, wire.SeveralSlots, r.kin)
		phones[0].signalDBm = -70
		r.lose(ends[1])
		r.scans(1, phones...)
		r.want(r.isDialling(phones[0]), "it has dialled a far one")
	})
}

func TestChildrenThatHangOnASlowRadioAreNoWayRoundABreak(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		child, other := r.neighbours(asParent, asLoop, asSpare)[1], r.kin(wire.SeveralSlots)
		r.scans(1, other)
		r.want(r.Dials() == 0, "it has dialled with three ways")
		child.advert = asLeaf
		r.scans(1, other)
		r.want(r.isDialling(other), "it has not dialled with two")
	})
}

func TestSlowRadiosThatSeeTheSameBeaconsDialDifferentPhones(t *testing.T) {
	fewRigs(t, 280, 4, "it has taken the one in forty that is a little better", func(r *rig) bool {
		r.slowDown()
		r.neighbours(asParent, asSpare)
		phones := several(40, wire.OneSlot, r.kin)
		phones[0].Room = wire.SeveralSlots
		r.scans(1, phones...)
		r.want(r.Dials() == 1, "it has not made one dial")
		return r.isDialling(phones[0])
	})
}

func TestPhoneThatIsBackDialsOnesThatStayed(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		r.neighbours(asParent, asLoop, asLoop)
		r.ends[1].fellow = true
		phones := several(20, wire.SeveralSlots, r.kin)
		for _, back := range phones[1:] {
			back.Toll = 8 * tree.Hop
		}
		r.scans(1, phones...)
		r.want(r.isDialling(phones[0]), "it has not dialled the one that charges no toll")
	})
}

func TestPhoneThatIsBackLeavesItsFellowsOnceItHasAnotherLink(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		ends := r.neighbours(asParent, asSpare, asLeaf)
		parent, spare, leaf := ends[0], ends[1], ends[2]
		parent.fellow, spare.fellow, leaf.fellow = true, true, true
		r.scans(1)
		r.want(!spare.closed, "it has left one with no other to fetch from")
		parent.fellow = false
		r.scans(1)
		r.want(spare.closed && !leaf.closed, "it has not closed only the spare link")
	})
}

func TestSlowRadioGivesWayToACrossingDialOnce(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		high := r.foreigner(wire.SeveralSlots)
		high.ID = 1<<32 - 1
		r.scans(1, high)
		own := r.dialling()[0]
		caller := r.call(high)
		if !own.closed || caller.closed {
			r.t.Fatal("the dial that has got further has been refused, or both are kept")
		}
		r.end(caller) // it gave way too
		r.scans(1, high)
		r.want(r.isDialling(high) && r.call(high).closed, "the two could give way to each other for ever")
	})
}

func TestBridgeThatHasBrokenIsDialledAgainAtOnce(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		p := r.foreigner(wire.SeveralSlots)
		r.scans(6, p)
		r.lose(r.connect(r.dialling()[0], asParent))
		r.want(r.isDialling(p), "it waits as if the phone had had its turn")
	})
}
