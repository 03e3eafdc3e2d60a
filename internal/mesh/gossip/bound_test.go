package gossip_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
)

func TestBoundIsForAllLinksTogetherAndStarvesNoFreshMessage(t *testing.T) {
	r := newRig(t)
	r.SetMost(0)
	for i := range 90 {
		r.Offer(r.now, link.Slot(i%2), key(i), [...]gossip.Word{gossip.AnnouncedFresh, gossip.FoundFresh, gossip.Found}[i%3])
	}
	if r.want(5 * time.Second); r.Missing() != 90 {
		t.Fatalf("of 90 offers, %d are left", r.Missing())
	}
	r.SetMost(5)
	var byWord [3]int
	for _, p := range r.run(patience / 2) {
		byWord[p.key.Tag%3]++
	}
	if byWord != [3]int{5, 5, 0} {
		t.Errorf("it asked for %d announced, found and old messages", byWord)
	}
}
