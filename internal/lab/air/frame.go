package air

import (
	"math"
	"time"

	"floodlight.example/floodlight/radio"
)

// lossRefresh is how long a link keeps its chance of loss while one of its ends moves.
const lossRefresh = 100 * time.Millisecond

// Send queues a frame.
func (p *Phone) Send(link radio.Link, frame []byte) {
	switch e := p.find(link); {
	case e == nil || e.state != up || p.power != running:
	case len(frame) > p.model.frameBytes:
		p.misused(ErrFrameTooLong, len(frame))
	case p.buffers != nil:
		p.bufferFrame(e, frame)
	case int(e.unreported)+len(frame) > radio.QueueBytes:
		p.misused(ErrQueueOverrun, int(e.unreported)+len(frame))
	default:
		p.transmit(e, frame)
	}
}

// transmit puts a frame in the radio's own queue, whether or not the link is alive.
func (p *Phone) transmit(e *end, frame []byte) {
	m := p.model
	out := outgoing{link: e.link, frame: frame, since: p.now, tries: 1}
	if e.line == 0 {
		out.tries = p.tries(e)
	}
	out.report = e.queue(int32(len(frame)), out.tries > 1, m.windowBytes)
	if e.drained > 0 && e.unreported >= m.windowBytes {
		p.remind(kindNudge, p.now, e.link)
	}
	switch {
	case e.line != 0:
		p.carryOnLine(e, &out)
	case p.station != nil:
		p.await(out)
	default:
		p.carry(e, &out, p.now, Share{})
	}
}

// carry takes the sender's airtime for every try of a frame, and sends it on. It returns when the
// frame leaves, which is not before shared air has served it.
func (p *Phone) carry(e *end, out *outgoing, served time.Duration, share Share) (left time.Duration) {
	m, free := p.model, p.busyUntil
	cost := out.tries * (len(out.frame) + m.overheadBytes)
	if left = max(p.spend(cost, &p.sentBytes), served); m.idle.UnderWay(p.now) {
		p.idleFrameBytes += int64(cost)
	}
	if m.Tap != nil {
		leg := p.leg(free, out.tries)
		share.Joined, share.Wait = p.now, p.now-out.since+left-p.busyUntil
		leg.At, leg.Share = out.since, share
		m.Tap.Sent(int(p.number), int(e.peer), e.link, out.frame, leg)
	}
	at := max(left, p.now+m.lookahead)
	if p.now >= e.silentAt {
		if out.report > 0 { // at the time that an idle receiver would have acknowledged it
			at = max(left+m.pace(int(e.peer)).airtime(cost)+m.retryWait(out.tries), at+m.lookahead)
			p.post(Signal{Kind: kindSpent, At: at, To: p.number, Link: e.link, Bytes: uint16(out.report)})
		}
		return left
	}
	e.awaited += out.report
	p.post(Signal{
		Kind: kindCarry, At: at, Due: left, To: e.peer, Link: e.link,
		Frame: p.host.Keep(out.frame), Tries: uint8(out.tries), Bytes: uint16(out.report),
	})
	return left
}

// queue counts a frame in, and returns the bytes that the receiver is to acknowledge when it has
// given the frame its airtime. Small frames share one acknowledgement, since the node does not wait
// for them. A frame that is retried stays queued while those behind it go on, so it has its own.
func (e *end) queue(size int32, retried bool, windowBytes int32) (report int32) {
	e.unreported += size
	if retried {
		return size
	}
	if e.unasked += size; e.unasked >= windowBytes/2 {
		report, e.unasked = e.unasked, 0
	}
	return report
}

// tries draws how often a frame must be sent before it gets through.
func (p *Phone) tries(e *end) int {
	if p.now >= e.lossUntil {
		world, self, peer := p.model.world, int(p.number), int(e.peer)
		e.loss, e.lossUntil = float32(p.model.loss(world.Distance(self, peer, p.now))), p.now+lossRefresh
		if world.Still(self) && world.Still(peer) {
			e.lossUntil = never
		}
	}
	tries := 1
	for p.draw() < float64(e.loss) {
		if tries == math.MaxUint8 {
			p.cut(e) // a link layer gives up in the end, and the frame is lost with the link
			break
		}
		tries++
	}
	return tries
}

// spend takes airtime from the phone's one budget, first come first served, and returns when it ends.
// A slow radio books it seconds ahead, so the tally gets only the bytes whose turn comes within the run.
func (p *Phone) spend(bytes int, tally *int64) time.Duration {
	start := max(p.busyUntil, p.now)
	if p.busyUntil = start + p.pace.airtime(bytes); p.busyUntil > p.model.runEnd {
		bytes = int(float64(max(p.model.runEnd-start, 0)) / float64(p.pace))
	}
	*tally += int64(bytes)
	return p.busyUntil
}

// receive gives a frame the receiver's airtime, and settles when the node gets it.
func (p *Phone) receive(e *end, s *Signal) {
	m := p.model
	cost := int(s.Tries) * (len(s.Frame) + m.overheadBytes)
	alive := e != nil && p.now < e.silentAt
	// The signal came later than the frame left. That time is part of the latency, and not added to it.
	done, free := s.Due+m.retryWait(int(s.Tries)), p.busyUntil
	if alive {
		done += p.spend(cost, &p.receivedBytes) - p.now
	} else {
		done += p.pace.airtime(cost)
	}
	if s.Bytes > 0 {
		p.post(Signal{Kind: kindDrain, At: max(done, p.now+m.lookahead), To: s.From, Link: s.Link, Bytes: s.Bytes})
	}
	if !alive {
		p.host.Release(s.Frame)
		return
	}
	latency := m.latency + time.Duration(p.draw()*float64(m.jitter))
	if m.Tap != nil {
		m.Tap.Heard(int(p.number), s.Link, p.leg(free, int(s.Tries)), latency)
	}
	e.due = max(done+latency, e.due, p.now)
	p.post(Signal{Kind: kindArrive, At: e.due, To: p.number, Link: s.Link, Frame: s.Frame})
}

func (p *Phone) arrive(e *end, frame []byte) {
	if e != nil && e.state == up && p.now < e.silentAt {
		if p.model.Tap != nil {
			p.model.Tap.Arrived(int(p.number), e.link, p.now)
		}
		event := radio.Event{Kind: radio.Received, Link: e.link, Frame: frame}
		if m := p.model; m.linkSignal && e.line == 0 {
			event.SignalDBm = m.signalDBm(m.world.Distance(int(p.number), int(e.peer), p.now), p.linkNoise)
		}
		p.deliver(event)
		p.reportHeld()
	}
	p.host.Release(frame)
}

// drained wakes the node only if it may be waiting for the link. If not, the news goes with its next frame or scan.
func (p *Phone) drained(e *end, bytes uint16) {
	if e.drained += int32(bytes); e.drained == 0 {
		return
	}
	if e.unreported >= p.model.windowBytes && p.power == running {
		p.report(e)
	} else {
		p.held = true
	}
}

func (p *Phone) reportHeld() {
	if !p.held {
		return
	}
	p.held = false
	for i := len(p.ends) - 1; i >= 0; i = min(i, len(p.ends)) - 1 { // the node may close links meanwhile
		if e := &p.ends[i]; e.drained > 0 {
			p.report(e)
		}
	}
}

func (p *Phone) report(e *end) {
	bytes := e.drained
	e.unreported, e.drained = e.unreported-bytes, 0
	if p.buffers != nil {
		p.unbuffer(e, int(bytes))
		return
	}
	p.deliver(radio.Event{Kind: radio.Drained, Link: e.link, Bytes: int(bytes)})
}
