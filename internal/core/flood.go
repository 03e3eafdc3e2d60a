package core

import (
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/schedule"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

// Shares of the radio that one copy of the fresh SOS takes.
const (
	// floodShare is more than a node with three tree links can relay.
	floodShare = 0.35
	// floodingShare is what a link must bring to be blamed for that, and stay blamed.
	floodingShare = 0.06
)

// police returns the age to give a new message. Keys are free, so a flood of SOS can be told only by its
// link. All that such a link brings is called old, and since ages travel with messages, that is done
// once, next to the flooder. Everywhere else its SOS then wait behind fresh ones.
func (n *Node) police(s link.Slot, m *message.Message, age time.Duration) time.Duration {
	const costBytes = 100 // of announcing and framing any message
	if m.Kind() != message.SOS || age >= schedule.FreshFor {
		return age
	}
	l := &n.links[s]
	if l.sosBytes += len(m.Raw) + costBytes; l.flooding {
		return wire.MaxAge
	}
	return age
}

func (n *Node) reviewFloods(elapsed float64) {
	// The memory is of some hundreds of messages, so that no honest burst on a slow radio looks like a flood.
	memory, total := max(0.3, n.airtime(512<<10).Seconds()), 0.0
	for s := range n.views.Up().All() {
		l := &n.links[s]
		smooth(&l.sosShare, n.airtime(l.sosBytes).Seconds()/elapsed, elapsed, memory)
		total, l.sosBytes = total+l.sosShare, 0
	}
	for s := range n.views.Up().All() {
		l := &n.links[s]
		l.flooding = l.sosShare > floodingShare && (l.flooding || total > floodShare)
	}
}

// service is how a neighbour has answered pulls, in this period and the one before.
type service struct {
	asked, sent, sentBytes [2]int
	periodAt               time.Duration
}

// dropTeasers bans the neighbours that go on being heard, but have sent few of the messages that they were
// asked for a whole period ago, and far too little else for a busy radio to be the reason. They would
// otherwise keep slots that the node needs for real ones.
func (n *Node) dropTeasers() {
	const several, leastShare = 8, 0.003
	period := 4*time.Second + n.airtime(4*radio.QueueBytes)
	for s := range n.views.Up().All() {
		l := &n.links[s]
		if l.HeardAt < l.periodAt+period {
			continue
		}
		if l.asked[1] >= several && l.sent[0]+l.sent[1] < l.asked[1]/4 &&
			n.airtime(l.sentBytes[0]+l.sentBytes[1]).Seconds() < leastShare*period.Seconds() {
			n.dropping.Put(s, true)
		}
		l.service = service{[2]int{1: l.asked[0]}, [2]int{1: l.sent[0]}, [2]int{1: l.sentBytes[0]}, n.now}
	}
}
