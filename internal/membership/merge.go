package membership

import (
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/wire"
)

var (
	UnsettledWait  = 2500 * time.Millisecond
	LargerWait     = 2 * time.Second
	DisplaceWait   = 0 * time.Millisecond
	LargerDisplace = 2 * time.Second
	CutWait        = 3 * time.Second
	WideCutWait    = 8 * time.Second
	LongestStir    = 5 * time.Second
	CutSpacing     = 0.6
	RestDials      = 0.5
	RoomyLead      = 6.0
	CutPenalty     = 3.0
	FailPenalty    = 1.0
	CrowdedPenalty = 3.0
	HopefulPenalty = 2.0
	Noise          = 2.0
	AgePenalty     = 1.0
	MaxWaited      = 10.0
)

// fewSlots is the most with which a mesh is split by most breaks.
const fewSlots = 3

// merge dials other pieces of the mesh, and makes room for them if it must.
func (v *Views) merge(now time.Duration) {
	for v.mayMerge(now) && v.anyApart(now) && (v.callWaiter(now) || v.cutForWaiter(now)) {
	}
	v.turns.shed = v.turns.crowded(now) || v.free() == 0 && v.anyApart(now) && (v.turns.shed || v.spare(now) == link.None && v.best(now, func(p *peer) (float32, bool) { return 0, v.due(now, p) }) != nil)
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
	score := min((now-p.apartSince).Seconds(), MaxWaited) - FailPenalty*float64(p.failures) - AgePenalty*float64(v.scans-p.scan) + Noise*v.rand.Float64()
	if p.lacked != 0 {
		score += NeedBonus + NeedLead*p.aheadFor(now).Seconds()
	}
	if v.novel(p) {
		score += ExactNovel * p.steadiness(now)
	}
	score += SteadyLead*p.steadiness(now) + SignalLead*float64(p.signalDBm)
	switch {
	case p.roomy() && p.cut && p.failures == 0:
		score += RoomyLead + RedialLead
	case p.roomy():
		score += RoomyLead
	case p.crowded():
		score -= CrowdedPenalty
	case p.cut:
		score -= CutPenalty
	case p.Hopeful:
		score -= HopefulPenalty
	}
	if v.up != 0 && v.novelty(p, nil) >= 2.0/3 {
		score += NovelLead * p.steadiness(now)
	}
	return float32(score)
}

var LooseDials, LooseJitter, HopeDials = 0.3, 0.5, 0.5
var LooseHears uint8 = 2

var FreshDials = 0.1
var Contention = 1.0

var SteadyLead, SignalLead = 6.0, 0.0
var Reheard = true
var PoliteWait = 4 * time.Second
var SteadyAfter = 30 * time.Second

func (p *peer) steadiness(now time.Duration) float64 {
	return min(float64(now-p.metAt)/float64(SteadyAfter), 1)
}

var Blind uint8 = 1
var RedialLead = 6.0
var NovelLead = 8.0

// due reports whether a phone in another piece has waited long enough for this node to act.
func (v *Views) due(now time.Duration, p *peer) bool {
	if p.apartSince == link.Never || v.underWay(p) {
		return false
	}
	if !p.roomy() && !p.cut && now-p.metAt < min(PoliteWait, (now-v.startedAt)/2) {
		return false
	}
	if !p.roomy() && !p.crowded() && v.survey.hears > LooseHears && (now < v.looseUntil || v.survey.hopeful && now < v.looseUntil+time.Duration(HopeDials*float64(v.dialTime))) {
		return false
	}
	if p.cut && (p.failures < Blind || p.crowded() || v.survey.hears <= LooseHears) {
		return p.roomy() || now >= p.apartSince+max(time.Duration(RestDials*float64(v.dialTime)), LeastRest, time.Duration(RestShare*float64(p.waited)))
	}
	// What it said before the last two scans may have changed, since a filtered scan omits a phone that has joined.
	if v.scans-p.scan > 1 || Reheard && p.failedAt > p.heardAt {
		return false
	}
	if p.roomy() && v.survey.hears > LooseHears && !v.turns.crowded(now) && now > p.heardAt+time.Duration(FreshDials*float64(v.dialTime)) {
		return false
	}
	var wait time.Duration
	larger := p.Root == v.place.Beacon.Root && v.ahead(p) < 0 || p.Root != v.place.Beacon.Root && v.place.Beacon.Beats(p.Label)
	switch {
	case len(v.slots) <= fewSlots && v.free() > 0 && p.Free > 0:
		// Such a mesh is little more than a chain. A needless link between two loose ends only makes it safer.
	case p.Flags&v.place.Beacon.Flags&wire.Settled == 0:
		wait = UnsettledWait
	case !p.roomy() && larger:
		wait = LargerDisplace
	case !p.roomy():
		wait = DisplaceWait
	case larger:
		wait = LargerWait
	}
	return now >= p.apartSince+wait && (wait == 0 || p.heardAt >= p.apartSince+wait)
}

// underWay reports whether the node is already setting up a link to a phone's piece.
func (v *Views) underWay(p *peer) bool {
	for s := range (v.taken &^ v.up).All() {
		if q := v.find(v.slots[s].peer); q != nil && q.samePiece(p) {
			return true
		}
	}
	return false
}

var TwoDials = true

// myMove thins out the dials where many phones of two pieces hear each other, since a crowd whose slots all dial can accept nothing.
func (v *Views) myMove(now time.Duration, p *peer) bool {
	switch {
	case !v.turns.crowded(now) && len(v.slots) <= fewSlots && p.roomy() && !p.cut && v.rand.Float64()*Contention*float64(v.survey.seekers) > float64(v.survey.vacancies):
		return false
	case v.turns.crowded(now), p.narrow() && (p.roomy() || TwoDials):
		return true
	case v.dialling():
		return false
	}
	return len(v.slots) <= fewSlots || now-p.apartSince >= 2*UnsettledWait || v.rand.IntN(min(int(p.common())+1, v.rivals())+1) < 2
}

// cutForWaiter ends a link's turn for a phone that has waited long and does not call, and reports whether it did.
func (v *Views) cutForWaiter(now time.Duration) bool {
	if v.free() > 0 || v.spare(now) != link.None || v.taken != v.up && !v.turns.crowded(now) {
		return false
	}
	p := v.best(now, func(p *peer) (float32, bool) {
		return float32((now - p.apartSince).Seconds()), v.overdue(now, p) && !v.doubtful(p)
	})
	if p == nil || !v.endTurn(now, p, LongestTurn) {
		return false
	}
	v.dialToMerge(now, p)
	return true
}

var CallerPatience = 3.0
var HubRest = 1.0
var FreeCutWait = 3 * time.Second

// overdue reports whether a phone is worth splitting the node's own piece for.
func (v *Views) overdue(now time.Duration, p *peer) bool {
	if p.apartSince == link.Never || v.underWay(p) || v.calling(now, p, CallerPatience) {
		return false
	}
	waited := now - p.apartSince
	if v.turns.crowded(now) && p.crowded() {
		return waited >= max(time.Duration(HubRest*float64(v.dialTime)), LeastRest)
	}
	if p.cut && v.turns.crowded(now) && p.lone() {
		return waited >= CutWait+2*v.dialTime
	}
	wait := CutWait
	if p.roomy() || p.Hopeful {
		wait += FreeCutWait
	}
	return v.scans-p.scan <= 1 && (p.drawn || p.narrow() && p.heardAt >= p.apartSince+wait)
}

func (v *Views) calling(now time.Duration, p *peer, dials float64) bool {
	return p.calledAt != 0 && now < p.calledAt+time.Duration(dials*float64(v.dialTime))
}

// stuckFor is how long a phone has been apart, less the time for which the pieces seemed about to join anyway.
func (p *peer) stuckFor(now time.Duration) time.Duration {
	return now - p.apartSince - min(max(p.stirredAt-p.apartSince, 0), LongestStir)
}

var NeedWait = 5 * time.Second
var NeedSpacing, Growth, NeedLead, NeedBonus, ExactNovel = 1.0, 1.0, 1.0, 3.0, 6.0
var RingWait = 2 * time.Second

// drawLots picks the waiting phones that are worth a cut until the next scan. Every cut makes another
// piece that waits, so the odds keep the cuts of a whole crowd slower than its pieces can join up again.
func (v *Views) drawLots(now time.Duration) {
	wait := WideCutWait
	if v.looped() {
		wait = RingWait
	}
	for i := range v.passive {
		p := &v.passive[i]
		p.drawn = p.apartSince != link.Never && p.stuckFor(now) >= wait &&
			v.rand.Float64()*(p.common()+1)*float64(v.survey.apart)*CutSpacing*float64(v.dialTime) < float64(v.scanTime)
		if need := p.aheadFor(now); need >= NeedWait && v.survey.needy > 0 && v.rand.Float64()*(p.common()+1)*float64(v.survey.needy)*NeedSpacing*float64(v.dialTime) < float64(v.scanTime)*math.Pow(float64(need)/float64(NeedWait), Growth) {
			p.drawn = true
		}
	}
}

// looped reports whether the node has a link that is no bridge.
func (v *Views) looped() bool {
	for s := range v.up.All() {
		if !v.tree.Bridge(s) {
			return true
		}
	}
	return false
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
