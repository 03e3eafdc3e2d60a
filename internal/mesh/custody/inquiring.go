package custody

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// An origin paces its questions by its own link. So a full phone that passes them on paces them again, for each of its
// links: those that bring no answer take a hundredth of it. None is dropped for that, or the same ones could be each time.

const (
	// inquiriesAhead is how far a link's questions may run ahead of their share.
	inquiriesAhead = 5 * time.Second
	// mostInquiredAtOnce keeps those of a fast link from holding up an SOS.
	mostInquiredAtOnce = 8 * wire.MaxKeys
)

// inquiring is the questions that wait for one link. New ones go first, SOS and the latest ahead, and repeats go in turn.
type inquiring struct {
	newInquiries, repeatInquiries keyset.List
	repeatBelow                   message.Key
	inquiriesPaidAt               time.Duration
}

// inquireOf has a link asked about some messages, whose questions are open.
func (c *Custody) inquireOf(s link.Slot, anew, again []message.Key) {
	l := &c.slots[s]
	if l.inquiring == nil {
		if len(anew)+len(again) == 0 {
			return
		}
		l.inquiring = new(inquiring)
	}
	waits := func(key message.Key) bool { return l.newInquiries.Has(key) || l.repeatInquiries.Has(key) }
	l.newInquiries.Add(slices.DeleteFunc(slices.Clone(anew), l.newInquiries.Has)...)
	l.repeatInquiries.Add(slices.DeleteFunc(slices.Clone(again), waits)...)
	for _, list := range [...]*keyset.List{&l.newInquiries, &l.repeatInquiries} {
		if len(list.Keys()) > 2*maxInquiries {
			list.RemoveFunc(func(key message.Key) bool { return c.inquired[key].ways == 0 })
		}
	}
	c.passInquiries(s)
}

// inquireOfNew asks a new link the open questions, which may have been lost with an old one.
func (c *Custody) inquireOfNew(s link.Slot) {
	var keys []message.Key
	for i := range c.inquiryLine.Len() {
		key := *c.inquiryLine.At(i)
		if q := c.inquired[key]; q.ways > 0 && q.askers != link.Only(s) {
			keys = append(keys, key)
		}
	}
	c.inquireOf(s, keys, nil)
}

func (c *Custody) inquiryCost(s link.Slot) time.Duration {
	return max(c.Queue.LinkAirtime(s, part.VainBytes/2), time.Microsecond)
}

// passInquiries asks a link what its share allows.
func (c *Custody) passInquiries(s link.Slot) {
	l := &c.slots[s]
	if l.inquiring == nil || len(l.newInquiries.Keys())+len(l.repeatInquiries.Keys()) == 0 || c.Queue.Choked(s) {
		return
	}
	l.inquiriesPaidAt = max(l.inquiriesPaidAt, c.Now)
	var byWays [inquiryWays][]message.Key
	for asked, cost := 0, c.inquiryCost(s); asked < mostInquiredAtOnce && l.inquiriesPaidAt < c.Now+inquiriesAhead; {
		key, ok := l.nextInquiry()
		if !ok {
			break
		}
		if ways := c.inquired[key].ways; ways > 0 {
			byWays[ways], asked, l.inquiriesPaidAt = append(byWays[ways], key), asked+1, l.inquiriesPaidAt+cost
		}
	}
	for ways, keys := range byWays {
		for some := range slices.Chunk(keys, wire.MaxKeys) {
			question := wire.Inquiry{Ways: uint8(ways), Keys: some}
			c.Queue.Control(s, wire.TypeFlow, wire.AppendInquiry([]byte{byte(wire.FlowInquiry)}, question))
		}
	}
}

func (q *inquiring) nextInquiry() (key message.Key, ok bool) {
	var one [1]message.Key
	if keys := q.newInquiries.KeysBelow(message.EndKey, 1, one[:0]); len(keys) > 0 {
		return keys[0], q.newInquiries.Remove(keys[0])
	}
	for _, below := range [...]message.Key{q.repeatBelow, message.EndKey} {
		if keys := q.repeatInquiries.KeysBelow(below, 1, one[:0]); len(keys) > 0 {
			q.repeatBelow = keys[0]
			return keys[0], q.repeatInquiries.Remove(keys[0])
		}
	}
	q.newInquiries, q.repeatInquiries = keyset.List{}, keyset.List{} // which gives back their memory
	return key, false
}

// refundInquiries takes a link's answer to some questions, which were not asked in vain after all.
func (c *Custody) refundInquiries(s link.Slot, keys []message.Key) {
	for _, key := range keys {
		if l := c.slots[s].inquiring; l != nil && c.inquired[key].ways > 0 {
			l.inquiriesPaidAt -= c.inquiryCost(s)
		}
	}
}
