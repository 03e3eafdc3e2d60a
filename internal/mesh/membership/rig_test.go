package membership_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/membership"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/radio"
)

// The rig's node is ownDistance from the root of the piece home, once it has a parent.
const (
	home, abroad = 1000, 2000
	ownDistance  = 20 * tree.Hop
)

// rig is one node's views and tree. The test plays the radio and the neighbours.
type rig struct {
	t *testing.T
	*membership.Views
	tree    *tree.Tree
	now     time.Duration
	label   wire.Label
	reasons reason.Counts
	random  *rand.Rand
	slow    bool

	ends     []*end // by radio.Link, from 1
	stored   []message.Key
	lastAddr radio.Addr
	beacon   wire.Beacon
	beacons  int
	filter   radio.Filter
	filterAt []time.Duration
}

// end is a dial or a link.
type end struct {
	id                         radio.Link
	addr                       radio.Addr
	slot                       link.Slot
	advert                     wire.Advert
	heardAt, trip              time.Duration
	outgoing, up, closed, busy bool // busy: it has not reconciled
	mute, fellow, anchor       bool
}

// phone is a beacon in range.
type phone struct {
	addr radio.Addr
	wire.Beacon
	signalDBm float32
	named     bool
}

func keyOf(n uint64) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), n))
}

func newRig(t *testing.T, slots int, seed int64) *rig {
	r := &rig{t: t, label: wire.Label{Rank: 9, Root: home}, random: rand.New(rand.NewPCG(uint64(seed), 2+uint64(mark.Shift)))}
	key := keyOf(r.random.Uint64())
	r.tree = tree.New(0, membership.IDOf(key), slots, r.random)
	r.Views = membership.New(0, membership.Config{Port: port{r}, Addr: 1, Slots: slots, BeaconBytes: 32, Key: key, Tree: r.tree, Node: r, Rand: r.random, Reasons: &r.reasons})
	return r
}

// eachRig runs a test on nodes with this many slots.
func eachRig(t *testing.T, slots int, test func(r *rig)) {
	t.Helper()
	eachSeed(t, func(t *testing.T, seed int64) { test(newRig(t, slots, seed)) })
}

// fewRigs is for what goes by lot: of a thousand nodes, at most so many may do it.
func fewRigs(t *testing.T, most, slots int, what string, does func(r *rig) bool) {
	t.Helper()
	t.Parallel()
	draws.AtMost(t, most, 1000, func(t *testing.T, draw int64) error {
		if does(newRig(t, slots, draw+1)) {
			return errors.New(what)
		}
		return nil
	})
}

type port struct{ *rig }

func (p port) Accept(radio.Link)       {}
func (p port) Send(radio.Link, []byte) {}
func (p port) Close(id radio.Link)     { p.ends[id-1].closed = true }

func (p port) SetBeacon(raw []byte) {
	p.beacon, _ = wire.ParseBeacon(raw)
	p.beacons++
}

func (p port) SetFilter(f radio.Filter) { p.filter, p.filterAt = f, append(p.filterAt, p.now) }

func (p port) Dial(addr radio.Addr) radio.Link {
	e := p.newEnd(addr)
	e.outgoing = true
	return e.id
}

func (r *rig) newEnd(addr radio.Addr) *end {
	r.ends = append(r.ends, &end{id: radio.Link(len(r.ends) + 1), addr: addr})
	return r.ends[len(r.ends)-1]
}

func (r *rig) at(s link.Slot) *end {
	return r.ends[slices.IndexFunc(r.ends, func(e *end) bool { return r.Slot(e.id) == s })]
}

func (r *rig) Linked(now time.Duration, s link.Slot, _ radio.Link) { r.tree.Linked(now, s) }
func (r *rig) Unlinked(now time.Duration, s link.Slot)             { r.tree.Lost(now, s) }
func (r *rig) Anchor(s link.Slot) bool                             { return r.at(s).anchor }
func (r *rig) Awaited(link.Slot) bool                              { return false }
func (r *rig) Reconciled(s link.Slot) bool                         { return !r.at(s).busy }
func (r *rig) Fellow(s link.Slot) bool                             { return r.at(s).fellow }
func (r *rig) Slow() bool                                          { return r.slow }
func (r *rig) Piping(link.Slot) bool                               { return false }
func (r *rig) AliveSince(s link.Slot, at time.Duration) bool       { return r.at(s).heardAt > at }
func (r *rig) MayBeNarrow(link.Slot) bool                          { return false }
func (r *rig) BridgeTrip(s link.Slot) time.Duration                { return r.at(s).trip }
func (r *rig) Latest(message.Kind, int) []message.Key              { return r.stored }

// kin is a phone of the node's piece that has nothing special to offer.
func (r *rig) kin(room wire.Room) *phone {
	r.lastAddr++
	return &phone{100 + r.lastAddr, wire.Beacon{
		ID: link.ID(100 + r.lastAddr), Radio: uint8(r.lastAddr), Root: r.label.Root, Distance: 2 * ownDistance, Room: room, Flags: wire.Settled, Piece: 9,
	}, -80, false}
}

// foreigner is a lone phone of another piece, which hears no other.
func (r *rig) foreigner(room wire.Room) *phone {
	p := r.kin(room)
	p.Root, p.Piece, p.Rivals = abroad+uint32(p.addr), 1, 1
	return p
}

func several(count int, room wire.Room, each func(wire.Room) *phone) (phones []*phone) {
	for range count {
		phones = append(phones, each(room))
	}
	return phones
}

// What a neighbour says of its place.
var (
	asParent = wire.Advert{Distance: ownDistance - tree.Hop, Total: 400}
	asSpare  = wire.Advert{Distance: ownDistance, Toll: tree.Hop, Size: 1}
	asLeaf   = wire.Advert{Distance: ownDistance + tree.Hop, Size: 1, Flags: wire.Child} // on a bridge
	asLoop   = wire.Advert{Distance: ownDistance + tree.Hop, Size: 1, Flags: wire.Child, Exits: 77}
)

// call returns the end, which is closed if the node has refused it.
func (r *rig) call(p *phone) *end { return r.callWith(p.addr, nil) }

func (r *rig) callWith(addr radio.Addr, beacon []byte) *end {
	return r.ask(radio.Event{Peer: addr, Beacon: beacon})
}

func (r *rig) ask(dial radio.Event) *end {
	e := r.newEnd(dial.Peer)
	dial.Link = e.id
	r.Asked(r.now, &dial)
	return e
}

func (r *rig) connect(e *end, as wire.Advert) *end {
	r.t.Helper()
	if e.closed {
		r.t.Fatal("the dial has been closed")
	}
	e.slot, e.up, e.advert = r.Slot(e.id), true, as
	r.Established(r.now, e.slot)
	r.tree.Identify(e.slot, link.ID(e.addr))
	r.beat()
	return e
}

// neighbours has a phone call for each place, and lets the links settle.
func (r *rig) neighbours(places ...wire.Advert) (ends []*end) {
	for _, as := range places {
		ends = append(ends, r.connect(r.call(r.kin(wire.NoRoom)), as))
	}
	r.scans(3)
	return ends
}

func (r *rig) end(e *end) {
	e.closed = true
	r.Ended(r.now, r.Slot(e.id), false)
}

func (r *rig) beat() {
	for _, e := range r.ends {
		if a := e.advert; e.up && !e.closed && !e.mute {
			a.Label, a.Beat, e.heardAt = r.label, uint32(r.now/tree.Heartbeat)+1, r.now
			if a.Flags&wire.Child != 0 {
				a.Root = r.tree.Place(r.now).Beacon.Root
			}
			r.tree.Heard(r.now, e.slot, &a, 20*time.Millisecond)
		}
	}
}

// scans lets seconds pass, and shows the node these phones once in each.
func (r *rig) scans(seconds int, phones ...*phone) {
	r.t.Helper()
	for range seconds {
		r.now += time.Second
		r.tree.Tick(r.now)
		r.beat()
		var sightings []radio.Sighting
		for _, p := range phones {
			if raw := p.Fit(32); r.filter.Passes(raw) {
				sightings = append(sightings, radio.Sighting{Peer: p.addr, SignalDBm: p.signalDBm, Named: p.named, Beacon: raw})
			}
		}
		r.Scanned(r.now, sightings)
		r.Advertise(r.now)
		if err := r.Check(); err != nil {
			r.t.Fatal(err)
		}
	}
}

// dialling is the node's dials that are under way.
func (r *rig) dialling() (dials []*end) {
	for _, e := range r.ends {
		if e.outgoing && !e.up && !e.closed {
			dials = append(dials, e)
		}
	}
	return dials
}

// refusing is scans, where every dial fails within the second. It returns how many were made.
func (r *rig) refusing(seconds int, phones ...*phone) int {
	before := r.Dials()
	for range seconds {
		for _, e := range r.dialling() {
			r.end(e)
		}
		r.scans(1, phones...)
	}
	return int(r.Dials() - before)
}

// wantDial fails unless the one dial under way is to this phone, and some dial has had this reason.
func (r *rig) wantDial(to *phone, why reason.Reason) *end {
	r.t.Helper()
	dials := r.dialling()
	if len(dials) != 1 || dials[0].addr != to.addr || r.reasons[why] == 0 {
		r.t.Fatalf("want a %v to %d, and have %d dials under way, after %v", why, to.addr, len(dials), r.reasons.ByAct()["dial"])
	}
	return dials[0]
}

func (r *rig) want(holds bool, otherwise string) {
	r.t.Helper()
	if !holds {
		r.t.Errorf("at %v %s: %v %v", r.now, otherwise, r.reasons.ByAct()["dial"], r.reasons.ByAct()["close"])
	}
}

// get gives the node a new message, by a link or its own if that is nil, and returns its mark.
func (r *rig) get(from *end) wire.Mark {
	key, s := message.Key{Tag: r.random.Uint64()}, link.None
	if from != nil {
		s = from.slot
	}
	r.Got(r.now, s, key, r.now)
	return wire.MarkOf(key)
}

// naming has phones name a fresh message.
func naming(mark wire.Mark, phones ...*phone) []*phone {
	for _, p := range phones {
		p.Mark, p.Flags = mark, p.Flags|wire.Fresh
	}
	return phones
}
