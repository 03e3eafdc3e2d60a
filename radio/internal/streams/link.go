package streams

import (
	"bufio"
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"floodlight.example/floodlight/radio"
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

// link is guarded by the core's lock, but for the open cipher, which is its reader's.
type link struct {
	id          radio.Link
	state       linkState
	windowBytes int64
	cancelDial  context.CancelFunc
	seeking     radio.Addr // whom a dial is for, while it has no connection

	session
	conn Conn // nil until the handshake is done

	turns, turnEnds chan struct{} // see Collect
	ended           chan struct{} // closed by fail

	frames  []byte // sent by the node, and not yet sealed
	records []byte // sealed, and not yet given to the connection
	writing bool   // a goroutine is waiting for the connection to take earlier records

	// Totals of frame bytes, going out.
	sent, written, reported int64

	resting    bool // see radio.Rester
	owesRecord bool
	skipTicks  int          // before the next that counts
	spoke      bool         // it has sealed a record since the last tick
	ticksLeft  atomic.Int32 // until it ends, if nothing more is heard
	reportAll  bool
}

func (c *Core[E]) add(state linkState) *link {
	c.lastLink++
	l := &link{id: c.lastLink, state: state, windowBytes: int64(c.cfg.Limits.WindowBytes())}
	l.turns, l.turnEnds, l.ended = make(chan struct{}), make(chan struct{}), make(chan struct{})
	l.ticksLeft.Store(int32(c.cfg.DialTicks))
	c.links = append(c.links, l)
	return l
}

func (c *Core[E]) find(id radio.Link) *link {
	for _, l := range c.links {
		if l.id == id {
			return l
		}
	}
	return nil
}

func (c *Core[E]) remove(l *link) {
	l.fail()
	l.state = gone
	c.dropGone()
}

func (c *Core[E]) dropGone() {
	before := len(c.links)
	if c.links = slices.DeleteFunc(c.links, func(l *link) bool { return l.state == gone }); len(c.links) < before {
		c.stirredAt = c.ticks
	}
}

// fail ends the link. The node hears of it at the next delivery.
func (l *link) fail() {
	if l.state >= failed {
		return
	}
	l.state = failed
	close(l.ended)
	if l.cancelDial != nil {
		l.cancelDial()
	}
	if l.conn != nil {
		l.conn.Close()
	}
}

func (l *link) hasNews() bool {
	if l.state == up {
		return l.written > l.reported && (l.reportAll || l.sent-l.reported >= l.windowBytes)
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
		event, l.state, l.owesRecord = l.upEvent(), up, true
	case failed:
		event.Kind, event.Unreached, l.state = radio.Down, l.seeking != 0, gone
	default:
		event.Kind, event.Bytes = radio.Drained, int(l.written-l.reported)
		l.reported, l.reportAll = l.written, false
	}
	return append(events, event)
}

func (l *link) upEvent() radio.Event {
	event := radio.Event{Kind: radio.Up, Link: l.id}
	if conn, ok := l.conn.(Described); ok {
		event.Medium, event.Thin = conn.Describe()
	}
	return event
}

func (l *link) tick() {
	if l.reportAll = true; l.skipTicks > 0 {
		l.skipTicks--
		return
	}
	if conn, ok := l.conn.(Sparse); ok && conn.Sparse() {
		l.skipTicks = sparseTicks - 1
	}
	if !l.resting && l.ticksLeft.Add(-1) < 0 {
		l.fail()
	}
	l.owesRecord = l.owesRecord || !l.spoke && !l.resting
	l.spoke = false
}

// Accept implements radio.Port.
func (c *Core[E]) Accept(id radio.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.find(id); l != nil && l.state == asked {
		l.state = accepted
	}
}

// Close implements radio.Port. Frames that the connection takes at once still go out.
func (c *Core[E]) Close(id radio.Link) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if l := c.find(id); l != nil {
		c.write(l)
		c.remove(l)
	}
}

// Send implements radio.Port. A frame past the radio's limits ends the link, since dropping it alone
// would leave a hole in an ordered stream.
func (c *Core[E]) Send(id radio.Link, frame []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.find(id)
	if l == nil || l.state != up || len(frame) == 0 {
		return
	}
	if len(frame) > FrameBytes || l.sent-l.written > 2*radio.QueueBytes {
		l.fail()
		return
	}
	if len(l.frames)+binary.MaxVarintLen16+len(frame) > maxPlainBytes {
		l.sealFrames()
	}
	l.frames = appendFrame(l.frames, frame)
	l.sent += int64(len(frame))
}

func (l *link) sealFrames() {
	var err error
	if l.records, err = l.appendRecord(l.records, l.frames); err != nil {
		l.fail()
	}
	l.frames, l.owesRecord, l.spoke = l.frames[:0], false, true
}

// Flush implements radio.Radio. It makes one write for each link that has frames.
func (c *Core[E]) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.writeLinks()
	c.wakeForNews()
}

func (c *Core[E]) wakeForNews() {
	if !c.delivering && slices.ContainsFunc(c.links, (*link).hasNews) {
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
}

func (c *Core[E]) writeLinks() {
	c.dropGone()
	for _, l := range c.links {
		c.write(l)
	}
}

// write seals what a link has to say, and gives the connection as much as it takes without waiting.
// Frames count as drained once the system has them: the node bounds what lies beyond, end to end.
func (c *Core[E]) write(l *link) {
	if l.state != up || l.writing || len(l.frames) == 0 && !l.owesRecord {
		return
	}
	l.sealFrames()
	rest, sealed := l.records[l.conn.TryWrite(l.records):], l.sent
	if len(rest) == 0 {
		l.records, l.written = l.records[:0], sealed
		return
	}
	l.records, l.writing = nil, true
	c.workers.Go(func() {
		_, err := l.conn.Write(rest)
		c.mu.Lock()
		defer c.mu.Unlock()
		if err != nil {
			l.fail()
		}
		l.written, l.writing = sealed, false
		c.write(l)
		c.wakeForNews()
	})
}

// read delivers a link's frames until the link ends. All the records of one read share a delivery.
func (c *Core[E]) read(l *link) {
	source := &reader{link: l, gathering: &c.gathering}
	defer source.endTurn()
	in := bufio.NewReaderSize(source, readBytes)
	var frames [][]byte
	for {
		frames = frames[:0]
		for more := true; more; more = recordBuffered(in) {
			record, err := l.openRecord(in)
			if err == nil {
				frames, err = parseRecord(record, frames)
			}
			if err != nil {
				c.emit(l.fail)
				return
			}
		}
		c.emit(func() { c.receive(l, frames) })
	}
}

func (c *Core[E]) receive(l *link, frames [][]byte) {
	if l.state == dialling {
		l.state = up
		c.events = append(c.events, l.upEvent())
	}
	if l.state != up { // a dialler may not speak before it is accepted
		l.fail()
		return
	}
	for _, frame := range frames {
		c.events = append(c.events, radio.Event{Kind: radio.Received, Link: l.id, Frame: frame})
	}
}
