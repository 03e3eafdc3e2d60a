package membership_test

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
)

// tie has a neighbour say that it is linked to the node, and to some others.
func (r *rig) tie(e *end, to ...*phone) {
	var ties wire.Ties
	ties.Add(1)
	for _, p := range to {
		ties.Add(p.ID)
	}
	r.OnTies(e.slot, ties)
}

// group links the node to a parent and some spare neighbours, which its scans show.
func (r *rig) group(count int) (phones []*phone, ends []*end) {
	phones = several(count, wire.NoRoom, r.kin)
	as := asParent
	for _, p := range phones {
		ends, as = append(ends, r.connect(r.callWith(p.addr, p.Fit(32)), as)), asSpare
	}
	r.scans(3, phones...)
	return phones, ends
}

func TestSlowRadioLinksToAPhoneThatNoNeighbourReaches(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		phones, ends := r.group(3)
		still, reached, beyond := r.kin(wire.SeveralSlots), r.kin(wire.SeveralSlots), r.kin(wire.OneSlot)
		phones = append(phones, still)
		r.tie(ends[0], reached)
		r.tie(ends[1], reached)
		r.get(ends[0])
		r.scans(2, phones...)
		r.want(r.Dials() == 0, "it has dialled, though a neighbour has not told its ties")
		r.scans(30, phones...)
		r.tie(ends[2])
		phones = append(phones, reached, beyond, r.kin(wire.SpareLink))
		r.scans(2, phones...)
		r.want(r.Dials() == 0, "it has dialled in a quiet mesh")
		r.get(ends[0])
		r.scans(1, phones...)
		r.tie(r.connect(r.wantDial(beyond, reason.DialShortCut), asSpare))
		r.scans(10, phones...)
		r.want(r.Dials() == 1, "it has dialled one that two neighbours reach, that has long been there, or that is full")
	})
}

func TestCallerTakesTheSpareLinkThatNeighboursCanStandInFor(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		phones, ends := r.group(4)
		r.tie(ends[0], phones[3])
		r.tie(ends[1])
		r.tie(ends[2], phones[3])
		r.tie(ends[3], phones[0], phones[2])
		r.get(ends[0])
		r.call(r.kin(wire.OneSlot))
		r.want(ends[3].closed && !ends[1].closed && !ends[2].closed, "it has not closed the link that two neighbours go round")
	})
}

func TestTiesAreToldOnceForEachChangeAndOnlyUnderTraffic(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		phones, ends := r.group(3)
		_, owed := r.TellTies(r.now)
		r.want(owed == 0, "a quiet mesh is told")
		r.get(ends[0])
		ties, owed := r.TellTies(r.now)
		r.want(owed == r.Up() && ties.Has(phones[2].ID), "not every link is told")
		_, owed = r.TellTies(r.now)
		r.want(owed == 0, "they are told twice")
		r.tree.Silent(r.now, ends[2].slot, true)
		r.Advertise(r.now)
		ties, owed = r.TellTies(r.now)
		r.want(owed == r.Up()&^link.Only(ends[2].slot) && !ties.Has(phones[2].ID), "a silent link still counts")
	})
}

func TestBoatThatHasLeftATownNamesOnlyTheRivalsInRange(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		town := several(24, wire.OneSlot, r.foreigner)
		r.scans(3, town...)
		r.want(r.beacon.Rivals >= 16, "it has not counted the town")
		r.scans(3, town[:2]...)
		r.want(r.beacon.Rivals == 2, "it counts phones that have gone")
	})
}

func TestSlowRadioCallsTheOnlyPhoneOfAnotherPieceAtOnce(t *testing.T) {
	eachSlowRig(t, 4, func(r *rig) {
		phones, _ := r.group(3)
		for range 8 {
			other := r.foreigner(wire.OneSlot)
			other.Rivals = 3
			r.scans(1, append(phones, other)...)
			r.end(r.connect(r.wantDial(other, reason.DialJoin), asSpare))
			r.refusing(20, phones...)
		}
	})
}

// rootLeaves is a road whose root sets off at 40 s. To give a phone a path changes the run from its start, and so
// perhaps the root. So it plays one radio after another, until the phone with the path is the root.
func rootLeaves(t *testing.T, seed int64) (f film, root int) {
	road := func(radio int64, durationS float64, leaver int) film {
		s := newStage(seed, durationS)
		s.Seed, s.Radio.DeviceMbitS = seed+radio<<16, 0.1
		s.scatter(30, 6, 0, 200)
		if leaver >= 0 {
			s.move(40, leaver, s.Phones[leaver].X)
			s.move(240, leaver, 340)
		}
		return s.run(t)
	}
	for radio := range int64(50) {
		root = road(radio, 41, -1).at(40).root(0)
		if f = road(radio, 260, root); root >= 0 && f.at(40).root((root+1)%30) == root {
			return f, root
		}
	}
	t.Fatal("another phone is always the root")
	return f, root
}

func TestRootOnASlowRadioStaysBehindWhenItsPhoneLeaves(t *testing.T) {
	t.Parallel()
	draws.AtMost(t, 2, 12, func(t *testing.T, draw int64) error {
		f, root := rootLeaves(t, draw+1)
		other := (root + 1) % 30
		if before, after := f.at(40)[other].Cluster, f.at(259)[other].Cluster; before != after {
			return fmt.Errorf("those that stayed have had to change their label from %v to %v", before, after)
		}
		return nil
	})
}
