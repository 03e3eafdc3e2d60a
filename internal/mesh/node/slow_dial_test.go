package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// A neighbour with a backlog promises frequent frames. On a long path, TCP then stops it for a round trip.
func TestNewLinkAfterASlowDialOutlastsItsFirstRoundTrip(t *testing.T) {
	closed := func(dial time.Duration) bool {
		const addr = 77
		r := newRig(t, wifi)
		r.callable = addr
		beacon := (&wire.Beacon{ID: addr, Root: addr, Piece: 1, Mark: 1, Flags: wire.Settled}).Encode()
		for left := dial; left > 0; r.run(250 * time.Millisecond) {
			r.node.Radio(r.now, &radio.Event{Kind: radio.Scanned, Sightings: []radio.Sighting{{Peer: addr, Beacon: beacon[:]}}})
			if r.called {
				left -= 250 * time.Millisecond
			} else if r.now > time.Minute {
				t.Fatal("it does not dial")
			}
		}
		far := r.answer(0)
		far.amend = func(a *wire.Advert) { a.Clock.HeldMs = 0 } // it has heard nothing yet
		far.say(wire.TypePulse, []byte{wire.Pulse(150 * time.Millisecond)})
		r.run(step)
		far.silent = true
		r.run(2500 * time.Millisecond)
		return far.closed
	}
	if !closed(time.Second) {
		t.Error("after a quick dial, it waits as long")
	}
	if closed(12 * time.Second) {
		t.Error("it is taken for dead")
	}
}
