// Package membership decides which phones a node links to: HyParView, fitted to a radio.
//
// The active view is the node's slots. The passive view is filled from scans, since only nearby phones can be
// dialled. Each phone in range has a value and each link a worth, on one scale (score.go). The node dials, or makes
// room for a caller, when the value beats the worth of what it must give up by a margin, which grows with the dials
// that it has lately made (plan.go). The numbers are in tuning.go.
package membership

import (
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// Node is what membership needs from the rest of the node.
type Node interface {
	// Linked and Unlinked report that a slot's link has come up, or has ended for any reason.
	Linked(now time.Duration, s link.Slot, id radio.Link)
	Unlinked(now time.Duration, s link.Slot)
	// Reconciled reports whether each end of a link has all that the other had when they linked.
	Reconciled(s link.Slot) bool
	// Awaited reports whether the node could not be current if it had to do without the rest of a link's catch-up.
	Awaited(s link.Slot) bool
	// Fellow reports whether both ends of a link are catching up, and need other links for that.
	Fellow(s link.Slot) bool
	// Slow reports whether the radio is very slow.
	Slow() bool
	// MayBeNarrow reports whether a link's path is a slow line, or is being measured as one.
	MayBeNarrow(s link.Slot) bool
	// Piping reports whether a link is in use by a phone that fetches through the node.
	Piping(s link.Slot) bool
	// Anchor reports whether a link must stay, so that those which take turns can fetch through the node.
	Anchor(s link.Slot) bool
	// AliveSince reports whether the neighbour has answered a frame that was sent after some time, and if not sees to it that
	// a live one soon does. A frame that comes in proves less, since it may have been on its way for seconds.
	AliveSince(s link.Slot, at time.Duration) bool
	// BridgeTrip is the least round trip of a hub's bridge, or else zero.
	BridgeTrip(s link.Slot) time.Duration
	// Latest lists the keys of the node's latest messages of one kind.
	Latest(kind message.Kind, most int) []message.Key
}

// Config is what the views are made of.
type Config struct {
	Media       [radio.MaxMedia - 1]radio.Medium // beside the first
	Port        radio.Port
	Addr        radio.Addr // its own
	Slots       int
	BeaconBytes int                // that the radio allows
	Key         ed25519.PrivateKey // proven on each link
	Tree        *tree.Tree
	Node        Node
	Rand        *rand.Rand
	Reasons     *reason.Counts
}

// slot is a dial, and then its link.
type slot struct {
	link     radio.Link
	addr     radio.Addr
	since    time.Duration // of the dial, and then of the link
	took     time.Duration // the dial, if it was the node's own
	trip     time.Duration // that is expected, until the link is timed
	outgoing bool
	probe    bool    // the dial is to a walled phone
	spans    bool    // a gap, so its ends may be awaiting the message from strangers
	value    float64 // that it was dialled for
	brought  float64 // new messages lately, less those that it offered and did not serve
	level    level   // where the two ends will stand once they have reconciled
	identity

	ties, toldTies wire.Ties // the neighbour's, and the node's as it last told them
}

type ban struct {
	addr  radio.Addr
	until time.Duration
}

// Closed is a link that has ended.
type Closed struct {
	Peer radio.Addr
	Why  reason.Reason
	At   time.Duration
}

// Views is one node's active and passive views.
type Views struct {
	taken, up link.Set
	far       link.Set // of those that are up
	slots     []slot
	news      news

	passive []peer
	bans    []ban
	closed  []Closed
	left    [2]leftLabel
	survey
	announcer

	place      tree.Place    // as of the last plan
	spent      float64       // of the dial budget
	dialTime   time.Duration // what a dial usually takes
	spentAt    time.Duration // when it last dialled, or evicted
	welcomedAt time.Duration
	yieldUntil time.Duration // see yields
	planAt     time.Duration // see Due
	hubUntil   time.Duration
	dueUntil   time.Duration // the latest of any phone's
	restless   float64       // links that have broken lately

	dials uint64

	self link.ID
	cfg  Config
}

// New returns empty views.
func New(now time.Duration, cfg Config) *Views {
	v := &Views{slots: make([]slot, cfg.Slots), planAt: link.Never, dialTime: 2 * time.Second, self: IDOf(cfg.Key), cfg: cfg}
	v.scannedAt, v.spentAt = now, now
	v.news = news{count: 1, born: -freshFor, savedAt: -freshFor}
	*v.news.newest() = wire.Mark(cfg.Rand.Uint32()) // so that nobody is level with it
	return v
}

// Up is the slots whose links are up.
func (v *Views) Up() link.Set { return v.up }

// Peer is the address at which a slot's phone was reached, and when its link came up.
func (v *Views) Peer(s link.Slot) (radio.Addr, time.Duration) {
	return v.slots[s].addr, v.slots[s].since
}

// DialTook is how long the node's own dial of a link took, or zero if the neighbour called.
func (v *Views) DialTook(s link.Slot) time.Duration { return v.slots[s].took }

// Dials counts the node's own dials.
func (v *Views) Dials() uint64 { return v.dials }

// Closed lists the last few links to end, oldest first.
func (v *Views) Closed() []Closed { return slices.Clone(v.closed) }

// Slot finds the slot of a dial or link, or None.
func (v *Views) Slot(id radio.Link) link.Slot {
	for s := range v.slots {
		if v.slots[s].link == id {
			return link.Slot(s)
		}
	}
	return link.None
}

// slotOf finds the slot that the node has with a phone, under this address or another, or None.
func (v *Views) slotOf(addr radio.Addr, id link.ID) link.Slot {
	for s := range v.taken.All() {
		if v.slots[s].addr == addr || id != 0 && v.slots[s].id == id {
			return s
		}
	}
	return link.None
}

func (v *Views) free() int { return len(v.slots) - v.taken.Len() }

// dialling is the slots of the node's own dials that are under way.
func (v *Views) dialling() link.Set {
	return (v.taken &^ v.up).Where(func(s link.Slot) bool { return v.slots[s].outgoing })
}

func (v *Views) take(now time.Duration, id radio.Link, p *peer, value float64) *slot {
	s := v.Slot(0)
	v.slots[s] = slot{link: id, addr: p.addr, since: now, value: value, spans: p.belied, identity: identity{id: p.ID, radio: p.Radio}}
	v.slots[s].trip = cmp.Or(p.trip, v.cfg.Tree.RoundTrip())
	v.taken.Put(s, true)
	v.noteHunt(now, p)
	return &v.slots[s]
}

// Asked answers a dial. Its beacon is the caller's, or nil if the radio knows each phone by one address.
func (v *Views) Asked(now time.Duration, dial *radio.Event) {
	v.locate(now)
	id, addr, beacon := dial.Link, dial.Peer, dial.Beacon
	b, _ := wire.ParseBeacon(beacon) // without one, the id stays zero
	p := v.entry(now, addr, b.ID)
	if p.calls = justNow; beacon != nil {
		p.Radio = b.Radio
	}
	v.believeCaller(now, p)
	if v.banned(now, addr) || beacon != nil && v.haunts(p) || !v.soleLink(now, p, dial.Unreached) || v.free() == 0 && !v.makeRoom(now, p) {
		v.cfg.Port.Close(id)
		return
	}
	v.take(now, id, p, v.callerValue(now, p, v.Hub(now)))
	v.cfg.Port.Accept(id)
}

// soleLink keeps a pair to one link, and reports whether a caller's dial may be that one.
func (v *Views) soleLink(now time.Duration, caller *peer, unreached bool) bool {
	s := v.slotOf(caller.addr, caller.ID)
	if s == link.None {
		return true
	}
	// When two dials cross, the lower id keeps its own, unless that has not got through, and may never do.
	// Otherwise the caller no longer knows of its slot here, which is a ghost. But anyone can copy a beacon,
	// so a ghost under another address must be left to go silent.
	// And a link that is younger than a dial is no ghost: the caller began before it was up, and has since taken it.
	replace := v.slots[s].addr == caller.addr && now >= v.slots[s].since+v.slots[s].took
	if v.dialling().Has(s) {
		replace = unreached || v.slots[s].id < v.self || v.givesWay(caller)
	}
	if replace {
		v.Close(now, s, reason.CloseDuplicate)
	}
	return replace
}

// Established takes the news that a slot's dial has become a link.
func (v *Views) Established(now time.Duration, s link.Slot) {
	if v.up.Has(s) {
		return
	}
	sl := &v.slots[s]
	if sl.outgoing {
		sl.took = now - sl.since
		v.dialTime += (sl.took - v.dialTime) / 4
	}
	sl.since = now
	v.up.Put(s, true)
	if v.deafAt == 0 {
		v.deafAt = now + deafAfter
	}
	if p := v.peerOf(s); p != nil {
		if sl.outgoing {
			p.noteDial(now, false)
		}
		sl.level, p.dueUntil = level{p.Mark, v.news.count}, 0
		p.gaveWay, p.tryAt = false, now+tryEvery
		v.met(now, p)
	}
	v.cfg.Node.Linked(now, s, sl.link)
	if p := v.peerOf(s); p != nil {
		v.cfg.Tree.SetSignal(s, p.signal)
	}
}

// Close ends a slot's dial or link.
func (v *Views) Close(now time.Duration, s link.Slot, why reason.Reason) {
	v.cfg.Port.Close(v.slots[s].link)
	v.release(now, s, why)
}

// Broken closes a link that has gone silent.
func (v *Views) Broken(now time.Duration, s link.Slot) {
	v.restless++
	v.Close(now, s, reason.CloseSilent)
	v.Wake()
}

// Ban closes the link of a neighbour that has broken the protocol, and leaves it alone for a while.
func (v *Views) Ban(now time.Duration, s link.Slot) {
	v.bans = append(v.bans[max(len(v.bans)+1-maxBans, 0):], ban{v.slots[s].addr, now + banFor})
	v.Close(now, s, reason.CloseViolation)
}

func (v *Views) banned(now time.Duration, addr radio.Addr) bool {
	return slices.ContainsFunc(v.bans, func(b ban) bool { return b.addr == addr && now < b.until })
}

// Ended takes the radio's word that a slot's dial has failed, or its link has ended.
func (v *Views) Ended(now time.Duration, s link.Slot, unreached bool) {
	if p := v.peerOf(s); p != nil && v.dialling().Has(s) {
		p.noteDial(now, unreached)
	}
	if v.place.Silent.Has(s) {
		v.restless++
	}
	v.release(now, s, reason.CloseRadio)
	v.Plan(now)
}

func (v *Views) release(now time.Duration, s link.Slot, why reason.Reason) {
	v.cfg.Reasons[why]++
	wasUp, addr := v.up.Has(s), v.slots[s].addr
	if p := v.peerOf(s); p != nil && wasUp {
		v.parted(now, s, p, why)
	} else if p != nil && v.slots[s].outgoing && why == reason.CloseRadio {
		v.failed(now, s, p)
	}
	v.slots[s] = slot{}
	v.taken.Put(s, false)
	v.up.Put(s, false)
	v.far.Put(s, false)
	if wasUp {
		v.closed = append(v.closed[max(len(v.closed)+1-maxClosed, 0):], Closed{addr, why, now})
		v.cfg.Node.Unlinked(now, s)
	}
}

// Hub reports whether more pieces hang on the node than it has slots, so that they take turns.
func (v *Views) Hub(now time.Duration) bool { return now < v.hubUntil }

// Load fills in whether the node is a hub, and which hubs it waits for.
func (v *Views) Load(now time.Duration, load *tree.Load) {
	if load.Crowded, load.Hubs = v.Hub(now), v.hubs; load.Crowded {
		load.Hubs = load.Hubs.With(wire.Hub(v.self))
	}
}
