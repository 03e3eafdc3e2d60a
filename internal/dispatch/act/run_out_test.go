package act_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/act"
)

func TestEndingAnExerciseEndsAnEarlierOneThatOnlyRanOut(t *testing.T) {
	n := newNode(t, 1)
	for range 2 {
		n.ahead.Add(int64(2 * time.Hour))
		_, err := n.StartExercise(t.Context(), "", n.index.Now().Add(time.Hour))
		check(t, err)
	}
	p, err := n.PreviewEnding(t.Context(), act.Ending{}, 0, nil)
	check(t, err)
	_, err = n.EndExercise(t.Context(), act.Ending{}, p.Seen, "")
	check(t, err)
	running, err := newNode(t, 8).hear(n).Exercise(t.Context())
	if check(t, err); running != nil {
		t.Errorf("a node with a slow clock still has %+v", running)
	}
}
