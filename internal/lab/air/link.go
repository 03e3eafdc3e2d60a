package air

import (
	"slices"
	"time"

	"floodlight.example/floodlight/radio"
)

type endState uint8

const (
	dialling endState = iota // made here, and the peer has not been asked yet
	ringing                  // made here, and the peer has been asked
	offered                  // made by the peer, and the node has not answered; it holds no slot
	answered                 // made by the peer, and accepted
	up
)

// end is one end of a dial or a link. It fills one cache line.
type end struct {
	link     radio.Link
	silentAt time.Duration // nothing crosses from then on
	// due is when the dial ends, and once the link is up, when its latest frame reaches the node.
	due       time.Duration
	lossUntil time.Duration // when loss must be worked out again
	loss      float32
	peer      int32

	// Bytes of the node's frames. Unreported is all that it has had no Drained event for.
	unreported int32
	unasked    int32 // the peer has not been asked to acknowledge these
	awaited    int32 // it has been asked, and has not yet
	drained    int32 // acknowledged, and held back

	state    endState
	accepted bool
	closed   bool   // by the peer, whose word is on its way
	lost     bool   // the peer's acknowledgements no longer count
	line     uint32 // see lineTo
}

func (p *Phone) find(link radio.Link) *end {
	for i := range p.ends {
		if p.ends[i].link == link {
			return &p.ends[i]
		}
	}
	return nil
}

func (p *Phone) record(e *end, event LinkEvent) {
	// A dial to an address that nobody has is on the record as a dial to the phone itself.
	p.host.LinkChanged(p.now, int(e.peer), e.link, event)
}

func (p *Phone) remove(e *end) {
	if e.state != offered {
		p.record(e, Free)
	}
	link := e.link
	delete(p.buffers, link)
	p.dropWaiting(link)
	p.ends = slices.DeleteFunc(p.ends, func(other end) bool { return other.link == link })
}

// Dial takes a slot, and settles by chance and by the scenario how the dial and its link will end.
func (p *Phone) Dial(addr radio.Addr) radio.Link {
	m := p.model
	// Numbering by the time keeps links distinct even when a drill's machine restarts.
	p.lastDial = max(p.lastDial+1, p.now.Milliseconds())
	link := radio.Link(p.lastDial*int64(len(m.world.Phones)) + int64(p.number))
	if p.power != running {
		return link
	}
	takes := m.dialLeast + time.Duration(p.draw()*float64(m.dialMost-m.dialLeast))
	e := end{link: link, peer: p.number, silentAt: p.now}
	if peer, ok := m.phoneAt(addr, p.now); ok {
		e.peer, e.line = int32(peer), p.lineTo(int32(peer))
	}
	if e.line != 0 {
		takes = dialTrips * 2 * p.lineOf(&e).latency
	}
	takes = max(takes, 4*m.lookahead)
	switch e.due = p.now + takes; {
	case e.peer == p.number || !p.audible():
	case e.line != 0:
		e.silentAt = m.steadyUntil(p.number, e.peer, p.now, p.lineOf(&e).To)
	default:
		inRangeUntil := m.world.LeavesRadioRange(int(p.number), int(e.peer), p.now)
		e.silentAt = min(m.steadyUntil(p.number, e.peer, p.now, inRangeUntil), e.due+p.life())
	}
	p.ends = append(p.ends, e)
	p.record(&e, Slot)
	p.remind(kindHalfway, p.now+takes/2-m.lookahead, link)
	p.remind(kindDialled, e.due, link)
	return link
}

// life draws how long a link lasts if nothing else ends it. A dial that fails makes a link of no life.
func (p *Phone) life() time.Duration {
	switch m := p.model; {
	case p.draw() < m.radio.DialFailure:
		return 0
	case m.meanLife == 0:
		return never
	default:
		return 1 + time.Duration(min(p.random.ExpFloat64()*float64(m.meanLife), float64(never)))
	}
}

func (p *Phone) ask(e *end) {
	if p.now+p.model.lookahead < e.silentAt {
		e.state = ringing
		ask := Signal{Kind: kindAsk, Due: e.due, Bytes: uint16(e.medium())}
		if p.model.rotation > 0 && len(p.nextBeacon) > 0 { // an address no longer says who calls
			ask.Frame = p.host.Keep(p.nextBeacon)
		}
		p.tell(e, ask)
		p.tell(e, Signal{Kind: kindBreak, Due: e.silentAt})
	}
}

func (p *Phone) asked(s *Signal) {
	if s.Frame != nil {
		defer p.host.Release(s.Frame)
	}
	if !p.audible() || p.now >= s.Due || p.find(s.Link) != nil {
		return
	}
	e := end{link: s.Link, peer: s.From, due: s.Due, silentAt: never, state: offered}
	if radio.MediumID(s.Bytes) == lineMedium {
		if e.line = p.lineTo(s.From); e.line == 0 {
			return
		}
	}
	p.ends = append(p.ends, e)
	p.remind(kindDialled, s.Due, s.Link)
	p.deliver(radio.Event{Kind: radio.Asked, Medium: e.medium(), Link: s.Link, Peer: p.model.addrAt(s.From, p.now), Beacon: s.Frame})
}

// Accept takes a slot for a dial that was asked.
func (p *Phone) Accept(link radio.Link) {
	e := p.find(link)
	if e == nil || e.state != offered {
		return
	}
	e.state, e.accepted = answered, true
	p.record(e, Slot)
	p.tell(e, Signal{Kind: kindAccept})
}

func (p *Phone) dialled(e *end) {
	if !e.accepted || e.closed || p.now >= e.silentAt {
		if !e.accepted {
			p.cut(e) // in real time, an acceptance may be on its way
		}
		p.down(e)
		return
	}
	e.state = up
	p.record(e, Up)
	if e.silentAt < never {
		p.remind(kindDown, e.silentAt+p.model.timeout, e.link)
	}
	p.deliver(radio.Event{Kind: radio.Up, Medium: e.medium(), Link: e.link, Peer: p.model.addrAt(e.peer, p.now)})
}

// Close refuses a dial, fails one that is under way, or ends a link.
func (p *Phone) Close(link radio.Link) {
	e := p.find(link)
	if e == nil {
		return
	}
	if e.state != dialling && p.now < e.silentAt {
		p.tell(e, Signal{Kind: kindClose, Due: p.now})
	}
	p.remove(e)
}

func (p *Phone) peerClosed(e *end, at time.Duration) {
	e.closed = true
	latency := p.model.latency
	if e.line != 0 {
		latency = p.lineOf(e).latency
	}
	if heard := max(at+latency, p.now); heard < e.silentAt {
		p.remind(kindDown, heard, e.link)
	}
}

// cut silences a link from now on, at both ends.
func (p *Phone) cut(e *end) {
	if p.now < e.silentAt {
		p.silence(e, p.now)
		if e.state != dialling {
			p.tell(e, Signal{Kind: kindBreak, Due: p.now})
		}
	}
}

func (p *Phone) silence(e *end, at time.Duration) {
	if at >= e.silentAt {
		return
	}
	if e.silentAt = at; e.state == up {
		p.remind(kindDown, max(at+p.model.timeout, p.now), e.link)
	}
}

func (p *Phone) down(e *end) {
	if p.power == paused {
		return // it learns when it resumes
	}
	event := radio.Event{Kind: radio.Down, Link: e.link, Peer: p.model.addrAt(e.peer, p.now)}
	p.remove(e)
	p.deliver(event)
}
