package admission

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/scale"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// Word of a room outlasts its loss by roomKept, and by wire.FreshFor if phones were lost with it.
	// What is saved during a short break must still pass that place.
	roomKept = 5 * time.Second
	// The purses hold measuredBurst seconds of a room that is measured, and gaugedBurst of the air's.
	measuredBurst, gaugedBurst = 4.0, 3.0
	// Shared air is guessed to carry airGuess, which is three quarters of what three channels do in a town.
	airGuess = 28000.0
	// The tree's count is out by half whenever a branch moves, so it is taken over dipMemory. No piece has under leastPiece of the room.
	dipMemory, leastPiece = 4 * time.Second, 1.0 / 64
	// A room that has shrunk by up to a third may soon be back, so it is a reason to wait for shrunkMemory, and not to refuse.
	shrunkMemory = 8 * time.Second
)

// rooms is what the node tells of its own narrow places, and what it knows of the mesh's narrowest.
type rooms struct {
	word                    credit.Word
	sos                     float64   // fresh, over the word's memory
	inward                  []float32 // the same, of all that is fresh and has come by each link; nil until a line is reported
	meanBytes               float64
	latePhones, usualPhones float64
	gauge                   credit.Gauge
	cause                   credit.Cause // of the word

	reported, told  wire.Allowance // the least of its own: since the last tick, and before it
	lines, oldLines link.Set       // likewise
	least           wire.Allowance
	leastAt         time.Duration
	leastPhones     scale.Phones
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
	return a.word.Whole, a.cause
}

// hear counts a fresh message, other than the node's own status.
func (a *Admission) hear(m *message.Message, from link.Slot) {
	const meanOver = 32 // messages
	bytes := a.cost(m)
	if part.Smooth(&a.meanBytes, bytes, 1, meanOver); m.Kind() == message.Status {
		a.word.Hear(bytes, false)
		a.gauge.Hear(bytes)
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
	a.word.Lag = a.gate.mesh.Lag.Seconds()
	heard := a.reviewPiece(elapsed)

	room, air := a.measuredRoom(), a.airRoom(elapsed)
	a.cause, a.word.Burst = credit.Cause(a.least.Cause()), measuredBurst
	if air > 0 && (room == 0 || air < room) {
		room, a.cause, a.word.Burst = air, credit.Air, gaugedBurst
	}
	a.word.Whole = min(max(room, a.word.Whole*fade(elapsed, shrunkMemory)), room*3/2)
	if air > 0 && air == room { // it is still growing, so what waits will find room
		a.word.Whole = max(a.word.Whole, min(2*a.gauge.Untried()*a.word.Heard, a.gate.mesh.Most))
	}
	if a.word.Room = heard * room; room > 0 {
		a.fillPurse()
	}
}

// fade is the part of something that is left after a time.
func fade(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}

// reviewPiece returns the part of the room that is for the phones which the node hears. All that a piece saves
// is owed to the rest when that returns. Only the loss of over half of the mesh is believed.
func (a *Admission) reviewPiece(elapsed time.Duration) float64 {
	phones := float64(a.Tree.Phones())
	part.Smooth(&a.usualPhones, phones, elapsed.Seconds(), partedMemory.Seconds())
	part.Smooth(&a.latePhones, phones, elapsed.Seconds(), dipMemory.Seconds())
	late := max(a.latePhones, phones/2, 1)
	a.word.Phones = uint32(math.Round(late))
	return mark.Or("piece-room", max(min(2*late/a.usualPhones, 1), leastPiece), 1)
}

// measuredRoom is the least that any place reports, or zero.
func (a *Admission) measuredRoom() float64 {
	keptFor := roomKept
	if a.Tree.Phones() < a.leastPhones {
		keptFor = wire.FreshFor
	}
	if least := max(a.told, a.Tree.LeastRoom()); least.Narrow() != 0 {
		a.least, a.leastAt, a.leastPhones = least, a.Now, scale.Phones(a.usualPhones) // a subtree that moves counts twice for a moment
	} else if a.least == 0 || a.Now >= a.leastAt+mark.Or("room-kept", keptFor, 0) {
		a.least = 0
		return 0
	}
	return max(a.least.Narrow().Rate(), credit.LeastRoom)
}

// airRoom is the room of shared air, or zero if the mesh has none. Every message passes every node, so each gauges that
// for itself, from the tree's word of the dearest air.
func (a *Admission) airRoom(elapsed time.Duration) float64 {
	const ownPrice = 1.5 // a price that the node shares with its neighbours is no one phone's bad luck
	mesh := &a.gate.mesh
	price := times(max(a.Tree.MeshPrice(), times(a.Medium.Spacing(), ownPrice)), mark.Or("wave-price", a.flow.Freshness(), 1))
	room := a.gauge.Room(elapsed.Seconds(), credit.Reading{
		Guess: min(airGuess, mesh.Most), Most: mesh.Most, Least: mesh.Least, SOS: a.sos, Surge: max(a.gate.sos-1.2*a.sos, 0),
		Price: price.Seconds(), Delay: a.delay.Seconds(), Lag: a.word.Lag,
	})
	if !a.sharesAir() {
		return 0
	}
	return room
}

// pooled reports whether status goes by credit: air is shared, or some place has less room than the radios are sure of.
func (a *Admission) pooled() bool {
	return a.word.Room > 0 && (a.sharesAir() || a.word.Room < a.gate.mesh.Sure) && !a.presence.Alone() && mark.On("pooled-credit")
}
