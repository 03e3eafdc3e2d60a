package flow

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/internal/support/xp"
)

const (
	// UsualSyncSpacing groups the syncs of relayed messages. It is paid once, at the hand-over, and never on the way.
	UsualSyncSpacing = 100 * time.Millisecond
	// A node that gets batches leaves hopSpacing between syncs for each hop of its slack, up to batchedSpacing.
	hopSpacing, batchedSpacing = 12 * time.Millisecond, 250 * time.Millisecond
	// In a large cluster any node goes by its slack, down to leastSpacing.
	leastSpacing = 30 * time.Millisecond

	// A node is short of CPU when its tick is on average shortAt late, and as short as can be at shortestAt.
	shortAt, shortestAt = 1500 * time.Microsecond, 2250 * time.Microsecond
	// maxShortage is how many times less often it then syncs, up to longestSyncSpacing.
	maxShortage = 4
	// longestSyncSpacing still lets one hand-over keep up with 850 messages a second.
	longestSyncSpacing = 3 * UsualSyncSpacing
	// lateMemory is the number of ticks that the average is over, and riseMemory that for a wait which has just grown.
	lateMemory, riseMemory = 8, 5
	// starvedFor is how long a node counts as starved, after it was last as short as can be.
	starvedFor = 10 * time.Second
	// Meanwhile it grants old messages starvedCredit of its radio, and then twice as much for each recovery.
	starvedCredit, recovery = 0.007, 1500 * time.Millisecond
	// That is for a tick that waits fullWait, on a machine that is full. The credit grows by the square as the wait falls, up to mostSpare times.
	fullWait, mostSpare = 32 * time.Millisecond, 10
	// It would learn too late that a wave is too much. So in a large cluster that is the most for any node whose timers wait someWait.
	someWait = 100 * time.Microsecond
	// In a large cluster, where the waits of many hops add up, it also leaves starvedSpacing between syncs.
	starvedSpacing = 500 * time.Millisecond
	// A tick that is over longestWait late was held by a pause, and not by other work.
	longestWait = 200 * time.Millisecond
)

// processor is how well the CPU keeps up. A frame waits for it about as long as a timer does, and a fresh
// message pays that at every hop. So a node whose timer is late syncs less often. One that is starved
// puts off timing its radio, and where links have credits it grants very little, unless a deadline is near.
// journal/design/large-run.md has the figures.
type processor struct {
	late         time.Duration // how steadily the ticks are late
	wait         time.Duration // and by how much
	starvedUntil time.Duration
}

// NoteLate takes the lateness of one tick. One alone, as after a pause, does not amount to a shortage.
func (p *processor) NoteLate(now, late time.Duration) {
	p.late += (min(late, lateMemory*shortAt) - p.late) / lateMemory
	memory := time.Duration(2 * lateMemory)
	if late > 2*p.wait && p.late >= shortestAt { // a wave of backlog fills a machine within a second
		memory = riseMemory
	}
	p.wait += (min(late, longestWait) - p.wait) / memory
	if p.late >= shortestAt {
		p.starvedUntil = now + starvedFor
	}
}

func (f *Flow) starved() bool { return f.Now < f.starvedUntil }

// ShortOfCPU reports whether the node is starved or throttled.
func (f *Flow) ShortOfCPU() bool { return f.starved() && f.rate >= part.BusyRate || f.Throttled() }

// affordable is the share of the radio that the CPU allows each copy of the old messages. All the nodes that a
// burst has starved recover together, so they do that by degrees.
func (f *Flow) affordable() float64 {
	if f.Tree.Wide() && !f.starved() && f.wait >= someWait && mark.On("first-credit") {
		return starvedCredit * mostSpare
	} else if f.starvedUntil == 0 {
		return math.Inf(1)
	}
	spare := mark.Or("credit-by-wait", max(float64(fullWait)/float64(max(f.wait, shortestAt)), 1), 1.0)
	if late := f.admission.FreshDelay().Seconds(); f.inRounds && f.Throttled() && late > 1 && xp.Lowcredit {
		return starvedCredit / min(late, 8)
	}
	return starvedCredit * min(spare*spare, mostSpare) * math.Exp2(float64(max(f.Now-f.starvedUntil, 0))/float64(recovery))
}

// frameWait is how long a frame waits for a starved CPU. It comes when the CPU is busiest, and so waits longer than a tick.
func (f *Flow) frameWait() time.Duration {
	if !f.starved() {
		return 0
	}
	if f.Throttled() || f.inRounds {
		return time.Second
	}
	return 2 * f.wait
}

// shortage is 1 for a node that has the CPU it needs, and up to maxShortage for one that has not.
func (p *processor) shortage() float64 {
	return 1 + (maxShortage-1)*min(max(float64(p.late-shortAt)/float64(shortestAt-shortAt), 0), 1)
}

// SyncSpacing is how far apart syncs are to be.
func (f *Flow) SyncSpacing() time.Duration {
	if f.outrun || f.Tree.Wide() && f.starved() {
		return xp.Sync
	}
	spacing := UsualSyncSpacing
	if f.broadcast.Batched() {
		spacing = min(time.Duration(f.Tree.Slack())*hopSpacing, batchedSpacing)
	}
	if f.Tree.Wide() && mark.On("last-sync-sooner") { // few of its phones are last, and the whole mesh waits for their syncs
		spacing = min(spacing, max(time.Duration(f.Tree.Slack())*hopSpacing, leastSpacing))
	}
	return min(time.Duration(float64(spacing)*f.shortage()), longestSyncSpacing)
}

func (f *Flow) XWait() time.Duration { return f.wait }

func (f *Flow) XThrifty() bool { return f.thrifty }
