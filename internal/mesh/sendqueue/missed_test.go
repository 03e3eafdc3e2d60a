package sendqueue_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

func TestSlowRadioSendsWhatANeighbourMissedBeforeNewerStatus(t *testing.T) {
	for pushedAge, missedFirst := range map[time.Duration]bool{0: true, 12 * time.Second: false} {
		r := newRig(t, radio.Limits{FrameBytes: 4096, BitsPerSecond: 100_000})
		pushed := r.push(15, message.Status, pushedAge, 1, 1)
		var missed *message.Message
		for range 30 {
			missed = r.message(message.Status, 2, 60)
			r.Serve(r.now, 0, missed.Key, sendqueue.Stamp{Born: r.now - 10*time.Second})
		}
		if r.finish(); r.bytesBefore(is(missed)) < r.bytesBefore(is(pushed)) != missedFirst {
			t.Errorf("beside pushes that are %v old, the younger messages were done first", pushedAge)
		}
	}
}

func TestWhatANeighbourAsksForFromTheMomentOfItsReturnGoesAheadOfBacklog(t *testing.T) {
	for before, first := range map[time.Duration]bool{2 * wire.AgeStep: true, 2 * time.Second: false} {
		r := newRig(t, wifi)
		back := r.now - time.Second
		r.SetBack(0, back)
		for range 30 {
			r.Serve(r.now, 0, r.message(message.Status, 1, 400).Key, sendqueue.Stamp{Born: r.now - old})
		}
		m := r.message(message.Status, 2, 400)
		r.Serve(r.now, 0, m.Key, sendqueue.Stamp{Born: back - before})
		if r.finish(); r.bytesBefore(is(m)) == 0 != first {
			t.Errorf("a message from %v before the return came after %d bytes", before, r.bytesBefore(is(m)))
		}
	}
}
