package act_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

var longOrder = act.Order{Topic: "mill", Text: strings.Repeat("Leave now.", 700)}

// withPartOfANotice returns a desk whose disk has just failed between two parts.
func withPartOfANotice(t *testing.T) *node {
	desk := newNode(t, 1)
	desk.failsIn = 2
	if _, err := desk.SendNotice(t.Context(), longOrder); err == nil || errors.Is(err, floodlight.ErrDiskFull) {
		t.Fatalf("the desk is told %v", err)
	}
	return desk
}

func TestTheRestOfANoticeGoesOutOnceTheDiskWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		desk := withPartOfANotice(t)
		time.Sleep(time.Minute)
		synctest.Wait()
		if got := inForce(t, desk.index, noon)[0]; got.Text != longOrder.Text {
			t.Errorf("it lacks %d parts", got.Missing)
		}
	})
}

func TestTheRestOfAWithdrawnNoticeIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		desk := withPartOfANotice(t)
		_, err := desk.WithdrawNotice(t.Context(), act.Order{Topic: "mill"})
		check(t, err)
		time.Sleep(time.Minute)
		if synctest.Wait(); len(desk.Entries) != 2 {
			t.Errorf("%d messages were sent", len(desk.Entries))
		}
	})
}

// cramped has room for two more messages.
type cramped struct{ disk }

func (cramped) RoomForSOS(count int) error {
	if count > 2 {
		return floodlight.ErrDiskFull
	}
	return nil
}

func TestAFirstPartIsRefusedUnlessAllFit(t *testing.T) {
	desk := newNode(t, 1)
	full := cramped{disk{desk.History, desk}}
	w := act.NewWriter(full, desk.index)
	bodies, err := notice.Bodies(call.Body{Topic: "mill", Seq: 1, Text: longOrder.Text})
	check(t, err)
	if err := w.RoomForRest(floodlight.KindSOS, bodies[0], "key"); !errors.Is(err, floodlight.ErrDiskFull) {
		t.Errorf("the first of %d gets %v", len(bodies), err)
	}
	_, err = full.Send(t.Context(), floodlight.KindSOS, bodies[0], "key")
	check(t, err)
	for _, body := range bodies { // as a command that is repeated sends them
		check(t, w.RoomForRest(floodlight.KindSOS, body, "key"))
	}
}
