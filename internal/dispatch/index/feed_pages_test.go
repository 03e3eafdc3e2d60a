package index

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestTheFeedGoesOnFromAPageWhoseLastReplyWasGivenUp(t *testing.T) {
	roof, attic := sos(1, 1, "roof"), sos(2, 3, "attic")
	reply := say(3, 2, call.OnMyWay, roof)
	r := newRig(t, roof, reply, attic)
	r.view()
	r.giveUp(reply)
	first := r.feed("start", Filter{}, 1)
	rest := r.feed(first.Next.String(), Filter{}, 9)
	if rest.Restarted || !slices.Equal(first.ids, idsOf(roof)) || !slices.Contains(rest.ids, attic.ID) {
		t.Errorf("the pages have %v and %v, with %+v", first.ids, rest.ids, rest.Feed)
	}
}
