package act_test

import (
	"os"
	"path/filepath"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

// A file that is written over in place may be empty after a power cut.
func TestTheListOfCrewsThatHaveSignedOffIsReplacedWhole(t *testing.T) {
	n := newNode(t, 8)
	n.startIn(t.TempDir())
	n.signOn("one", true)
	path, earlier := filepath.Join(n.index.Dir(), "signed-off"), filepath.Join(t.TempDir(), "earlier")
	check(t, os.Link(path, earlier))
	n.signOn("two", true)
	if got, _ := os.ReadFile(earlier); string(got) != `["one"]` {
		t.Errorf("it was written over with %s", got)
	}
}

func TestNewsAfterACloseThatHerNodeDoesNotTrustReopensOnlyHerOwnCall(t *testing.T) {
	for reopened, want := range map[bool]call.State{false: call.StateClosed, true: call.StateOpen} {
		ann, desk := newNode(t, 8), newNode(t, 1)
		ann.index.SetTrust(nil)
		main, duplicate := ann.sos("ann", call.Intent{}), desk.sos("bob", call.Intent{})
		desk.hear(ann).join(duplicate, main)
		desk.say("clerk", main, call.Close)
		if ann.hear(desk); reopened {
			desk.say("clerk", main, call.Reopen)
			ann.hear(desk)
			desk.say("clerk", main, call.Close)
		}
		ann.say("ann", main, call.Update)
		desk.hear(ann).followUp().wantStates(want, duplicate)
	}
}
