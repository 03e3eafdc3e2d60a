package admission

import (
	"fmt"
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
	// The purses hold sureBurst seconds of a room that is measured or sure, and guessedBurst of shared air's.
	sureBurst, guessedBurst = 4.0, 2.5
	// The tree's count is out by half whenever a branch moves, so it is taken over dipMemory. Phones that have left it
	// may only be waiting for a dial or a turn, so they fade over partedMemory.
	dipMemory, partedMemory = 4 * time.Second, 20 * time.Second
	// A mesh whose links take turns is taken to be in hubPieces. No piece has under leastPiece of the room.
	hubPieces, leastPiece = 3.0, 1.0 / 64
	// A room that has shrunk by up to a third may soon be back, so it is a reason to wait for shrunkMemory, and not to refuse.
	shrunkMemory = 8 * time.Second
	// Until a trouble has lasted, status waits for as much as hopedShare of a typical radio could take.
	hopedShare = 0.4
)

// rooms is what the node tells of its own narrow places, and what it knows of the mesh's narrowest.
type rooms struct {
	word                    credit.Word
	sos, quickSOS           float64   // fresh, over the word's memory and over surgeMemory
	inward                  []float32 // over the former, all that is fresh and has come by each link; nil until a line is reported
	meanBytes               float64
	latePhones, usualPhones float64
	piece                   float64 // see reviewPiece
	radios
	cause credit.Cause // of the word

	reported, told  wire.Allowance // the least of its own: since the last tick, and before it
	lines, oldLines link.Set       // likewise
	least           wire.Allowance
	leastAt         time.Duration
	leastPhones     scale.Phones
}

// Report takes the room of a narrow place at this node. It holds until the end of the next tick.
func (a *Admission) Report(r credit.Room) {
	room := r.Open(a.meanBytes) - a.sos
	a.trace(fmt.Sprintf("P %+v crowding=%.2f found=%.2f", r, a.Medium.Crowding(), a.Medium.Found()))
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

// Narrowest is the bytes a second of status that the mesh's narrowest place has room for, or zero if that is the phones' own radios.
func (a *Admission) Narrowest() (float64, credit.Cause) {
	if a.word.Open {
		return 0, credit.Air
	}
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
		a.sos, a.quickSOS = a.sos+bytes/a.word.Memory(), a.quickSOS+bytes/surgeMemory.Seconds()
	}
	if from != link.None && int(from) < len(a.inward) {
		a.inward[from] += float32(bytes / a.word.Memory())
	}
}

// reviewRoom brings the word up to date, at a tick.
func (a *Admission) reviewRoom(elapsed time.Duration) {
	a.told, a.reported, a.oldLines, a.lines = a.reported, 0, a.lines, 0
	kept := a.word.Age(elapsed.Seconds())
	a.sos, a.quickSOS = kept*a.sos, fade(elapsed, surgeMemory)*a.quickSOS
	for s := range a.inward {
		a.inward[s] *= float32(kept)
	}
	a.word.Lag = a.wordTrip().Seconds()
	a.reviewPiece(elapsed)

	room, measured := a.gaugedRoom(elapsed), a.measuredRoom()
	a.word.Calm = a.gauge.Untried()
	promised := a.word.Calm * min(2*a.word.Heard, a.reading.Most) // it is still growing, so what waits will find room
	if credit.KPass > 0 {
		promised = max(a.word.Calm, a.word.Passing()) * min(2*a.word.Heard, a.reading.Most)
	}
	a.cause, a.word.Burst, a.word.Open = credit.Air, guessedBurst, !a.sharesAir()
	narrow := measured < room
	if a.word.Open { // a wide path is measured at about its load, until that has filled it
		a.word.Burst, promised, narrow = sureBurst, a.word.Passing()*(hopedShare*a.flow.TypicalRate()-a.sos), measured < a.reading.Guess
	}
	if measured > 0 && narrow {
		room, promised = measured, 0
		a.cause, a.word.Burst, a.word.Open = credit.Cause(a.least.Cause()), sureBurst, false
	}
	a.word.Room, a.word.Whole = a.piece*room, max(min(max(room, a.word.Whole*fade(elapsed, shrunkMemory)), room*3/2), promised)
	a.fillPurse()
}

// fade is the part of something that is left after a time.
func fade(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}

// reviewPiece finds the part of the room that is for the phones which the node hears. All that a piece saves
// is owed to the rest when that returns. Only the loss of over half of the mesh is believed.
func (a *Admission) reviewPiece(elapsed time.Duration) {
	phones := float64(a.Tree.Phones())
	part.Smooth(&a.usualPhones, phones, elapsed.Seconds(), partedMemory.Seconds())
	part.Smooth(&a.latePhones, phones, elapsed.Seconds(), dipMemory.Seconds())
	late := max(a.latePhones, phones/2, 1)
	a.word.Phones, a.piece = uint32(math.Round(late)), mark.Or("piece-room", min(2*late/a.usualPhones, 1), 1)
	if a.Tree.HasHubs() && a.Tree.Phones().Small() {
		a.turnsUntil = a.Now + wire.FreshFor
	}
	if a.takesTurns() && mark.On("turns") {
		a.piece /= hubPieces
	}
	if a.piece < leastPiece || a.Up()&^a.links.Silent() == 0 && !a.presence.Alone() && mark.On("cut-off") {
		a.piece = leastPiece
	}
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
