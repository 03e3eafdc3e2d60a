package flow

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// A phone pays tollPerSlowness for each time that its radio is slower than its neighbours', up to mostToll.
	tollPerSlowness, mostToll = 2 * tree.Hop, 24 * tree.Hop
	// A slow radio that is catching up has about a fifth of its rate left for others.
	returningSlowness = 4
	// The mesh waits for a radio with soundShare of the typical rate. One may be measured as low as tooSlowShare.
	soundShare, tooSlowShare = 0.1, 0.07
)

// slowness is how a phone that is slower than its neighbours keeps out of their way.
type slowness struct {
	sosOnlyUntil time.Duration
	sosOnlyPeers link.Set
	slowRelay    bool // the tree has no way round its radio, so the mesh waits for that
}

// slowToll makes it a leaf.
func (f *Flow) slowToll() uint32 {
	if f.spared() {
		return mostToll
	}
	times := max(f.typicalRate/f.takes()-1, 0)
	if f.presence.Returning() && f.Medium.Slow() {
		if mark.On("returning-toll") {
			times += returningSlowness
		}
	}
	return uint32(min(tollPerSlowness*times, mostToll)) / tree.Hop * tree.Hop
}

// TooSlow reports whether the radio or the processor is so slow that the mesh does not wait for it.
func (f *Flow) TooSlow() bool {
	return f.slowRadio() || f.thrifty && f.takes() < f.leastWaitedFor()
}

// leastWaitedFor is the rate of the slowest processor that the mesh waits for. Beside a quicker radio than Wi-Fi, all are slow.
func (f *Flow) leastWaitedFor() float64 {
	const wifi = 20e6 / 8
	return tooSlowShare * min(f.typicalRate, wifi)
}

func (f *Flow) slowRadio() bool { return f.Queue.Rate() < tooSlowShare*f.typicalRate }

// SOSOnly reports whether the node has asked to be sent no status.
func (f *Flow) SOSOnly() bool { return f.sosOnlyUntil != 0 }

// reviewSOSOnly keeps status away from a phone that is far slower than its neighbours and has fallen behind.
// Even announcements could fill its radio. It searches for the status that it lacks, at its own pace.
// On crowded air neither figure shows that: a long link is measured as a slow radio, and backlog waits by design.
// The search would then put fresh status behind all of that backlog (journal/design/stragglers.md).
func (f *Flow) reviewSOSOnly() {
	const behindAt, holdFor = 3 * time.Second, 30 * time.Second
	was := f.SOSOnly()
	behind := f.slowRadio() && f.timeToFetch(f.Puller.Missing(), 0) > behindAt || f.hopeless()
	if f.TooSlow() && !f.slowRelay && (!f.Medium.Crowded() || mark.Off("status-on-crowded-air")) && behind {
		if mark.On("sos-only") {
			f.sosOnlyUntil = f.Now + holdFor
		}
	} else if f.Now >= f.sosOnlyUntil || f.slowRelay || f.takes() >= soundShare*f.typicalRate { // it was measured too low
		f.sosOnlyUntil = 0
	}
	if was != f.SOSOnly() {
		f.Tree.Owe(f.Up())
	}
	if was && !f.SOSOnly() {
		f.catchUp.SearchAgain(f.Up())
	} else if was {
		f.catchUp.SearchAgain(f.Up() &^ f.catchUp.Unfinished())
	}
}

// MaySearchStatus reports whether a search may list more status.
func (f *Flow) MaySearchStatus() bool {
	if f.SOSOnly() {
		return f.Puller.Missing() < wire.MaxKeys
	}
	return !f.thrifty || f.Puller.Backlog(message.Status) < wire.MaxKeys
}
