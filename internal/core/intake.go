package core

import (
	"container/list"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/schedule"
)

// A saved message has 30 s, and a burst saved all at once would spend most of them in queues. So while the radios
// are booked up, a status waits unsaved at its origin. Waiting cannot cure a lasting overload, which is refused.

const (
	// A message books the airtime of this many copies: one for each tree link of a busy relay, and retries.
	// The node's own book more, so that the queues drain while it sends. Where slots take turns, both book double.
	relayedCopies, ownCopies = 4, 5
	// mayBook is how far ahead the radio may be booked before a burst has to wait.
	mayBook = 2 * time.Second
	// A node is bursting if it has booked over burstBooks itself, which it forgets at 1/burstMemory of real time.
	burstBooks, burstMemory = 250 * time.Millisecond, 16
	// longestBurstWait is within the 30 s after which an unanswered status counts as refused.
	longestBurstWait = 26 * time.Second
	// longestFullWait is for a status that meets the bursts of others.
	longestFullWait = 20 * time.Second
	// No new status waits once the radio has been booked up for lastingBurst, or none for a full mesh after lastingFull.
	lastingBurst, lastingFull = 30 * time.Second, 15 * time.Second
	// smallMesh is the most phones that one burst can fill. A larger mesh is filled by many origins, and for long.
	smallMesh = 255
	// waitingCopies of all that waits must fit a message's deadline.
	waitingCopies = 3
)

// intake is the status messages that wait to be saved, and what they wait for.
type intake struct {
	waiting      list.List // of pendingSend
	byTicket     map[uint64]*list.Element
	waitingBytes int
	bookedUntil  time.Duration
	burstUntil   time.Duration // see burstBooks
	bookedFor    time.Duration // how long the radio has been booked up lately
}

// book counts the airtime that a fresh message will take, and returns it.
func (n *Node) book(m *message.Message, copies int) time.Duration {
	const framingBytes = 50
	if n.views.TakesTurns(n.now) {
		copies *= 2
	} else {
		copies = min(copies, max(int(n.tree.Phones())-1, n.views.Hears())) // nobody needs two
	}
	cost := n.airtime(copies * (len(m.Raw) + framingBytes))
	n.bookedUntil = min(max(n.bookedUntil, n.now)+cost, n.now+schedule.FreshFor)
	return cost
}

func (n *Node) bookOwn(m *message.Message) {
	n.burstUntil = min(max(n.burstUntil, n.now)+burstMemory*n.book(m, ownCopies), n.now+schedule.FreshFor)
}

func (n *Node) bookedUp() bool { return n.bookedUntil > n.now+mayBook }

func (n *Node) bursting() bool { return n.burstUntil >= n.now+burstMemory*burstBooks }

func (n *Node) reviewIntake(elapsed time.Duration) {
	if n.bookedUp() || n.pressure() >= fillingAt {
		n.bookedFor = min(n.bookedFor+elapsed, 2*lastingBurst)
	} else {
		n.bookedFor = max(n.bookedFor-elapsed, 0)
	}
}

func (n *Node) mustWait(send pendingSend) bool {
	switch {
	case n.alone():
		return false
	case n.bursting() && n.bookedUp():
		return n.bookedFor < lastingBurst
	case n.refusal(send) != nil:
		return n.bookedFor < lastingFull && n.tree.Phones() <= smallMesh
	}
	return n.waiting.Len() > 0
}

// holdBack makes a status wait. If more than most would be waiting, the oldest has waited long enough.
func (n *Node) holdBack(send pendingSend, most int) error {
	if n.airtime(waitingCopies*n.waitingBytes) > schedule.FreshFor {
		return n.refuse(n.bookedOut())
	}
	for most > 0 && n.waiting.Len() >= most {
		n.decide(n.release(n.waiting.Front()), true)
	}
	if n.byTicket == nil {
		n.byTicket = map[uint64]*list.Element{}
	}
	n.byTicket[send.ticket] = n.waiting.PushBack(send)
	n.waitingBytes += len(send.Raw)
	n.due = n.now
	return nil
}

func (in *intake) release(e *list.Element) pendingSend {
	send := in.waiting.Remove(e).(pendingSend)
	in.waitingBytes -= len(send.Raw)
	delete(in.byTicket, send.ticket)
	return send
}

func (n *Node) bookedOut() *MeshFullError {
	return &MeshFullError{RetryAfter: (max(n.bookedUntil-n.now, 0) + 2*time.Second).Truncate(time.Second)}
}

// admit saves or refuses the waiting messages whose time has come, and returns when the next one's may.
func (n *Node) admit() time.Duration {
	for n.waiting.Len() > 0 {
		send := n.waiting.Front().Value.(pendingSend)
		roomAt, lastAt := n.bookedUntil-mayBook, send.at+longestFullWait
		if n.refusal(send) != nil {
			roomAt = n.now + shortestTick
		}
		if n.bursting() {
			lastAt = send.at + longestBurstWait
		}
		if n.now < min(roomAt, lastAt) {
			return min(roomAt, lastAt)
		}
		// Many phones may be waiting for the bursts of others, and must not all go together.
		n.decide(n.release(n.waiting.Front()), n.now >= roomAt || n.bursting())
	}
	return link.Never
}

// decide ends a status's wait.
func (n *Node) decide(send pendingSend, mayGo bool) {
	var err error
	switch {
	case n.repeated(send):
	case mayGo:
		err = n.save(send)
	default:
		err = n.refuse(n.bookedOut())
	}
	if err != nil {
		n.cfg.Host.Saved(send.ticket, nil, err)
	}
}

// Withdraw answers a status with an error if it still waits to be saved.
func (n *Node) Withdraw(ticket uint64, err error) {
	if e := n.byTicket[ticket]; e != nil {
		n.cfg.Host.Saved(n.release(e).ticket, nil, err)
	}
}

// WithdrawAll is Withdraw for every status that waits.
func (n *Node) WithdrawAll(err error) {
	for n.waiting.Len() > 0 {
		n.cfg.Host.Saved(n.release(n.waiting.Front()).ticket, nil, err)
	}
}
