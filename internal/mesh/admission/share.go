package admission

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/support/mark"
)

// Times are in seconds, and rates in bytes a second. journal/design/admission.md has the trials.
const (
	// Up to calmDelay the mesh has room. What it is sure to carry halves with each halvedBy beyond
	// that, and at shutAt it is offered no more than that.
	calmDelay = 1.0
	halvedBy  = 3.0
	shutAt    = 6.0
	// Status clears only in the room that SOS leave, so its delay counts up to mostSqueeze times.
	mostSqueeze = 3.0
	// Crowded air carries less once it has a queue, so there its price takes the place of that: the origins stop growing
	// when the dearest air costs steadyPrice. They grow from at least sosPart of what it carries in SOS.
	steadyPrice = 1.25
	sosPart     = 0.5
	// The present load is that of loadMemory. What the mesh has delivered is a mean over at least shownMemory.
	loadMemory  = 1.5
	shownMemory = 4.0
	// The origins are counted over originMemory, and all have come to wait once there has been no room for as long.
	// At least fewWaiting share any room to spare.
	originMemory = 10.0
	fewWaiting   = 8.0
	// waryMemory is how long a delay makes the origins slow to grow.
	waryMemory = 20.0
)

// Mesh is what a node knows of the mesh, beside the messages that it hears.
type Mesh struct {
	Sure           float64       // the traffic that it carries for certain
	Most           float64       // the traffic that its radios could carry at best
	Least          float64       // the traffic that no word of a delay takes from it
	Heard, Unheard float64       // phones on the tree, and those that may be sending out of its hearing
	Crowd          float64       // phones that may begin together on crowded air
	ByPrice        float64       // from 0 to 1: how surely an overload will show in Price
	Price          time.Duration // of the dearest air
	Delay          time.Duration // that queues add to a status
	Lag            time.Duration // until a node hears what the others have saved
}

// share works out what all origins together may send, and this one's fair part of that.
type share struct {
	mesh        Mesh
	origins     origins
	starting    float64 // origins that may have begun together
	waiting     float64 // origins that may have been held back
	status, sos float64 // the present load
	shown       float64 // the status that the mesh has delivered
	own, last   float64 // the node's part of that: its last message, which shows no rate yet, is kept apart
	wary        float64 // the worst delay of late, beyond calmDelay

	allowed, rate float64 // for all origins, and for this one
}

// memory is long enough for word of the last growth to have come back.
func (s *share) memory() float64 { return shownMemory + 2*(s.mesh.Lag.Seconds()+s.wary) }

// HearSOS counts a fresh SOS, from any origin.
func (s *share) HearSOS(bytes float64) { s.sos += bytes / loadMemory }

// HearStatus counts a fresh status. Any byte of its origin's key will do.
func (s *share) HearStatus(origin byte, bytes float64) {
	s.origins.add(origin, bytes)
	s.status, s.shown = s.status+bytes/loadMemory, s.shown+bytes/s.memory()
}

func (s *share) hearOwn(origin byte, bytes float64) {
	s.HearStatus(origin, bytes)
	s.own, s.last = s.own+s.last, bytes/s.memory()
}

func (s *share) update(elapsed float64, mesh Mesh) {
	delay := mesh.Delay.Seconds()
	s.mesh, s.wary = mesh, max(s.wary*math.Exp(-elapsed/waryMemory), mark.Or("wary", min(delay, shutAt)-calmDelay, 0))
	quick, slow := math.Exp(-elapsed/loadMemory), math.Exp(-elapsed/s.memory())
	s.status, s.sos, s.shown, s.own, s.last = quick*s.status, quick*s.sos, slow*s.shown, slow*s.own, slow*s.last
	s.origins.fade(math.Exp(-elapsed / originMemory))

	open := max(1-delay/shutAt*min(1+(1-mesh.ByPrice)*mark.Or("squeeze", s.sos/(s.shown+1), 0), mostSqueeze), 0)
	growth := (1 + 2/(2+s.wary)) / (1 + mark.Or("price", mesh.Price.Seconds(), 0)/steadyPrice)
	s.allowed = max(
		open*min(growth*max(mark.Or("shown", s.shown, 0), mark.Or("sos-part", mesh.ByPrice*sosPart*s.sos, 0)), mesh.Most-s.sos),
		math.Exp2(-max(delay-calmDelay, 0)/halvedBy)*mesh.Sure-s.sos,
		open*open*mesh.Sure/4, // something to grow from, where SOS take all that is sure
		mark.Or("least-share", mesh.Least-s.sos, 0), 1)

	over := max(mark.Or("excess", s.status/s.allowed, 1), 1) // the count is low while origins are starting
	count := s.count(elapsed, min(max(over-1, delay-calmDelay), 1), slow)
	// A runaway may keep what modest origins leave. But where several send, the unheard may not be modest.
	pieces := 1 + mesh.Unheard
	if mesh.Heard > 0 {
		pieces = min(1+mesh.Unheard/mesh.Heard, count)
	}
	part := max(1/max(mark.Or("fair-rate", count, 1), mesh.Unheard), mark.Or("leftovers", s.own/(s.shown+1), 0)/math.Sqrt(pieces))
	s.rate = s.allowed*part/(over*over) + max(s.allowed-s.status, 0)/max(fewWaiting, s.waiting, mesh.Unheard)
}

// count is the origins to share among. held is from 0 to 1: how surely they are being held back just now.
func (s *share) count(elapsed, held, kept float64) float64 {
	// A load that has just doubled may be far more than has been heard of it, and crowded air would take minutes over that.
	rising := 1 - float64(s.origins.bytes)/originMemory/(s.status+1)
	if s.starting *= kept; rising > 0.5 && s.status > s.sos && s.status+s.sos > s.mesh.Sure/2 && s.wary < 1 {
		s.starting = max(s.starting, mark.Or("crowd-start", rising*s.mesh.Crowd, 0))
	}
	if s.starting > 0 && s.shown > 3*s.mesh.Sure { // the air is not so scarce after all
		s.starting, s.waiting = 0, min(s.waiting, s.origins.count())
	}
	count := max(s.origins.count(), s.starting)
	if held > 0 {
		s.waiting = min(s.waiting+held*count*elapsed/originMemory, max(count, s.waiting))
	} else {
		s.waiting *= kept
	}
	s.waiting = max(s.waiting, s.starting)
	return count
}

// Rush is the delay that would be added if every origin that has a line sent so many bytes now.
// None of those has been sending less than this one.
func (s *share) Rush(bytes float64) time.Duration {
	const briefly = 1.4 // times what is sure
	lines := min(s.origins.count(), (s.shown+1)/(s.own+s.last+1))
	return seconds(lines * bytes / max(briefly*s.mesh.Sure-s.sos, s.allowed))
}

func seconds(s float64) time.Duration { return times(time.Second, min(s, time.Hour.Seconds())) }
