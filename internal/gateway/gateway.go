// Package gateway carries messages between meshes over one slow, shared, half-duplex packet channel.
// Like a node, a gateway is a deterministic state machine with no I/O. docs/engineer/gateway.md describes the protocol.
//
// The host makes one call at a time, and passes a monotonic time that may start anywhere from zero.
// After any run of calls it calls Flush, and it calls Flush again at the time that Flush returns.
package gateway

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
)

// MinPacketBytes is the least that a channel's packets may be limited to.
const MinPacketBytes = 32

// Channel is all that a gateway knows of its radio. Every gateway on a channel needs the same PacketBytes.
type Channel struct {
	BitsPerSecond float64
	PacketBytes   int           // the largest; at least MinPacketBytes
	Preamble      time.Duration // added to each packet
	Slot          time.Duration // how often the modem tries the channel
	Duty          float64       // the share of any DutyPeriod for which it may send
	// HoldsOne says that the modem surely loses a packet that it is handed while it has another. One that may queue is handed each only once.
	HoldsOne bool
}

// Airtime is how long a packet takes.
func (c Channel) Airtime(bytes int) time.Duration {
	return c.Preamble + time.Duration(float64(bytes)*8/c.BitsPerSecond*float64(time.Second))
}

// Check refuses a duty that has no room for one packet.
func (c Channel) Check() error {
	if need := float64(c.Airtime(c.PacketBytes)) / float64(DutyPeriod); c.Duty < need {
		return fmt.Errorf("one packet takes %.2g%% of ten minutes, which is more than the duty", 100*need)
	}
	return nil
}

// Urgency says which messages cross first. The lowest does.
type Urgency uint8

// The urgencies.
const (
	Critical Urgency = iota // such as danger to life, and orders
	Usual
	Spare    // takes the room that is left
	Fleeting // like Spare, but only for eight minutes: it is then forgotten, and nobody catches up on it
	StayHome // does not cross
)

// Rank is a message's claim on the channel.
type Rank struct {
	Urgency Urgency
	// Caller names whoever sent it, so that one who sends many waits for the others. Nobody is held back under the empty name.
	Caller string
}

// Host is the gateway's modem and its node. From these methods it may only offer the message that it is taking.
type Host interface {
	// Transmit hands the modem a packet. The modem may lose it.
	Transmit(packet []byte)
	// Take gives the node a sound message from the channel, which has been there for about age.
	Take(m *message.Message, age time.Duration)
	// Get returns a message that was offered or taken, or nil if the node has it no more.
	Get(key message.Key) *message.Message
	// Rank ranks a message. Gateways that disagree on what stays at home never fall quite silent.
	Rank(m *message.Message) Rank
	// Verify checks a signature.
	Verify(m *message.Message) bool
}

// Config is what a gateway is made of.
type Config struct {
	Channel Channel
	Host    Host
	Name    uint64 // should differ between gateways, and stay the same through a restart
	Seed    uint64 // of all jitter; should differ at every start
}

// History is the age of a message that the node has had for an unknown time.
const History = time.Duration(math.MaxInt64 / 4)

// typicalBytes is the packet that holds a typical call.
const typicalBytes = 205

const never = time.Duration(math.MaxInt64)

// Gateway is one end of the channel.
type Gateway struct {
	channel Channel
	host    Host
	random  *rand.Rand
	now     time.Duration
	started time.Duration
	turn    time.Duration // a typical packet, with the modem's wait: the unit of most timing
	// fragments is about how many packets a typical call takes.
	fragments float64

	stock
	atlas
	modem
	turns
	asking
	surveys
	rifts
	greeting
}

// New starts a gateway that holds nothing. The host then offers it the node's history.
func New(now time.Duration, cfg Config) *Gateway {
	g := &Gateway{
		channel: cfg.Channel, host: cfg.Host, random: rand.New(rand.NewPCG(cfg.Seed, cfg.Name)), now: now, started: now,
		turn:    cfg.Channel.Airtime(min(cfg.Channel.PacketBytes, typicalBytes)) + meanTries*cfg.Channel.Slot,
		stock:   stock{held: map[message.Key]*held{}, pieces: map[uint64]*piece{}, callers: callers{}},
		atlas:   atlas{peers: []peer{{id: idOf(mix(cfg.Name))}}, toldAt: now},
		modem:   modem{sentAt: now, empty: true},
		turns:   turns{quietFrom: now, readyAt: never},
		asking:  asking{historyAt: longAgo, backAt: now, lastHeard: now},
		surveys: surveys{surveyedAt: longAgo},
	}
	g.draw, g.luck = g.random.Float64(), g.random.Float64()
	g.fragments = max(typicalBytes/float64(cfg.Channel.PacketBytes), 1)
	g.planGreeting()
	return g
}

// span is a number of turns.
func (g *Gateway) span(turns float64) time.Duration { return time.Duration(turns * float64(g.turn)) }

// Offer shows the gateway a sound message that its node has, and that was sent about age ago. A repeat does no harm.
func (g *Gateway) Offer(now time.Duration, m *message.Message, age time.Duration) {
	const old, starting = time.Minute, 2 * time.Minute
	if g.now = now; g.held[m.Key] != nil {
		return
	}
	// An old message that a boat has brought is news to the county. One that refills a gateway's own disk is not.
	born := now
	if age >= History || age > old && (now-g.started < starting || g.outnumbered()) {
		born = longAgo
	}
	if rank := g.host.Rank(m); rank.Urgency < StayHome {
		g.keep(m, rank, born)
	}
	if g.greeted == 0 && g.now < g.started+g.turn { // it has run before, so it need not leave room for all the others to start
		g.greetAt = min(g.greetAt, g.started+g.span(g.luck))
	}
	if len(g.whole) > mostHistory+mostHistory/16 { // while the host offers a long history
		g.trim()
	}
}

// Holds reports whether a message has been offered or taken, and neither stays at home nor has been forgotten.
func (g *Gateway) Holds(key message.Key) bool { return g.held[key] != nil }

// Rerank changes the urgency of a message that it Holds, as when a call has ended. It is at most Spare.
func (g *Gateway) Rerank(key message.Key, urgency Urgency) {
	if h := g.held[key]; h != nil && h.urgency != Fleeting {
		h.urgency = min(urgency, Spare)
	}
}

// Hear takes a packet from the modem. Anyone may have sent it. It returns the sender's Neighbour.ID, or 0 if it is no gateway's.
func (g *Gateway) Hear(now time.Duration, raw []byte) uint16 {
	g.now = now
	p, err := parse(raw)
	if err != nil || len(raw) > g.channel.PacketBytes {
		return 0
	}
	for p.sender == g.peers[self].id { // a namesake
		g.peers[self].id, g.linksUntold = idOf(g.random.Uint64()), retellLinks
	}
	g.listened()
	g.askedInVain = false
	airtime := g.channel.Airtime(len(raw))
	from, had := g.meet(p, airtime), len(g.pieces)
	carried := g.unpack(from, p, now-airtime)
	if g.heardNews = len(g.pieces) > had; p.digest != nil {
		g.read(from, p, now-airtime, carried)
	}
	if !p.more {
		g.rested(from)
	}
	g.heard(from, p, airtime)
	g.retire()
	return uint16(p.sender)
}

// Flush sends a packet if one is due, and returns when to call it again.
func (g *Gateway) Flush(now time.Duration) time.Duration {
	const reconsider = 4 // turns: offers grow as they wait
	g.now = now
	if at := g.tend(); at > now {
		return at
	}
	if now < g.heldUntil && !g.invited && g.draw >= bargeChance {
		return g.heldUntil
	}
	g.retire()
	g.forgetSilent()
	retakeAt := g.retake()
	load := g.choose()
	dataAt, statusAt := g.dataDue(load.offers), g.statusDue()
	switch {
	case dataAt <= now && !g.mustSurvey():
		g.sendData(load)
	case min(dataAt, statusAt) <= now:
		g.sendStatus()
	case load.pending:
		return min(dataAt, statusAt, retakeAt, now+g.span(reconsider))
	default:
		return min(statusAt, retakeAt)
	}
	return max(g.tend(), now+g.channel.Slot)
}
