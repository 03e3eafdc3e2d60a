package hostile_test

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/simdisk"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

var victimLimits = radio.Limits{Addr: 100, MaxLinks: 4, FrameBytes: 1024, BeaconBytes: 32, BitsPerSecond: 20e6}

type victimLink struct {
	id       radio.Link
	peer     radio.Addr
	up       bool
	queued   int
	partial  []byte
	unpacker wire.Unpacker
}

// victim is one real node, with a radio that checks all that it does and a script for everything that it hears.
type victim struct {
	t        *testing.T
	node     *node.Node
	disk     *simdisk.Disk
	now, due time.Duration
	links    []*victimLink
	lastLink radio.Link
	syncing  bool
}

func signer(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func newVictim(t *testing.T) *victim {
	v := &victim{t: t, disk: simdisk.NewLibrary(0).NewDisk()}
	var err error
	v.node, err = node.New(0, node.Config{
		Signer: signer(1), Port: v, Limits: victimLimits, Store: v.disk, Host: v,
		Checker: message.Direct{}, Entropy: rand.NewChaCha8([32]byte{}),
	})
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func (v *victim) StartSync()                            { v.syncing = true }
func (v *victim) Saved(uint64, *message.Message, error) {}
func (v *victim) Handed(inbox.Batch, error)             {}
func (v *victim) SetFilter(radio.Filter)                {}

func (v *victim) SetBeacon(beacon []byte) {
	if len(beacon) > victimLimits.BeaconBytes {
		v.t.Fatalf("a beacon of %d bytes", len(beacon))
	}
}

func (v *victim) Dial(peer radio.Addr) radio.Link {
	v.lastLink++
	v.links = append(v.links, &victimLink{id: v.lastLink, peer: peer})
	v.checkSlots()
	return v.lastLink
}

func (v *victim) Accept(radio.Link) { v.checkSlots() }

func (v *victim) checkSlots() {
	last := len(v.links) - 1
	if last >= victimLimits.MaxLinks || slices.ContainsFunc(v.links[:last], func(l *victimLink) bool { return l.peer == v.links[last].peer }) {
		v.t.Fatalf("slot %d, to phone %d, is past the cap or a second one", last+1, v.links[last].peer)
	}
}

func (v *victim) Close(id radio.Link) {
	v.links = slices.DeleteFunc(v.links, func(l *victimLink) bool { return l.id == id })
}

// Send checks the radio's limits, and that nothing forged is relayed.
func (v *victim) Send(id radio.Link, frame []byte) {
	at := slices.IndexFunc(v.links, func(l *victimLink) bool { return l.id == id })
	if at < 0 {
		return
	}
	l := v.links[at]
	if l.queued += len(frame); len(frame) > victimLimits.FrameBytes || l.queued > radio.QueueBytes {
		v.t.Fatalf("a frame of %d bytes makes a queue of %d", len(frame), l.queued)
	}
	for l.partial = append(l.partial, frame...); ; {
		t, payload, size, err := wire.Next(l.partial)
		if err != nil {
			v.t.Fatalf("the node sent a malformed record: %x", l.partial)
		}
		if size == 0 {
			return
		}
		if t == wire.TypeMessage {
			_, raw, _ := l.unpacker.Parse(payload, nil)
			v.mustBeSigned(raw)
		}
		if _, err := wire.ParseAdvert(payload); t == wire.TypeAdvert && err != nil {
			v.t.Fatalf("the node sent an advert for which its neighbours would ban it: %x", payload)
		}
		l.partial = l.partial[size:]
	}
}

func (v *victim) mustBeSigned(raw []byte) {
	if m, err := message.Parse(raw); err != nil || !m.Verify() {
		v.t.Fatalf("the node took a forged message: %x", raw)
	}
}

func (v *victim) tell(event radio.Event) {
	v.node.Radio(v.now, &event)
	v.flush()
}

func (v *victim) flush() {
	if v.due = v.node.Flush(v.now); v.syncing {
		v.syncing = false
		v.node.Synced(v.now, nil)
		v.due = v.node.Flush(v.now)
	}
}

func (v *victim) wait(period time.Duration) {
	end := v.now + period
	for steps := 0; v.due <= end; steps++ {
		if steps > 10_000 {
			v.t.Fatalf("the node is still asking to be flushed at %v", v.due)
		}
		v.now = max(v.now, v.due)
		v.flush()
	}
	v.now = end
}

// The steps of a script. Each is a byte, with a choice of link or phone in its top bits, then a length and that many bytes.
const (
	stepCall = iota
	stepUp
	stepDown
	stepDrain
	stepWait
	stepBeacon
	stepFrame
	stepRecord // the first byte is its type
	stepSigned // a body, which comes properly signed
	steps
)

func step(kind, choice byte, data ...byte) []byte {
	return append([]byte{choice<<4 | kind, byte(len(data))}, data...)
}

func (v *victim) play(script []byte) {
	for len(script) >= 2 {
		size := min(int(script[1]), len(script)-2)
		v.step(script[0]&15%steps, int(script[0]>>4), script[2:2+size])
		script = script[2+size:]
	}
}

func (v *victim) step(kind byte, choice int, data []byte) {
	peer := victimLimits.Addr + radio.Addr(choice) - 8
	switch {
	case kind == stepCall:
		v.lastLink++
		v.links = append(v.links, &victimLink{id: v.lastLink, peer: peer})
		v.tell(radio.Event{Kind: radio.Asked, Link: v.lastLink, Peer: peer})
	case kind == stepWait:
		v.wait(time.Millisecond << min(choice, 14))
	case kind == stepBeacon:
		v.tell(radio.Event{Kind: radio.Scanned, Sightings: []radio.Sighting{{Peer: peer, SignalDBm: -70, Beacon: data}}})
	case len(v.links) > 0:
		v.stepOn(v.links[choice%len(v.links)], kind, data)
	}
}

func (v *victim) stepOn(l *victimLink, kind byte, data []byte) {
	receive := func(frame []byte) { v.tell(radio.Event{Kind: radio.Received, Link: l.id, Frame: frame}) }
	switch {
	case kind == stepDown:
		v.Close(l.id)
		v.tell(radio.Event{Kind: radio.Down, Link: l.id})
	case !l.up:
		l.up = true
		v.tell(radio.Event{Kind: radio.Up, Link: l.id})
		if kind == stepUp {
			receive(wire.AppendRecord(nil, wire.TypeHello, wire.AppendHello(nil, wire.Hello{})))
		}
	case kind == stepDrain:
		drained := l.queued
		l.queued = 0
		v.tell(radio.Event{Kind: radio.Drained, Link: l.id, Bytes: drained})
	case kind == stepFrame:
		receive(data)
	case len(data) == 0:
	case kind == stepRecord:
		receive(wire.AppendRecord(nil, wire.Type(data[0]&15), data[1:]))
	case kind == stepSigned:
		m, err := message.Sign(signer(2), message.Draft{Kind: message.Kind(data[0] & 1), Body: data, UnixSeconds: int64(data[0]) << 24})
		if err != nil {
			v.t.Fatal(err)
		}
		receive(wire.AppendMessage(nil, 0, m.Raw))
	}
}

func recordStep(choice byte, t wire.Type, payload []byte) []byte {
	return step(stepRecord, choice, append([]byte{byte(t)}, payload...)...)
}

func FuzzNode(f *testing.F) {
	m, err := message.Sign(signer(3), message.Draft{Kind: message.SOS, Body: []byte("help")})
	if err != nil {
		f.Fatal(err)
	}
	const most = wire.MaxMeasure
	label := wire.Label{Rank: 255, Root: 1<<32 - 1}
	beacon := (&wire.Beacon{Root: label.Root, Room: wire.SeveralSlots, Flags: wire.Settled, Piece: 255}).Encode()
	keys := wire.AppendKeys(nil, []message.Key{m.Key})
	linked := slices.Concat(step(stepCall, 1), step(stepUp, 0), step(stepCall, 2), step(stepUp, 1), step(stepSigned, 0, 1, 2, 3))
	for _, middle := range [][]byte{
		step(stepFrame, 0, wire.AppendMessage(nil, 0, m.Raw)...),
		step(stepFrame, 0, wire.AppendMessage(nil, wire.MaxAge, append(slices.Clone(m.Raw), 0))...),
		slices.Concat(step(stepBeacon, 5, beacon[:]...), step(stepWait, 12), step(stepBeacon, 5, beacon[:]...), step(stepUp, 2)),
		slices.Concat(recordStep(0, wire.TypeHaveFresh, keys), recordStep(1, wire.TypeHaveOld, keys), recordStep(1, wire.TypeWant, keys)),
		recordStep(0, wire.TypePulse, []byte{0}),
		recordStep(0, wire.TypeProof, make([]byte, ed25519.SignatureSize)),
		slices.Concat(
			recordStep(0, wire.TypeFlow, []byte{byte(wire.FlowProbe)}), recordStep(0, wire.TypeFlow, []byte{byte(wire.FlowRate), 255}),
			recordStep(0, wire.TypeFlow, []byte{byte(wire.FlowAges), 255}), recordStep(0, wire.TypeHaveFresh, keys),
			recordStep(1, wire.TypeFlow, []byte{byte(wire.FlowBack), 0}), recordStep(1, wire.TypeWant, keys), recordStep(1, wire.TypeFlow, []byte{byte(wire.FlowAck)})),
		slices.Concat(
			recordStep(0, wire.TypeHaveOld, keys), recordStep(0, wire.TypeGone, wire.AppendGone(nil, wire.Gone{Keys: []message.Key{m.Key}})),
			recordStep(1, wire.TypeGone, wire.AppendGone(nil, wire.Gone{Listed: true, Keys: []message.Key{m.Key}}))),
		recordStep(0, wire.TypeStanding, wire.AppendStanding(nil, wire.Standing{Flags: wire.Doubtful | wire.Declining, Queued: 1 << 20})),
		slices.Concat(
			recordStep(0, wire.TypeStanding, wire.AppendStanding(nil, wire.Standing{Flags: wire.Short, Hidden: [2]uint64{1, 1 << 33}})), step(stepWait, 10),
			recordStep(1, wire.TypeFlow, wire.AppendCall(nil, wire.Call{Number: 1, Room: true, News: true, Sample: []message.Key{m.Key}})),
			recordStep(0, wire.TypeFlow, wire.AppendEcho(nil, wire.Echo{Number: 1, Sources: []wire.Source{{Room: true, Way: []byte{200}}}})),
			recordStep(1, wire.TypeFlow, wire.AppendPiped(nil, wire.Piped{Type: wire.TypeWant, Ahead: []byte{200}, Behind: []byte{0}, Body: keys}))),
		slices.Concat(recordStep(0, wire.TypeAside, []byte{1}), step(stepSigned, 0, 0, 4)),
		recordStep(0, wire.TypeAsk, wire.AppendAsk(nil, wire.Part{Range: wire.Range{Hi: message.EndKey}})),
		recordStep(0, wire.TypeAnswer, wire.AppendAnswer(nil, wire.Answer{Keys: []message.Key{m.Key}})),
		slices.Concat(
			recordStep(0, wire.TypeAdvert, wire.AppendAdvert(nil, &wire.Advert{Label: label, Beat: 1<<32 - 1, Distance: most, Toll: most, Total: most})),
			recordStep(1, wire.TypeAdvert, wire.AppendAdvert(nil, &wire.Advert{Label: label, Size: most, Height: most, Flags: wire.Child, Side: wire.Side{Pressure: 255, Hubs: 1<<32 - 1}}))),
	} {
		f.Add(slices.Concat(linked, middle, step(stepWait, 10), step(stepDrain, 0), step(stepWait, 14)))
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		v := newVictim(t)
		v.play(script)
		for _, key := range v.disk.KeysBelow(message.EndKey, len(script), nil) {
			v.mustBeSigned(v.disk.Get(key).Raw)
		}
	})
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Neighbours that take nothing send 60 MB of well-formed records, and call again whenever they are cut off.
func TestANodeUnderAttackStaysSmall(t *testing.T) {
	const mostBytes = 24 << 20
	v, random := newVictim(t), rand.New(rand.NewPCG(1, 1))
	before := liveBytes()
	keys := make([]message.Key, wire.MaxKeys)
	for round := range 26_000 {
		choice := round % victimLimits.MaxLinks
		if len(v.links) < victimLimits.MaxLinks {
			v.lastLink++
			v.links = append(v.links, &victimLink{id: v.lastLink, peer: radio.Addr(1000 + round)})
			v.tell(radio.Event{Kind: radio.Asked, Link: v.lastLink, Peer: radio.Addr(1000 + round)})
			v.step(stepUp, max(len(v.links)-1, 0), nil)
		}
		for i := range keys {
			keys[i] = message.NewKey(message.Kind(i%2), 1, random.Uint64())
		}
		beacon := (&wire.Beacon{Root: random.Uint32()}).Encode()
		v.tell(radio.Event{Kind: radio.Scanned, Sightings: []radio.Sighting{{Peer: radio.Addr(random.Uint64()), Beacon: beacon[:]}}})
		kind := [...]wire.Type{wire.TypeHaveFresh, wire.TypeHaveOld, wire.TypeWant}[random.IntN(3)]
		v.step(stepRecord, choice, append([]byte{byte(kind)}, wire.AppendKeys(nil, keys)...))
		if v.wait(time.Millisecond); round%2000 == 1999 {
			if grown := liveBytes() - before; grown > mostBytes {
				t.Fatalf("after %d records the node holds %d bytes more", round+1, grown)
			}
		}
	}
}
