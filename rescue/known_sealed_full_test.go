//go:build full

package rescue_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Her node saves the call and dies, and nobody repeats the request.
func TestKnownBugACallReachesTheDeskWithoutItsSealedPart(t *testing.T) {
	var symptom error
	inSealingParish(t, func(p *parish) {
		caller := p.add()
		p.settle()
		dying := act.NewWriter(&failing{Node: caller.Node, left: 1}, caller.Index)
		if _, err := dying.Call(p.t.Context(), speaker(""), private, "key"); !errors.Is(err, act.ErrPartlySaved) {
			return
		}
		id := must(caller.Node.Newest(floodlight.End, 1)).Entries[0].ID
		p.settle()
		caller.read(func(v *index.View) {
			if g, _ := v.Group(id, 0); g.Reached != "" && !p.desk.reads(id) {
				symptom = errors.New("she is told that the desk has her call, of which it has no words")
			}
		})
	})
	knownbug.Shows(t, symptom)
}

// His call has nothing sealed, so his node sends a key only once it has heard of the join.
func TestKnownBugAJoinedCallerWhoWasOutOfReachNeverGetsTheDesksWords(t *testing.T) {
	var symptom error
	inSealingParish(t, func(p *parish) {
		ann, bob := p.add(), p.add()
		p.settle()
		main, open := ann.calls("", private, ""), bob.sos("open")
		bob.reach(false)
		p.desk.say("", open, call.Intent{Act: call.Join, Into: main.String()})
		p.desk.say("", main, call.Intent{Act: call.Note, Text: "Go to the roof"})
		bob.reach(true)
		time.Sleep(2 * time.Minute)
		p.wantHidden("38.314", marker)
		if hers, _ := ann.said(main); !strings.Contains(hers, "Go to the roof") {
			p.t.Errorf("she reads %s", hers)
		}
		if his, _ := bob.said(open); !strings.Contains(his, "Go to the roof") {
			symptom = errors.New("he is back, and has not been told to go to the roof")
		}
	})
	knownbug.Shows(t, symptom)
}
