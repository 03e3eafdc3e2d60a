// Package county plays gateways alone on the packet channel, with islands that take no time, so that
// a trial of the gateway protocol takes a fraction of a second.
package county

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/lab/packet"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// Ground is what a trial is played on. Its gateways are numbered from 0.
type Ground struct {
	Packet   scenario.Packet
	Links    []scenario.PacketLink
	Outages  []Outage
	Calls    []Call
	Duration time.Duration
	// Noise, if set, may replace each packet as a gateway hands it over.
	Noise func(gateway int, packet []byte) []byte
}

// Outage is a time for which a gateway is crashed. Its island keeps the calls that are made meanwhile.
type Outage struct {
	scenario.Span
	Gateway int
	Wiped   bool // its whole island comes back empty
}

// Call is one SOS.
type Call struct {
	Message  *message.Message
	Urgency  gateway.Urgency
	At       time.Duration
	Reaches  []Arrival // without the channel
	Timed    bool      // it counts in the spreads
	Patient  bool      // it is owed only by the end, as a talker's is
	GivenUp  bool      // nodes remember it, but have given up its body
	Refusers []int     // gateways whose hosts rank it as staying at home
}

// Arrival is a call coming to a gateway from its own island.
type Arrival struct {
	At      time.Duration
	Gateway int
}

// newMessage signs an SOS whose body cannot be compressed.
func newMessage(random *rand.Rand, caller int, at time.Duration, bodyBytes int) *message.Message {
	seed, body := binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), uint64(caller)), make([]byte, bodyBytes+len(message.Nonce{}))
	for i := range body {
		body[i] = byte(random.Uint32())
	}
	m, err := message.Sign(ed25519.NewKeyFromSeed(seed), message.Draft{
		Kind: message.SOS, Body: body[:bodyBytes], Nonce: message.Nonce(body[bodyBytes:]), UnixSeconds: 1_800_000_000 + int64(at.Seconds()),
	})
	if err != nil {
		panic(err)
	}
	return m
}

// Result is what happened in a trial.
type Result struct {
	Got     [][]time.Duration // by call and gateway: since when it has had it, or scenario.Never
	Spreads []time.Duration   // of the timed calls, shortest first
	Missed  int               // calls that took over 600 s between two gateways that were up
	Strays  int               // messages handed to an island that are no call
	Idle    float64           // as packet.IdleLoad
	Sent    []packet.Sent
}

// Percentile is of the spreads.
func (r *Result) Percentile(share float64) time.Duration {
	if len(r.Spreads) == 0 {
		return 0
	}
	return r.Spreads[min(len(r.Spreads)-1, int(share*float64(len(r.Spreads))))]
}

type trial struct {
	*Ground
	Result
	now      time.Duration
	seed     int64
	channel  *packet.Channel
	stations []*station
	calls    map[message.Key]int
}

// station is a gateway and its island.
type station struct {
	*trial
	number  int
	gateway *gateway.Gateway // nil while crashed
	wakeAt  time.Duration
}

type event struct {
	at time.Duration
	do func()
}

// Play runs one trial.
func (g *Ground) Play(seed int64) *Result {
	t := &trial{Ground: g, seed: seed, calls: map[message.Key]int{}}
	t.channel = packet.New(g.Packet, g.Links, g.absences, seed)
	events := t.schedule()
	for {
		first := slices.MinFunc(t.stations, func(a, b *station) int { return cmp.Compare(a.wakeAt, b.wakeAt) })
		onAir := t.channel.Next()
		switch t.now = min(events[0].at, onAir, first.wakeAt); t.now {
		case g.Duration:
			return t.measure()
		case events[0].at:
			events[0].do()
			events = events[1:]
		case onAir:
			t.channel.Step(func(at time.Duration, number int, packet []byte) {
				s := t.stations[number]
				s.gateway.Hear(at, packet)
				s.wakeAt = at
			})
		default:
			first.wakeAt = first.gateway.Flush(t.now)
		}
	}
}

func (g *Ground) absences(gateway int) (spans []scenario.Span) {
	for _, o := range g.Outages {
		if o.Gateway == gateway {
			spans = append(spans, o.Span)
		}
	}
	return spans
}

func (t *trial) schedule() []event {
	events := []event{{at: t.Duration}}
	for number := range scenario.Gateways(t.Links) {
		t.stations = append(t.stations, &station{trial: t, number: number})
		events = append(events, event{0, t.stations[number].boot})
	}
	for _, o := range t.Outages {
		s := t.stations[o.Gateway]
		events = append(events, event{o.From, func() { s.crash(o.Wiped) }}, event{o.To, s.boot})
	}
	for i, c := range t.Calls {
		t.calls[c.Message.Key] = i
		t.Got = append(t.Got, slices.Repeat([]time.Duration{scenario.Never}, len(t.stations)))
		for _, a := range c.Reaches {
			events = append(events, event{a.At, func() { t.stations[a.Gateway].arrive(i) }})
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	return events
}

func (s *station) boot() {
	s.gateway, s.wakeAt = gateway.New(s.now, gateway.Config{
		Channel: packet.AsTold(s.Packet), Host: s, Name: uint64(s.seed)<<16 | uint64(s.number), Seed: uint64(s.seed)<<48 ^ uint64(s.now) ^ uint64(s.number),
	}), s.now
	for i, c := range s.Calls {
		if s.Got[i][s.number] != scenario.Never {
			s.gateway.Offer(s.now, c.Message, gateway.History)
		}
	}
}

func (s *station) crash(wiped bool) {
	s.gateway, s.wakeAt = nil, scenario.Never
	for i := range s.Got {
		if wiped {
			s.Got[i][s.number] = scenario.Never
		}
	}
}

func (s *station) arrive(call int) {
	if s.Got[call][s.number] = min(s.Got[call][s.number], s.now); s.gateway != nil {
		s.gateway.Offer(s.now, s.Calls[call].Message, s.now-s.Calls[call].At)
		s.wakeAt = s.now
	}
}

// The rest of station is gateway.Host.

func (s *station) Transmit(packet []byte) {
	if s.Noise != nil {
		packet = s.Noise(s.number, packet)
	}
	s.channel.Hand(s.now, s.number, packet)
}

func (s *station) Take(m *message.Message, _ time.Duration) {
	if call, known := s.calls[m.Key]; known {
		s.Got[call][s.number] = min(s.Got[call][s.number], s.now)
	} else {
		s.Strays++
	}
}

func (s *station) Get(key message.Key) *message.Message {
	if c := s.Calls[s.calls[key]]; !c.GivenUp {
		return c.Message
	}
	return nil
}

func (s *station) Rank(m *message.Message) gateway.Rank {
	c := s.Calls[s.calls[m.Key]]
	if slices.Contains(c.Refusers, s.number) {
		return gateway.Rank{Urgency: gateway.StayHome}
	}
	return gateway.Rank{Urgency: c.Urgency, Caller: string(m.Origin())}
}

func (s *station) Verify(m *message.Message) bool {
	call, known := s.calls[m.Key]
	return known && slices.Equal(m.Raw, s.Calls[call].Message.Raw) || m.Verify()
}

// measure times a call until the last gateway that was up from 10 s before it to 300 s after.
func (t *trial) measure() *Result {
	const before, after = 10 * time.Second, 300 * time.Second
	firstSend := t.Duration
	for i, c := range t.Calls {
		firstSend = min(firstSend, c.At)
		last := c.At
		for number, got := range t.Got[i] {
			if !slices.ContainsFunc(t.absences(number), func(gap scenario.Span) bool { return gap.From <= c.At+after && gap.To > c.At-before }) {
				last = max(last, got)
			}
		}
		if c.Timed {
			t.Spreads = append(t.Spreads, min(last-c.At, t.Duration))
		}
		if t.missed(i) {
			t.Missed++
		}
	}
	slices.Sort(t.Spreads)
	t.Sent = t.channel.Sent()
	t.Idle = packet.IdleLoad(t.Packet, t.Links, t.Sent, firstSend, t.Duration)
	return &t.Result
}

// missed reports whether one gateway had a call, and another lacked it, for 600 s in which both were up.
func (t *trial) missed(call int) bool {
	const owed = 600 * time.Second
	for lacker, got := range t.Got[call] {
		for holder, since := range t.Got[call] {
			for _, gap := range slices.Concat(t.absences(lacker), t.absences(holder)) {
				if gap.From < got {
					since = max(since, gap.To)
				}
			}
			if since <= t.Duration-owed && got > since+owed && (got > t.Duration || !t.Calls[call].Patient) {
				return true
			}
		}
	}
	return false
}
