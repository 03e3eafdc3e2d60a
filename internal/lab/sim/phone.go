package sim

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/prefetch"
	"floodlight.example/floodlight/internal/lab/simdisk"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/radio"
)

// The simulator's own signals.
const (
	kindBoot   = air.FirstHostKind + iota
	kindFault  // Seq is the row of the scenario's faults
	kindSend   // Seq is the row of the scenario's sends
	kindSynced // Seq is the boot that began the sync
	kindWake
	kindStall  // one begins or ends
	kindPacket // Frame is what the modem has heard
)

// Senders of those signals, which put them in order at one instant: the scenario comes before the
// radio, and timers after it.
const (
	fromStalls = -4
	fromBoot   = -3
	fromFaults = -2
	fromSends  = -1
	fromModem  = math.MaxInt32 - 2
	fromDisk   = math.MaxInt32 - 1
	fromTimer  = math.MaxInt32
)

// leastSleep keeps a node that asks to be flushed again at once from stopping time.
const leastSleep = time.Microsecond

// presence is the part of a phone that every signal touches.
type presence struct {
	worker *worker
	node   Node // nil while crashed
	now    time.Duration
	// clockShift turns the run's time into the node's, so that no two nodes have a clock in common.
	clockShift time.Duration
	wakeAt     time.Duration // when the node wants its next Flush
	armedAt    time.Duration // the earliest wake signal on its way
	number     int32
	stirred    bool // the node needs a Flush
	unchecked  bool // see check
	paused     bool
	stalled    bool
	syncEnded  bool // while it was paused or stalled
	taking     bool // the application has a call to the inbox under way
}

// phone is a node with its radio, disk and application.
type phone struct {
	presence
	radio     air.Phone
	disk      simdisk.Disk
	app       application
	footprint prefetch.Footprint // of the node

	station *station // nil unless it is a gateway

	world    *world
	entropy  entropy
	boots    uint32
	identity int // which of the phone's keys is on its disk
	wipes    int
	backup   *backup
	waiting  []func()      // calls to the node that fell in a stall
	counters node.Counters // of earlier boots

	idleWakeUps int64         // instants of the scenario's Idle time at which the node was called
	wokeAt      time.Duration // the last of them
}

// entropy is a seeded io.Reader. It is a good deal smaller than rand.ChaCha8.
type entropy struct{ source rand.PCG }

// Separate streams of chance, beside the radio's.
const (
	streamNode = iota + 1
	streamKey
	streamStall
	streamGateway
)

func newEntropy(seed int64, stream, number, version int) entropy {
	var key [32]byte
	for i, word := range [...]int64{seed, int64(stream), int64(number), int64(version)} {
		binary.LittleEndian.PutUint64(key[8*i:], uint64(word))
	}
	mixed := rand.NewChaCha8(key)
	return entropy{*rand.NewPCG(mixed.Uint64(), mixed.Uint64())}
}

func (e *entropy) Read(to []byte) (int, error) {
	e.fill(to)
	return len(to), nil
}

func (e *entropy) fill(to []byte) {
	var word [8]byte
	for len(to) > 0 {
		binary.LittleEndian.PutUint64(word[:], e.source.Uint64())
		to = to[copy(to, word[:]):]
	}
}

func (p *phone) nodeTime() time.Duration { return p.now + p.clockShift }

func (p *phone) running() bool { return p.node != nil && !p.paused && !p.stalled }

func (p *phone) handle(s *air.Signal) {
	p.now = s.At
	if s.Kind < air.FirstHostKind {
		p.radio.Handle(s)
		return
	}
	p.radio.Advance(s.At)
	switch s.Kind {
	case kindWake:
		if s.At == p.armedAt {
			p.armedAt = inbox.Never
			p.wake()
		}
	case kindSynced:
		if p.node != nil && s.Seq == p.boots {
			p.disk.EndSync()
			p.syncEnded = true
			p.reportSync()
		}
	case kindStall:
		p.turnStall()
	case kindPacket:
		p.hearPacket(s.Frame)
	case kindSend:
		p.send(int(s.Seq))
	case kindFault:
		p.suffer(&p.world.scenario.Faults[s.Seq])
	default:
		p.boot()
	}
}

func (p *phone) boot() {
	w := p.world
	if p.boots++; p.boots == 1 && w.scenario.Processor.StallS > 0 {
		p.startStalls()
	}
	p.entropy = newEntropy(w.seed, streamNode, int(p.number), int(p.boots))
	p.clockShift = time.Duration(p.entropy.source.Uint64()%uint64(time.Minute)) - p.now
	keySeed, keyEntropy := make([]byte, ed25519.SeedSize), newEntropy(w.seed, streamKey, int(p.number), p.identity)
	keyEntropy.fill(keySeed)
	signer := ed25519.NewKeyFromSeed(keySeed)
	p.disk.Serve(ed25519.PublicKey(signer[ed25519.SeedSize:]), w.scenario.Phones[p.number].DiskBytes())
	p.radio.Start(p.now)
	node, err := w.start(int(p.number), p.nodeTime(), node.Config{
		Signer: signer, Port: &p.radio, Limits: p.radio.Limits(),
		Store: &p.disk, Host: p, Checker: w.library, Entropy: &p.entropy, Heard: p.station.heard(),
	})
	if err != nil {
		p.radio.Crash(p.now)
		p.worker.fail(err)
		return
	}
	p.station.start(node, signer)
	const coldFrom = 100 // phones. Fewer stay in the cache, and to prefetch them only costs time
	if p.node, p.stirred = node, true; len(p.world.phones) >= coldFrom {
		p.footprint = prefetch.FootprintOf(node)
	}
}

// settle follows all of one instant's events: the application asks for more, and the node is flushed.
func (p *phone) settle() {
	p.stirred = false
	if !p.running() {
		return
	}
	if p.world.idle.UnderWay(p.now) && p.now != p.wokeAt {
		p.idleWakeUps, p.wokeAt = p.idleWakeUps+1, p.now
	}
	for again := true; again; again = !p.taking {
		if !p.taking {
			p.take()
		}
		p.wakeAt = inbox.Never
		if next := p.node.Flush(p.nodeTime()); next < inbox.Never/2 {
			p.wakeAt = max(next-p.clockShift, p.now+leastSleep)
		}
	}
	if p.station != nil {
		p.wakeAt = min(p.wakeAt, p.station.flush())
	}
	p.arm()
	if p.unchecked {
		p.check()
	}
}

// check holds a node to its own invariants, if it states any. That is cheap enough after each scan and change of links.
func (p *phone) check() {
	p.unchecked = false
	if n, ok := p.node.(interface{ Check() error }); ok {
		if err := n.Check(); err != nil {
			p.worker.fail(fmt.Errorf("an invariant does not hold: %w", err))
		}
	}
}

// arm posts a wake signal unless an earlier one is on its way, so that a timer that keeps moving costs little.
func (p *phone) arm() {
	if p.wakeAt < p.armedAt {
		p.armedAt = p.wakeAt
		p.worker.post(&air.Signal{Kind: kindWake, At: p.wakeAt, To: p.number, From: fromTimer})
	}
}

func (p *phone) wake() {
	if p.wakeAt <= p.now {
		p.stirred = true
	} else {
		p.arm()
	}
}

// StartSync is part of inbox.Host.
func (p *phone) StartSync() {
	p.disk.BeginSync()
	p.worker.post(&air.Signal{Kind: kindSynced, At: p.now + p.world.syncTakes, To: p.number, From: fromDisk, Seq: p.boots})
}

// reportSync waits for a paused or stalled node: its disk goes on, but it cannot hear of it.
func (p *phone) reportSync() {
	if p.syncEnded && p.running() {
		p.syncEnded, p.stirred = false, true
		p.node.Synced(p.nodeTime(), nil)
	}
}

// The rest is air.Host.

func (p *phone) Post(s *air.Signal)       { p.worker.post(s) }
func (p *phone) Keep(frame []byte) []byte { return p.worker.frames.keep(frame) }
func (p *phone) Release(frame []byte)     { p.worker.frames.release(frame) }
func (p *phone) Announce(beacon []byte)   { p.worker.announce(p.number, beacon) }

func (p *phone) Deliver(event *radio.Event) {
	if p.stalled {
		p.deliverLater(*event)
		return
	}
	p.stirred, p.unchecked = true, p.unchecked || event.Kind != radio.Received && event.Kind != radio.Drained
	p.node.Radio(p.nodeTime(), event)
}

func (p *phone) Misused(_ time.Duration, err error) { p.worker.fail(err) }

func (p *phone) LinkChanged(at time.Duration, peer int, link radio.Link, event air.LinkEvent) {
	p.world.recorder.Link(int(p.number), at, peer, uint64(link), judge.LinkChange(event))
}
