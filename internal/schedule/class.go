package schedule

import (
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
)

// A message's age is how long it has waited, over all its hops. Time in flight is left out, so that
// these limits do not depend on the size of the mesh.
const (
	// FreshFor is the age until which a message is fresh.
	FreshFor = 3 * time.Second
	// LongAgo is the age from which it is part of some phone's history, and no longer one that was held up on its way.
	LongAgo = 12 * time.Second
)

// class is a message's priority on one link. The most urgent is first.
type class uint8

const (
	freshSOS      class = iota
	fresh               // status, and an SOS that was held up or asked for
	oldSOS              // pushed, from some phone's history
	delayed             // status that was held up
	wantedBacklog       // what the neighbour asked for
	pushedBacklog       // what spreads along the tree
	classes
)

func (s *Scheduler) classOf(slot link.Slot, kind message.Kind, age time.Duration, pushed bool) class {
	switch sos, guest := kind == message.SOS, s.Guests.Has(slot); {
	case sos && age < FreshFor:
		return freshSOS
	case sos && pushed && age >= LongAgo:
		return oldSOS
	case !sos && !pushed && s.Pullers.Has(slot):
		if age >= LongAgo {
			return delayed
		}
		return wantedBacklog
	case !guest && (sos || age < FreshFor):
		return fresh
	case !guest && age < LongAgo:
		return delayed
	case pushed:
		return pushedBacklog
	}
	return wantedBacklog
}
