// Package hostile makes simulated phones misbehave. docs/engineer/threats.md says what each way achieves.
//
// A stranger is an ordinary node.Node behind a radio port that tampers with all that it says and
// hears, so it always speaks the current protocol, and the product needs no switch for it.
package hostile

import (
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// tickEvery is how often a stranger acts of its own accord.
const tickEvery = 100 * time.Millisecond

// trick is one habit of a stranger. Any of its hooks may be nil.
type trick struct {
	// hear and say see each record from and to a neighbour, and report whether it should go on.
	hear, say func(l *line, t wire.Type, payload []byte) bool
	advert    func(l *line, a *wire.Advert)
	beacon    func(b *wire.Beacon)
	scan      func(sightings []radio.Sighting)
	asked     func() (accept bool)
	// hold takes each frame as it comes, and passes it to Node.receive in its own time.
	hold func(l *line, frame []byte)
	tick func()
	// fill is called for as long as the link has room and it writes something.
	fill func(l *line)
}

// Node is a stranger. Its own application sends nothing.
type Node struct {
	*node.Node
	tricks []trick
	port   radio.Port
	limits radio.Limits
	cfg    node.Config
	rand   *rand.Rand
	bytes  *rand.ChaCha8

	now, bootedAt, tickAt time.Duration
	lines                 []*line
	truth                 wire.Beacon // what the honest node inside would have said
	recent                [][]byte    // messages that it has heard
}

// New starts a stranger that misbehaves in one of the Ways.
func New(name string, now time.Duration, cfg node.Config) (*Node, error) {
	way, err := find(name)
	if err != nil {
		return nil, err
	}
	n := &Node{port: cfg.Port, now: now, bootedAt: now, tickAt: now}
	n.bytes = rand.NewChaCha8([ed25519.SeedSize]byte(cfg.Signer.Seed()))
	n.rand = rand.New(n.bytes)
	cfg.Limits.MaxLinks = max(cfg.Limits.MaxLinks, way.slots)
	cfg.Port = (*tap)(n)
	n.cfg, n.limits = cfg, cfg.Limits
	for _, learn := range way.tricks {
		n.tricks = append(n.tricks, learn(n))
	}
	n.Node, err = node.New(now, cfg)
	return n, err
}

// Send never answers.
func (n *Node) Send(time.Duration, node.SendRequest) error { return nil }

// Radio takes one event from the real radio.
func (n *Node) Radio(now time.Duration, event *radio.Event) {
	n.now = now
	switch l := n.line(event.Link); {
	case event.Kind == radio.Scanned:
		for _, t := range n.tricks {
			if t.scan != nil {
				t.scan(event.Sightings)
			}
		}
	case event.Kind == radio.Asked:
		for _, t := range n.tricks {
			if t.asked != nil && !t.asked() {
				n.port.Close(event.Link)
				return
			}
		}
		n.lines = append(n.lines, &line{id: event.Link, peer: event.Peer})
	case l == nil:
	case event.Kind == radio.Up:
		l.up, l.upAt = true, now
	case event.Kind == radio.Down:
		n.forget(event.Link)
	case event.Kind == radio.Drained:
		l.inRadio -= event.Bytes
		return
	case event.Kind == radio.Received:
		take := n.receive
		for _, t := range n.tricks {
			if t.hold != nil {
				take = t.hold
			}
		}
		take(l, event.Frame)
		return
	}
	n.Node.Radio(now, event)
}

// Flush runs the honest node and the tricks, and passes what comes of them to the radio.
func (n *Node) Flush(now time.Duration) (next time.Duration) {
	if n.now = now; now >= n.tickAt {
		n.tickAt = now + tickEvery
		for _, t := range n.tricks {
			if t.tick != nil {
				t.tick()
			}
		}
		n.setBeacon()
	}
	for again := true; again; {
		next, again = n.Node.Flush(now), false
		for _, l := range n.lines {
			if n.pump(l); l.owed > 0 && len(l.out) == 0 {
				n.Node.Radio(now, &radio.Event{Kind: radio.Drained, Link: l.id, Bytes: l.owed})
				l.owed, again = 0, true
			}
		}
	}
	for _, l := range n.lines {
		n.fill(l)
	}
	return min(next, n.tickAt)
}

// age is the time since the stranger started.
func (n *Node) age() time.Duration { return n.now - n.bootedAt }

func (n *Node) setBeacon() {
	b := n.truth
	for _, t := range n.tricks {
		if t.beacon != nil {
			t.beacon(&b)
		}
	}
	encoded := b.Encode()
	n.port.SetBeacon(encoded[:])
}

func (n *Node) noise(size int) []byte {
	noise := make([]byte, size)
	_, _ = n.bytes.Read(noise) // it cannot fail
	return noise
}
