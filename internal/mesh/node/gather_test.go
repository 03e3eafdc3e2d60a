package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

const lateBy = 10 * time.Millisecond

// gatherer is a node whose host can let events wait, with a parent and a neighbour outside the tree.
func gatherer(t *testing.T) (r *rig, lazy *puppet) {
	r = newRig(t, wifi)
	r.gathers = true
	r.start(wifi)
	r.parent(wire.CaughtUp, 2)
	return r, r.link(wire.CaughtUp)
}

// runBusy has a neighbour push some messages a second, and wakes the node only when it asks, and late by some time.
// It returns the longest that the node has asked to gather for in the last second.
func (r *rig) runBusy(from *puppet, period time.Duration, rate float64, late time.Duration) (gathered time.Duration) {
	for end, owed := r.now+period, 0.0; r.now < end; {
		if r.syncing {
			r.endSync(nil)
		}
		wait := r.node.Flush(r.now) - r.now
		if r.node.Gathering() && r.now > end-time.Second {
			gathered = max(gathered, wait)
		}
		wait = max(wait+late, step)
		for owed += rate * wait.Seconds(); owed >= 1; owed-- {
			from.push(r.message(message.Status, 20))
		}
		for _, p := range r.puppets {
			p.advertise()
		}
		if r.now += wait - step; r.node.Gathering() {
			r.node.Collecting(r.now + step)
		}
		r.run(step)
	}
	return gathered
}

func TestNodeGathersLessTheMoreLieBeyondIt(t *testing.T) {
	r, from := gatherer(t)
	if gathered := r.runBusy(from, 7*time.Second, 100, lateBy); gathered != 100*time.Millisecond {
		t.Errorf("a leaf that is short of CPU gathers for %v", gathered)
	}
	child := r.link(wire.Child | wire.CaughtUp)
	for height, want := range map[uint32]time.Duration{0: 50 * time.Millisecond, 3: 20 * time.Millisecond, 30: 0} {
		child.amend = func(a *wire.Advert) { a.Height = height }
		if gathered := r.runBusy(from, 7*time.Second, 100, lateBy); gathered != want {
			t.Errorf("above a child of height %d it gathers for %v, not %v", height, gathered, want)
		}
	}
}

func TestNodeGathersNothingWithoutGain(t *testing.T) {
	for name, c := range map[string]struct {
		rate float64
		late time.Duration
	}{"CPU to spare and no slack": {100, 0}, "few messages": {20, lateBy}, "full reads anyway": {10_000, lateBy}} {
		r, from := gatherer(t)
		if gathered := r.runBusy(from, 7*time.Second, c.rate, c.late); gathered != 0 {
			t.Errorf("with %s, it gathers for %v", name, gathered)
		}
	}
}

func TestNodeReadsAtOnceWhileANeighbourMayBeTimingIt(t *testing.T) {
	r, from := gatherer(t)
	for cause, begin := range map[string]func(){
		"a new link": func() { r.link(wire.CaughtUp) },
		"padding":    func() { from.say(wire.TypeFlow, []byte{byte(wire.FlowPadding), 0}) },
	} {
		if r.runBusy(from, 7*time.Second, 100, lateBy) == 0 {
			t.Fatalf("it does not gather before %s", cause)
		}
		if begin(); r.runBusy(from, 3*time.Second, 100, lateBy) != 0 {
			t.Errorf("it gathers after %s", cause)
		}
	}
}

func TestNodeThatIsShortOfCPUSendsFewerAnnouncements(t *testing.T) {
	count := func(late time.Duration) (announcements int) {
		r, from := gatherer(t)
		other := r.link(wire.CaughtUp)
		other.deaf = true
		r.runBusy(from, 7*time.Second, 100, late)
		other.overhear = func(kind wire.Type, _ []byte) {
			if kind == wire.TypeHaveFresh {
				announcements++
			}
		}
		r.runBusy(from, 10*time.Second, 100, late)
		return announcements
	}
	if usual, short := count(0), count(lateBy); short == 0 || short > usual/2 {
		t.Errorf("it announces %d times, and %d with CPU to spare", short, usual)
	}
}

func TestThrottledLeafDoesNotGather(t *testing.T) {
	r, from := gatherer(t)
	r.runBusy(from, 7*time.Second, 100, lateBy)
	if r.stumble(from, 3*time.Second); !r.status().Throttled || r.runBusy(from, time.Second, 100, lateBy) != 0 {
		t.Errorf("it gathers, or is not throttled: %v", r.status().Throttled)
	}
}
