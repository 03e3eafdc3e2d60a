package broadcast

import (
	"encoding/binary"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/scale"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// Shares of the radio that one copy of the fresh SOS takes.
const (
	// floodShare is more than a node with three tree links can relay. It takes in less, so spamShare is for a flood that is certain.
	floodShare, spamShare = 0.35, 0.25
	// ebbShare ends the blame. Honest SOS that were held up come in a wave, and their link must not stay blamed.
	ebbShare = 0.23
	// trickleShare of marked ones is all that gets past a narrow place. To take their marks off would start the flood afresh.
	trickleShare = 0.02
	// floodingShare is what a link must bring to be blamed for a flood.
	floodingShare = 0.06
)

const announcingBytes = 50

// police reports whether a fresh SOS is part of a flood. Keys are free, so a flood can be told only by its link. All that
// such a link brings is marked, once, next to the flooder. A node that sees no flood takes the mark off again, and
// the mark only lets other SOS go first. So an honest wave that is taken for a flood loses nothing by it.
func (b *Broadcast) police(s link.Slot, m *message.Message, marked bool) bool {
	l := &b.slots[s]
	b.callBytes += (len(m.Raw) - b.callBytes) / 4
	b.called++
	if b.countOrigin(m); marked {
		b.markedBytes += b.AirBytes(m) + announcingBytes
		return b.flooded || mark.Off("flood-unmark")
	}
	l.sosBytes += b.AirBytes(m) + announcingBytes
	return l.flooding && mark.On("flood-mark") && !b.standsOut(m)
}

// standsOut reports whether an SOS is far shorter than those that are filling the radio. Long spam takes seconds to
// give itself away, and has honest links blamed meanwhile. So a short call goes unmarked, and on every link.
func (b *Broadcast) standsOut(m *message.Message) bool {
	return b.manyCalls && mark.On("short-calls") && 2*len(m.Raw) < b.callBytes && b.shortPaidAt < b.Now+wire.FreshFor
}

// hasten is standsOut for an SOS that is going on. Such calls get a thirtieth of the radio, since spam can be short too.
func (b *Broadcast) hasten(m *message.Message) bool {
	if !b.standsOut(m) {
		return false
	}
	b.shortPaidAt = max(b.shortPaidAt, b.Now) + 30*b.Queue.Airtime(b.AirBytes(m))
	return true
}

// flood is what the node sees of a flood of SOS.
type flood struct {
	callers                 map[uint32]bool // the origins of the latest fresh SOS
	callersUntil, spamUntil time.Duration
	mostPhones              [2]scale.Phones // on the tree in this period and the last: a piece that breaks off still gets their calls
	period                  time.Duration
	markedBytes             int // since the last tick
	callBytes               int // of the last few fresh SOS
	manyCalls               bool
	shortPaidAt             time.Duration
	markedShare             float64
	flooded                 bool
	called                  int     // fresh SOS since the last tick
	callRate, lasted        float64 // see reviewLasting
	vouchAt                 time.Duration
}

// countOrigin notices when fresh SOS come under more keys than there are phones to hold them. No honest wave does.
func (b *Broadcast) countOrigin(m *message.Message) {
	const keysEach, slack = 2, 4
	most := max(b.Tree.Phones(), b.mostPhones[0], b.mostPhones[1])
	if !most.Small() { // the count would take as long as the usual memory
		return
	}
	phones := int(most)
	if b.callers == nil {
		b.callers, b.callersUntil = map[uint32]bool{}, b.Now+wire.FreshFor
	}
	if b.callers[binary.LittleEndian.Uint32(m.Origin())] = true; len(b.callers) > keysEach*phones+slack {
		if apart, _ := b.Views.Around(); len(b.callers) > keysEach*(phones+apart)+slack {
			b.callers, b.spamUntil = nil, b.Now+2*wire.FreshFor
		}
	}
}

// reviewLasting notices spam under any number of keys. Fresh SOS then take some share of the radio for longer than
// a burst does, and come faster than all the phones' people could call.
func (b *Broadcast) reviewLasting(elapsed, share float64) {
	const lasting, callEvery = 8.0, 8.0 // seconds
	part.Smooth(&b.callRate, float64(b.called)/elapsed, elapsed, lasting/2)
	phones := max(b.Tree.Phones(), b.mostPhones[0], b.mostPhones[1])
	if b.called = 0; share <= spamShare || b.callRate*callEvery <= float64(phones) {
		b.lasted = max(b.lasted-elapsed, 0)
	} else if b.lasted = min(b.lasted+elapsed, lasting); b.lasted == lasting {
		b.spamUntil = b.Now + 2*wire.FreshFor
	}
}

func (b *Broadcast) spammed() bool { return b.Now < b.spamUntil }

// Spams reports whether a link brings a flood that is certainly spam.
func (b *Broadcast) Spams(s link.Slot) bool { return b.spammed() && b.slots[s].flooding }

// ReviewFloods works out which links bring a flood.
func (b *Broadcast) ReviewFloods(elapsed float64) {
	// The memory is of some hundreds of messages, so that no honest burst on a slow radio looks like a flood. Under spam it is
	// short, since all that comes before the marking begins has to go round ahead of any later SOS.
	long, short := max(0.3, b.Queue.Airtime(512<<10).Seconds()), max(0.3, b.Queue.Airtime(64<<10).Seconds())
	memory, threshold, total, lately := long, floodShare, 0.0, 0.0
	if b.spammed() {
		memory, threshold = short, spamShare
	}
	rate := b.Queue.Rate()
	if rate < b.flow.TypicalRate()/2 { // what swamps a slow phone is no flood
		if mark.On("flood-by-typical-radio") {
			rate = b.flow.TypicalRate()
		}
	}
	for s := range b.Up().All() {
		l := &b.slots[s]
		part.Smooth(&l.sosShare, float64(l.sosBytes)/rate/elapsed, elapsed, memory)
		if part.Smooth(&l.sosLately, float64(l.sosBytes)/rate/elapsed, elapsed, short); b.spammed() {
			l.sosShare = l.sosLately
		}
		total, lately, l.sosBytes = total+l.sosShare, lately+l.sosLately, 0
	}
	part.Smooth(&b.markedShare, float64(b.markedBytes)/rate/elapsed, elapsed, memory)
	b.reviewLasting(elapsed, lately+b.markedShare)
	b.markedBytes, b.manyCalls = 0, b.spammed() || lately+b.markedShare > floodingShare
	b.flooded = total+b.markedShare > ebbShare || b.spammed() && b.flooded && b.markedShare > trickleShare
	if b.spammed() {
		total += b.markedShare
	}
	for s := range b.Up().All() {
		l := &b.slots[s]
		l.flooding = l.sosShare > floodingShare && (total > threshold || l.flooding && total > ebbShare)
	}
	if b.Now >= b.callersUntil {
		b.callers = nil
	}
	if period := b.Now / (2 * wire.FreshFor); period != b.period {
		b.period, b.mostPhones = period, [2]scale.Phones{0, b.mostPhones[0]}
	}
	b.mostPhones[0] = max(b.mostPhones[0], b.Tree.Phones())
	b.vouch()
}

// vouch announces again, under spam, the fresh SOS that the node holds unmarked. A link that relays the start of a flood is
// blamed with it for a while, and the honest SOS that it brings meanwhile would otherwise stay behind the flood for good.
func (b *Broadcast) vouch() {
	const spacing, restPerAirtime = 3 * time.Second, 50
	if !b.flooded || !b.spammed() || b.Now < b.vouchAt {
		return
	}
	bytes := 0
	for i := range b.calls.Len() {
		key := b.calls.At(i).key()
		if stamp := b.births.find(b.Now, key); b.fresh(stamp.Born) {
			b.announceStamped(key, stamp, b.Up())
			bytes += part.KeyBytes * b.Up().Len()
		}
	}
	b.vouchAt = b.Now + max(spacing, restPerAirtime*b.Queue.Airtime(bytes))
}

// unmark takes a neighbour's word that a message which the node has is no part of a flood. That counts as bringing it.
func (b *Broadcast) unmark(s link.Slot, key message.Key) {
	if !b.spammed() || key.Kind() != message.SOS || b.slots[s].flooding {
		return
	}
	stamp := b.births.find(b.Now, key)
	if !stamp.Flood {
		return
	}
	if m := b.holdings.Get(key); m != nil {
		b.slots[s].sosBytes += b.AirBytes(m) + announcingBytes
		b.births.unmark(key)
		b.shortlistSOS(m)
		stamp.Flood = false
		b.announceStamped(key, stamp, b.Up()&^link.Only(s))
	}
}
