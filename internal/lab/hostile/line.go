package hostile

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

const (
	// maxOutBytes is the most that waits for a link. Past it, a stranger's records are dropped whole.
	maxOutBytes = 64 << 10
	// maxRecent is how many messages a stranger remembers, to copy or replay.
	maxRecent = 256
)

// line is one dial or link, between the honest node inside and the real radio.
type line struct {
	id   radio.Link
	peer radio.Addr
	up   bool
	upAt time.Duration

	heard, said     []byte // the unfinished record in each direction
	hearing, saying wire.Unpacker
	out             []byte // for the radio
	unread          []byte // from it
	inRadio         int
	owed            int // bytes from the honest node that it has not been told have left

	advert     wire.Advert // the honest node's last
	peerAdvert wire.Advert
	wanted     []message.Key
}

func (l *line) write(t wire.Type, payload []byte) {
	if l.up && len(l.out) < maxOutBytes {
		l.out = wire.AppendRecord(l.out, t, payload)
	}
}

func (l *line) writeMessage(age time.Duration, raw []byte) {
	if l.up && len(l.out) < maxOutBytes {
		l.out = wire.AppendMessage(l.out, age, raw)
	}
}

// split passes each whole record of a stream to take, and returns what is left. It unpacks messages, so that a trick
// can read, change or drop any one of them.
func split(stream []byte, unpacker *wire.Unpacker, take func(wire.Type, []byte)) []byte {
	for {
		t, payload, size, err := wire.Next(stream)
		if err != nil { // from another stranger
			return nil
		}
		if size == 0 {
			return slices.Clone(stream)
		}
		if t == wire.TypeMessage {
			if age, raw, err := unpacker.Parse(payload, nil); err == nil {
				_, payload, _, _ = wire.Next(wire.AppendMessage(nil, age, raw))
			}
		}
		take(t, payload)
		stream = stream[size:]
	}
}

func (n *Node) line(id radio.Link) *line {
	if i := slices.IndexFunc(n.lines, func(l *line) bool { return l.id == id }); i >= 0 {
		return n.lines[i]
	}
	return nil
}

func (n *Node) forget(id radio.Link) {
	n.lines = slices.DeleteFunc(slices.Clone(n.lines), func(l *line) bool { return l.id == id })
}

// dial calls a phone, and has the honest node believe that the phone called.
func (n *Node) dial(peer radio.Addr) {
	id := n.port.Dial(peer)
	n.lines = append(n.lines, &line{id: id, peer: peer})
	n.Node.Radio(n.now, &radio.Event{Kind: radio.Asked, Link: id, Peer: peer})
}

func (n *Node) hangUp(l *line) {
	(*tap)(n).Close(l.id)
	n.Node.Radio(n.now, &radio.Event{Kind: radio.Down, Link: l.id})
}

func (n *Node) receive(l *line, frame []byte) {
	var passed []byte
	l.heard = split(append(l.heard, frame...), &l.hearing, func(t wire.Type, payload []byte) {
		n.note(l, t, payload)
		for _, trick := range n.tricks {
			if trick.hear != nil && !trick.hear(l, t, payload) {
				return
			}
		}
		passed = wire.AppendRecord(passed, t, payload)
	})
	n.Node.Radio(n.now, &radio.Event{Kind: radio.Received, Link: l.id, Frame: passed})
}

func (n *Node) note(l *line, t wire.Type, payload []byte) {
	if t == wire.TypeAdvert {
		l.peerAdvert, _ = wire.ParseAdvert(payload) // another stranger's nonsense does as well as any
	}
	if _, raw, err := wire.ParseMessage(payload); t == wire.TypeMessage && err == nil {
		if len(n.recent) < maxRecent {
			n.recent = append(n.recent, slices.Clone(raw))
		} else {
			oldest := &n.recent[n.rand.IntN(maxRecent)]
			*oldest = append((*oldest)[:0], raw...)
		}
	}
}

// say passes one of the honest node's records through the tricks.
func (n *Node) say(l *line, t wire.Type, payload []byte) {
	for _, trick := range n.tricks {
		if trick.say != nil && !trick.say(l, t, payload) {
			return
		}
	}
	if t != wire.TypeAdvert {
		l.write(t, payload)
		return
	}
	l.advert, _ = wire.ParseAdvert(payload) // the honest node wrote it
	n.advertise(l)
	l.advert.Clock.HeldMs = 0 // a repeat of it cannot time the link
}

func (n *Node) advertise(l *line) {
	a := l.advert
	for _, trick := range n.tricks {
		if trick.advert != nil {
			trick.advert(l, &a)
		}
	}
	l.write(wire.TypeAdvert, wire.AppendAdvert(nil, &a))
}

// pump gives the radio as much of a link's stream as it will take.
func (n *Node) pump(l *line) {
	sent := 0
	for sent < len(l.out) {
		size := min(len(l.out)-sent, n.limits.FrameBytes, radio.QueueBytes/4)
		if l.inRadio+size > radio.QueueBytes {
			break
		}
		n.port.Send(l.id, l.out[sent:sent+size])
		l.inRadio, sent = l.inRadio+size, sent+size
	}
	l.out = l.out[:copy(l.out, l.out[sent:])]
}

// fill keeps the radio's queue for a link full, if a trick has anything to put there.
func (n *Node) fill(l *line) {
	for _, t := range n.tricks {
		for t.fill != nil && l.up && len(l.out) == 0 && l.inRadio <= radio.QueueBytes/2 {
			for before := -1; before < len(l.out) && len(l.out) < radio.QueueBytes/8; t.fill(l) {
				before = len(l.out)
			}
			if len(l.out) == 0 {
				break
			}
			n.pump(l)
		}
	}
}

// tap is the radio as the honest node sees it.
type tap Node

func (t *tap) SetBeacon(beacon []byte) { t.truth, _ = wire.ParseBeacon(beacon) }

// SetFilter does nothing, since a stranger wants to hear everyone.
func (t *tap) SetFilter(radio.Filter) {}

func (t *tap) Dial(peer radio.Addr) radio.Link {
	id := t.port.Dial(peer)
	t.lines = append(t.lines, &line{id: id, peer: peer})
	return id
}

func (t *tap) Accept(id radio.Link) { t.port.Accept(id) }

func (t *tap) Close(id radio.Link) {
	t.port.Close(id)
	(*Node)(t).forget(id)
}

func (t *tap) Send(id radio.Link, frame []byte) {
	n := (*Node)(t)
	if l := n.line(id); l != nil {
		l.owed += len(frame)
		l.said = split(append(l.said, frame...), &l.saying, func(t wire.Type, payload []byte) { n.say(l, t, payload) })
	}
}
