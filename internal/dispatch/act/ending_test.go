package act_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/station"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openDesk(t testing.TB) *station.Station {
	desk, err := station.Open(floodlight.Config{Dir: t.TempDir()}, 0)
	check(t, err)
	t.Cleanup(func() { check(t, desk.Close()) })
	check(t, desk.EditTrust(func(keys call.Trust) { keys[[32]byte(desk.Node.Status().Identity)] = "County" }))
	return desk
}

func preview(t testing.TB, desk *station.Station) act.Preview {
	p, err := desk.Writer.PreviewEnding(t.Context(), act.Ending{}, 0, func(int, index.Call) {})
	check(t, err)
	return p
}

func TestAnEndingThatIsRepeatedLeavesALaterExerciseRunning(t *testing.T) {
	desk := openDesk(t)
	_, err := desk.Writer.StartExercise(t.Context(), "", time.Time{})
	check(t, err)
	seen := preview(t, desk).Seen
	_, err = desk.Writer.EndExercise(t.Context(), act.Ending{}, seen, "")
	check(t, err)
	later, err := desk.Writer.StartExercise(t.Context(), "", time.Time{})
	check(t, err)
	_, err = desk.Writer.EndExercise(t.Context(), act.Ending{}, seen, "")
	check(t, err)
	if running := preview(t, desk).Exercise; running == nil || running.ID != later.ID {
		t.Errorf("the running exercise is %v, want %s", running, later.ID)
	}
}

func BenchmarkEndAndUndo(b *testing.B) {
	const calls = 10_000
	for b.Loop() {
		b.StopTimer()
		desk := openDesk(b)
		var callers errgroup.Group
		callers.SetLimit(256)
		for i := range calls {
			callers.Go(func() error {
				_, err := desk.Writer.Call(b.Context(), call.Speaker{Devices: []string{fmt.Sprint(i)}}, call.Intent{People: 2}, "")
				return err
			})
		}
		check(b, callers.Wait())
		b.StartTimer()
		closed, err := desk.Writer.EndExercise(b.Context(), act.Ending{}, preview(b, desk).Seen, "")
		check(b, err)
		undoable := preview(b, desk).Undoable
		opened, err := desk.Writer.UndoEnding(b.Context(), "")
		if check(b, err); closed != calls || undoable != calls || opened != calls {
			b.Fatalf("it closed %d, and opened %d of %d", closed, opened, undoable)
		}
	}
}
