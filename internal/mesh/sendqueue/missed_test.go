package sendqueue_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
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
