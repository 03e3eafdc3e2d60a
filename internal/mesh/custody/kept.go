package custody

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/fifo"
	"floodlight.example/floodlight/internal/support/mark"
)

// A node says that it keeps a message only while it has the body on its disk. A full one may have given that up within
// seconds, or have only carried it. It then asks its other links, and passes on the word of one that keeps it.

const (
	// mostKeeps bounds a link's questions that wait for the disk. A later round repeats those that are dropped.
	mostKeeps = 128
	// maxInquiries bounds the questions that stand open, for the same reason. The oldest make way.
	maxInquiries = 1 << 14
	// inquiryFor is how long they stand after the last was asked.
	inquiryFor = 2 * time.Minute
	// inquiryWays bounds the phones that one question reaches.
	inquiryWays = 16
)

// keep is an answer that waits for some syncs.
type keep struct {
	keys  []message.Key
	syncs int
}

// inquiries is the questions that are answered once the node writes the message, or hears that another keeps it.
type inquiries struct {
	inquired     map[message.Key]inquiry
	inquiryLine  fifo.Queue[message.Key] // of those, and of some that are answered
	inquiredAt   time.Duration
	writtenSince []message.Key // those of them that the disk has taken since the last review
}

type inquiry struct {
	askers  link.Set
	ways    uint8         // that it is passed on with
	againAt time.Duration // from when it may be passed on again
}

// OnKeep takes an origin's question whether the node keeps some messages.
func (c *Custody) OnKeep(s link.Slot, payload []byte) error {
	keys, err := wire.ParseKeys(payload, nil)
	if err == nil {
		c.answerKeep(s, keys, inquiryWays, false)
	}
	return err
}

// OnInquiry takes the same question, passed on by a full phone.
func (c *Custody) OnInquiry(s link.Slot, payload []byte) error {
	asked, err := wire.ParseInquiry(payload)
	if err == nil {
		c.answerKeep(s, asked.Keys, min(asked.Ways, inquiryWays), true)
	}
	return err
}

// answerKeep takes a question from a message's origin, or one that has been passed on.
func (c *Custody) answerKeep(s link.Slot, keys []message.Key, ways uint8, passedOn bool) {
	others, short := c.answering&^link.Only(s), c.holdings.Short()
	ways = (max(ways, 1) - 1) / uint8(max(others.Len(), 1))
	var held, anew, again []message.Key
	for _, key := range keys {
		switch {
		case passedOn && c.store.AwaitsWord(key): // the question has come round to its origin
		case c.store.Holds(key):
			held = append(held, key)
		case short || c.store.Has(key):
			farther := ways > c.inquired[key].ways
			if due := c.inquire(s, key, ways); farther {
				anew = append(anew, key)
			} else if due {
				again = append(again, key)
			}
		case passedOn || c.holdings.AwaitsDisk(key):
			c.inquire(s, key, 0)
		}
	}
	if !passedOn || len(held) > 0 {
		c.sayKept(s, held)
	}
	for other := range others.All() {
		c.inquireOf(other, anew, again)
	}
}

// inquire lets a link's question stand, and reports whether it is due to be passed on.
func (c *Custody) inquire(s link.Slot, key message.Key, ways uint8) (due bool) {
	q, open := c.inquired[key]
	if !open {
		if c.inquiryLine.Len() == maxInquiries {
			delete(c.inquired, c.inquiryLine.Pop())
		}
		if c.inquiryLine.Push(key); c.inquired == nil {
			c.inquired = map[message.Key]inquiry{}
		}
	}
	if due = ways > q.ways || ways > 0 && c.Now >= q.againAt; due {
		q.ways, q.againAt = ways, c.Now+roundRest
	}
	q.askers.Put(s, true)
	c.inquired[key], c.inquiredAt = q, c.Now
	return due
}

// passOnKept takes a link's word that some messages are kept.
func (c *Custody) passOnKept(from link.Slot, keys []message.Key) {
	if mark.On("inquiry-refund") {
		c.refundInquiries(from, keys)
	}
	c.endInquiries(keys, func(s link.Slot, keys []message.Key) {
		if s != from {
			c.tellKeys(s, wire.FlowKept, keys)
		}
	})
	c.passInquiries(from)
}

// NoteWritten takes a relayed message that the disk has accepted.
func (c *Custody) NoteWritten(key message.Key) {
	if _, open := c.inquired[key]; open {
		c.writtenSince = append(c.writtenSince, key)
		c.TickSoon()
	}
}

// reviewInquiries answers for what the disk has taken, and gives back the memory of old questions.
func (c *Custody) reviewInquiries() {
	givenUp := func(key message.Key) bool { return !c.store.Holds(key) }
	c.endInquiries(slices.DeleteFunc(c.writtenSince, givenUp), c.sayKept)
	if c.writtenSince = nil; c.inquired != nil && (len(c.inquired) == 0 || c.Now > c.inquiredAt+inquiryFor) {
		c.inquiries = inquiries{}
	}
}

// endInquiries has each link answered about those of some messages that it has asked about.
func (c *Custody) endInquiries(keys []message.Key, answer func(link.Slot, []message.Key)) {
	if len(c.inquired) == 0 {
		return
	}
	for s := range c.Up().All() {
		asked := slices.DeleteFunc(slices.Clone(keys),
			func(key message.Key) bool { return !c.inquired[key].askers.Has(s) })
		for some := range slices.Chunk(asked, wire.MaxKeys) {
			answer(s, some)
		}
	}
	for _, key := range keys {
		delete(c.inquired, key)
	}
}

// sayKept answers for messages that the store holds, once they are synced.
func (c *Custody) sayKept(s link.Slot, keys []message.Key) {
	if l, syncs := &c.slots[s], c.keeper.SyncsToCover(); syncs == 0 || len(keys) == 0 {
		c.tellKeys(s, wire.FlowKept, keys)
	} else if len(l.keeps) < mostKeeps {
		l.keeps = append(l.keeps, keep{keys, syncs})
	}
}

// answerKeeps takes the result of a sync. After a failure the store may have lost any of the messages.
func (c *Custody) answerKeeps(err error) {
	for s := range c.Up().All() {
		var waiting []keep
		for _, k := range c.slots[s].keeps {
			switch k.syncs--; {
			case err != nil:
				c.tellKeys(s, wire.FlowKept, nil)
			case k.syncs == 0:
				c.tellKeys(s, wire.FlowKept, k.keys)
			default:
				waiting = append(waiting, k)
			}
		}
		c.slots[s].keeps = waiting
	}
}
