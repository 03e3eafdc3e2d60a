package node

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// On a battery each frame costs a wake-up, however fast the radio is. So heartbeats are at least
// batteryPeriod seconds apart there, which is about one frame a second.
const batteryPeriod = 4

// rest is how little upkeep the node does.
type rest struct {
	settledAt time.Duration // a while after its start
	busyUntil time.Duration // a while after the last wave of messages
	period    uint8         // of the heartbeats that the medium affords
	battery   bool
	dozing    bool // it ticks only when it is woken anyway, as it is by each scan
}

// SetBattery takes a change of radio.Limits.Battery.
func (r *rest) SetBattery(battery bool) { r.battery = battery }

// SetLowBattery says whether that is nearly flat.
func (n *Node) SetLowBattery(low bool) { n.flow.SetLowBattery(low) }

// Dozing reports whether the node is letting its device sleep, so that the host's own timers should too.
func (n *Node) Dozing() bool { return n.dozing && n.base.Now >= n.broadcast.LiveUntil() }

// slept reports whether a timer is late only because the device was asleep. Any frame would have woken it, so it has missed nothing.
func (r *rest) slept(late time.Duration) bool { return r.dozing && late <= wire.BacklogFor }

// watchful reports whether the node can afford pulses, which show a dead link before the radio does.
func (r *rest) watchful() bool { return r.period == 1 && !r.battery }

// thriftyGap is what a node that cannot promises instead. Under traffic a slow radio has a frame on most links
// at each tick anyway, and a break that lasts leaves it a backlog. Shared air has no room for the other frames.
func (n *Node) thriftyGap() time.Duration {
	if base := &n.base; base.Medium.Slow() && !base.Medium.Crowded() && base.Now < n.busyUntil && mark.On("slow-pulses") {
		return part.IdleTick * 3 / 2
	}
	return link.Unwatched
}

// underTraffic reports whether any message, fresh or old, may still be on its way round.
func (n *Node) underTraffic() bool {
	return n.base.Now < max(n.broadcast.LiveUntil(), n.holdings.CameAt()+wire.FreshFor)
}

func (n *Node) ticksEarly() bool {
	return n.broadcast.TicksEarly() || n.dozing && n.base.Now >= n.tickedAt+part.IdleTick
}

// pace chooses the period of heartbeats. It is slow to shorten it, since each change costs adverts.
func (n *Node) pace() {
	base := &n.base
	if period := time.Duration(n.period) * tree.Heartbeat; base.Interval() > period {
		n.period *= 2
	} else if base.Interval() < period/4 {
		n.period = max(n.period/2, 1)
	}
	if n.flow.MessageRate() >= 1 { // old messages have deadlines too
		n.busyUntil = base.Now + wire.FreshFor
	}
	wish := n.period
	if base.Resting = n.battery && base.Now >= max(n.settledAt, n.busyUntil, n.broadcast.LiveUntil()); base.Resting {
		wish = wire.MaxPeriod
	} else if n.battery {
		wish = max(wish, batteryPeriod)
	}
	base.Tree.SetPeriod(base.Now, wish)
}
