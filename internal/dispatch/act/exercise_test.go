package act_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func (n *node) practise(devices ...string) (calls []floodlight.ID) {
	e, err := n.StartExercise(n.t.Context(), "", time.Time{})
	check(n.t, err)
	for _, device := range devices {
		calls = append(calls, n.sos(device, call.Intent{Text: "Practice", Exercise: e.ID}))
	}
	return calls
}

func (n *node) previewAll() act.Preview {
	p, err := n.PreviewEnding(n.t.Context(), act.Ending{}, 0, nil)
	check(n.t, err)
	return p
}

func (n *node) endAll(p act.Preview) int {
	closed, err := n.EndExercise(n.t.Context(), act.Ending{}, p.Seen, "")
	check(n.t, err)
	return closed
}

func TestEveryNodeIsToldOfAnExercise(t *testing.T) {
	desk := newNode(t, 1)
	desk.practise()
	if e := newNode(t, 7).hear(desk).previewAll().Exercise; e == nil || e.By != "County" {
		t.Errorf("the exercise is %v", e)
	}
}

func TestAnEndingClosesWhatWasTriagedSinceItsPreview(t *testing.T) {
	n := newNode(t, 1)
	calls := n.practise("ann", "bob")
	p := n.previewAll()
	n.do("clerk", calls[0], call.Intent{Act: call.Triage, Danger: call.Life})
	n.say("bob", calls[1], call.Update)
	if closed := n.endAll(p); closed != 1 || n.group(calls[1]).State != call.StateOpen {
		t.Errorf("it closed %d", closed)
	}
}

func TestAnUndoLeavesAnEarlierExerciseClosed(t *testing.T) {
	cancelled := func(n *node, id floodlight.ID) {
		n.endAll(n.previewAll())
		n.say("bob", id, call.Cancel)
	}
	for name, latest := range map[string]func(n *node){
		"cancelled":  func(n *node) { cancelled(n, n.practise("bob")[0]) },
		"undeclared": func(n *node) { cancelled(n, n.sos("bob", call.Intent{Text: "Practice", Exercise: "ex-abcdef"})) },
		"empty": func(n *node) {
			n.practise()
			n.endAll(n.previewAll())
		},
		"undone": func(n *node) {
			n.practise("bob")
			n.endAll(n.previewAll())
			if opened, err := n.UndoEnding(t.Context(), ""); opened != 1 {
				t.Errorf("the first undo opened %d: %v", opened, err)
			}
		},
	} {
		n := newNode(t, 1)
		n.practise("ann")
		n.endAll(n.previewAll())
		latest(n)
		if opened, err := n.UndoEnding(t.Context(), ""); opened != 0 || err != nil {
			t.Errorf("after one that was %s, it opened %d: %v", name, opened, err)
		}
	}
}
