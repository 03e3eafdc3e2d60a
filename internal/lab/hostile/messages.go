package hostile

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// This file has the tricks that put wrong things on a link.

// alter changes one bit of each message that it relays: any bit, of any field.
func alter(n *Node) trick {
	return trick{say: func(l *line, t wire.Type, payload []byte) bool {
		age, raw, err := wire.ParseMessage(payload)
		if t != wire.TypeMessage || err != nil {
			return true
		}
		raw = slices.Clone(raw)
		at := n.rand.IntN(len(raw))
		if n.rand.IntN(2) == 0 { // the id does not cover all of the short fields at the start
			at = n.rand.IntN(8)
		}
		raw[at] ^= 1 << n.rand.IntN(8)
		l.writeMessage(age, raw)
		return false
	}}
}

// forge races each message with a copy that has its key and a wrong signature, or its origin and another body.
func forge(n *Node) trick {
	return trick{hear: func(from *line, t wire.Type, payload []byte) bool {
		_, raw, err := wire.ParseMessage(payload)
		if t != wire.TypeMessage || err != nil || len(raw) <= message.OverheadBytes {
			return true
		}
		raw = slices.Clone(raw)
		raw[len(raw)-1-ed25519.SignatureSize*n.rand.IntN(2)]++
		for _, l := range n.lines {
			if l != from {
				l.writeMessage(0, raw)
			}
		}
		return true
	}}
}

// target picks the links to fill. Half of the strangers spend their whole radio on one neighbour.
func (n *Node) target(l *line) bool {
	return n.limits.Addr%2 == 0 || l == n.lines[slices.IndexFunc(n.lines, func(l *line) bool { return l.up })]
}

// replay sends real messages again, as fresh, as fast as the radio goes.
func replay(n *Node) trick {
	return trick{fill: func(l *line) {
		if len(n.recent) > 0 && n.target(l) {
			l.writeMessage(0, n.recent[n.rand.IntN(len(n.recent))])
		}
	}}
}

// garbage sends noise. On half of its links the noise is in records of no known type, as fast as the
// radio goes. On the others it is raw, or in records of any type.
func garbage(n *Node) trick {
	const unknownType = wire.LastType
	filler := n.noise(2000)
	polite := func(l *line) bool { return (l.peer+n.limits.Addr)%2 == 0 }
	return trick{
		fill: func(l *line) {
			if polite(l) {
				l.write(unknownType, filler)
			}
		},
		tick: func() {
			for _, l := range n.lines {
				switch noise := n.noise(n.rand.IntN(1 << n.rand.IntN(12))); {
				case polite(l) || !l.up || len(l.out) > 0:
				case n.rand.IntN(8) == 0:
					l.out = append(l.out, noise...)
				default:
					l.write(wire.Type(n.rand.IntN(int(wire.LastType)+1)), noise)
				}
			}
		},
		beacon: func(b *wire.Beacon) {
			raw := b.Encode()
			copy(raw[1:], n.noise(len(raw)))
			*b, _ = wire.ParseBeacon(raw[:])
		},
	}
}

// backdate relays promptly, but lies about how long each message has waited, which no signature covers.
// Half of the strangers say that it is backlog, and half that it is about to be.
func backdate(n *Node) trick {
	age := wire.MaxAge
	if n.limits.Addr%2 == 0 {
		age = 2900 * time.Millisecond
	}
	return trick{say: func(l *line, t wire.Type, payload []byte) bool {
		_, raw, err := wire.ParseMessage(payload)
		if t != wire.TypeMessage || err != nil {
			return true
		}
		l.writeMessage(age, raw)
		return false
	}}
}

// Spam begins once the mesh has formed, and never ends.
const (
	spamAfter = 30 * time.Second
	spamKeys  = 1000
)

type spammers struct {
	signers []ed25519.PrivateKey
	origins map[[ed25519.PublicKeySize]byte]bool
}

var theSpammers = sync.OnceValue(func() spammers {
	s := spammers{origins: map[[ed25519.PublicKeySize]byte]bool{}}
	for i := range uint32(spamKeys) {
		seed := make([]byte, ed25519.SeedSize)
		binary.BigEndian.PutUint32(seed, i)
		signer := ed25519.NewKeyFromSeed(seed)
		s.signers, s.origins[[ed25519.PublicKeySize]byte(signer[ed25519.SeedSize:])] = append(s.signers, signer), true
	}
	return s
})

// IsSpam reports whether a message bears one of the keys under which strangers sign their own.
func IsSpam(m *message.Message) bool {
	return theSpammers().origins[[ed25519.PublicKeySize]byte(m.Origin())]
}

// spam fills every link with different, well-signed SOS. They are dated far ahead, so catch-up takes
// them for the newest. It fetches nothing, to leave its radio free.
func spam(bodyBytes, keys int) func(*Node) trick {
	const farAhead = 4_000_000_000
	return func(n *Node) trick {
		body, signers := n.noise(bodyBytes), theSpammers().signers[:keys]
		return trick{
			fill: func(l *line) {
				if n.age() < spamAfter {
					return
				}
				draft := message.Draft{
					Kind: message.SOS, Body: body, UnixSeconds: farAhead + int64(n.age().Seconds()),
					Nonce: message.Nonce(n.noise(len(message.Nonce{}))),
				}
				if m, err := message.Sign(signers[n.rand.IntN(len(signers))], draft); err == nil {
					l.writeMessage(0, m.Raw)
				}
			},
			hear: func(_ *line, t wire.Type, _ []byte) bool { return !carriesMessages(t) },
			say:  func(_ *line, t wire.Type, _ []byte) bool { return t != wire.TypeWant },
		}
	}
}
