package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// welcomesLookalike reports whether the node takes the dial of a phone with a new id and address, whose beacon says of its
// radio what fits the puppets' links.
func (r *rig) welcomesLookalike() bool {
	beacon, caller := (&wire.Beacon{ID: 77}).Encode(), &puppet{rig: r, id: radio.Link(len(r.puppets) + 1)}
	r.puppets = append(r.puppets, caller)
	r.node.Radio(r.now, &radio.Event{Kind: radio.Asked, Link: caller.id, Peer: 77, Beacon: beacon[:]})
	r.puppets = r.puppets[:len(r.puppets)-1]
	return !caller.closed
}

func TestALateFrameDoesNotProveThatAWipedPhonesOldLinkIsAlive(t *testing.T) {
	for _, wiped := range []bool{true, false} {
		r := newRig(t, wifi)
		old := r.link(wire.Child)
		r.run(2 * time.Second)
		r.welcomesLookalike()
		if wiped {
			last := old.health.Clock(r.now)
			old.amend = func(a *wire.Advert) { a.Clock = last }
		}
		old.push(r.message(message.Status, 10))
		if r.run(3 * time.Second); old.closed || r.welcomesLookalike() == wiped {
			t.Errorf("with wiped %v, the caller got the wrong answer, or the old link closed: %v", wiped, old.closed)
		}
	}
}
