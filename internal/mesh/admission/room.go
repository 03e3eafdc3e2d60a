package admission

import (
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
	// A mesh whose links take turns is taken to be in hubPieces. No piece has under leastPiece of the room.
	hubPieces, leastPiece = 3.0, 1.0 / 64
)

// rooms is what the node tells of its own narrow places, and what it knows of the mesh's narrowest.
type rooms struct {
	word                    credit.Word
	sos                     float64   // fresh, over the word's memory
	inward                  []float32 // the same, of all that is fresh and has come by each link; nil until a line is reported
	meanBytes               float64
	latePhones, usualPhones float64
	heardPart               float64 // of the mesh: a piece that has just broken off does not have the whole room
	cause                   credit.Cause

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

// Narrowest is the bytes a second of status that the mesh's narrowest place has room for.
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
	a.word.Lag = a.wordTrip().Seconds()
	a.reviewPiece(elapsed)

	keptFor := roomKept
	if a.Tree.Phones() < a.leastPhones {
		keptFor = wire.FreshFor
	}
	if least := max(a.told, a.Tree.LeastRoom()); least.Narrow() != 0 {
		a.least, a.leastAt, a.leastPhones = least, a.Now, max(a.Tree.Phones(), scale.Phones(a.usualPhones))
	} else if a.Now >= a.leastAt+mark.Or("room-kept", keptFor, 0) {
		a.least = 0
	}
	room := a.airRoom(elapsed)
	if measured := max(a.least.Narrow().Rate(), credit.LeastRoom); measured < room {
		room, a.cause = measured, credit.Cause(a.least.Cause())
	} else {
		a.cause = credit.Air
	}
	a.word.Whole, a.word.Room = max(room, a.word.Whole*fade(elapsed, wholeMemory)), room*a.heardPart
	a.word.Burst, a.word.Open = guessBurst, a.cause == credit.Air && a.crowding < 0.5
	a.fillPurse()
}

// reviewPiece works out how much of the mesh the node hears. All that it saves is owed to the rest when that returns.
// The tree's count dips whenever a branch moves, so only the loss of over half is believed.
func (a *Admission) reviewPiece(elapsed time.Duration) {
	phones := float64(a.Tree.Phones())
	part.Smooth(&a.usualPhones, phones, elapsed.Seconds(), partedMemory.Seconds())
	a.latePhones = max(phones, a.latePhones*fade(elapsed, 5*time.Second))
	usual := max(mark.Or("parted-origins", a.usualPhones, 0), phones)
	a.word.Phones, a.heardPart = uint32(min(usual, 2*a.latePhones)), min(2*a.latePhones/usual, 1)
	if a.Tree.HasHubs() && mark.On("turns") {
		if a.heardPart /= hubPieces; a.Tree.Phones().Small() {
			a.turnsUntil = a.Now + wire.FreshFor
		}
	}
	if a.Up()&^a.links.Silent() == 0 && mark.On("cut-off") || a.heardPart < leastPiece {
		a.heardPart = leastPiece
	}
}

var ownPrice, guessBurst, sureBurst = float64(1.5), float64(3), float64(10)
var wholeMemory = seconds(float64(8))
