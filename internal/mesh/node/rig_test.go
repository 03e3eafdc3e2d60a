package node_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/simdisk"
	"floodlight.example/floodlight/internal/mesh/catchup"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/radio"
)

const (
	step          = 2 * time.Millisecond
	wifi          = 20_000_000
	bluetooth     = 1_400_000
	anyRate       = 1 << 30
	puppetSeconds = 1_800_000_000
)

// otherMedia gives each rig's radio a phone's Bluetooth too, which no puppet uses unless it is told to.
var otherMedia = [radio.MaxMedia - 1]radio.Medium{{BitsPerSecond: 100_000}}

var errSync = errors.New("the sync failed")

// faultyDisk can be full, and can lose what a sync was to cover.
type faultyDisk struct {
	*simdisk.Disk
	full   bool
	spare  int // messages that it takes although it is full
	losses uint64
	tight  bool          // it notes no missed keys
	orders []message.Key // that stand
	spent  []message.Key
	reading

	lastLate message.Key
}

func (d *faultyDisk) Losses() uint64 { return d.losses + d.Disk.Losses() }

func (d *faultyDisk) Drops() uint64 { return d.losses }

func (d *faultyDisk) Miss(keys []message.Key) {
	if !d.tight {
		d.Disk.Miss(keys)
	}
}

func (d *faultyDisk) Orders(from inbox.Cursor) (keys, spent []message.Key, next inbox.Cursor) {
	if from == 0 {
		spent = slices.Clone(d.spent)
	}
	return d.orders[from:], spent, inbox.Cursor(len(d.orders))
}

func (d *faultyDisk) Append(m *message.Message) error {
	if d.full && d.spare == 0 {
		return inbox.ErrDiskFull
	}
	d.spare = max(d.spare-1, 0)
	return d.Disk.Append(m)
}

func (d *faultyDisk) AppendLate(m *message.Message) error {
	d.lastLate = m.Key
	return d.Append(m)
}

// trusting spares the tests the cost of signatures.
type trusting struct{ message.Direct }

func (trusting) Verify(*message.Message) bool { return true }

// rig is one real node, whose neighbours are puppets.
type rig struct {
	gathers bool
	routed  bool
	t       *testing.T
	node    *node.Node
	port    radio.Port     // in the place of the rig itself, from the next start
	ranker  catchup.Ranker // likewise
	library *simdisk.Library
	disk    faultyDisk
	now     time.Duration
	puppets []*puppet
	made    uint64
	groups  []int // the sizes of those whose signatures were checked together
	origin  ed25519.PublicKey
	beacon  wire.Beacon

	lastServed *puppet // with a frame
	// For the next puppets.
	mute   bool
	peer   radio.Addr
	params wire.Params
	medium radio.MediumID
	// One phone may be dialled, if the test answers.
	callable radio.Addr
	called   bool

	syncing, holdSync bool
	syncErr           error // the result of every sync that is not held
	saved             []*message.Message
	syncs             int
	failed            int
}

func newRig(t *testing.T, bitsPerSecond int) *rig {
	r := &rig{t: t, library: simdisk.NewLibrary(0)}
	r.disk.Disk = r.library.NewDisk()
	r.start(bitsPerSecond)
	return r
}

// crash starts the node again, alone, with what it had synced.
func (r *rig) crash() {
	for _, p := range r.puppets {
		p.closed = true
	}
	r.disk.Crash()
	r.syncing = false
	r.start(wifi)
}

func (r *rig) start(bitsPerSecond int) {
	signer := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	r.origin = ed25519.PublicKey(signer[ed25519.SeedSize:])
	r.disk.Serve(r.origin, 0)
	var err error
	r.node, err = node.New(r.now, node.Config{
		Gathers: r.gathers,
		Signer:  signer, Port: cmp.Or[radio.Port](r.port, r), Store: &r.disk, Host: r, Ranker: r.ranker,
		Limits:  radio.Limits{Addr: 100, MaxLinks: 7, FrameBytes: 4096, BeaconBytes: 32, BitsPerSecond: bitsPerSecond, Others: otherMedia, Routed: r.routed},
		Checker: trusting{}, Expect: r.expect, Entropy: rand.NewChaCha8([32]byte{byte(len(r.puppets)), byte(mark.Shift >> 32)}),
	})
	must(r.t, err)
}

func (r *rig) SetBeacon(raw []byte)      { r.beacon, _ = wire.ParseBeacon(raw) }
func (r *rig) SetFilter(radio.Filter)    {}
func (r *rig) Accept(radio.Link)         {}
func (r *rig) Handed(inbox.Batch, error) {}

func (r *rig) Dial(to radio.Addr) radio.Link {
	if r.callable == 0 || to != r.callable || r.called {
		return 0
	}
	r.called = true
	return radio.Link(len(r.puppets) + 1)
}

// answer makes a link of the node's dial.
func (r *rig) answer(flags wire.AdvertFlags, holds ...*message.Message) *puppet {
	defer func() { r.called = false }()
	return r.link(flags, holds...)
}

func (r *rig) Close(id radio.Link) {
	if id != 0 { // a dial, which nobody answers
		r.puppets[id-1].closed = true
	}
}

func (r *rig) Send(id radio.Link, frame []byte) {
	p := r.puppets[id-1]
	p.frames++
	r.lastServed = p
	if p.inRadio = append(p.inRadio, frame...); len(p.inRadio) > radio.QueueBytes {
		r.t.Fatalf("%d bytes are in the radio", len(p.inRadio))
	}
}

func (r *rig) expect(each func(func([]byte)), _ func(message.Key) bool) {
	size := 0
	each(func([]byte) { size++ })
	r.groups = append(r.groups, size)
}

func (r *rig) StartSync() {
	r.syncing = true
	r.syncs++
	r.disk.BeginSync()
}

func (r *rig) Saved(_ uint64, m *message.Message, err error) {
	if err != nil {
		r.failed++
	} else {
		r.saved = append(r.saved, m)
	}
}

func (r *rig) endSync(err error) {
	if r.syncing = false; err != nil {
		r.disk.Crash()
		r.disk.losses++
	} else {
		r.disk.EndSync()
	}
	r.node.Synced(r.now, err)
}

func (r *rig) run(period time.Duration) {
	for end := r.now + period; r.now < end; {
		if r.now += step; r.syncing && !r.holdSync {
			r.endSync(r.syncErr)
		}
		for _, p := range r.puppets {
			if !p.closed {
				p.act()
			}
		}
		for flushes := 0; r.node.Flush(r.now) <= r.now; flushes++ {
			if flushes == 10 {
				r.t.Fatalf("at %v the node keeps asking to be flushed at once", r.now)
			} else if r.node.Gathering() {
				r.node.Collecting(r.now)
			}
		}
	}
}

func (r *rig) status() node.Status { return r.node.Status(r.now) }

func (r *rig) send(kind message.Kind) error {
	return r.node.Send(r.now, node.SendRequest{Kind: kind, Body: []byte("own"), UnixSeconds: puppetSeconds})
}

func (r *rig) sendLarge(kind message.Kind, idempotencyKey string) error {
	body := make([]byte, message.MaxBodyBytes)
	return r.node.Send(r.now, node.SendRequest{Kind: kind, Body: body, IdempotencyKey: idempotencyKey, UnixSeconds: puppetSeconds})
}

func (r *rig) message(kind message.Kind, bodyBytes int) *message.Message {
	r.made++
	return storetest.Unsigned(r.made, kind, puppetSeconds+uint32(r.made/100), bodyBytes)
}

// puppet is a neighbour that keeps to the protocol, with no will of its own.
type puppet struct {
	acksNothing bool
	ages        map[message.Key]time.Duration // that each message came with
	unpacker    wire.Unpacker
	rig         *rig
	id          radio.Link

	flags            wire.AdvertFlags
	pressure, grants uint8
	leads            bool // it is the root, and so the node's parent
	reach, span      uint32
	bytesPerSecond   int           // that it takes
	withholds        bool          // what it is asked for
	deaf             bool          // to announcements
	mute             bool          // about what it keeps
	kept             []message.Key // as it was told
	silent           bool
	rests            bool   // it sends no heartbeats
	lateMs           uint16 // that it adds to its round trip
	disk             *simdisk.Disk
	log              *simdisk.Disk    // that it recalls from
	givenUp          []retention.Sent // as it was told
	run              uint32
	copies, frames   int
	heard            wire.Advert
	standing         wire.Standing
	gone             []message.Key // as it was told
	closed           bool
	amend            func(*wire.Advert)      // if set, each that it sends
	overhear         func(wire.Type, []byte) // if set, each record, before it acts on it

	health           link.Health
	session          reconcile.Session
	credit           float64
	inRadio, partial []byte
	out              []byte
}

// link adds a neighbour that holds some messages. With wire.Child among its flags it is on the tree.
func (r *rig) link(flags wire.AdvertFlags, holds ...*message.Message) *puppet {
	p := &puppet{rig: r, id: radio.Link(len(r.puppets) + 1), flags: flags, bytesPerSecond: anyRate, disk: r.library.NewDisk()}
	p.log, p.run = p.disk, 1
	for _, m := range holds {
		must(r.t, p.disk.Append(m))
	}
	r.puppets = append(r.puppets, p)
	if !r.called {
		r.node.Radio(r.now, &radio.Event{Kind: radio.Asked, Link: p.id, Peer: cmp.Or(r.peer, radio.Addr(p.id))})
	}
	r.node.Radio(r.now, &radio.Event{Kind: radio.Up, Link: p.id, Medium: r.medium})
	p.say(wire.TypeHello, wire.AppendHello(nil, wire.Hello{Params: r.params}))
	if p.mute = r.mute; !p.mute {
		p.tellKeys(wire.FlowKept, nil)
	}
	p.advertise()
	return p
}

func (p *puppet) leave() {
	p.closed = true
	p.rig.node.Radio(p.rig.now, &radio.Event{Kind: radio.Down, Link: p.id})
}

func (p *puppet) held() int { return p.disk.Below(message.EndKey).Count }

func (p *puppet) say(t wire.Type, payload []byte) { p.out = wire.AppendRecord(p.out, t, payload) }

func (p *puppet) tellKeys(kind wire.Flow, keys []message.Key) {
	p.say(wire.TypeFlow, wire.AppendKeys([]byte{byte(kind)}, keys))
}

func (p *puppet) push(m *message.Message) {
	must(p.rig.t, p.disk.Append(m))
	p.out = wire.AppendMessage(p.out, 0, m.Raw)
}

func (p *puppet) advertise() {
	clock := p.health.Clock(p.rig.now)
	clock.Echo -= p.lateMs
	if p.leads {
		p.heard.Label, p.heard.Beat = wire.Label{Rank: 9, Root: 1}, uint32(p.rig.now/time.Second)
	}
	advert := wire.Advert{
		Label: p.heard.Label, Beat: p.heard.Beat, Distance: 16, Reach: p.reach, Span: p.span, Size: 1, Exits: 1, Flags: p.flags, Credit: p.grants, Clock: clock, Side: wire.Side{Pressure: p.pressure},
	}
	if p.amend != nil {
		p.amend(&advert)
	}
	p.say(wire.TypeAdvert, wire.AppendAdvert(nil, &advert))
}

func (p *puppet) act() {
	r := p.rig
	if p.silent {
		return
	}
	p.credit = min(p.credit+float64(p.bytesPerSecond)*step.Seconds(), radio.QueueBytes)
	if taken := min(int(p.credit), len(p.inRadio)); taken > 0 {
		p.partial, p.inRadio, p.credit = append(p.partial, p.inRadio[:taken]...), p.inRadio[taken:], p.credit-float64(taken)
		r.node.Radio(r.now, &radio.Event{Kind: radio.Drained, Link: p.id, Bytes: taken})
	}
	for {
		t, payload, size, err := wire.Next(p.partial)
		if must(r.t, err); size == 0 {
			break
		}
		if p.overhear != nil {
			p.overhear(t, payload)
		}
		must(r.t, p.hear(t, payload))
		p.partial = p.partial[size:]
	}
	p.session.Ask(p.disk, func(message.Kind) bool { return true }, math.MaxInt, func(ask wire.Part) { p.say(wire.TypeAsk, wire.AppendAsk(nil, ask)) })
	if r.now%(500*time.Millisecond) == 0 && !p.rests {
		p.advertise()
	}
	if len(p.out) > 0 {
		r.node.Radio(r.now, &radio.Event{Kind: radio.Received, Link: p.id, Frame: p.out})
		p.out = p.out[:0]
	}
}

func (p *puppet) hear(t wire.Type, payload []byte) (err error) {
	var keys []message.Key
	switch t {
	case wire.TypeAdvert:
		p.heard, err = wire.ParseAdvert(payload)
		p.health.Observe(p.rig.now, p.heard.Clock, new(link.Trips))
	case wire.TypeMessage:
		age, raw, _ := p.unpacker.Parse(payload, nil)
		m, err := message.Parse(raw)
		must(p.rig.t, err)
		if p.copies++; p.ages == nil {
			p.ages = map[message.Key]time.Duration{}
		}
		p.ages[m.Key] = age
		return p.disk.Append(m)
	case wire.TypeFlow:
		switch kind := wire.Flow(payload[0]); {
		case kind == wire.FlowProbe && !p.acksNothing:
			p.say(wire.TypeFlow, []byte{byte(wire.FlowAck)})
		case kind == wire.FlowKeep && !p.mute:
			keys, err = wire.ParseKeys(payload[1:], nil)
			p.tellKeys(wire.FlowKept, slices.DeleteFunc(keys, func(key message.Key) bool { return !p.disk.Holds(key) }))
		case kind == wire.FlowInquiry && !p.mute:
			var asked wire.Inquiry
			asked, err = wire.ParseInquiry(payload[1:])
			p.tellKeys(wire.FlowKept, slices.DeleteFunc(asked.Keys, func(key message.Key) bool { return !p.disk.Holds(key) }))
		case kind == wire.FlowRecall && !p.mute:
			q, err := wire.ParseRecall(payload)
			if p.givenUp = append(p.givenUp, q.GivenUp...); q.Deep {
				q.GivenUp = p.givenUp
			}
			p.log.BeginSync() // as a node would have by now
			p.log.EndSync()
			p.say(wire.TypeFlow, wire.AppendArrivals(nil, reconcile.Recall(p.log, p.run, q)))
			return err
		case kind == wire.FlowKept:
			keys, err = wire.ParseKeys(payload[1:], nil)
			p.kept = append(p.kept, keys...)
		}
	case wire.TypeAsk:
		ask, err := wire.ParseAsk(payload)
		answer, seeks := reconcile.Answer(p.disk, ask), ask.Had && !p.mute
		if seeks {
			answer = reconcile.Answer(p.disk.Had(), ask)
		}
		if gone := slices.DeleteFunc(slices.Clone(answer.Keys), p.disk.Holds); len(gone) > 0 && !seeks {
			p.say(wire.TypeGone, wire.AppendGone(nil, wire.Gone{Listed: true, Keys: gone}))
		}
		answer.Keys = slices.DeleteFunc(answer.Keys, func(key message.Key) bool { return !p.disk.Holds(key) })
		p.say(wire.TypeAnswer, wire.AppendAnswer(nil, answer))
		return err
	case wire.TypeAnswer:
		answer, err := wire.ParseAnswer(payload)
		p.want(answer.Keys)
		return errors.Join(err, p.session.Answered(p.disk, answer))
	case wire.TypeHaveFresh, wire.TypeHaveOld:
		if keys, err = wire.ParseKeys(payload, nil); !p.deaf {
			p.want(keys)
		}
	case wire.TypeWant:
		keys, err = wire.ParseKeys(payload, nil)
		var gone wire.Gone
		for _, key := range keys {
			if m := p.disk.Get(key); m == nil {
				gone.Keys = append(gone.Keys, key)
			} else if !p.withholds {
				p.out = wire.AppendMessage(p.out, wire.MaxAge, m.Raw)
			}
		}
		if len(gone.Keys) > 0 {
			p.say(wire.TypeGone, wire.AppendGone(nil, gone))
		}
	case wire.TypeGone:
		gone, err := wire.ParseGone(payload, nil)
		p.gone = append(p.gone, gone.Keys...)
		return err
	case wire.TypeStanding:
		p.standing, err = wire.ParseStanding(payload)
	}
	return err
}

func (p *puppet) want(offered []message.Key) {
	var keys []message.Key
	for _, key := range offered {
		if !p.disk.Has(key) {
			keys = append(keys, key)
		}
	}
	if len(keys) > 0 {
		p.say(wire.TypeWant, wire.AppendKeys(nil, keys))
	}
}

func (r *rig) messages(count int) (all []*message.Message) {
	for i := range count {
		all = append(all, r.message(message.Kind(i%2), 50))
	}
	return all
}
