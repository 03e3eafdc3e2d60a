package tree_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestTreeGoesRoundANarrowPathAndTellsItsPeriod(t *testing.T) {
	const narrow, round = link.Slot(0), link.Slot(1)
	tr := tree.New(0, 1, 2, rand.New(rand.NewPCG(1, 1)))
	var beat uint32
	beats := func() {
		for range 3 {
			beat++
			for s, hops := range []uint32{narrow: 1, round: 6} {
				a := wire.Advert{Label: wire.Label{Rank: 9, Root: 7}, Beat: beat, Distance: hops * tree.Hop, Total: 400, Period: 1}
				tr.Heard(time.Duration(beat)*tree.Heartbeat, link.Slot(s), &a, time.Millisecond)
			}
		}
	}
	for _, s := range []link.Slot{narrow, round} {
		tr.Linked(0, s)
		tr.Identify(s, link.ID(10+s))
	}
	if beats(); tr.Parent() != narrow {
		t.Fatal("it has not taken the shorter way")
	}
	tr.SetPath(narrow, 20, 4*time.Second)
	if beats(); tr.Parent() != round || tr.Advert(narrow).Period != 4 || tr.Advert(round).Period != 1 {
		t.Errorf("its parent is link %d, and it tells the narrow one a period of %d", tr.Parent(), tr.Advert(narrow).Period)
	}
}
