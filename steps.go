package floodlight

import "time"

// leastStep is far more than a clock drifts between two looks.
const leastStep = 2 * time.Minute

// ClockStep is a jump of the machine's clock while the node was running. A pause of a virtual machine looks like one
// forward, and so does sleep on systems other than Linux.
type ClockStep struct {
	At Cursor        // what is before this in history arrived before the jump
	By time.Duration // negative for one back
}

// stepWatch compares the machine's clock with the node's stopwatch. The zero one sees nothing.
type stepWatch struct {
	wall   func() time.Time
	last   time.Time // by wall, with no monotonic reading
	lastAt time.Duration
	all    []ClockStep
	tell   func()
}

// ClockSteps returns those since Open, in order. The result must not be changed. A node with a Config.Clock has none.
func (n *Node) ClockSteps() []ClockStep {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lookAtClock()
	return n.steps.all
}

// OnClockStep sets what is called, on a goroutine of its own, within seconds of each.
func (n *Node) OnClockStep(tell func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.steps.tell = tell
}

// machineClock looks for a step before anything is stamped, so that the step has its exact place in history.
func (n *Node) machineClock() time.Time {
	if now, watched := n.lookAtClock(); watched {
		return now
	}
	return time.Now()
}

func (n *Node) lookAtClock() (now time.Time, watched bool) {
	w := &n.steps
	if w.wall == nil || n.closed {
		return now, false
	} else if now = w.wall(); now.Unix() == w.last.Unix() {
		return now, true
	}
	at := n.now()
	if now = w.wall(); n.now()-at > time.Second { // the process was stopped between the readings
		return n.lookAtClock()
	}
	if by := now.Sub(w.last) - (at - w.lastAt); !w.last.IsZero() && by.Abs() >= leastStep {
		if w.all = append(w.all, ClockStep{n.store.Next(), by}); w.tell != nil {
			go w.tell()
		}
	}
	w.last, w.lastAt = now.Round(0), at
	return now, true
}
