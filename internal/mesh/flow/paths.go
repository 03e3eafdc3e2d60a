package flow

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/radio"
)

// A path may be far slower than the radios at its ends, which have measured themselves on other links. The first
// burst of a link then overflows it, and the link seems dead before it has shown its rate. So a phone whose links
// keep falling silent before their first search has ended is linked to as over a narrow path, and is told so.
// That ends when either end gets far more than such a path could bring.
const (
	narrowPathRate    = 8000 // bytes a second
	narrowAfter       = 2    // such links
	pathMemory        = 10 * time.Minute
	mostFailedPaths   = 16
	failsAtStartUntil = 20 * time.Second
)

const (
	// No round trip within one network takes beyondSwitch.
	beyondSwitch = 5 * time.Millisecond
	// A path leads to another site if a named peer is distantTrip away, or any neighbour satelliteTrip.
	distantTrip, satelliteTrip = 15 * time.Millisecond, 400 * time.Millisecond
	// restPeriod spaces the heartbeats of a line that rests.
	restPeriod = 8 * time.Second
)

type paths struct {
	narrowPaths link.Set
	failedPaths []failedPath // the latest links that fell silent at their start, the oldest first
	lastPaths   []lastPath   // the narrow ones that have lately been in use, the oldest first
}

type lastPath struct {
	peer radio.Addr
	at   time.Duration
	rate float64
}

type failedPath struct {
	peer radio.Addr
	at   time.Duration
}

// path is one link's part in that.
type path struct {
	countedFrom  time.Duration
	broughtBytes int           // since then
	spareAt      time.Duration // when it was last off the tree
}

// reviewPaths runs the links' surveys, and passes on what they have found.
func (f *Flow) reviewPaths() {
	const advertBytes = 50
	settled := f.links.Settled()
	far := mark.Or("far-links", f.links.Far(), 0)
	f.Tree.SetFar(far)
	f.Views.SetFar(far)
	f.Queue.SetQuickestTrip(f.links.QuickestTrip())
	for s := range f.Up().All() {
		var leastTrip time.Duration
		if settled.Has(s) && f.links.MeasuredTrip(s) != link.Never {
			leastTrip = f.links.MeasuredTrip(s)
		}
		f.Queue.ReviewPath(f.Now, s, leastTrip)
		path := f.Queue.Path(s)
		if !path.Surveyed() && (far.Has(s) || leastTrip >= beyondSwitch && f.Views.Named(s)) && mark.On("early-survey") {
			f.Queue.Doubt(f.Now, s) // a line must tell its room before it is full
		}
		f.reviewThinness(s)
		path.Distant = leastTrip >= distantTrip && (f.Views.Named(s) || path.Surveyed() && leastTrip >= satelliteTrip)
		period := path.Period(advertBytes)
		if f.Rests(s) {
			period = restPeriod
		}
		if f.Tree.SetPath(s, path.Cost(f.Queue.Rate()), period); !path.Surveyed() {
			continue
		}
		peer, _ := f.Views.Peer(s)
		if f.lastPaths = slices.DeleteFunc(f.lastPaths, func(p lastPath) bool { return p.peer == peer }); path.Narrow() {
			f.lastPaths = append(f.lastPaths[max(len(f.lastPaths)+1-link.MaxSlots, 0):], lastPath{peer, f.Now, path.Rate()})
		}
	}
	f.tellCutOff()
}

// Rests reports whether a link is a line with nothing to carry. It then has few heartbeats, and no pulses.
func (f *Flow) Rests(s link.Slot) bool {
	_, since := f.Views.Peer(s)
	return f.Queue.Path(s).Line() && f.Now >= max(f.busyAt, since)+wire.FreshFor && mark.On("idle-lines")
}

// PathFailed takes a link that is about to be closed for its silence.
func (f *Flow) PathFailed(s link.Slot) {
	if peer, since := f.Views.Peer(s); !f.catchUp.CaughtUp().Has(s) && f.Now < since+failsAtStartUntil {
		f.failedPaths = append(f.failedPaths[max(len(f.failedPaths)+1-mostFailedPaths, 0):], failedPath{peer, f.Now})
	}
}

func (f *Flow) recallPath(s link.Slot) {
	f.failedPaths = slices.DeleteFunc(f.failedPaths, func(p failedPath) bool { return f.Now > p.at+pathMemory })
	peer, _ := f.Views.Peer(s)
	for _, last := range f.lastPaths {
		if last.peer == peer && f.Now < last.at+pathMemory {
			f.Queue.RecallPath(s, last.rate)
		}
	}
	failures := 0
	for _, p := range f.failedPaths {
		if p.peer == peer {
			failures++
		}
	}
	if failures >= narrowAfter {
		f.setNarrow(s, true)
		f.Queue.Control(s, wire.TypeFlow, []byte{byte(wire.FlowNarrow), 1})
	}
}

func (f *Flow) setNarrow(s link.Slot, narrow bool) {
	if f.narrowPaths.Put(s, narrow); narrow {
		f.Queue.LimitPath(s, narrowPathRate)
		return
	}
	f.Queue.LimitPath(s, 0)
	peer, _ := f.Views.Peer(s)
	f.failedPaths = slices.DeleteFunc(f.failedPaths, func(p failedPath) bool { return p.peer == peer })
}

// widenPath counts a frame that a narrow path has brought.
func (f *Flow) widenPath(s link.Slot, bytes int) {
	const period, wideBytes = 2 * time.Second, 8 * narrowPathRate
	l := &f.slots[s]
	if f.Now >= l.countedFrom+period {
		l.countedFrom, l.broughtBytes = f.Now, 0
	}
	if l.broughtBytes += bytes; l.broughtBytes >= wideBytes {
		f.setNarrow(s, false)
		f.Queue.Control(s, wire.TypeFlow, []byte{byte(wire.FlowNarrow), 0})
	}
}

// Heard counts a frame that a link has brought.
func (f *Flow) Heard(s link.Slot, bytes int) {
	f.Queue.Received(s, bytes)
	if f.narrowPaths.Has(s) {
		f.widenPath(s, bytes)
	}
}
