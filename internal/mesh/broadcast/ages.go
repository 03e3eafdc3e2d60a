package broadcast

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// TellAges tells a neighbour how long the messages that are about to be named to it have waited, if any is fresh and has
// waited long. It asks for the oldest first. Otherwise a message would join the back of the queue at every hop.
func (b *Broadcast) TellAges(s link.Slot, keys []message.Key, worthTelling time.Duration) {
	var buffer [1 + wire.MaxKeys]byte
	ages, worth := append(buffer[:0], byte(wire.FlowAges)), false
	for _, key := range keys {
		stamp := b.births.find(b.Now, key)
		age := b.Now - stamp.Born
		if stamp.Flood {
			age = wire.MaxAge
		}
		ages = append(ages, byte(min(age, wire.FreshFor)/wire.AgeStep))
		worth = worth || age >= worthTelling && age < wire.FreshFor
	}
	if worth {
		b.Queue.Control(s, wire.TypeFlow, ages)
	}
}

// dateOffer gives the time and the word for the ith key that a neighbour has named, by the age that it told.
func (b *Broadcast) dateOffer(s link.Slot, i int, key message.Key, word gossip.Word) (time.Duration, gossip.Word) {
	if word == gossip.AnnouncedOld && b.Medium.Crowded() { // it is probably of the same backlog as the last
		letIn := b.flow.OldDue() - wire.BacklogFor + sendqueue.LetInAfter(key)
		return min(max(letIn, b.Now-sendqueue.YieldFor), b.Now), word
	}
	ages := b.slots[s].ages
	if i >= len(ages) {
		return b.Now, word
	}
	switch born := b.Now - time.Duration(ages[i])*wire.AgeStep; {
	case word == gossip.Found && b.fresh(born):
		return born, gossip.FoundFresh
	case word == gossip.AnnouncedFresh && key.Kind() == message.Status && mark.On("told-ages"): // an SOS's age could be a flooder's lie
		return born, word
	}
	return b.Now, word
}

// stamp reads the age that a new message has come with.
func (b *Broadcast) stamp(s link.Slot, m *message.Message, age time.Duration) sendqueue.Stamp {
	marked := age >= wire.FloodAge
	switch age %= wire.FloodAge; {
	case b.seemsLive(m.Key, age) && mark.On("seems-live"):
		age = 0
	case age >= wire.MaxAge && mark.On("unknown-age"):
		age = min(wire.FreshFor+b.Now-b.lackedSince(s), wire.MaxAge-time.Second)
	}
	stamp := sendqueue.Stamp{Born: b.Now - age, Aside: b.slots[s].aside && b.Tree.Wide()}
	stamp.Flood = m.Kind() == message.SOS && b.fresh(stamp.Born) && b.police(s, m, marked)
	return stamp
}

// fresh reports whether a message has the deadline of a fresh one at this phone.
func (b *Broadcast) fresh(born time.Duration) bool {
	return b.Now-born < wire.FreshFor && !b.presence.Absence().Missed(born)
}

// lackedSince is when the node could first have had what a neighbour has long held.
func (b *Broadcast) lackedSince(s link.Slot) time.Duration {
	if b.catchUp.CaughtUp().Has(s) {
		return b.Now
	}
	_, since := b.Views.Peer(s)
	if b.Medium.Crowded() {
		return min(since, b.Queue.BackAt(b.Now, s))
	}
	return since
}

// seemsLive doubts that an SOS is old if its signed clock is that of the live traffic. No signature covers an age,
// and a lie would send it the slow way of backlog.
func (b *Broadcast) seemsLive(key message.Key, age time.Duration) bool {
	const liveWithin = 2 // seconds
	// Only a status vouches, or each SOS that seemed live would vouch for an older one.
	if age < time.Second && (key.Kind() == message.Status || mark.Off("only-status-vouches")) {
		b.liveSeconds = key.UnixSeconds()
	}
	return key.Kind() == message.SOS && age >= wire.FreshFor &&
		key.UnixSeconds()-b.liveSeconds+liveWithin <= 2*liveWithin
}

// OnAges takes the ages of the keys that a link is about to name.
func (b *Broadcast) OnAges(s link.Slot, ages []byte) {
	b.slots[s].ages = append(b.slots[s].ages[:0], ages...)
}
