package core

import (
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/schedule"
	"floodlight.example/floodlight/internal/tree"
	"floodlight.example/floodlight/internal/wire"
	"floodlight.example/floodlight/radio"
)

var BusyTick = 100 * time.Millisecond
var PaceDepth uint32 = 50
var FullAt = 6 * time.Second

const (
	idleTick = time.Second
	// busyRate is the messages a second above which a silent link costs enough to be worth watching closely.
	busyRate = 8
)

// pace is the state of the node's one periodic timer.
type pace struct {
	nsPerByte float64
	busyTick  time.Duration
	tickAt    time.Duration
	tickedAt  time.Duration
	watchAt   time.Duration // when some link will have been silent for too long
	silent    link.Set

	arrivals     int // messages, since the last tick
	arrivedBytes int
	rate         float64 // messages a second
	inflow       float64 // the share of the radio that one copy of the traffic has taken, at its recent peak
	measured     schedule.Load
	strained     bool
}

func newPace(now time.Duration, limits radio.Limits) pace {
	p := pace{nsPerByte: 8e9 / float64(max(limits.BitsPerSecond, 1)), tickAt: now, tickedAt: now, watchAt: link.Never}
	// Each tick costs a frame on every link, which should stay a small part of a slow radio.
	p.busyTick = min(max(BusyTick, p.airtime(48<<10)), idleTick)
	return p
}

func (p *pace) airtime(bytes int) time.Duration { return time.Duration(float64(bytes) * p.nsPerByte) }

func (n *Node) noteTraffic(m *message.Message) {
	n.arrivedBytes += len(m.Raw)
	if n.arrivals++; n.arrivals == 1 {
		n.tickSoon()
	}
}

func (n *Node) tickSoon() {
	n.tickAt = min(n.tickAt, n.now+n.busyTick)
	n.due = min(n.due, n.tickAt)
}

func (n *Node) watchBy(t time.Duration) {
	n.watchAt = min(n.watchAt, t)
	n.due = min(n.due, t)
}

// upkeep runs the node's own timers.
func (n *Node) upkeep() {
	if n.now >= n.tickAt {
		n.tick()
		n.watch()
	} else if n.now >= n.watchAt {
		n.watch()
	}
	if n.now >= n.tree.Due() {
		n.tree.Tick(n.now)
		n.reshape()
	}
	n.due = min(n.tickAt, n.watchAt, n.tree.Due())
}

// tick announces, keeps the promise to be heard, and takes stock.
func (n *Node) tick() {
	n.takeStock()
	n.announce()
	n.forgetBirths()
	n.checkCatchUp()
	period, gap := idleTick, link.MaxGap
	if n.rate >= busyRate {
		period, gap = n.busyTick, n.busyTick*3/2
	}
	for s := range n.views.Up().All() {
		if l := &n.links[s]; l.gap != gap || n.now-n.scheduler.SentAt(s) > gap-period && !n.scheduler.Unsent(s) {
			l.gap = gap
			n.scheduler.Control(s, wire.TypePulse, []byte{wire.Pulse(gap)})
		}
	}
	n.tickAt, n.tickedAt = n.now+period, n.now
}

func (n *Node) takeStock() {
	const rateMemory, peakMemory, strainedUse, relievedUse = 1.0, 20.0, 0.7, 0.45
	if elapsed := (n.now - n.tickedAt).Seconds(); elapsed > 0 {
		n.rate += (float64(n.arrivals) - n.rate*elapsed) / (elapsed + rateMemory)
		share := n.airtime(n.arrivedBytes).Seconds() / elapsed
		memory := peakMemory
		if share > n.inflow {
			memory = rateMemory
		}
		n.inflow += (share - n.inflow) * elapsed / (elapsed + memory)
		n.arrivals, n.arrivedBytes = 0, 0
	}
	n.measured = n.scheduler.Measure(n.now)
	n.strained = n.measured.Use > strainedUse || n.strained && n.measured.Use > relievedUse
	n.changed = n.changed || n.load() != n.tree.Load
	n.scheduler.Paced = n.tree.Depth() >= PaceDepth && n.measured.Backlog < FullAt*3/4
}

func (n *Node) load() tree.Load {
	load := tree.Load{Strained: n.strained, Pressure: uint8(min(n.measured.Backlog*4/time.Second, 255))}
	n.views.Load(n.now, &load)
	return load
}

// meshFull says why a status would be refused now, or nil. Every message passes every node, so word of
// a backlog far away is believed only if the traffic here could plausibly fill a radio.
func (n *Node) meshFull(time.Duration) *MeshFullError {
	const plausibleInflow = 1.0 / 14
	backlog := n.measured.Backlog
	if n.inflow >= plausibleInflow {
		backlog = max(backlog, n.tree.MeshPressure())
	}
	if backlog < FullAt || n.views.Up() == 0 {
		return nil
	}
	return &MeshFullError{RetryAfter: (backlog - FullAt + 2*time.Second).Truncate(time.Second)}
}

// slack is how late a frame may be on a sound link.
func (n *Node) slack(s link.Slot) time.Duration {
	return 30*time.Millisecond + 2*n.links[s].RoundTrip + n.airtime(radio.QueueBytes)
}

// watch finds the links that have stopped keeping their promise. The tree goes round such a link at
// once. It is closed soon if the node has no other way to the root, and otherwise given longer.
func (n *Node) watch() {
	n.watchAt = link.Never
	for s := range n.views.Up().All() {
		overdue, limit := n.links[s].Overdue(n.now), n.slack(s)
		if overdue >= limit {
			if !n.silent.Has(s) {
				n.setSilent(s, true)
			}
			if limit *= 4; !n.tree.Orphan() || s != n.tree.Parent() {
				limit += time.Second
			}
			if overdue >= limit {
				n.views.Broken(n.now, s)
				continue
			}
		}
		// A sound link is looked at again at the next tick, which saves a wake-up.
		if overdue > 0 {
			n.watchAt = min(n.watchAt, n.now+limit-overdue)
		}
	}
}

func (n *Node) setSilent(s link.Slot, silent bool) {
	n.silent.Put(s, silent)
	n.tree.Silent(n.now, s, silent)
	n.reshape()
	n.puller.Wake()
}
