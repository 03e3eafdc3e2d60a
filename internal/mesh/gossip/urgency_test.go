package gossip_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/support/mark"
)

// waveRig is a node that leaves old messages to the tree for long, on a link that may be in a hurry.
type waveRig struct {
	*rig
	oldWait time.Duration
	hurried bool
}

func newWaveRig(t *testing.T, oldWait time.Duration, hurried bool) waveRig {
	r := waveRig{newRig(t), oldWait, hurried}
	r.Puller = gossip.NewPuller(r, slots, rand.New(rand.NewPCG(0, uint64(mark.Shift))))
	return r
}

func (r waveRig) Hurried(link.Slot) bool { return r.hurried }

func (r waveRig) PullWait(_ time.Duration, _ link.Slot, lane gossip.Lane) time.Duration {
	if lane.Fresh() {
		return r.wait
	}
	return r.oldWait
}

func TestMoreIsAskedAtOnceToCatchUpOrInAHurry(t *testing.T) {
	asked := func(word gossip.Word, hurried bool) int {
		r := newWaveRig(t, 0, hurried)
		for n := range 2000 {
			r.Offer(r.now, 0, key(n), word)
		}
		return len(r.run(trip))
	}
	usual, filling, hurried := asked(gossip.AnnouncedOld, false), asked(gossip.Found, false), asked(gossip.AnnouncedOld, true)
	if min(filling, hurried) < 4*usual {
		t.Errorf("%d are asked for as a rule, %d to catch up, and %d in a hurry", usual, filling, hurried)
	}
}

func TestFreshFindWaitsOnlyAsAFreshMessageDoes(t *testing.T) {
	r := newWaveRig(t, 15*time.Second, false)
	r.Offer(r.now, 0, key(1), gossip.Found)
	r.Offer(r.now, 0, key(2), gossip.FoundFresh)
	r.want(2*r.wait, pull{0, key(2)})
}

func TestLinksDivideTheWindowOfAPhoneThatCatchesUp(t *testing.T) {
	eachAsked := func(links int) int {
		r := newWaveRig(t, 0, false)
		for n := range 4000 {
			r.Offer(r.now, link.Slot(n%links), key(n), gossip.Found)
		}
		return len(r.run(trip)) / links
	}
	if one, two, four := eachAsked(1), eachAsked(2), eachAsked(4); two > one*6/10 || four < one/3 {
		t.Errorf("a lone link is asked for %d, each of two for %d, and each of four for %d", one, two, four)
	}
}

// newPacedRig is a node on dear air, where a link carries a few old messages a second.
func newPacedRig(t *testing.T) waveRig {
	r := newWaveRig(t, 0, false)
	r.credit = 600
	return r
}

func TestFreshFindIsNotBuriedByBacklogThatIsRushed(t *testing.T) {
	r := newPacedRig(t)
	r.Offer(r.now, 0, key(0), gossip.FoundFresh)
	for n := 1; n <= 100; n++ {
		r.Offer(r.now, 0, key(n), gossip.AnnouncedOld)
		r.Rush(0, key(n), false)
	}
	if pulls := r.run(r.wait); !slices.Contains(pulls, pull{0, key(0)}) {
		t.Errorf("it is not among the %d pulls", len(pulls))
	}
}

func TestFreshFindIsStillFreshWhenItsLinkIsLost(t *testing.T) {
	r := newPacedRig(t)
	for s := range link.Slot(2) {
		r.Offer(r.now, s, key(0), gossip.FoundFresh)
	}
	r.want(r.wait, pull{0, key(0)})
	for n := 1; n <= 100; n++ {
		r.Offer(r.now, 1, key(n), gossip.Found)
	}
	r.run(trip)
	r.Lost(0)
	r.want(trip, pull{1, key(0)})
}

func TestLinkMayKeepAFreshFindOnlyAsLongAsAFreshMessage(t *testing.T) {
	r := newPacedRig(t)
	for s := range link.Slot(2) {
		r.Offer(r.now, s, key(0), gossip.FoundFresh)
	}
	r.want(r.wait, pull{0, key(0)})
	r.want(patience, pull{1, key(0)})
}

func TestNodeIsBehindALinkUntilItsFreshFindsHaveCome(t *testing.T) {
	r := newPacedRig(t)
	r.Offer(r.now, 0, key(0), gossip.FoundFresh)
	r.Offer(r.now, 0, key(1), gossip.AnnouncedFresh)
	offered := r.Behind(0)
	r.run(r.wait)
	asked := r.Behind(0)
	if r.arrive(0, key(0)); !offered || !asked || r.Behind(0) {
		t.Errorf("behind is %v once it is found, %v once asked for, and %v once it has come", offered, asked, r.Behind(0))
	}
}
