package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// The two were apart for the same minutes, and the neighbour has twelve times as many messages.
func TestCatchUpFromALargerGroupComesNewestFirst(t *testing.T) {
	t.Parallel()
	const own, times = 1400, 12
	r, theirs := newRig(t, wifi), []*message.Message(nil)
	for range own {
		must(t, r.disk.Append(r.message(message.SOS, 8)))
		for range times {
			theirs = append(theirs, r.message(message.SOS, 8))
		}
	}
	r.link(wire.Child, theirs...).deaf = true
	for oldest, newest := theirs[:len(theirs)/4], theirs[len(theirs)*3/4:]; r.countHeld(newest) < len(newest); r.run(step) {
		if early := r.countHeld(oldest); early > 0 || r.now > 5*time.Minute {
			t.Fatalf("it has %d of the oldest, and only %d of the newest %d", early, r.countHeld(newest), len(newest))
		}
	}
}
