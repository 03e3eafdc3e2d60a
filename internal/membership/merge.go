package membership

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
)

// Pieces are joined by phones that have a slot to give. Such a phone calls one with room if it can, and
// otherwise a full one, which ends another link for it. That link's far end then has the slot, and calls
// on. So the pieces do not grow in number, and every step carries messages across. A full phone that ends
// a link in order to call does add a piece, and so waits until nothing else has worked.

var (
	// UnsettledWait lets the labels catch up after a merge elsewhere, before they set off another.
	UnsettledWait = 1250 * time.Millisecond
	// LargerWait leaves the first move to the smaller piece, so that a crowd does not all call one boat.
	LargerWait = 2 * time.Second
	// NarrowWait is how long a full phone waits to be called by one that has hardly another way in.
	NarrowWait = 4500 * time.Millisecond
	// CallerWait is added to that if the other has a slot to call with.
	CallerWait = 7 * time.Second
	// A full phone draws lots to call any other after one of these: if it can do so without splitting
	// anything, if it lacks a message that the other has, and in any case.
	LoopWait, NewsWait, LongestWait = 3 * time.Second, 5 * time.Second, 20 * time.Second
	// CutSpacing is the mean time between such cuts among all the phones in range, in dials.
	CutSpacing                                                               = 3.0
	RestShare, HubRest, CallerPatience                                       = 0.25, 2.0, 3.5
	RoomyLead, NovelLead, NewsLead, NewsRate, AgePenalty, FailPenalty, Noise = 7.0, 8.0, 3.0, 1.0, 1.5, 1.0, 1.5
	LargerDisplace                                                           = time.Second
)

// fewSlots is the most with which a mesh is split by most breaks.
const fewSlots = 3

// merge dials other pieces of the mesh, and makes room for them if it must.
func (v *Views) merge(now time.Duration) {
	apart := v.anyApart(now)
	for apart && v.mayMerge(now) && (v.callWaiter(now) || v.cutForWaiter(now)) {
	}
	v.turns.shed = v.turns.crowded(now) || apart && v.free() == 0 && (v.turns.shed || v.stuck(now))
}

// stuck reports whether another piece is due a call that the node has no spare link for.
func (v *Views) stuck(now time.Duration) bool {
	return v.spare(now) == link.None && v.best(now, func(p *peer) (float32, bool) { return 0, v.due(now, p) }) != nil
}

// callWaiter spends a free or spare slot on another piece, and reports whether it did.
func (v *Views) callWaiter(now time.Duration) bool {
	if v.free() == 0 && v.spare(now) == link.None {
		return false
	}
	p := v.best(now, func(p *peer) (float32, bool) {
		// A phone that does not answer costs one link at most.
		if !v.due(now, p) || v.free() == 0 && (v.doubtful(p) || p.failures >= 2 && v.dialling()) {
			return 0, false
		}
		return v.urgency(now, p), true
	})
	if p == nil || !v.myMove(now, p) || v.free() == 0 && !v.closeSpare(now) {
		return false
	}
	v.dialToMerge(now, p)
	return true
}

// urgency scores a phone of another piece, in seconds of waiting.
func (v *Views) urgency(now time.Duration, p *peer) float32 {
	score := min(now-p.apartSince, LongestWait).Seconds() + Noise*v.rand.Float64() - FailPenalty*float64(p.failures) - AgePenalty*float64(v.scans-p.scan)
	if p.lacked != 0 {
		score += NewsLead + NewsRate*p.aheadFor(now).Seconds()
	}
	if p.roomy() {
		score += RoomyLead
	}
	if v.steady(now, p) && v.novel(p) {
		score += NovelLead
	}
	return float32(score)
}

// due reports whether a phone in another piece has waited long enough to be called.
func (v *Views) due(now time.Duration, p *peer) bool {
	if !v.waits(p) {
		return false
	}
	if !p.roomy() && !v.turns.crowded(now) && !p.lone() && v.survey.hears >= fewPhones && !v.spans(p, nil) &&
		now < v.looseAt+v.dials(LooseDials+min(v.survey.seekers, MostSeekers)*SeekerDials) {
		return false
	}
	if p.cut && (p.failures == 0 || p.crowded() || v.survey.hears < fewPhones) {
		return p.roomy() || now >= p.apartSince+max(LeastRest, time.Duration(RestShare*float64(p.waited)))
	}
	// What it said before the last two scans may have changed, since a filtered scan omits a phone that has joined.
	if v.scans-p.scan > 1 {
		return false
	}
	var wait time.Duration
	switch {
	case len(v.slots) <= fewSlots && v.free() > 0 && p.Free > 0:
		// Such a mesh is little more than a chain. A needless link between two loose ends only makes it safer.
	case p.Flags&v.place.Beacon.Flags&wire.Settled == 0:
		wait = UnsettledWait
	case p.Root == v.place.Beacon.Root && v.ahead(p) < 0, p.Root != v.place.Beacon.Root && v.place.Beacon.Beats(p.Label):
		if wait = LargerWait; !p.roomy() {
			wait = LargerDisplace
		}
	}
	return p.heardAt >= p.apartSince+wait
}

func (v *Views) dials(count float64) time.Duration { return time.Duration(count * float64(v.dialTime)) }

// waits reports whether a phone is in another piece, to which no link is being set up.
func (v *Views) waits(p *peer) bool {
	if p.apartSince == link.Never {
		return false
	}
	for s := range (v.taken &^ v.up).All() {
		if q := v.find(v.slots[s].peer); q != nil && q.samePiece(p) {
			return false
		}
	}
	return true
}

// myMove thins out the dials where many phones of two pieces hear each other, since a crowd whose slots
// all dial can accept nothing.
func (v *Views) myMove(now time.Duration, p *peer) bool {
	const thinFor = 5 * time.Second
	switch {
	case v.turns.crowded(now), p.narrow():
		return true
	case v.dialling():
		return false
	}
	return len(v.slots) <= fewSlots || now-p.apartSince >= thinFor || v.rand.IntN(min(int(p.common())+1, v.rivals())+1) < 2
}

var LooseDials, SeekerDials, MostSeekers, Novel = 0.7, 1.0, 4.0, 0.8

// cutForWaiter ends a link's turn for a phone that has waited long and does not call, and reports whether it did.
func (v *Views) cutForWaiter(now time.Duration) bool {
	if v.free() > 0 || v.spare(now) != link.None || v.taken != v.up && !v.turns.crowded(now) {
		return false
	}
	p := v.best(now, func(p *peer) (float32, bool) {
		return float32((now - p.apartSince).Seconds()), v.overdue(now, p) && !v.doubtful(p)
	})
	if p == nil || !v.endTurn(now, p) {
		return false
	}
	v.dialToMerge(now, p)
	return true
}

// overdue reports whether a phone is worth splitting the node's own piece for.
func (v *Views) overdue(now time.Duration, p *peer) bool {
	if !v.waits(p) || p.calledSince(now-v.dials(CallerPatience)-2*RetryGap) {
		return false
	}
	switch waited, crowded := now-p.apartSince, v.turns.crowded(now); {
	case crowded && p.crowded(): // its own callers take each slot that it gets
		return waited >= max(v.dials(HubRest), LeastRest)
	case crowded && p.cut && p.lone():
		return waited >= NarrowWait+2*v.dialTime
	}
	wait := NarrowWait
	if p.roomy() || p.Seeking {
		wait += CallerWait
	}
	return v.scans-p.scan <= 1 && (p.drawn || p.narrow() && p.heardAt >= p.apartSince+wait)
}

// drawLots picks the waiting phones that are worth a cut until the next scan. Every cut makes another
// piece that waits, so the odds keep the cuts of a whole crowd slower than its pieces can join up again.
func (v *Views) drawLots(now time.Duration) {
	wait, entrants := LongestWait, 0.0
	if v.tree.Loops(now) != 0 {
		wait = LoopWait
	}
	for i := range v.passive {
		p := &v.passive[i]
		p.drawn = p.apartSince != link.Never && v.scans-p.scan < memoryScans && (now-p.apartSince >= wait || p.aheadFor(now) >= NewsWait)
		if p.drawn {
			entrants++
		}
	}
	for i := range v.passive {
		p := &v.passive[i]
		p.drawn = p.drawn && v.dials(v.rand.Float64()*(p.common()+1)*entrants*CutSpacing) < v.scanTime
	}
}

func (v *Views) novel(p *peer) bool { return v.up != 0 && v.novelty(p, nil) >= Novel }

// scarce reports whether the node can make room only by splitting its piece. Until its label has settled, it cannot tell.
func (v *Views) scarce(now time.Duration) bool {
	return len(v.slots) <= 2 || v.turns.crowded(now) || v.tree.Bridges() == v.up && v.tree.Settled(now)
}

// rivals counts this node and the phones of its piece in range that have room for a dial too.
func (v *Views) rivals() int {
	rivals := 1
	for i := range v.passive {
		if p := &v.passive[i]; p.apartSince == link.Never && p.roomy() && v.scans-p.scan < memoryScans {
			rivals++
		}
	}
	return rivals
}

func (v *Views) anyApart(now time.Duration) bool {
	return slices.ContainsFunc(v.passive, func(p peer) bool {
		return p.apartSince != link.Never && (v.scans-p.scan <= 2 || p.cut && v.remembered(now, &p))
	})
}
