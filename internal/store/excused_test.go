package store

import (
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
)

func TestWhatAResumeMayHaveMissedIsCountedWhateverItLists(t *testing.T) {
	t.Parallel()
	const limit = 300 << 10
	all := othersOf(flood(20_000, 200, 20))
	sound := goOn(t, flooded(), limit, all)
	s := openLimited(t, sound.Copy(), limit)
	latest := heldBy(s, all)
	for name, c := range map[string]struct {
		has     []*message.Message
		missed  int
		certain bool
	}{
		"what is held":           {latest, len(all) - len(latest), true},
		"ids that it never had":  {slices.Concat(latest, course(9, 100)), len(all) - len(latest), false},
		"ids that it forgot too": {slices.Concat(latest, all[:100]), len(all) - len(latest) - 100 + len(heldBy(s, all[:100])), false},
	} {
		p := newPhone(t, openLimited(t, sound.Copy(), limit))
		var list []message.ID
		for _, m := range c.has {
			list = append(list, m.ID)
		}
		must(t, p.keeper.Resume(inbox.Receipt{1}, list))
		p.flush()
		if p.drain(); c.missed < p.givenUp || c.missed > p.givenUp+p.maybe || c.certain && p.maybe > 0 {
			t.Errorf("with %s, it has missed %d, and is told of %d and maybe %d more", name, c.missed, p.givenUp, p.maybe)
		}
	}
}
