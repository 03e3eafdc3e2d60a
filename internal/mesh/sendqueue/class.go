package sendqueue

import (
	"floodlight.example/floodlight/internal/mesh/dbg"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// Stamp is what travels with a message, outside its signature.
type Stamp struct {
	Born  time.Duration // the present time, less its age
	Aside bool          // see wire.TypeAside
	Flood bool          // see wire.FloodAge
}

// class is a message's claim on a link. The most urgent is first.
type class uint8

const (
	freshSOS class = iota
	freshStatus
	flood // fresh SOS that came with more others than a mesh can carry
	oldSOS
	wantedBacklog // old status that the neighbour asked for
	pushedBacklog // old status that spreads along the tree
	classes
)

// weights share out a link among the classes that wait for it. Old messages get what fresh ones leave,
// unless the link is in a hurry.
var (
	weights        = [classes]int64{freshSOS: 1024, freshStatus: 64, flood: 64, oldSOS: 4, wantedBacklog: 1, pushedBacklog: 1}
	hurriedWeights = [classes]int64{freshSOS: 1024, freshStatus: 64, flood: 64, oldSOS: 128, wantedBacklog: 32, pushedBacklog: 32}
)

func (c class) fresh() bool { return c <= flood }

func (o *outlet) weight(c class) int64 {
	if o.hurried {
		return hurriedWeights[c]
	}
	return weights[c]
}

// classOf is a message's class on this link. One that the neighbour missed while it was away is old there,
// and keeps its age for the phones beyond.
func (o *outlet) classOf(now time.Duration, kind message.Kind, stamp Stamp, pushed bool) class {
	born := stamp.Born
	if dbg.Lenient && !pushed {
		born += time.Second
	}
	switch sos, fresh := kind == message.SOS, now-stamp.Born < wire.FreshFor && !o.Missed(born); {
	case fresh && stamp.Flood:
		return flood
	case fresh && sos:
		return freshSOS
	case fresh:
		return freshStatus
	case sos:
		return oldSOS
	case pushed:
		return pushedBacklog
	}
	return wantedBacklog
}

// wireAge keeps a fresh message fresh, however long it has been queued.
func wireAge(now time.Duration, c class, stamp Stamp) time.Duration {
	age := now - stamp.Born
	if c.fresh() {
		age = min(age, wire.FreshFor-1)
	}
	if stamp.Flood && age < wire.FreshFor {
		age += wire.FloodAge
	}
	return age
}
