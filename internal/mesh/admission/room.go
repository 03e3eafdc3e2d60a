package admission

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// Word of a room outlasts its loss by roomKept, and by wire.FreshFor if phones were lost with it.
// What is saved during a short break must still pass that place.
const roomKept = 5 * time.Second

// rooms is what the node tells of its own narrow places, and what it knows of the mesh's narrowest.
type rooms struct {
	word        credit.Word
	sos         float64   // fresh, over the word's memory
	inward      []float32 // the same, of all that is fresh and has come by each link; nil until a line is reported
	meanBytes   float64
	usualPhones float64 // a piece that has just broken off does not have the whole room

	reported, told  wire.Allowance // the least of its own: since the last tick, and before it
	lines, oldLines link.Set       // likewise
	least           wire.Allowance
	leastAt         time.Duration
	leastPhones     uint32
}

// Report takes the room of a narrow place at this node. It holds until the end of the next tick.
func (a *Admission) Report(r credit.Room) {
	room := r.Open(a.meanBytes) - a.sos
	if r.Cause == credit.Line {
		if a.lines.Put(r.Link, true); len(a.inward) <= int(r.Link) {
			a.inward = append(a.inward, make([]float32, int(r.Link)+1-len(a.inward))...)
		}
		room += float64(a.inward[r.Link]) // which does not pass the place
	}
	a.reported = max(a.reported, wire.Allow(room, uint8(r.Cause)))
}

// Room is the least that the node's own places have, to tell the mesh of.
func (a *Admission) Room() wire.Allowance { return max(a.reported, a.told) }

// Narrowest is the bytes a second of status that the mesh's narrowest place has room for, or zero if none has reported.
func (a *Admission) Narrowest() (float64, credit.Cause) {
	return a.word.Room, credit.Cause(a.least.Cause())
}

// hear counts a fresh message, other than the node's own status.
func (a *Admission) hear(m *message.Message, from link.Slot) {
	const meanOver = 32 // messages
	bytes := a.cost(m)
	if part.Smooth(&a.meanBytes, bytes, 1, meanOver); m.Kind() == message.Status {
		a.word.Hear(bytes, false)
	} else {
		a.sos += bytes / a.word.Memory()
	}
	if from != link.None && int(from) < len(a.inward) {
		a.inward[from] += float32(bytes / a.word.Memory())
	}
}

// reviewRoom brings the word up to date, at a tick.
func (a *Admission) reviewRoom(elapsed time.Duration) {
	a.told, a.reported, a.oldLines, a.lines = a.reported, 0, a.lines, 0
	kept := a.word.Age(elapsed.Seconds())
	a.sos *= kept
	for s := range a.inward {
		a.inward[s] *= float32(kept)
	}
	phones := uint32(a.Tree.Phones())
	part.Smooth(&a.usualPhones, float64(phones), elapsed.Seconds(), partedMemory.Seconds())
	a.word.Lag, a.word.Phones = a.gate.mesh.Lag.Seconds(), max(phones, uint32(a.usualPhones))

	keptFor := roomKept
	if phones < a.leastPhones {
		keptFor = wire.FreshFor
	}
	if least := max(a.told, a.Tree.LeastRoom()); least.Narrow() != 0 {
		a.least, a.leastAt, a.leastPhones = least, a.Now, uint32(a.usualPhones) // a subtree that moves counts twice for a moment
	} else if a.Now >= a.leastAt+mark.Or("room-kept", keptFor, 0) {
		a.least = 0
	}
	if a.word.Room = 0; a.least != 0 {
		a.word.Room = max(a.least.Narrow().Rate(), credit.LeastRoom)
		a.fillPurse()
	}
}

// pooled reports whether status goes by credit: some place has less room than the radios are sure of.
func (a *Admission) pooled() bool {
	return a.word.Room > 0 && a.word.Room < a.gate.mesh.Sure && !a.presence.Alone() && mark.On("pooled-credit")
}
