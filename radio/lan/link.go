package lan

import (
	"context"
	"io"
	"slices"

	"floodlight.example/floodlight/radio"
)

// A kernel takes megabytes for a slow peer, and an SOS would wait behind them all. So a frame counts as
// drained only when it is written and the peer has acknowledged all but flightBytes before it.
const (
	flightBytes   = 32 << 10
	ackEveryBytes = flightBytes / 2
)

type linkState uint8

const (
	dialling linkState = iota
	asked              // the node is yet to answer
	accepted           // the node is yet to hear Up
	up
	failed // the node is yet to hear Down
	gone
)

type stream interface {
	io.ReadWriteCloser
	TryWrite(data []byte) (written int)
}

// link is guarded by the radio's lock, but for the open cipher, which is its reader's.
type link struct {
	id          radio.Link
	state       linkState
	windowBytes int64
	cancelDial  context.CancelFunc

	session
	conn stream // nil until the handshake is done

	frames  []byte // sent by the node, and not yet sealed
	record  []byte // the last one sealed
	writing bool   // a goroutine is writing the rest of record

	// Totals of frame bytes, going out.
	sent, written, acked, reported int64
	unackedBytes                   int // received, and not yet acknowledged

	owesRecord  bool
	spoke       bool // it has sealed a record since the last tick
	silentTicks int
	reportAll   bool
}

func (r *Radio) add(state linkState) *link {
	r.lastLink++
	l := &link{id: r.lastLink, state: state, windowBytes: int64(r.limits.WindowBytes())}
	r.links = append(r.links, l)
	return l
}

func (r *Radio) find(id radio.Link) *link {
	for _, l := range r.links {
		if l.id == id {
			return l
		}
	}
	return nil
}

func (r *Radio) remove(l *link) {
	l.fail()
	l.state = gone
	r.links = slices.DeleteFunc(r.links, func(other *link) bool { return other == l })
}

// fail ends the link. The node hears of it at the next delivery.
func (l *link) fail() {
	if l.state >= failed {
		return
	}
	l.state = failed
	if l.cancelDial != nil {
		l.cancelDial()
	}
	if l.conn != nil {
		l.conn.Close()
	}
}

func (l *link) drainedBytes() int64 { return min(l.written, l.acked+flightBytes) - l.reported }

func (l *link) hasNews() bool {
	if l.state == up {
		return l.drainedBytes() > 0 && (l.reportAll || l.sent-l.reported >= l.windowBytes)
	}
	return l.state == accepted || l.state == failed
}

func (l *link) appendNews(events []radio.Event) []radio.Event {
	if !l.hasNews() {
		l.reportAll = false
		return events
	}
	event := radio.Event{Link: l.id}
	switch l.state {
	case accepted:
		event.Kind, l.state, l.owesRecord = radio.Up, up, true
	case failed:
		event.Kind, l.state = radio.Down, gone
	default:
		event.Kind, event.Bytes, l.reportAll = radio.Drained, int(l.drainedBytes()), false
		l.reported += int64(event.Bytes)
	}
	return append(events, event)
}

func (r *Radio) tickLinks() {
	for _, l := range r.links {
		if l.silentTicks++; l.silentTicks > deadTicks {
			l.fail()
		}
		l.owesRecord = l.owesRecord || !l.spoke
		l.spoke, l.reportAll = false, true
	}
}

// Accept implements radio.Port.
func (r *Radio) Accept(id radio.Link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := r.find(id); l != nil && l.state == asked {
		l.state = accepted
	}
}

// Close implements radio.Port. Frames that the connection takes at once still go out.
func (r *Radio) Close(id radio.Link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := r.find(id); l != nil {
		r.write(l)
		r.remove(l)
	}
}

// Send implements radio.Port. A frame past the radio's limits ends the link, since dropping it alone
// would leave a hole in an ordered stream.
func (r *Radio) Send(id radio.Link, frame []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.find(id)
	if l == nil || l.state != up || len(frame) == 0 {
		return
	}
	if len(frame) <= frameBytes {
		l.frames = appendFrame(l.frames, frame)
		l.sent += int64(len(frame))
	}
	if len(frame) > frameBytes || len(l.frames) > maxQueuedBytes {
		l.fail()
	}
}

// Flush implements radio.Radio. It makes one system call for each link that has frames.
func (r *Radio) Flush() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.writeLinks()
	r.wakeForNews()
}

func (r *Radio) wakeForNews() {
	if !r.delivering && slices.ContainsFunc(r.links, (*link).hasNews) {
		select {
		case r.wake <- struct{}{}:
		default:
		}
	}
}

func (r *Radio) writeLinks() {
	r.links = slices.DeleteFunc(r.links, func(l *link) bool { return l.state == gone })
	for _, l := range r.links {
		r.write(l)
	}
}

// write seals what a link has to say, and gives the connection as much as it takes without waiting.
func (r *Radio) write(l *link) {
	if l.state != up || l.writing || len(l.frames) == 0 && !l.owesRecord && l.unackedBytes < ackEveryBytes {
		return
	}
	ackBytes := min(l.unackedBytes, maxAckBytes)
	var err error
	if l.record, err = l.sealRecord(l.record, ackBytes, l.frames); err != nil {
		l.fail()
		return
	}
	l.frames, l.unackedBytes, l.owesRecord, l.spoke = l.frames[:0], l.unackedBytes-ackBytes, false, true
	rest, sealed := l.record[l.conn.TryWrite(l.record):], l.sent
	if len(rest) == 0 {
		l.written = sealed
		return
	}
	l.writing = true
	r.workers.Go(func() {
		_, err := l.conn.Write(rest)
		r.mu.Lock()
		defer r.mu.Unlock()
		if err != nil {
			l.fail()
		}
		l.written, l.writing = sealed, false
		r.write(l)
		r.wakeForNews()
	})
}

// read delivers a link's frames until the link ends. All the records of one read share a delivery.
func (r *Radio) read(l *link) {
	in := newRecordReader(l.conn)
	var frames [][]byte
	for {
		frames = frames[:0]
		ackBytes := 0
		for more := true; more; more = recordBuffered(in) {
			record, err := l.openRecord(in)
			var ack int
			if err == nil {
				ack, frames, err = parseRecord(record, frames)
			}
			if err != nil {
				r.emit(l.fail)
				return
			}
			ackBytes += ack
		}
		r.emit(func() { r.receive(l, ackBytes, frames) })
	}
}

func (r *Radio) receive(l *link, ackBytes int, frames [][]byte) {
	if l.state == dialling {
		l.state = up
		r.events = append(r.events, radio.Event{Kind: radio.Up, Link: l.id})
	}
	if l.state != up { // a dialler may not speak before it is accepted
		l.fail()
		return
	}
	l.silentTicks, l.acked = 0, min(l.acked+int64(ackBytes), l.sent)
	for _, frame := range frames {
		l.unackedBytes += len(frame)
		r.events = append(r.events, radio.Event{Kind: radio.Received, Link: l.id, Frame: frame})
	}
}
