package node_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// The neighbour uses every way in which the protocol may grow.
func TestNeighbourOfALaterReleaseKeepsItsLinkAndItsMessagesSpread(t *testing.T) {
	r := newRig(t, wifi)
	next := r.link(wire.Child | wire.CaughtUp)
	r.params = r.params.With(900, 1, 2, 3).With(1 << 40)
	later := r.link(wire.Child | wire.CaughtUp)
	for _, unknown := range []wire.Type{13, wire.LastType} {
		later.say(unknown, []byte("new"))
	}
	later.say(wire.TypeFlow, []byte{200, 1, 2})
	later.say(wire.TypePulse, []byte{wire.Pulse(time.Second), 7})
	r.run(time.Second)

	raw := r.message(message.SOS, 50).Raw
	for _, spare := range []byte{0, message.HeadSpare} { // so that the origin is listed for the second
		raw[0] |= spare
		m, err := message.Parse(raw)
		must(t, err)
		const hopFlag, ageMs = 1 << 14, 250
		later.say(wire.TypeMessage, append(binary.AppendUvarint(nil, hopFlag|ageMs), raw...))
		r.run(time.Second)
		if got := next.disk.Get(m.Key); later.closed || got == nil || !bytes.Equal(got.Raw, raw) || next.ages[m.Key] > time.Second {
			t.Fatalf("the link is closed: %v. The next phone has %v, aged %v", later.closed, got, next.ages[m.Key])
		}
	}
}

func TestProofCoversTagsThatTheNodeDoesNotKnow(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	said := wire.Hello{Key: [32]byte(key[32:]), Params: wire.Params("").With(900, 1)}
	for _, signed := range []wire.Params{said.Params, ""} {
		r := newRig(t, wifi)
		p := r.link(wire.Child)
		p.out = wire.AppendRecord(nil, wire.TypeHello, wire.AppendHello(nil, said))
		p.overhear = func(kind wire.Type, payload []byte) {
			if theirs, _ := wire.ParseHello(payload); kind == wire.TypeHello {
				p.say(wire.TypeProof, ed25519.Sign(key, wire.Proven(wire.Hello{Key: said.Key, Params: signed}, theirs)))
			}
		}
		if r.run(time.Second); p.closed != (signed != said.Params) {
			t.Errorf("after a proof of %q the link is closed: %v", signed, p.closed)
		}
	}
}

// A node that remembers a neighbour's last beacon may dial it after its upgrade, and be upgraded itself within the minute.
func TestNeighbourOfAnotherVersionIsNotRefusedOnceItIsUpgraded(t *testing.T) {
	r := newRig(t, wifi)
	r.peer = 7
	earlier, hello := r.link(0), wire.AppendHello(nil, wire.Hello{})
	hello[0]--
	earlier.out = wire.AppendRecord(nil, wire.TypeHello, hello)
	if r.run(time.Second); !earlier.closed || r.node.OtherVersion(r.now) != wire.Version-1 {
		t.Errorf("its link is closed: %v, and the node names version %d", earlier.closed, r.node.OtherVersion(r.now))
	}
	if upgraded := r.link(0); upgraded.closed {
		t.Error("it is refused after its upgrade")
	}
}
