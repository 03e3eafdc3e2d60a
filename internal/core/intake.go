package core

import (
	"time"

	"floodlight.example/floodlight/internal/fifo"
	"floodlight.example/floodlight/internal/knob"
	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/schedule"
)

var (
	kHold          = knob.B("hold", 1)
	burstAllowance = knob.S("allow", 2)
	longestHold    = knob.S("maxhold", 26)
	kCopies        = knob.F("copies", 5)
	kHubCopies     = knob.F("hubcopies", 2)
	kRecv          = knob.F("recv", 4)
	kShort         = knob.S("short", 20)
	kOwn           = knob.S("own", 4)
	kFullFor       = knob.S("fullfor", 15)
	kBurstFor      = knob.S("burstfor", 30)
)

type intake struct {
	waiting             fifo.Queue[pendingSend]
	waitingBytes        int
	busyUntil, ownUntil time.Duration
	busyFor             time.Duration
}

func (n *Node) carryTime(m *message.Message, copies float64) time.Duration {
	const framingBytes = 50
	if n.views.NearHub(n.now) {
		copies *= kHubCopies
	}
	return time.Duration(copies * float64(n.airtime(len(m.Raw)+framingBytes)))
}

func (n *Node) commit(m *message.Message, own bool) {
	cost := n.carryTime(m, kRecv)
	if own {
		cost = n.carryTime(m, kCopies)
		n.ownUntil = min(max(n.ownUntil, n.now)+16*cost, n.now+schedule.FreshFor)
	}
	n.busyUntil = min(max(n.busyUntil, n.now)+cost, n.now+schedule.FreshFor)
}

func (n *Node) reviewIntake(elapsed time.Duration) {
	if n.busyUntil > n.now+burstAllowance || n.pressure() >= fillingAt {
		n.busyFor = min(n.busyFor+elapsed, time.Minute)
	} else {
		n.busyFor = max(n.busyFor-elapsed, 0)
	}
}

func (n *Node) bursting() bool { return n.ownUntil >= n.now+kOwn }

func (n *Node) mustQueue(send pendingSend) bool {
	return kHold && (n.waiting.Len() > 0 || n.bursting() && n.busyUntil > n.now+burstAllowance && !n.alone() && n.busyFor < kBurstFor || n.busyFor < kFullFor && n.tree.Place(n.now).Beacon.Piece < 9 && n.meshFull(send.luck()) != nil)
}

func (n *Node) queue(send pendingSend) error {
	if n.airtime(n.waitingBytes*3) > 30*time.Second {
		n.counters.Refused++
		return &MeshFullError{RetryAfter: 10 * time.Second}
	}
	n.waiting.Push(send)
	n.waitingBytes += len(send.Raw)
	n.due = n.now
	return nil
}

func (n *Node) admit() time.Duration {
	for n.waiting.Len() > 0 {
		send := *n.waiting.At(0)
		at, limit := n.busyUntil-burstAllowance, longestHold
		if n.meshFull(send.luck()) != nil {
			at = n.now + shortestTick
		}
		if !n.bursting() {
			limit = kShort
		}
		if n.now < min(at, send.at+limit) {
			return min(at, send.at+limit)
		}
		n.waiting.Pop()
		n.waitingBytes -= len(send.Raw)
		if n.repeated(send) {
			continue
		}
		if n.now < at && !n.bursting() {
			n.counters.Refused++
			n.cfg.Host.Saved(send.ticket, nil, &MeshFullError{RetryAfter: 5 * time.Second})
		} else if err := n.save(send); err != nil {
			n.cfg.Host.Saved(send.ticket, nil, err)
		}
	}
	return link.Never
}
