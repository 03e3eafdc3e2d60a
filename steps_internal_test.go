package floodlight

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeSeesItsClockStepAtTheExactPlaceInHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, err := Open(Config{Dir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		defer n.Close()
		told := make(chan struct{}, 2)
		n.OnClockStep(func() { told <- struct{}{} })
		setClock := func(off time.Duration) {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.steps.wall = func() time.Time { return time.Now().Add(off) }
		}
		send := func(text string) Cursor {
			if _, err := n.Send(t.Context(), KindSOS, []byte(text), ""); err != nil {
				t.Fatal(err)
			}
			return n.Status().End
		}
		time.Sleep(10 * time.Minute)
		setClock(time.Minute) // which is too little to count
		first := send("before")
		setClock(time.Minute + 24*time.Hour)
		second := send("after")
		setClock(time.Minute)
		time.Sleep(time.Minute)
		if len(told) != 2 {
			t.Errorf("with no reader and no message, it told of %d steps", len(told))
		}
		if got, want := n.ClockSteps(), []ClockStep{{first, 24 * time.Hour}, {second, -24 * time.Hour}}; !slices.Equal(got, want) {
			t.Errorf("its steps are %v, want %v", got, want)
		}
	})
}
