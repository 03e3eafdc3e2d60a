package tree_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
)

// ladder has two phones at each level, linked to both at the next. The other phones hang from the middle half, in short chains.
func ladder(t *testing.T, levels, phones int, seed uint64) *mesh {
	m := newMesh(t, phones, seed)
	for i := range 2 * (levels - 1) {
		m.link(i, i&^1+2, step)
		m.link(i, i&^1+3, step)
	}
	for i := 2 * levels; i < phones; i++ {
		from := i - levels
		if from < 2*levels {
			from -= levels / 2
		}
		m.link(from, i, step)
	}
	// Word of the size gains a hop a heartbeat, so on some draws the root learns late that it is to have a spine.
	for m.run(25 * time.Second); !m.phones[0].Wide() && m.now < 2*time.Minute; {
		m.run(25 * time.Second)
	}
	m.settle()
	return m
}

func TestTheLongestPathHasASecondStrand(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a minute under the race detector")
	}
	t.Parallel()
	draws.AtMost(t, 3, 8, secondStrand)
}

func secondStrand(t *testing.T, draw int64) (miss error) {
	const levels, phones = 120, 1600
	m := ladder(t, levels, phones, uint64(draw+1))
	if reached, copies := m.spread(tree.Main); reached != phones || copies > phones+3*levels {
		t.Errorf("a message reaches %d of %d phones, with %d copies", reached, phones, copies)
	}
	// One phone of each level could stop a message in a plain tree. The way is still single near the root.
	stopped := 0
	for level := 10; level < levels-10; level++ {
		for _, dead := range m.phones[2*level:][:2] {
			if seen, _ := m.flood(tree.Main, dead); !seen[m.phones[2*levels-1]] {
				stopped++
			}
		}
	}
	if stopped > 4 {
		miss = fmt.Errorf("%d phones can stop a message on its way to the far end, by dying", stopped)
	}
	if stopped > 8 {
		t.Error(miss)
	}

	for _, p := range m.phones {
		p.SetLoad(m.now, tree.Load{Strained: true})
	}
	m.run(5 * time.Second)
	m.settle()
	if reached, copies := m.spread(tree.Main); reached != phones || copies != phones-1 {
		t.Errorf("with radios that are nearly full, a message takes %d copies for %d phones", copies, reached)
	}
	return miss
}

// lone is one tree, 100 hops from the root of a cluster with side lanes whose longest path is 200.
type lone struct {
	*tree.Tree
	now     time.Duration
	adverts []wire.Advert
}

const loneParent, loneChild, loneOther link.Slot = 0, 1, 2

func newLone(t *testing.T, parentSays wire.AdvertFlags, childHeight uint32, other wire.Advert) *lone {
	l := &lone{Tree: newMesh(t, 1, 1).phones[0].Tree, adverts: []wire.Advert{
		loneParent: {Distance: 99 * tree.Hop, Reach: 149, Span: 200, Flags: parentSays},
		loneChild:  {Distance: 101 * tree.Hop, Height: childHeight, Flags: wire.Child},
		loneOther:  other,
	}}
	for s := range l.adverts {
		l.Linked(0, link.Slot(s))
	}
	l.beats(4)
	return l
}

func (l *lone) beats(count int) {
	for range count {
		l.hear(tree.Heartbeat)
	}
}

// hear lets time pass, and then brings every neighbour's advert.
func (l *lone) hear(after time.Duration) {
	l.now += after
	for s, a := range l.adverts {
		a.Label, a.Beat, a.Flags = wire.Label{Rank: 9, Root: 1}, uint32(l.now/tree.Heartbeat), a.Flags|wire.Wide
		l.Heard(l.now, link.Slot(s), &a, 2*step)
	}
}

func (l *lone) hasSecond() bool {
	const asks = wire.Spine | wire.Graft
	return l.Eager(tree.Main).Has(loneOther) && l.Advert(loneOther).Flags&asks == asks
}

func TestWhoTakesASecondParent(t *testing.T) {
	for name, test := range map[string]struct {
		parentSays wire.AdvertFlags
		distance   uint32
		want       bool
	}{
		"on the spine":                  {wire.Spine, 99, true},
		"by a way that is a hop longer": {wire.Spine, 100, true},
		"by a way that is two longer":   {wire.Spine, 101, false},
		"on a side branch":              {0, 99, false},
	} {
		if got := newLone(t, test.parentSays, 49, wire.Advert{Distance: test.distance * tree.Hop}).hasSecond(); got != test.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestAMessageFromOneParentDoesNotGoBackToTheOther(t *testing.T) {
	l := newLone(t, wire.Spine, 49, wire.Advert{Distance: 99 * tree.Hop})
	if !l.Upstream(tree.Main, loneParent).Has(loneOther) || !l.Upstream(tree.Main, loneOther).Has(loneParent) {
		t.Error("it does")
	}
	if l.Upstream(tree.Main, loneChild)|l.Upstream(tree.Main, link.None)|l.Upstream(tree.Main+1, loneOther) != 0 {
		t.Error("one from below, or in another lane, is kept from a parent")
	}
}

func TestTheSpineForksWhereTwoBranchesAreNearlyAsLong(t *testing.T) {
	for height, want := range map[uint32]bool{47: true, 30: false} {
		l := newLone(t, wire.Spine, 49, wire.Advert{Distance: 101 * tree.Hop, Height: height, Flags: wire.Child})
		if l.Advert(loneChild).Flags&wire.Spine == 0 || (l.Advert(loneOther).Flags&wire.Spine != 0) != want {
			t.Errorf("beside a branch of 49 hops, one of %d is on the spine: %v", height, !want)
		}
	}
}

func TestTheSpineOutlastsADipInTheHeights(t *testing.T) {
	l := newLone(t, wire.Spine, 49, wire.Advert{Distance: 99 * tree.Hop})
	l.adverts[loneParent].Flags = 0
	if l.beats(1); !l.hasSecond() {
		t.Error("it has let its second parent go at once")
	}
	if l.beats(2); l.hasSecond() {
		t.Error("it keeps a second parent off the spine")
	}
}

func TestAnHeirJoinsTheSpineAlthoughTheWordKeepsLapsing(t *testing.T) {
	l := newLone(t, 0, 10, wire.Advert{Distance: 99 * tree.Hop})
	for range 3 {
		l.adverts[loneParent].Flags = 0
		l.hear(100 * time.Millisecond)
		l.adverts[loneParent].Flags = wire.Spine
		l.hear(100 * time.Millisecond)
		l.hear(800 * time.Millisecond)
	}
	if !l.hasSecond() {
		t.Error("it has no second parent")
	}
}

func TestAStrainedRadioDropsItsSecondParentAtOnce(t *testing.T) {
	l := newLone(t, wire.Spine, 49, wire.Advert{Distance: 99 * tree.Hop})
	l.SetLoad(l.now, tree.Load{Strained: true})
	if l.beats(1); l.hasSecond() {
		t.Error("it lingers")
	}
}

func TestAStrandTakesNoBatchesAndRanksBeforeASideBranch(t *testing.T) {
	l := newLone(t, 0, 2, wire.Advert{Distance: 101 * tree.Hop})
	if !l.HasSlack() {
		t.Fatal("a low branch has no slack")
	}
	l.adverts[loneOther].Flags = wire.Spine | wire.Graft
	if l.beats(1); l.HasSlack() || l.Advert(loneParent).Flags&wire.Spine == 0 {
		t.Error("a second parent does not carry the longest way")
	}
	l.adverts[loneOther].Flags = wire.Spine | wire.Child
	if l.beats(1); l.Advert(loneOther).Toll >= l.Advert(loneChild).Toll || l.Order(nil, tree.Main)[1] != loneOther {
		t.Error("a side branch goes before a strand")
	}
}

func TestTheSideLanesGoRoundTheSpine(t *testing.T) {
	toll := func(parentSays wire.AdvertFlags) uint32 {
		return newLone(t, parentSays, 49, wire.Advert{Distance: 101 * tree.Hop}).Advert(loneOther).Sides[0].Toll
	}
	if on, off := toll(wire.Spine), toll(0); on < off+8*tree.Hop {
		t.Errorf("a child in a side lane pays %d on the spine, and %d off it", on, off)
	}
}

func TestSideLanesTakeNoDetourForASignal(t *testing.T) {
	l := newLone(t, 0, 2, wire.Advert{Distance: 100*tree.Hop - 1, Reach: 149, Span: 200})
	l.SetSignal(loneParent, link.Signal{DBm: -92, Readings: 1})
	l.SetSignal(loneOther, link.Signal{DBm: -70, Readings: 1})
	for _, s := range []link.Slot{loneParent, loneOther} {
		l.adverts[s].Sides[0] = wire.Way{Beat: 5, Distance: l.adverts[s].Distance}
	}
	if l.beats(1); l.Parent() != loneOther || !l.Eager(tree.Main+1).Has(loneParent) {
		t.Errorf("the parent is on slot %d, and the side lane has links %b", l.Parent(), l.Eager(tree.Main+1))
	}
}

func TestAHeightGoesUpAtOnce(t *testing.T) {
	l := newLone(t, 0, 49, wire.Advert{Distance: 101 * tree.Hop})
	l.Advert(loneParent)
	lower := l.adverts[loneChild]
	lower.Label, lower.Beat, lower.Height = wire.Label{Rank: 9, Root: 1}, 4, 48
	if l.Heard(l.now+10*step, loneChild, &lower, 2*step); !l.Owed().Has(loneParent) {
		t.Error("it waits for the next heartbeat")
	}
}

func TestABeaconIsComparedAtItsOwnHeartbeat(t *testing.T) {
	l := newLone(t, 0, 2, wire.Advert{Distance: 200 * tree.Hop})
	twin := l.Place(l.now).Beacon
	for _, distance := range []uint32{107, 90} {
		l.adverts[loneParent].Distance = distance * tree.Hop
		l.beats(1)
		if gain, known := l.Gain(&twin, 0); !known || gain > -tree.Hop || gain < -2*tree.Hop {
			t.Errorf("with the parent at %d hops, a phone that was level would gain %d (%v)", distance, gain, known)
		}
	}
	l.adverts[loneOther].Distance = 80 * tree.Hop
	l.beats(1)
	if _, known := l.Gain(&twin, 0); known {
		t.Error("it judges by its distance through a parent that it has left")
	}
}
