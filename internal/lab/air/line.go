package air

import (
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/radio"
)

// lineMedium is how a node is told that a neighbour is on a line. It is not told the rate.
const lineMedium radio.MediumID = 1

// dialTrips is the round trips that a dial takes on a line.
const dialTrips = 3

// line is one direction of a scenario's line. It takes none of a phone's budget, nor of the shared air.
type line struct {
	scenario.Span
	peer                     int32
	pace                     pace
	latency, busyUntil       time.Duration
	sentBytes, receivedBytes int64
}

func (m *Model) linesOf(phone int) (lines []line) {
	for _, l := range m.world.LinesOf(phone) {
		lines = append(lines, line{
			Span: l.Span, peer: int32(l.A + l.B - phone), pace: pace(8000 / l.MbitS), latency: seconds(l.LatencyMS / 1000),
		})
	}
	return lines
}

// lineTo numbers the line that the phone now has to another, from 1. It is zero if there is none.
func (p *Phone) lineTo(peer int32) uint32 {
	for i := range p.lines {
		if l := &p.lines[i]; l.peer == peer && l.UnderWay(p.now) {
			return uint32(i + 1)
		}
	}
	return 0
}

func (p *Phone) lineOf(e *end) *line { return &p.lines[e.line-1] }

func (e *end) medium() radio.MediumID {
	if e.line == 0 {
		return 0
	}
	return lineMedium
}

// LineBytes returns the bytes that the phone has sent and received on lines within the run, with overhead.
func (p *Phone) LineBytes() (sentBytes, receivedBytes int64) {
	for i := range p.lines {
		sentBytes, receivedBytes = sentBytes+p.lines[i].sentBytes, receivedBytes+p.lines[i].receivedBytes
	}
	return sentBytes, receivedBytes
}

// hearLines adds the beacons from the far ends of the phone's lines, which are in every scan.
func (p *Phone) hearLines(room *scanRoom) {
	m := p.model
	for i := range p.lines {
		l := &p.lines[i]
		if beacon := m.beacon(int(l.peer)); l.UnderWay(p.now) && len(beacon) > 0 && p.filter.Passes(beacon) {
			room.sightings = append(room.sightings, radio.Sighting{
				Peer: m.addrAt(l.peer, p.now), SignalDBm: m.signalDBm(m.radio.RangeM/2, p.random), Medium: lineMedium, Beacon: beacon,
			})
		}
	}
}

// carryOnLine is carry for a link on a line. Its signal has no tries.
func (p *Phone) carryOnLine(e *end, out *outgoing) {
	m, l := p.model, p.lineOf(e)
	cost, start := len(out.frame)+m.overheadBytes, max(l.busyUntil, p.now)
	left := start + l.pace.airtime(cost)
	if l.busyUntil = left; left <= min(l.To, m.runEnd) {
		l.sentBytes += int64(cost)
	}
	if m.Tap != nil {
		leg := Leg{At: p.now, Queued: start - p.now, Air: left - start, Tries: 1, Share: Share{Joined: p.now}}
		m.Tap.Sent(int(p.number), int(e.peer), e.link, out.frame, leg)
	}
	at := max(left, p.now+m.lookahead)
	if p.now < e.silentAt {
		e.awaited += out.report
		p.post(Signal{Kind: kindCarry, At: at, Due: left, To: e.peer, Link: e.link, Frame: p.host.Keep(out.frame), Bytes: uint16(out.report)})
	} else if out.report > 0 {
		p.post(Signal{Kind: kindSpent, At: at + m.lookahead, To: p.number, Link: e.link, Bytes: uint16(out.report)})
	}
}

// receiveOnLine is receive for such a signal.
func (p *Phone) receiveOnLine(e *end, s *Signal) {
	m := p.model
	if s.Bytes > 0 {
		p.post(Signal{Kind: kindDrain, At: p.now + m.lookahead, To: s.From, Link: s.Link, Bytes: s.Bytes})
	}
	if e == nil || e.line == 0 || p.now >= e.silentAt {
		p.host.Release(s.Frame)
		return
	}
	l := p.lineOf(e)
	if l.receivedBytes += int64(len(s.Frame) + m.overheadBytes); m.Tap != nil {
		m.Tap.Heard(int(p.number), s.Link, Leg{At: p.now, Tries: 1}, l.latency)
	}
	e.due = max(s.Due+l.latency, e.due, p.now)
	p.post(Signal{Kind: kindArrive, At: e.due, To: p.number, Link: s.Link, Frame: s.Frame})
}
