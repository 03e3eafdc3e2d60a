package act_test

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// Only her first update after a close says that the close had reached her.
func TestADeskThatIsCatchingUpWaitsForHerEarlierUpdates(t *testing.T) {
	for _, c := range []struct {
		name           string
		crossed, comes bool
		want           call.State
	}{
		{"after the close", false, true, call.StateClosed},
		{"across the close", true, true, call.StateOpen},
		{"never to come", true, false, call.StateOpen},
	} {
		t.Run(c.name, func(t *testing.T) {
			ann, main, duplicate := joinedPair(t)
			desk := newNode(t, 2).hear(ann)
			if desk.say("clerk", main, call.Close); !c.crossed {
				ann.hear(desk)
			}
			ann.do("ann", main, call.Intent{Act: call.Update, Text: "I need my pills"})
			ann.do("ann", main, call.Intent{Act: call.Update, Text: "The blue ones"})
			desk.Node.CatchingUp = true
			desk.Arrive(ann.Entries[len(ann.Entries)-1].Message, noon, true)
			desk.followUp()
			if desk.Node.CatchingUp = c.comes; c.comes {
				desk.hear(ann)
			}
			desk.flood(1)
			desk.followUp().wantStates(c.want, duplicate)
		})
	}
}
