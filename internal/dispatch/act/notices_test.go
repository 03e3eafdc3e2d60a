package act_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// hearOrder gives the node a word of the county's on Mill Lane, live.
func (n *node) hearOrder(key byte, body call.Body, sent, arrived time.Time) {
	body.Topic, body.Seq = "mill", cmp.Or(body.Seq, sent.UnixMilli())
	id := disk{History: n.History}.idOf(nil, "")
	n.Arrive(floodlight.Message{ID: id, Kind: floodlight.KindSOS, Origin: append([]byte{key}, make([]byte, 31)...), Sent: sent, Body: body.Encode()}, arrived, false)
}

func inForce(t *testing.T, x *index.Index, now time.Time) (all []notice.Notice) {
	board, err := x.Notices(t.Context())
	check(t, err)
	list, err := board.List(floodlight.Status{}, now)
	check(t, err)
	for _, n := range list.First(0) {
		if doc := schema.FromNotice(n); doc.InForce(now) {
			all = append(all, n)
		}
	}
	return all
}

func TestAnOrderGivenAgainOutlastsAnEarlierWithdrawalElsewhere(t *testing.T) {
	desk, before := newNode(t, 1), noon.Add(-6*time.Minute)
	desk.hearOrder(1, call.Body{Act: call.Announce, Text: "Leave", NoticeKeys: call.NoticeKeys{Follows: true}}, before, before)
	for range 2 {
		_, err := desk.UpdateNotice(t.Context(), act.Order{Topic: "mill", Text: "Leave"})
		check(t, err)
	}
	desk.hearOrder(2, call.Body{Act: call.Withdraw}, noon.Add(-time.Minute), noon)
	if got := inForce(t, desk.index, noon); len(got) != 1 || len(desk.Entries) != 3 {
		t.Errorf("%d orders stand after %d messages, want 1 after 3", len(got), len(desk.Entries))
	}
}

func TestTheSameWordsForAnotherAreaAreAnotherOrder(t *testing.T) {
	desk := newNode(t, 1)
	for _, lat := range []float64{38, 39, 39} {
		_, err := desk.SendNotice(t.Context(), act.Order{Text: "Leave", Outlines: [][]call.Position{{{Lat: lat}, {Lat: lat + .1}, {Lat: lat, Lon: .1}}}})
		check(t, err)
	}
	if got := inForce(t, desk.index, noon); len(got) != 2 {
		t.Errorf("%d orders stand, want 2", len(got))
	}
}

func TestASlowDesksOrderLastsAsLongAsItWasGivenFor(t *testing.T) {
	shelter, sent := newNode(t, 9), noon.Add(-5*time.Hour)
	shelter.hearOrder(1, call.Body{Act: call.Announce, Text: "Leave", UntilS: sent.Add(4 * time.Hour).Unix()}, sent, noon)
	for after, want := range map[time.Duration]int{0: 1, 239 * time.Minute: 1, 241 * time.Minute: 0} {
		if got := inForce(t, shelter.index, noon.Add(after)); len(got) != want {
			t.Errorf("after %v, %d orders stand, want %d", after, len(got), want)
		}
	}
}

func TestANoticeWithNoRoomLeavesTheLastEditionWhole(t *testing.T) {
	desk, err := floodlight.Open(floodlight.Config{Dir: t.TempDir(), MaxBytes: 2e6})
	check(t, err)
	defer desk.Close()
	x := index.New(desk, index.Options{Trust: call.Trust{[32]byte(desk.Status().Identity): "County"}})
	defer x.Close()
	w, dice, noise := act.NewWriter(desk, x), rand.NewChaCha8([32]byte{}), make([]byte, 27_000)
	last, err := w.SendNotice(t.Context(), act.Order{Topic: "mill", Text: "Leave"})
	for next := last; err == nil; {
		_, _ = dice.Read(noise)
		last = next
		next, err = w.UpdateNotice(t.Context(), act.Order{Topic: "mill", Text: fmt.Sprintf("%x", noise)})
	}
	if got := inForce(t, x, time.Now())[0]; !errors.Is(err, floodlight.ErrDiskFull) || got.Text != last.Text {
		t.Errorf("after %q the order lacks %d parts", err, got.Missing)
	}
}

func TestACancellationCannotBeUpdatedIntoAnOrderThatNobodySees(t *testing.T) {
	const topic = "cap-0123456789ab"
	desk := newNode(t, 1)
	record := notice.Record{SentS: noon.Unix(), Series: "s", Cancel: true, Refers: []string{"cap-ba9876543210"}, Sections: []notice.Section{{Number: 1, Clear: true}}}
	bodies := [][]byte{call.Body{Act: call.Announce, Topic: topic, Seq: 1, Text: "Evacuation", NoticeKeys: call.NoticeKeys{Source: "abcd"}}.Encode()}
	for _, note := range append(record.Notes(topic), call.Body{Topic: topic}) {
		note.Seq = 1
		bodies = append(bodies, notice.Withdrawal(note))
	}
	for _, body := range bodies {
		_, err := disk{desk.History, desk}.Send(t.Context(), floodlight.KindSOS, body, "")
		check(t, err)
	}
	if _, err := desk.UpdateNotice(t.Context(), act.Order{Topic: topic, Text: "Leave after all"}); !errors.Is(err, call.ErrMalformed) {
		t.Errorf("got %v, and %d orders stand", err, len(inForce(t, desk.index, noon)))
	}
}

func TestAnUpdateAtASlowDeskKeepsTheEnd(t *testing.T) {
	shelter, end := newNode(t, 9), noon.Add(time.Hour).Unix()
	for i, behind := range []time.Duration{0, 5 * time.Hour, 5 * time.Hour} {
		shelter.hearOrder(byte(1+min(i, 1)), call.Body{Act: call.Announce, Seq: int64(1 + i), Text: "Leave", UntilS: end}, noon.Add(-behind), noon)
		if got := inForce(t, shelter.index, noon)[0].EndS(); got != end {
			t.Errorf("edition %d ends %d s later", i, got-end)
		}
	}
}

func TestAWithdrawalEndsNoEditionThatItHadNotSeen(t *testing.T) {
	for _, sparesClock := range []time.Duration{-24 * time.Hour, time.Minute, 24 * time.Hour} {
		desk := newNode(t, 1)
		_, err := desk.SendNotice(t.Context(), act.Order{Topic: "mill", Text: "Leave Mill Lane"})
		check(t, err)
		spare := newNode(t, 2).hear(desk)
		spare.ahead.Store(int64(sparesClock))
		_, err = spare.UpdateNotice(t.Context(), act.Order{Topic: "mill", Text: "Leave Mill Lane and Ash Road"})
		check(t, err)
		desk.ahead.Store(int64(time.Hour))
		for _, want := range []int{1, 0} {
			_, err = desk.WithdrawNotice(t.Context(), act.Order{Topic: "mill"})
			check(t, err)
			if got := inForce(t, desk.hear(spare).index, noon); len(got) != want {
				t.Errorf("with the other clock off by %v, %d orders stand, want %d", sparesClock, len(got), want)
			}
		}
	}
}
