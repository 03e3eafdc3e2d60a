package broadcast

import (
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/support/mark"
)

// On shared air messages take the backbone at once, and the rest of the tree in waves. Package sendqueue carries that out.

// WaveRate is the messages a second from which waves come steadily enough to be promised.
const WaveRate = 2

// waves is what the node last made of the tree.
type waves struct {
	parent link.Set
	adrift link.Set // links whose neighbours have lost the waves, and so are told of each message at once
}

// reviewWaves gives each link its role, after some have left the tree.
func (b *Broadcast) reviewWaves(left link.Set) {
	was := b.waves
	b.waves = waves{}
	var backbone link.Set
	if b.Medium.Crowded() {
		backbone, b.waves = b.Tree.Backbone(), waves{link.Only(b.Tree.Parent()), b.Tree.AdriftPeers()}
		b.withdraw(left, message.SOS, false) // backlog can wait long, and would then come by the new way too
		b.withdraw(left, message.Status, false)
		if b.Tree.Adrift() {
			b.Puller.Wake()
		}
	}
	changed := b.parent != was.parent
	for s := range b.Up().All() {
		changed = b.Queue.SetRole(s, b.roleOf(s, backbone)) || changed
	}
	if changed { // a new role has new pulses, which a tick promises
		b.TickAt = b.Now
		b.WakeBy(b.Now)
	}
	if (b.parent&^was.parent) != 0 && b.flow.MessageRate() >= 2*WaveRate && mark.On("expect-parent") {
		b.links.Expect(b.Tree.Parent(), sendqueue.Below.Silence())
	}
	if b.adrift&^was.adrift != 0 {
		b.announceBy(b.Now)
	}
}

func (b *Broadcast) roleOf(s link.Slot, backbone link.Set) sendqueue.Role {
	switch {
	case !b.Medium.Crowded() || mark.Off("gaps"):
		return sendqueue.Free
	case b.cfg.Eager != nil: // the host's links are no tree, so each gathers its own batches
		return sendqueue.Exit
	case backbone.Has(s):
		return sendqueue.Backbone
	case !b.Tree.Down().Has(s):
		return sendqueue.Other
	case b.Tree.OnBackbone() || mark.Off("waves"):
		return sendqueue.Exit
	}
	return sendqueue.Below
}
