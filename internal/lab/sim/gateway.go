package sim

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/packet"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
)

// channel is the packet channel of a run. It is played between windows, a window ahead of the phones:
// a modem does nothing for a slot after it is handed a packet, and no window is longer than that.
type channel struct {
	*packet.Channel
	world    *world
	stations []*station
	heard    uint32
}

func newChannel(w *world) *channel {
	s := w.scenario
	if len(s.PacketLinks) == 0 {
		return nil
	}
	absences := judge.Absences(s)
	c := &channel{Channel: packet.New(s.Packet, s.PacketLinks, func(phone int) []scenario.Span { return absences[phone] }, w.seed), world: w}
	for _, number := range scenario.Gateways(s.PacketLinks) {
		p := w.phone(number)
		p.station = &station{phone: p}
		c.stations = append(c.stations, p.station)
	}
	return c
}

// runAhead gives the modems what they were handed in the last window, and files what they hear in the next.
func (c *channel) runAhead(window int64) {
	if c == nil {
		return
	}
	for _, s := range c.stations {
		for _, h := range s.handed {
			c.Hand(h.at, int(s.phone.number), h.packet)
		}
		s.handed = s.handed[:0]
	}
	w := c.world
	for c.Next() < min(time.Duration(window+1)*w.width, w.end) {
		c.Step(func(at time.Duration, phone int, packet []byte) {
			c.heard++
			w.recorder.OtherBytes(phone, 0, int64(len(packet)))
			w.regions[w.homes[phone].region].file(&air.Signal{
				Kind: kindPacket, At: at, To: int32(phone), From: fromModem, Seq: c.heard, Frame: packet,
			}, window, w.width)
		})
	}
}

func (c *channel) record() {
	if c != nil {
		c.world.recorder.Packets(c.Sent())
	}
}

// adopter is a Node that can have a gateway. A stand-in that cannot leaves the channel silent.
type adopter interface {
	Adopt(now time.Duration, m *message.Message, age time.Duration)
}

// station is the gateway of a phone. It runs in the node's program, and carries every SOS and nothing else.
// Its methods do nothing for a phone that has none.
type station struct {
	phone   *phone
	node    adopter
	gateway *gateway.Gateway
	handed  []handedPacket // in this window
}

type handedPacket struct {
	at     time.Duration
	packet []byte
}

func (s *station) start(node Node, signer ed25519.PrivateKey) {
	if s == nil {
		return
	}
	if s.node, _ = node.(adopter); s.node == nil {
		return
	}
	p := s.phone
	chance := newEntropy(p.world.seed, streamGateway, int(p.number), int(p.boots))
	s.gateway = gateway.New(p.nodeTime(), gateway.Config{
		Channel: packet.AsTold(p.world.scenario.Packet), Host: s,
		Name: binary.BigEndian.Uint64(signer[ed25519.SeedSize:]), Seed: chance.source.Uint64(),
	})
	calls := p.disk.Below(message.EndKey).Count - p.disk.Below(message.NewKey(message.SOS, 0, 0)).Count
	for _, key := range slices.Backward(p.disk.KeysBelow(message.EndKey, calls, nil)) {
		if m := p.disk.Get(key); m != nil {
			s.offer(m, gateway.History)
		}
	}
}

// heard is the node's Config.Heard.
func (s *station) heard() func(*message.Message, time.Duration) {
	if s == nil {
		return nil
	}
	return s.offer
}

func (s *station) offer(m *message.Message, age time.Duration) {
	if s != nil && s.gateway != nil {
		s.gateway.Offer(s.phone.nodeTime(), m, age)
	}
}

// flush returns when to call it again, in the run's time.
func (s *station) flush() time.Duration {
	if s.gateway == nil {
		return inbox.Never
	}
	return max(s.gateway.Flush(s.phone.nodeTime())-s.phone.clockShift, s.phone.now+leastSleep)
}

func (p *phone) hearPacket(packet []byte) {
	switch {
	case p.node == nil || p.station.gateway == nil:
	case p.stalled:
		p.waiting = append(p.waiting, func() { p.hearPacket(packet) })
	default:
		p.stirred = true
		p.station.gateway.Hear(p.nodeTime(), packet)
	}
}

// The rest is gateway.Host.

func (s *station) Transmit(packet []byte) {
	s.handed = append(s.handed, handedPacket{s.phone.now, packet})
}

func (s *station) Take(m *message.Message, age time.Duration) {
	s.node.Adopt(s.phone.nodeTime(), m, age)
}

func (s *station) Get(key message.Key) *message.Message { return s.phone.disk.Get(key) }

func (s *station) Verify(m *message.Message) bool { return m.Verify() }

func (s *station) Rank(m *message.Message) gateway.Rank {
	if m.Kind() == message.SOS {
		return gateway.Rank{Urgency: gateway.Usual, Caller: string(m.Origin())}
	}
	return gateway.Rank{Urgency: gateway.StayHome}
}
