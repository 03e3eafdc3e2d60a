//go:build full

package reconcile_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Two groups were apart twice, and each has as many keys of those times as the other.
func TestKnownBugASearchUnderratesADifferenceBelowASharedStretch(t *testing.T) {
	const count = 40_000
	random := rand.New(rand.NewPCG(1, 2))
	var mine, theirs []message.Key
	lacks := 0
	for i, key := range history(random, count, rightClocks) {
		switch key = message.NewKey(message.Status, rightClocks(nil, i), key.Tag); {
		case i >= count/2 && i < count-2000:
			mine, theirs = append(mine, key), append(theirs, key)
		case i%2 == 0:
			mine = append(mine, key)
		default:
			theirs, lacks = append(theirs, key), lacks+1
		}
	}
	asker, neighbour, found := newSet(sorted(mine)), newSet(sorted(theirs)), 0
	var session reconcile.Session
	var symptom error
	for session.Start(); !session.Idle() && symptom == nil; {
		var answers []wire.Answer
		session.Ask(asker, func(message.Kind) bool { return true }, wire.MaxKeys, func(ask wire.Part) {
			answers = append(answers, reconcile.Answer(neighbour, ask))
		})
		for _, answer := range answers {
			must(t, session.Answered(asker, answer))
			found += len(slices.DeleteFunc(answer.Keys, asker.Has))
		}
		if left, likely := lacks-found, session.Likely(); found > 500 && left >= 500 && likely < left/2 {
			symptom = fmt.Errorf("it expects %d of the other %d", likely, left)
		}
	}
	knownbug.Shows(t, symptom)
}
