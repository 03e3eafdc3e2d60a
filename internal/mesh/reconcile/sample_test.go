package reconcile_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// Two groups were apart twice, and each has as many keys of those times as the other.
func TestSearchSeesADifferenceBelowASharedStretch(t *testing.T) {
	const count = 40_000
	for name, c := range map[string]struct {
		from, to int // the first time
		every    int // of its keys, two in so many were not shared
	}{
		"a long time":    {0, count / 2, 2},
		"a shorter time": {count / 4, count / 2, 2},
		"a part of it":   {0, count / 2, 6},
		"a few strays":   {0, count / 2, 4000},
	} {
		mine, theirs, lacks := apartTwice(count, c.from, c.to, c.every)
		asker, neighbour, found := newSet(sorted(mine)), newSet(sorted(theirs)), map[message.Key]bool{}
		var session reconcile.Session
		for session.Start(); !session.Idle(); {
			var answers []wire.Answer
			send := func(ask wire.Part) { answers = append(answers, reconcile.Answer(neighbour, ask)) }
			session.Sample(asker, send)
			session.Ask(asker, func(message.Kind) bool { return true }, wire.MaxKeys, send)
			for _, answer := range answers {
				must(t, session.Answered(asker, answer))
				for _, key := range slices.DeleteFunc(answer.Keys, asker.Has) {
					found[key] = true
				}
			}
			left, likely := lacks-len(found), session.Likely()
			if len(found) > 500 && left >= 500 && likely < left/2 || len(answers) > reconcile.MaxAsks {
				t.Fatalf("%s: after %d asks it has found %d, and expects %d of the other %d", name, len(answers), len(found), likely, left)
			}
			if len(found) > 500 && likely > 2*left+2000 {
				t.Fatalf("%s: it expects %d, where %d are left", name, likely, left)
			}
		}
		if len(found) != lacks {
			t.Errorf("%s: it found %d of %d", name, len(found), lacks)
		}
	}
}

func apartTwice(count, from, to, every int) (mine, theirs []message.Key, lacks int) {
	random := rand.New(rand.NewPCG(1, 2))
	for i, key := range history(random, count, rightClocks) {
		key = message.NewKey(message.Status, rightClocks(nil, i), key.Tag)
		side := i % 2
		if i < count-2000 {
			if side = 2; i >= from && i < to {
				side = i % every
			}
		}
		if side != 1 {
			mine = append(mine, key)
		} else {
			lacks++
		}
		if side != 0 {
			theirs = append(theirs, key)
		}
	}
	return mine, theirs, lacks
}
