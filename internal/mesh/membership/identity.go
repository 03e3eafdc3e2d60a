package membership

import (
	"crypto/ed25519"
	"errors"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// Addresses change, and anyone can copy a beacon. So each end of a link names its key in its hello, and signs
// both hellos. Nothing waits for the proof: it only says whether two links lead to one phone.

var errUnproven = errors.New("a bad proof of identity")

// identity is who is at the other end of a slot.
type identity struct {
	id           link.ID // as claimed, until it is proven or proofWait has passed
	radio        uint8   // as in its beacon
	mine, theirs wire.Hello
	proven       bool
}

// IDOf is the id of the node that has a key.
func IDOf(key ed25519.PrivateKey) link.ID { return hello(key, 0).ID() }

// ProvenID is that of the neighbour in a slot, or zero until it has proven it.
func (v *Views) ProvenID(s link.Slot) link.ID {
	if !v.slots[s].proven {
		return 0
	}
	return v.slots[s].id
}

func hello(key ed25519.PrivateKey, nonce uint64) wire.Hello {
	return wire.Hello{Key: [ed25519.PublicKeySize]byte(key[ed25519.SeedSize:]), Nonce: nonce}
}

// Hello is the first thing to say on a link.
func (v *Views) Hello(s link.Slot, params wire.Params) wire.Hello {
	v.slots[s].mine = hello(v.cfg.Key, v.cfg.Rand.Uint64())
	v.slots[s].mine.Params = params
	return v.slots[s].mine
}

// Greeted takes a neighbour's hello, and returns the proof to send it.
func (v *Views) Greeted(s link.Slot, theirs wire.Hello) (proof []byte) {
	sl := &v.slots[s]
	sl.theirs, sl.id = theirs, theirs.ID()
	return ed25519.Sign(v.cfg.Key, wire.Proven(sl.mine, theirs))
}

// Unlike closes the link of a neighbour whose hello is of another version. That is no ban, since it may be upgraded at any moment.
func (v *Views) Unlike(now time.Duration, s link.Slot, version int) {
	v.otherVersion, v.otherVersionAt = version, now
	v.Close(now, s, reason.CloseViolation)
}

// Proven takes a neighbour's proof. If the pair turns out to have two links, both ends close the same one.
func (v *Views) Proven(now time.Duration, s link.Slot, proof []byte) error {
	sl := &v.slots[s]
	if sl.proven || !ed25519.Verify(sl.theirs.Key[:], wire.Proven(sl.theirs, sl.mine), proof) {
		return errUnproven
	}
	sl.proven, sl.id = true, sl.theirs.ID()
	for other := range (v.up &^ link.Only(s)).All() {
		if o := &v.slots[other]; o.proven && o.theirs.Key == sl.theirs.Key {
			if o.lot() < sl.lot() {
				other = s
			}
			v.Close(now, other, reason.CloseDuplicate)
			break
		}
	}
	return nil
}

func (i *identity) lot() uint64 { return i.mine.Nonce ^ i.theirs.Nonce }

// haunts reports whether one of the node's slots may be the ghost of a phone's former self, from before it was wiped
// and took a new key and address. A link that has answered since the phone appeared is not.
func (v *Views) haunts(p *peer) (haunted bool) {
	for s := range v.taken.All() {
		if sl := &v.slots[s]; sl.radio == p.Radio && sl.id != p.ID && sl.addr != p.addr && (!v.up.Has(s) || !v.cfg.Node.AliveSince(s, p.metAt)) {
			haunted = true
		}
	}
	return haunted
}

// expire frees the slot of a dial that the radio never settles, and forgets an id that was never proven,
// which would otherwise keep its owner away.
func (v *Views) expire(now time.Duration) {
	for s := range v.taken.All() {
		switch sl := &v.slots[s]; {
		case !v.up.Has(s) && now > sl.since+dialTimeout:
			v.Close(now, s, reason.CloseSilent)
		case v.up.Has(s) && !sl.proven && now > sl.since+proofWait:
			sl.id = 0
		}
	}
}
