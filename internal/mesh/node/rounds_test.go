package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// lateByMuch gives a node its longest rounds.
const lateByMuch = 20 * time.Millisecond

// inLargeCluster is a node whose host can let events wait, with a parent that is far from the root in the side lanes.
func inLargeCluster(t *testing.T) (r *rig, parent *puppet) {
	r = newRig(t, wifi)
	r.gathers = true
	r.start(wifi)
	parent = r.parent(wire.Wide|wire.CaughtUp, 100)
	parent.amend = func(a *wire.Advert) {
		a.Depth, a.Total = 100, 2000
		for i := range a.Sides {
			a.Sides[i] = wire.Way{Beat: a.Beat, Distance: 30 * tree.Hop}
		}
	}
	return r, parent
}

// child adds one with some phones and hops below it.
func (r *rig) child(size, height uint32) *puppet {
	p := r.link(wire.Child | wire.CaughtUp)
	p.amend = func(a *wire.Advert) { a.Size, a.Height = size, height }
	return p
}

func TestNodeOfALargeClusterWorksInRoundsByItsHeight(t *testing.T) {
	r, parent := inLargeCluster(t)
	var apart, promise time.Duration
	parent.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypePulse {
			promise, _ = wire.ParsePulse(payload)
		} else if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowGather {
			apart = time.Duration(payload[1]) * wire.GatherStep
		}
	}
	if gathered := r.runBusy(parent, 8*time.Second, 100, lateByMuch); gathered != 600*time.Millisecond || apart == 0 || promise < 2*gathered {
		t.Errorf("a leaf gathers for %v, asks for frames %v apart, and promises one in %v", gathered, apart, promise)
	}
	if gathered := r.runBusy(parent, 25*time.Second, 100, 0); gathered != 300*time.Millisecond {
		t.Errorf("as soon as its rounds have ended the shortage, it gathers for %v", gathered)
	}
	child := r.child(1, 0)
	for height, want := range map[uint32]time.Duration{2: 75 * time.Millisecond, 30: 0} {
		child.amend = func(a *wire.Advert) { a.Height = height }
		if gathered := r.runBusy(parent, 8*time.Second, 100, lateByMuch); gathered != want || apart != 0 {
			t.Errorf("above a child of height %d it gathers for %v, not %v, and asks for frames %v apart", height, gathered, want, apart)
		}
	}
}

func TestSideLanesFollowTheMainOneAtANodeInRounds(t *testing.T) {
	r, parent := inLargeCluster(t)
	other := r.link(wire.Wide | wire.CaughtUp)
	other.leads, other.amend = true, func(a *wire.Advert) {
		a.Depth, a.Total, a.Distance = 100, 2000, 10*tree.Hop
		for i := range a.Sides {
			a.Sides[i] = wire.Way{Beat: a.Beat, Distance: tree.Hop}
		}
	}
	lanesOf := func(p *puppet) (lanes int) {
		for _, way := range p.heard.Sides {
			if way.Flags&wire.Child != 0 {
				lanes++
			}
		}
		return lanes
	}
	for _, phase := range []struct {
		period, late time.Duration
		side         *puppet
	}{{8 * time.Second, 0, other}, {8 * time.Second, lateByMuch, parent}, {50 * time.Second, 0, other}} {
		if r.runBusy(parent, phase.period, 50, phase.late); lanesOf(phase.side) != wire.SideLanes {
			t.Errorf("%v late, it has %d side lanes by its parent and %d by the shorter way", phase.late, lanesOf(parent), lanesOf(other))
		}
	}
}

// feedInRounds pushes 200 messages a second to a node, whose child reads once in each period. It returns the most that the child has lacked.
func feedInRounds(t *testing.T, period time.Duration, rounds int) (behind int, told *adverts) {
	r, parent := inLargeCluster(t)
	child := r.child(1, 0)
	child.askToGather(2 * wire.GatherStep)
	child.say(wire.TypePulse, []byte{wire.Pulse(link.MaxGap)})
	r.run(time.Second)
	told = child.watch()
	var acks int
	watch := child.overhear
	child.acksNothing, child.overhear = true, func(kind wire.Type, payload []byte) {
		if watch(kind, payload); kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowProbe {
			acks++
		}
	}
	for round := range rounds {
		for range period / (20 * time.Millisecond) {
			for range 4 {
				parent.push(r.message(message.Status, 400))
			}
			r.run(20 * time.Millisecond)
		}
		for ; acks > 0; acks-- {
			child.say(wire.TypeFlow, []byte{byte(wire.FlowAck)})
		}
		if round >= rounds/2 {
			behind = max(behind, parent.held()-child.held())
		}
	}
	return behind, told
}

func TestWindowStaysOpenForANeighbourInRounds(t *testing.T) {
	if behind, _ := feedInRounds(t, 1200*time.Millisecond, 12); behind > 50 {
		t.Errorf("it fell %d messages behind", behind)
	}
}

func TestQueueForANeighbourInRoundsIsNoReasonToPull(t *testing.T) {
	if behind, told := feedInRounds(t, 4*time.Second, 2); behind < 400 || told.flags&wire.Overrun != 0 {
		t.Errorf("%d messages behind, it is told %b", behind, told.flags)
	}
}

func TestNodeInRoundsLeavesTheTreeLongerBeforeItPulls(t *testing.T) {
	waits := func(late time.Duration) time.Duration {
		r, parent := inLargeCluster(t)
		r.child(200, 30)
		lazy := r.link(wire.CaughtUp)
		lazy.deaf = true
		r.runBusy(parent, 8*time.Second, 100, late)
		began := r.now
		for asked := lazy.announce(10); *asked == 0 && r.now < began+time.Minute; {
			r.runBusy(parent, 100*time.Millisecond, 100, late)
		}
		return r.now - began
	}
	if usual, longer := waits(0), waits(lateByMuch); longer < usual+1800*time.Millisecond || longer > usual+4*time.Second {
		t.Errorf("it pulls after %v, and after %v with CPU to spare", longer, usual)
	}
}

// lateRelay is a throttled relay of a large cluster, with some phones beyond it and no bridge, whose status has long come late.
func lateRelay(t *testing.T, beyond uint32, late time.Duration) (r *rig, child *puppet) {
	r, parent := inLargeCluster(t)
	child = r.child(beyond, 30)
	child.askToGather(wire.GatherStep)
	parent.askToGather(wire.GatherStep)
	r.run(wire.FreshFor) // or it would take them for what it has missed
	for round := range 60 {
		parent.pushAged(20*min(round/5, 1), late)
		r.stumble(parent, step)
	}
	return r, child
}

func TestThrottledNodeGrantsBacklogLessWhileFreshMessagesAreLate(t *testing.T) {
	_, prompt := lateRelay(t, 200, 0)
	_, late := lateRelay(t, 200, 7*time.Second)
	if usual, less := wire.DecodeRate(prompt.heard.Credit), wire.DecodeRate(late.heard.Credit); late.heard.Credit == 0 || less > usual/2 {
		t.Errorf("backlog gets %.0f bytes a second, and %.0f while fresh messages are late", usual, less)
	}
}

func TestThrottledRelayOfALargeClusterReportsRoomByThePhonesBeyondIt(t *testing.T) {
	for _, c := range []struct {
		beyond  uint32
		late    time.Duration
		reports bool
	}{{500, 5 * time.Second, false}, {500, 9 * time.Second, true}, {10, 9 * time.Second, false}, {10, 14 * time.Second, true}, {1, 24 * time.Second, false}} {
		if r, _ := lateRelay(t, c.beyond, c.late); r.node.ProcessorRoom() > 0 != c.reports {
			t.Errorf("%+v: it tells of room for %v messages a second", c, r.node.ProcessorRoom())
		}
	}
}

func TestThrottledRelayAddsItsOwnQueueToAnAge(t *testing.T) {
	r, child := lateRelay(t, 200, 0)
	parent := r.puppets[0]
	for _, lain := range []time.Duration{0, 0, 4 * time.Second} {
		parent.out = wire.AppendTiming(parent.out, wire.Timing{Clock: uint16((r.now - lain).Milliseconds())})
		m := parent.pushAged(1, 0)
		r.stumble(parent, step)
		r.run(50 * time.Millisecond)
		if age, came := child.ages[m.Key]; !came || age > lain || age < lain-time.Second {
			t.Errorf("after %v in the radio, a message is passed on with an age of %v: %v", lain, age, came)
		}
	}
}

func TestThrottledRelayThatLacksMuchCountsAsLate(t *testing.T) {
	r, child := lateRelay(t, 200, 0)
	parent, lazy := r.puppets[0], r.link(wire.CaughtUp)
	lazy.deaf = true
	r.stumble(parent, 2*time.Second)
	told := child.watch()
	lazy.announce(2000)
	if r.stumble(parent, 2*time.Second); told.pressure < 2*time.Second {
		t.Errorf("it tells of a delay of %v", told.pressure)
	}
}

func TestNodeThatWaitsLittleForACoreHasHalfRounds(t *testing.T) {
	r, parent := inLargeCluster(t)
	if gathered := r.runBusy(parent, 10*time.Second, 100, 5*time.Millisecond); gathered != 300*time.Millisecond {
		t.Errorf("it gathers for %v", gathered)
	}
}

func TestNodeHasShortRoundsWhileABreakIsMended(t *testing.T) {
	r, parent := inLargeCluster(t)
	r.runBusy(parent, 8*time.Second, 100, lateByMuch)
	usual := parent.amend
	parent.amend = func(a *wire.Advert) { usual(a); a.Adrift = 4 }
	if gathered := r.runBusy(parent, 2*time.Second, 100, lateByMuch); gathered != 50*time.Millisecond {
		t.Errorf("it gathers for %v", gathered)
	}
}

func TestRoundsCountOnlyOnceInTheWaitToPull(t *testing.T) {
	r, parent := inLargeCluster(t)
	lazy := r.link(wire.CaughtUp)
	lazy.deaf = true
	r.runBusy(parent, 6*time.Second, 100, 0)
	parent.lateMs, lazy.lateMs = 600, 600
	r.runBusy(parent, 12*time.Second, 100, lateByMuch)
	asked := lazy.announce(10)
	if r.runBusy(parent, 4500*time.Millisecond, 100, lateByMuch); *asked != 10 {
		t.Errorf("it has asked for %d of 10", *asked)
	}
}

func TestNodeInRoundsGrantsBacklogMoreForTheSameWait(t *testing.T) {
	r, parent := inLargeCluster(t)
	child := r.child(1, 0)
	r.runBusy(parent, 30*time.Second, 200, 32*time.Millisecond)
	const least = 0.007 * wifi / 8 / 4 // for a link of no side lane
	if granted := wire.DecodeRate(child.heard.Credit); granted < 1.4*least || granted > 3*least {
		t.Errorf("backlog gets %.0f bytes a second, where the least is %.0f", granted, least)
	}
}

func TestNodeInRoundsReadsAgainAfterAFullRead(t *testing.T) {
	r, parent := inLargeCluster(t)
	r.runBusy(parent, 8*time.Second, 100, lateByMuch)
	for _, read := range []struct {
		messages int
		soon     bool
	}{{60, true}, {5, false}} {
		r.now = r.node.Flush(r.now)
		r.node.Collecting(r.now)
		parent.pushAged(read.messages, 0)
		parent.act()
		if r.syncing {
			r.endSync(nil)
		}
		if r.node.Flush(r.now); r.syncing {
			r.endSync(nil)
		}
		if wait := r.node.Flush(r.now) - r.now; wait < 20*time.Millisecond != read.soon {
			t.Errorf("after %d large messages it waits for %v", read.messages, wait)
		}
	}
}
