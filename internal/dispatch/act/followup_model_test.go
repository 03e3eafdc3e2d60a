package act_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// Whatever clerks and callers do while cut off, desks fall silent and agree, end no open call, and hide none.
func TestRandomFollowUpsOfTwoDesks(t *testing.T) {
	sent := map[call.Act]int{}
	for seed := range uint64(40) {
		dice, desks, home := rand.New(rand.NewPCG(seed, 0)), []*node{newNode(t, 1), newNode(t, 2)}, newNode(t, 8)
		ids := []floodlight.ID{home.sos("ann", call.Intent{}), home.sos("ann", call.Intent{}), home.sos("ann", call.Intent{})}
		desks[1].hear(desks[0].hear(home)).join(ids[1], ids[0])
		openAt := func(n *node) []floodlight.ID {
			return slices.DeleteFunc(slices.Clone(ids), func(id floodlight.ID) bool { return n.group(id).State != call.StateOpen })
		}
		followUp := func(n *node) {
			before, had := openAt(n), len(n.Entries)
			if after := openAt(n.followUp()); slices.ContainsFunc(before, func(id floodlight.ID) bool { return !slices.Contains(after, id) }) {
				t.Errorf("seed %d: a desk has ended a call by itself", seed)
			}
			for _, e := range n.Entries[had:] {
				sent[call.Parse(e.Body).Act]++
			}
		}
		for range 30 {
			desk, id, other := desks[dice.IntN(2)], ids[dice.IntN(len(ids))], ids[dice.IntN(len(ids))]
			switch roll := dice.IntN(13); { // any act may be refused
			case roll < 5:
				_, _ = desk.Act(t.Context(), id, phone("clerk"), call.Intent{Act: []call.Act{call.Close, call.Close, call.Close, call.Reopen, call.Split}[roll]}, "")
			case roll < 6:
				_, _ = desk.Act(t.Context(), id, phone("clerk"), call.Intent{Act: call.Join, Into: other.String()}, "")
			case roll < 8:
				_, _ = home.Act(t.Context(), id, phone("ann"), call.Intent{Act: call.Update, Text: "Rising"}, "")
			case roll < 9:
				if next := home.again("ann", id, "Moved on", "").Call; !slices.Contains(ids, next) {
					ids = append(ids, next)
				}
			case roll < 10:
				home.hear(desk)
			default:
				followUp(desk.hear(home).hear(desks[dice.IntN(2)]))
			}
		}
		for round, had := 0, -1; had != len(home.Entries); round++ {
			if had = len(home.Entries); round > 5 {
				t.Fatalf("seed %d: the desks go on", seed)
			}
			for _, desk := range desks {
				followUp(desk.hear(home))
				home.hear(desk)
			}
		}
		var shown []floodlight.ID
		for _, row := range desks[0].hear(home).rows("").Cases {
			shown = append(shown, row.ID)
			for _, c := range desks[0].group(row.ID).Duplicates {
				shown = append(shown, c.First.Message.ID)
			}
		}
		open := openAt(desks[1].hear(home))
		if len(shown) != len(open) || slices.ContainsFunc(open, func(id floodlight.ID) bool { return !slices.Contains(shown, id) }) {
			t.Errorf("seed %d: one desk shows %v, and the other has %v open", seed, shown, open)
		}
	}
	if sent[call.Join] == 0 || sent[call.Withdraw] == 0 {
		t.Errorf("the desks have sent only %v", sent)
	}
}
