package flow

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/radio"
)

const (
	// No round trip within one network takes beyondSwitch.
	beyondSwitch = 5 * time.Millisecond
	// A path leads to another site if a named peer is distantTrip away, or any neighbour satelliteTrip.
	distantTrip, satelliteTrip = 15 * time.Millisecond, 400 * time.Millisecond
	// A new link starts from the rate that one to the same neighbour had within pathMemory.
	pathMemory = 10 * time.Minute
	// restPeriod spaces the heartbeats of a line that rests.
	restPeriod = 8 * time.Second
)

type paths struct {
	lastPaths []lastPath // the narrow ones that have lately been in use, the oldest first
}

type lastPath struct {
	peer radio.Addr
	at   time.Duration
	rate float64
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
		if f.Tree.SetPath(s, f.cost(s), period); !path.Surveyed() {
			continue
		}
		peer, _ := f.Views.Peer(s)
		if f.lastPaths = slices.DeleteFunc(f.lastPaths, func(p lastPath) bool { return p.peer == peer }); path.Narrow() {
			f.lastPaths = append(f.lastPaths[max(len(f.lastPaths)+1-link.MaxSlots, 0):], lastPath{peer, f.Now, path.Rate()})
		}
	}
	f.tellCutOff()
}

// PriceNew gives the tree a new link's cost, before its first advert can come.
func (f *Flow) PriceNew(s link.Slot) { f.Tree.SetPath(s, f.cost(s), 0) }

// cost is the hops by which the tree goes round a link. Where a slow line joins two switches, each new link across it would
// seem to be a way round it. So one that may lie on that line costs as much as any, unless it has been measured or named.
func (f *Flow) cost(s link.Slot) float64 {
	const dearest = 64
	path, room := f.Queue.Path(s), f.Tree.LeastRoom()
	measured := path.Surveyed() && !path.Surveying() || path.Narrow()
	if room != 0 && credit.Cause(room.Cause()) == credit.Line && !measured && !f.Views.Named(s) && f.links.MayBeFar(s) && mark.On("unmeasured-far") {
		return dearest
	}
	return path.Cost(f.Queue.Rate())
}

// Rests reports whether a link is a line with nothing to carry. It then has few heartbeats, and no pulses.
func (f *Flow) Rests(s link.Slot) bool {
	_, since := f.Views.Peer(s)
	return f.Queue.Path(s).Line() && f.Now >= max(f.busyAt, since)+wire.FreshFor && mark.On("idle-lines")
}

func (f *Flow) recallPath(s link.Slot) {
	peer, _ := f.Views.Peer(s)
	for _, last := range f.lastPaths {
		if last.peer == peer && f.Now < last.at+pathMemory {
			f.Queue.RecallPath(s, last.rate)
		}
	}
}
