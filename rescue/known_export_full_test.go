//go:build full

package rescue_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// The call comes back as if it were new, here by a retry, and has ended by the time that the export next asks.
func TestKnownBugAnExportOfOpenCallsMissesAnEndAfterARestore(t *testing.T) {
	var symptom error
	inParish(t, func(p *parish) {
		var at index.Cursor
		var printed call.State
		export := func() {
			p.desk.read(func(v *index.View) {
				at = v.Feed(index.Follower{
					At: at, Filter: index.Filter{States: []call.State{call.StateOpen}}, Most: 9,
					Take: func(c *index.Call) bool { printed = c.State; return true },
				}).Next
			})
		}
		p.desk.reach(false)
		restore, help := p.desk.backUp(), call.Intent{Text: "Help"}
		id := p.desk.calls("", help, "key")
		export()
		p.desk.restart(restore)
		at = index.Again
		export()
		if printed != call.StateOpen || p.desk.calls("", help, "key") != id {
			p.t.Fatal("the call was not printed, or has not come back")
		}
		p.desk.say("", id, call.Intent{Act: call.Cancel})
		if export(); printed == call.StateOpen {
			symptom = errors.New("the last line about a cancelled call says that it is open")
		}
	})
	knownbug.Shows(t, symptom)
}
