//go:build full

package rescue_test

import (
	"context"
	"errors"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// torn saves a call without its parts.
type torn struct{ *failing }

func (n torn) SendWithParts(ctx context.Context, body []byte, key string, _ func(floodlight.Message) [][]byte) (floodlight.ID, error) {
	return n.Send(ctx, floodlight.KindSOS, body, key)
}

// A power cut or a full disk leaves only the call, and nobody repeats the request.
func TestKnownBugACallReachesTheDeskWithoutItsSealedPart(t *testing.T) {
	var symptom error
	inSealingParish(t, func(p *parish) {
		caller := p.add()
		p.settle()
		dying := act.NewWriter(torn{&failing{Node: caller.Node, left: 1}}, caller.Index)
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
