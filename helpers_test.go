package floodlight_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
)

// reachDeadline is the promise's 30 s of stability and 30 s to arrive. Tests run in a synctest bubble,
// so it is measured on a clock that a busy machine does not affect.
const reachDeadline = time.Minute

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got the error %v, want %v", err, want)
	}
}

func inMesh(t *testing.T, test func(t *testing.T, mesh *meshtest.Mesh)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := meshtest.New(t.TempDir())
		defer func() { wantError(t, mesh.Close(), nil) }()
		test(t, mesh)
	})
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(reachDeadline); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", reachDeadline, what)
		}
	}
}

// send saves count SOS, whose bodies are the label and a number.
func send(t *testing.T, node *floodlight.Node, label string, count int) (ids []floodlight.ID) {
	t.Helper()
	for i := range count {
		id, err := node.Send(t.Context(), floodlight.KindSOS, fmt.Appendf(nil, "%s %d.", label, i), "")
		wantError(t, err, nil)
		ids = append(ids, id)
	}
	return ids
}

func history(node *floodlight.Node) (ids []floodlight.ID) {
	for page := must(node.History(floodlight.Start, 0)); len(page.Entries) > 0; page = must(node.History(page.Next, 0)) {
		for _, entry := range page.Entries {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}

func replaceDir(t *testing.T, dir, with string) {
	t.Helper()
	wantError(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(with))), nil)
}

// application outlives its node's restarts, and fails the test if it is handed anything twice.
type application struct {
	receipt floodlight.Receipt
	ids     []floodlight.ID
	seen    map[floodlight.ID]bool
	resumes int
}

// await consumes until the application has all of want, and then a little longer, to catch repeats.
func (a *application) await(t *testing.T, node *floodlight.Node, want ...floodlight.ID) {
	t.Helper()
	if a.seen == nil {
		a.seen = map[floodlight.ID]bool{}
	}
	missing := func() (count int) {
		for _, id := range want {
			if !a.seen[id] {
				count++
			}
		}
		return count
	}
	for deadline := time.Now().Add(reachDeadline); ; {
		complete := missing() == 0
		a.consume(t, node, time.Second)
		if complete {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d messages never came; status: %+v", missing(), len(want), node.Status())
		}
	}
}

func (a *application) consume(t *testing.T, node *floodlight.Node, period time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), period)
	defer cancel()
	wantError(t, floodlight.Consume(ctx, node, floodlight.Consumer{
		Receipt: a.receipt,
		Have:    func() ([]floodlight.ID, error) { a.resumes++; return a.ids, nil },
		Keep: func(batch floodlight.Batch) error {
			if !batch.Skipped.Empty() {
				t.Errorf("%+v was skipped, though every batch was kept", batch.Skipped)
			}
			for _, m := range batch.Messages {
				if a.seen[m.ID] {
					t.Errorf("%q was handed over twice", m.Body)
				}
				a.seen[m.ID], a.ids = true, append(a.ids, m.ID)
			}
			a.receipt = batch.Receipt
			return nil
		},
	}), context.DeadlineExceeded)
}
