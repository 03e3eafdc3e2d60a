package floodlight

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/membership"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/whereabouts"
	"floodlight.example/floodlight/internal/support/alarm"
	"floodlight.example/floodlight/internal/support/power"
	"floodlight.example/floodlight/radio"
)

// Config says how to open a node. Only Dir is required.
type Config struct {
	// Dir is the data folder. It is made if it is missing, and only one node can have it open.
	Dir string
	// Radio links the node to others. The node starts and stops it. With none, the node is alone.
	Radio radio.Radio
	// Logger hears of damage, disk trouble, copies of the folder and nodes of other versions. With none, nothing is logged.
	Logger *slog.Logger
	// MaxBytes limits the size of the folder. Without it, the node takes half of the disk's free space.
	// Near its limit it gives up the oldest messages of other phones.
	MaxBytes int64
	// Clock gives the wall time that sends are stamped with, and is time.Now by default.
	// Delivery never depends on it.
	Clock func() time.Time
	// Meanings tells the node which messages are standing orders, and the like. With none, bodies are only bytes.
	Meanings Meanings
	// Ranker says what the node names first to a neighbour that is far behind. A full node keeps the same, in up to
	// a quarter of its room, if its Meanings are a Pleader.
	Ranker Ranker
	// Dozing is told true when the device may be suspended, and false when it must stay awake again. Meanwhile, wake it
	// for each of the radio's events, and at least every 30 s. It must be quick, and must not call the node.
	Dozing func(bool)
	// BatteryLow says whether the device is under 15% of its battery, and not charging. The node then relays only where there
	// is no other way. It is asked every 30 s while the radio says that it has a battery. By default a laptop's system says.
	BatteryLow func() bool
}

// Node is one phone in the mesh. Its methods may be called from any goroutine.
type Node struct {
	radio      radio.Radio
	gatherer   radio.Gatherer // nil if the radio is none
	clock      func() time.Time
	now        func() time.Duration
	onDozing   func(bool)
	batteryLow func() bool
	logger     *slog.Logger
	meanings   Meanings
	wordOf     func(body []byte) Word
	folder     [16]byte
	linkID     uint32
	starts     store.Starts

	syncs     chan func() error
	crowd     chan struct{} // see callInCrowd
	syncer    sync.WaitGroup
	closeOnce sync.Once
	closeErr  error

	// mu guards the rest. The protocol runs under it, on whichever goroutine brought the event,
	// so that a message is relayed without waking a second one.
	mu           sync.Mutex
	identity     ed25519.PublicKey
	copies       copyWatch
	core         *node.Node
	store        *store.Store
	checker      message.Batch
	stretches    int // that it has lately offered to helpers
	closed       bool
	timer        alarm.Alarm
	timerAt      time.Duration
	upkeepAt     time.Duration
	crowdedUntil time.Duration // see helpers
	batteryAt    time.Duration
	dozing       bool
	gathering    bool
	shortOfCPU   bool
	throttled    bool // as was last logged
	narrow       bool // likewise
	refusals     refusalLog
	lastTicket   uint64
	turns        turns
	dates        dates
	ranking      ranking
	checkedAt    Cursor // see Status
	steps        stepWatch
	senders      map[uint64]chan<- saved
	taker        chan<- handed
	counters     Counters // those that the core does not keep
	otherVersion int      // the last that was logged
	syncing      bool
	syncedFrom   time.Duration // when that began
	midCall      bool          // see beside
	yielding     int           // see callInCrowd
	makingRoom   bool          // the store's, as of the last flush
	syncEnded    chan struct{} // nil, or closed at the end of the next sync, when room has been made, and by Close
}

var openStore = store.Open

// Open starts a node. It fails with ErrFolderInUse if another node has the folder open.
func Open(cfg Config) (*Node, error) {
	switch {
	case cfg.Dir == "":
		return nil, errors.New("a node needs a data folder")
	case cfg.MaxBytes < 0:
		return nil, errors.New("the folder's size limit cannot be negative")
	}
	n := &Node{
		radio: cfg.Radio, clock: cfg.Clock, now: alarm.Stopwatch(), onDozing: cfg.Dozing,
		syncs: make(chan func() error, 1), crowd: make(chan struct{}, largestCrowd),
		timerAt: inbox.Never, senders: map[uint64]chan<- saved{},
	}
	if n.ranking.ranker = cfg.Ranker; n.radio == nil {
		n.radio = noRadio{}
	}
	n.gatherer, _ = n.radio.(radio.Gatherer)
	if n.clock == nil {
		n.clock = n.machineClock
	}
	if n.batteryLow = cfg.BatteryLow; n.batteryLow == nil {
		n.batteryLow = power.Low
	}
	if n.meanings = cfg.Meanings; n.meanings == nil {
		n.meanings = noMeanings{}
	}
	n.wordOf = func([]byte) Word { return Word{} }
	if speaker, ok := n.meanings.(Speaker); ok {
		n.wordOf = speaker.Word
	}
	var err error
	opened := make(chan struct{})
	defer close(opened)
	wake := func() { <-opened; n.tidy() }
	options := store.Options{MaxBytes: cfg.MaxBytes, Logger: cfg.Logger, Clock: n.clock, Wake: wake, Orders: n.meanings, KeepsKey: n.keepsKey(cfg.Dir)}
	options.Lists = cfg.Ranker != nil
	if n.store, err = openStore(cfg.Dir, options); err != nil {
		return nil, err
	}
	n.logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	n.folder, n.starts = n.store.Name(), n.store.Starts()
	n.watchForCopies(cfg.Dir)
	n.recallTurns()
	makePrivate(cfg.Dir)
	if err := n.start(cfg.Dir, cfg.Clock == nil); err != nil {
		return nil, errors.Join(err, n.store.Close())
	}
	return n, nil
}

// start holds the lock throughout, so that the radio's first events wait for the core.
func (n *Node) start(dir string, watchClock bool) error {
	n.mu.Lock()
	if watchClock {
		n.steps.wall = time.Now
		n.lookAtClock()
	}
	if err := n.radio.Start(n.deliver); err != nil {
		n.closed = true
		n.mu.Unlock()
		return fmt.Errorf("start the radio: %w", err)
	}
	signer := n.store.Identity()
	n.checker.Helpers = n.helpers
	n.identity = publicKey(signer)
	linkKey := ed25519.NewKeyFromSeed(whereabouts.Bind(signer.Seed(), dir))
	n.linkID = uint32(membership.IDOf(linkKey))
	var err error
	n.core, err = node.New(n.now(), node.Config{
		Signer: signer, Port: n.radio, Limits: n.radio.Limits(), LinkKey: linkKey,
		Store: n.store, Host: host{n}, Checker: &n.checker, Expect: n.checker.Expect, Heard: n.noteHeard, Entropy: rand.Reader,
		Clock: wallClock{n}, Ranker: host{n}, Gathers: n.gatherer != nil,
	})
	if err != nil {
		n.closed = true
		n.mu.Unlock()
		return errors.Join(err, n.radio.Stop())
	}
	n.timer = alarm.New(n.tick)
	n.syncer.Go(n.runSyncs)
	n.flush()
	n.mu.Unlock()
	return nil
}

// Close leaves the mesh and frees the folder. Sends and hand-overs that wait only for the disk are
// answered first. Other calls that are waiting, and all later ones, fail with ErrClosed.
func (n *Node) Close() error {
	n.closeOnce.Do(func() {
		n.mu.Lock()
		n.closed = true
		n.timer.Close()
		n.stopRanker()
		n.cancelTake(ErrClosed)
		n.core.WithdrawAll(ErrClosed)
		n.wakeWaiters()
		for n.syncing || n.midCall || n.yielding > 0 {
			ended := n.nextSyncEnd()
			n.mu.Unlock()
			<-ended
			n.mu.Lock()
		}
		n.mu.Unlock()
		close(n.syncs)
		n.syncer.Wait()
		stopErr := n.radio.Stop()
		n.closeErr = errors.Join(stopErr, n.store.Close())
	})
	return n.closeErr
}
