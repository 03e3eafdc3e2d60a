package index

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAFollowerHearsOfWhatCameBackJustBeforeARestart(t *testing.T) {
	followReturn(t, time.Second)
	followReturn(t, time.Minute)
}

func followReturn(t *testing.T, after time.Duration) {
	r, roof := newRig(t), sos(1, 2000, "Roof")
	r.Arrive(roof, r.now, false)
	r.Arrive(sos(2, 2000, "Barn"), r.now, false)
	r.giveUp(roof)
	r.Arrive(say(1, 2001, call.Cancel, roof), r.now, false)
	cursor := r.feed("start", Filter{}, 9).Next.String()
	r.now = r.now.Add(after)
	r.GetBack()
	r.Entries[0].Arrived, r.Entries[0].Late = r.now, true
	r.now = r.now.Add(time.Hour)
	r.restart()
	got := r.feed(cursor, Filter{}, 9)
	if !slices.Equal(got.ids, idsOf(roof)) {
		t.Errorf("it is given %v", got.ids)
	}
	r.restart()
	if r.now = r.now.Add(time.Minute); len(r.feed(got.Next.String(), Filter{}, 9).ids) > 0 {
		t.Error("it is given that twice")
	}
}

func TestALateCheckInIsNotFoundIfItsWithdrawalMayHaveGone(t *testing.T) {
	r, withdrawal := newRig(t), sos(1, 4001, "stands for it")
	r.now = time.Unix(6000, 0)
	r.Arrive(withdrawal, r.now, true)
	r.giveUp(withdrawal) // and has every SOS since 5000
	for _, sent := range []int64{4000, 5000} {
		body, err := call.ComposeCheckIn(call.Speaker{Devices: []string{"ann"}}, "Ann Lee", "")
		check(t, err)
		m := sos(1, sent, "")
		m.Kind, m.Body = floodlight.KindStatus, body.Encode()
		r.Arrive(m, r.now, true)
	}
	if found, _ := r.view().CheckIns("Ann", 9); len(found) != 1 || found[0].Message.Sent.Unix() != 5000 {
		t.Errorf("it finds %d", len(found))
	}
}
