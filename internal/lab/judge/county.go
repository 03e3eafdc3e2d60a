package judge

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/packet"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// The numbers in the figures of packet radio.
const (
	joinedFor   = 300 * time.Second // after an SOS, for a phone to count in its county spread
	crossWithin = 600 * time.Second // for an SOS to get round a county
	missedEvery = 10 * time.Second
	talkerLimit = 5 // SOS from one phone within joinedFor, after which its next are not timed
)

// UsableLoss is the most for a packet link that joins islands.
const UsableLoss = 0.5

// County is the figures of a run with packet radio. A county is two or more steady components that packet links join.
type County struct {
	CountyMessages int     `json:"county_messages"`
	CountyP50S     float64 `json:"county_spread_p50_s"`
	CountyP99S     float64 `json:"county_spread_p99_s"`
	CountyMissed   int     `json:"county_missed"`
	IdlePacketLoad float64 `json:"idle_packet_load"`
}

func (c *court) measureCounty(g *graph) *County {
	if len(c.World.PacketLinks) == 0 {
		return nil
	}
	calls, timed := c.timedCalls()
	spreads := make([]time.Duration, len(timed))
	inParallel(len(timed), func(i int) { spreads[i] = c.countySpread(g, timed[i]) })
	spreads = slices.DeleteFunc(spreads, func(d time.Duration) bool { return d < 0 })

	missed := make([][]*saved, max(0, (c.end-crossWithin+missedEvery)/missedEvery))
	inParallel(len(missed), func(i int) {
		owed := timed
		if i == 0 {
			owed = calls
		}
		missed[i] = c.missedAt(g, owed, c.end-time.Duration(i)*missedEvery)
	})
	distinct := map[*saved]bool{}
	for _, m := range slices.Concat(missed...) {
		distinct[m] = true
	}
	return &County{
		CountyMessages: len(spreads), CountyP50S: percentile(spreads, 0.5), CountyP99S: percentile(spreads, 0.99), CountyMissed: len(distinct),
		IdlePacketLoad: packet.IdleLoad(c.World.Packet, c.World.PacketLinks, c.Packets, c.World.FirstSend(), c.end),
	}
}

// timedCalls returns every saved SOS, and those of them that are no talker's.
func (c *court) timedCalls() (calls, timed []*saved) {
	for i := range c.messages {
		if c.messages[i].Kind == message.SOS {
			calls = append(calls, &c.messages[i])
		}
	}
	slices.SortStableFunc(calls, func(a, b *saved) int { return cmp.Compare(a.At, b.At) })
	sent := map[int][]time.Duration{} // by phone
	for _, m := range calls {
		from, _ := slices.BinarySearch(sent[m.Phone], m.At-joinedFor)
		to, _ := slices.BinarySearch(sent[m.Phone], m.At)
		if sent[m.Phone] = append(sent[m.Phone], m.At); to-from < talkerLimit {
			timed = append(timed, m)
		}
	}
	return calls, timed
}

// countySpread is negative for a call that is not measured.
func (c *court) countySpread(g *graph, m *saved) time.Duration {
	took, to := time.Duration(-1), m.At+joinedFor
	if to > c.end {
		return took
	}
	for _, county := range c.counties(g, max(0, m.At-settled), to) {
		if slices.Contains(county, int32(m.Phone)) {
			for _, phone := range county {
				took = max(took, c.wait(m.At, c.phones[phone].lifeAt(to).handed(m.column)))
			}
		}
	}
	return took
}

// missedAt returns the calls that a county has had for long enough, and that one of its phones still lacks.
func (c *court) missedAt(g *graph, calls []*saved, now time.Duration) (missed []*saved) {
	for _, county := range c.counties(g, now-crossWithin, now) {
		for _, m := range calls {
			var had, lacks bool
			for _, phone := range county {
				p := &c.phones[phone]
				app := p.lifeAt(now)
				got := app.handed(m.column)
				had = had || got <= now-crossWithin && !p.lostDisk(got-faultLag, now)
				lacks = lacks || got > now && !p.mayHaveSkipped(app, m, now)
			}
			if had && lacks {
				missed = append(missed, m)
			}
		}
	}
	return missed
}

// counties lists the phones of each county over a period.
func (c *court) counties(g *graph, from, to time.Duration) (counties [][]int32) {
	w := c.steadyOver(g, from, to)
	usable := map[[2]int][]scenario.Span{}
	for _, l := range c.World.PacketLinks {
		if pair := [2]int{min(l.A, l.B), max(l.A, l.B)}; l.Loss <= UsableLoss {
			usable[pair] = append(usable[pair], l.Span)
		}
	}
	joins := map[int32][]int32{} // by island
	for pair, spans := range usable {
		if a, b := w.component[pair[0]], w.component[pair[1]]; a != absent && b != absent && a != b && lastFor(spans, from, to) {
			joins[a], joins[b] = append(joins[a], b), append(joins[b], a)
		}
	}
	for first := range joins { // which leaves out those that are deleted on the way
		var phones []int32
		for queue := []int32{first}; len(queue) > 0; queue = queue[1:] {
			if others, open := joins[queue[0]]; open {
				delete(joins, queue[0])
				phones, queue = append(phones, w.members[queue[0]]...), append(queue, others...)
			}
		}
		counties = append(counties, phones)
	}
	return counties
}

// lastFor reports whether some periods together cover another.
func lastFor(spans []scenario.Span, from, to time.Duration) bool {
	slices.SortFunc(spans, func(a, b scenario.Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range spans {
		if s.From <= from && from <= s.To {
			if from = s.To; from >= to {
				return true
			}
		}
	}
	return false
}
