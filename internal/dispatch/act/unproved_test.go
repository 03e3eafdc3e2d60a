package act_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// startIn is start, with a folder that outlasts it.
func (n *node) startIn(dir string) {
	n.index.Close()
	n.index = index.New(n.History, index.Options{Dir: dir, Trust: county})
	n.t.Cleanup(n.index.Close)
	n.Writer = act.NewWriter(patient{disk{n.History, n}}, n.index)
}

func TestAGuestsCancelCountsOnceHerWipedShelterHasCaughtUp(t *testing.T) {
	for _, then := range []string{"waits", "retries", "asks for help elsewhere"} {
		before, wiped, dir := newNode(t, 8), newNode(t, 9), t.TempDir()
		made, err := before.Call(t.Context(), resident, call.Intent{}, "")
		check(t, err)
		before.say("~ann", made.Call, call.Update)
		in, want := call.Intent{Act: call.Cancel, Version: before.group(made.Call).Version}, call.StateCancelled
		wiped.startIn(dir)
		first, err := wiped.Act(t.Context(), made.Call, resident, in, "key")
		if check(t, err); then == "asks for help elsewhere" {
			before.say("~ann", made.Call, call.Update)
			want = call.StateOpen
		}
		wiped.ProveEnds(t.Context())
		wiped.startIn(dir)
		if wiped.hear(before); then != "retries" {
			wiped.ProveEnds(t.Context())
		} else if again, err := wiped.Act(t.Context(), made.Call, resident, in, "key"); again != first {
			t.Errorf("her retry gets another id, and %v", err)
		}
		if got := before.hear(wiped).group(made.Call).State; got != want {
			t.Errorf("when she %s, it is %s", then, got)
		}
	}
}

func TestNoProofIsSentWhereNoneIsNeededOrFits(t *testing.T) {
	stranger := call.Speaker{Devices: resident.Devices, Secret: "another long secret"}
	for key, who := range map[byte]call.Speaker{8: resident, 9: stranger} {
		before, after := newNode(t, 8), newNode(t, key)
		made, err := before.Call(t.Context(), resident, call.Intent{}, "")
		check(t, err)
		after.flood(1)
		_, err = after.Act(t.Context(), made.Call, who, call.Intent{Act: call.Cancel}, "")
		check(t, err)
		if after.hear(before).ProveEnds(t.Context()); len(after.Entries) != 3 {
			t.Errorf("the node with key %d has %d messages", key, len(after.Entries))
		}
	}
}
