// Package packet is one shared, lossy, half-duplex radio channel, and the modems on it.
// docs/engineer/scenarios.md gives its rules.
package packet

import (
	"math/rand/v2"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// DutyPeriod is the time over which a modem's duty is counted.
const DutyPeriod = 600 * time.Second

// persistence is the chance that a modem begins in a free slot.
const persistence = 0.25

// Sent is a packet that began.
type Sent struct {
	At           time.Duration
	Phone, Bytes int
}

// Channel is the air and every modem. It is not safe for concurrent use.
type Channel struct {
	settings scenario.Packet
	modems   []*modem // in the order of their phones
	byPhone  map[int]*modem
	random   *rand.Rand
	sent     []Sent
}

type modem struct {
	phone  int
	links  []link
	absent []scenario.Span

	holds    []byte        // nil if it is empty
	due      time.Duration // its next try, or the end of its packet
	lastTill time.Duration // a fault empties it then
	sending  bool
	emptyAt  time.Duration
	spells   []scenario.Span // when it has sent, lately
}

type link struct {
	scenario.Span
	peer *modem
	loss float64
}

func (l *link) holdsAt(t time.Duration) bool { return l.From <= t && t <= l.To }

// New returns a silent channel. absent gives the periods for which a phone is crashed, paused or has its radio off.
func New(settings scenario.Packet, links []scenario.PacketLink, absent func(phone int) []scenario.Span, seed int64) *Channel {
	const stream = 0x7061636b6574
	c := &Channel{settings: settings, byPhone: map[int]*modem{}, random: rand.New(rand.NewPCG(uint64(seed), stream))}
	for _, phone := range scenario.Gateways(links) {
		c.byPhone[phone] = &modem{phone: phone, absent: absent(phone)}
		c.modems = append(c.modems, c.byPhone[phone])
	}
	for _, l := range links {
		a, b := c.byPhone[l.A], c.byPhone[l.B]
		a.links, b.links = append(a.links, link{l.Span, b, l.Loss}), append(b.links, link{l.Span, a, l.Loss})
	}
	return c
}

// presentTill is the start of the phone's first absence from t on.
func (m *modem) presentTill(t time.Duration) time.Duration {
	till := scenario.Never
	for _, gap := range m.absent {
		if gap.To > t {
			till = min(till, max(gap.From, t))
		}
	}
	return till
}

// Hand gives a modem a packet, which is lost if it is too long or the modem is full. Nothing comes of it
// for a slot, so the channel may already have run on by less than that.
func (c *Channel) Hand(at time.Duration, phone int, packet []byte) {
	m := c.byPhone[phone]
	if m.holds != nil && !m.sending && m.lastTill <= at {
		m.holds = nil
	}
	if m.holds == nil && at >= m.emptyAt && len(packet) > 0 && len(packet) <= c.settings.PacketBytes {
		m.holds, m.due, m.lastTill = slices.Clone(packet), at+c.settings.Slot(), m.presentTill(at)
	}
}

// Next is when something next happens, or scenario.Never.
func (c *Channel) Next() time.Duration {
	if m := c.first(); m != nil {
		return m.due
	}
	return scenario.Never
}

func (c *Channel) first() (first *modem) {
	for _, m := range c.modems {
		if m.holds != nil && (first == nil || m.due < first.due) {
			first = m
		}
	}
	return first
}

// Step plays what happens at Next. heard is called for each phone that gets a packet then, and must not change it.
func (c *Channel) Step(heard func(at time.Duration, phone int, packet []byte)) {
	switch m := c.first(); {
	case m.due >= m.lastTill:
		m.holds, m.sending, m.emptyAt = nil, false, m.lastTill
	case m.sending:
		c.finish(m, heard)
	default:
		c.try(m)
	}
}

func (c *Channel) try(m *modem) {
	now, slot := m.due, c.settings.Slot()
	end := now + c.settings.Airtime(len(m.holds))
	audible := slices.ContainsFunc(m.links, func(l link) bool {
		return l.peer.sending && l.holdsAt(now) && l.peer.spell().From <= now-slot && l.peer.spell().To > now
	})
	if audible || m.sentSince(end-DutyPeriod)+end-now > time.Duration(c.settings.Duty*float64(DutyPeriod)) || c.random.Float64() >= persistence {
		m.due += slot
		return
	}
	m.sending, m.due = true, min(end, m.lastTill)
	m.spells = slices.DeleteFunc(m.spells, func(s scenario.Span) bool { return s.To < now-DutyPeriod })
	m.spells = append(m.spells, scenario.Span{From: now, To: m.due})
	c.sent = append(c.sent, Sent{now, m.phone, len(m.holds)})
}

func (m *modem) spell() scenario.Span { return m.spells[len(m.spells)-1] }

func (m *modem) sentSince(since time.Duration) (sum time.Duration) {
	for _, s := range m.spells {
		sum += max(0, s.To-max(s.From, since))
	}
	return sum
}

// sentDuring reports whether the modem sent at any time in a period.
func (m *modem) sentDuring(from, to time.Duration) bool {
	for _, s := range slices.Backward(m.spells) {
		if s.From < to {
			return s.To > from
		}
	}
	return false
}

func (c *Channel) finish(m *modem, heard func(time.Duration, int, []byte)) {
	packet, spell := m.holds, m.spell()
	m.holds, m.sending, m.emptyAt = nil, false, spell.To
	for _, l := range m.links {
		n := l.peer
		if !l.holdsAt(spell.From) || n.presentTill(spell.From) <= spell.To || n.sentDuring(spell.From, spell.To) {
			continue
		}
		jammed := slices.ContainsFunc(n.links, func(other link) bool {
			from, to := max(spell.From, other.From), min(spell.To-1, other.To)+1
			return other.peer != m && from < to && other.peer.sentDuring(from, to)
		})
		if !jammed && c.random.Float64() >= l.loss {
			heard(spell.To, n.phone, packet)
		}
	}
}

// Sent lists the packets that have begun, in order.
func (c *Channel) Sent() []Sent { return c.sent }

// AsTold is all that a gateway is told of the channel.
func AsTold(p scenario.Packet) gateway.Channel {
	return gateway.Channel{
		BitsPerSecond: p.BitS, PacketBytes: p.PacketBytes, Preamble: p.Airtime(0), Slot: p.Slot(), Duty: p.Duty, HoldsOne: true,
	}
}
