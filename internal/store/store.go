// Package store is a real node's disk.
//
// History is a row of segments. Each has a log, and copies of what must outlive that. No file with a
// message in it is ever changed, so giving up space is one unlink, and a message is held for as long as a
// file has it. The ledger remembers every key, held or not. docs/engineer/storage.md has the format, and what each
// kind of fault costs.
package store

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/pack"
	"floodlight.example/floodlight/internal/store/refuge"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/upgrade"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Reasons why a folder cannot be opened.
var (
	ErrLocked      = vfs.ErrLocked
	ErrNewerFormat = format.ErrNewer
	ErrDamaged     = format.ErrDamaged
)

// Options may be left zero.
type Options struct {
	// MaxBytes limits the folder. Without it, that takes half of the disk's free space.
	MaxBytes int64
	// Logger is told of damage and of a full disk.
	Logger *slog.Logger
	// Clock gives the time of arrivals, and is time.Now by default.
	Clock func() time.Time
	// Wake is called, on a goroutine of its own, when Tidy has something to do. Without it the store does
	// all of its work within the calls that are made on it, and waits for the disk however long that takes.
	Wake func()
	// Orders says which messages a full folder keeps for being standing orders.
	Orders Orders
	// Lists says that the owner answers AsksMatters. Orders must then be a segment.Calls.
	Lists bool
	// KeepsKey says whether a key whose first file is missing was lost, and not deleted. It may use only Home.
	KeepsKey func(*Store, ed25519.PublicKey) bool
}

// Store implements inbox.Store. Calls must come one at a time, except for the function that BeginSync returns.
//
// Its worker is a stack of layers, each of which sees only those below. The other fields are jobs, which share the
// worker. A job sees only the jobs that it names, and those come before it here.
//
// Exported methods belong on the Store. The linker keeps a wrapper of any that a layer has for each type above that.
type Store struct {
	worker

	handover
	replayer
	mender
	adopter
	finder
	regainer
	lifter
	sealer
	packer
	callKeeper
	shedder
	sweeper
	merger
	parker
	tidier
	syncer
	starter

	roundAt time.Time
}

// newStore gives each job the others that it uses.
func newStore() *Store {
	s := new(Store)
	s.handover = handover{worker: &s.worker}
	s.replayer = replayer{worker: &s.worker, handover: &s.handover}
	s.mender = mender{worker: &s.worker, handover: &s.handover, replayer: &s.replayer}
	s.adopter = adopter{worker: &s.worker, handover: &s.handover, replayer: &s.replayer, mender: &s.mender}
	s.finder = finder{worker: &s.worker, handover: &s.handover}
	s.regainer = regainer{worker: &s.worker, handover: &s.handover}
	s.lifter = lifter{worker: &s.worker, adopter: &s.adopter}
	s.sealer = sealer{worker: &s.worker, lifter: &s.lifter}
	s.packer = packer{worker: &s.worker}
	s.callKeeper = callKeeper{worker: &s.worker}
	s.shedder = shedder{
		worker: &s.worker, mender: &s.mender, adopter: &s.adopter, lifter: &s.lifter, sealer: &s.sealer, callKeeper: &s.callKeeper,
	}
	s.sweeper = sweeper{worker: &s.worker, mender: &s.mender, sealer: &s.sealer, packer: &s.packer}
	s.merger = merger{
		worker: &s.worker, replayer: &s.replayer, regainer: &s.regainer, sealer: &s.sealer, shedder: &s.shedder, sweeper: &s.sweeper,
	}
	s.parker = parker{worker: &s.worker, adopter: &s.adopter}
	s.tidier = tidier{
		worker: &s.worker, replayer: &s.replayer, mender: &s.mender, adopter: &s.adopter, finder: &s.finder, regainer: &s.regainer,
		sealer: &s.sealer, packer: &s.packer, shedder: &s.shedder, sweeper: &s.sweeper, merger: &s.merger,
	}
	s.syncer = syncer{
		worker: &s.worker, handover: &s.handover, replayer: &s.replayer, mender: &s.mender, adopter: &s.adopter, finder: &s.finder,
		lifter: &s.lifter, packer: &s.packer, shedder: &s.shedder, parker: &s.parker,
	}
	s.starter = starter{
		worker: &s.worker, handover: &s.handover, replayer: &s.replayer, adopter: &s.adopter, finder: &s.finder, sealer: &s.sealer,
		packer: &s.packer, shedder: &s.shedder, sweeper: &s.sweeper, merger: &s.merger, tidier: &s.tidier, syncer: &s.syncer,
	}
	return s
}

var _ inbox.Store = (*Store)(nil)

// Open locks a data folder, makes what it lacks, and recovers from any crash.
func Open(dir string, opts Options) (*Store, error) {
	folder, err := vfs.Lock(dir)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	s, err := OpenFolder(folder, opts)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", dir, err)
	}
	s.makePrivate(dir)
	s.watchPath(dir)
	return s, nil
}

// OpenFolder is Open for any kind of folder, which it closes in the end.
func OpenFolder(folder vfs.Folder, opts Options) (*Store, error) {
	block, diskBytes, keepsCutRoom := folder.BlockBytes(), vfs.DiskBytes(folder), vfs.KeepsCutRoom(folder)
	folder, err := upgrade.Run(vfs.Lenient(folder), upgrade.Options{MaxBytes: opts.MaxBytes, Logger: opts.Logger, Judge: opts.Orders})
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	s := newStore()
	s.blanks, s.clock, s.judge = &blanks{Folder: folder}, opts.Clock, opts.Orders
	s.diskSize, s.keepsCutRoom = diskBytes, keepsCutRoom
	s.refuge = refuge.Over(s.blanks)
	s.memory = &vfs.Lifter{Folder: s.refuge}
	s.block, s.packs = block, pack.Over(s.memory)
	s.folder = vfs.NewPool(s.packs, mostOpenFiles)
	s.found.folder, s.roundAt = s.folder, time.Now()
	s.logger, s.maxBytes = cmp.Or(opts.Logger, slog.New(slog.DiscardHandler)), opts.MaxBytes
	if s.clock == nil {
		s.clock = time.Now
	}
	if s.calls, _ = s.judge.(segment.Calls); s.judge == nil {
		s.judge = noOrders{}
	}
	s.lists = opts.Lists && s.calls != nil
	s.effects, _ = s.judge.(effects)
	s.seed = maphash.MakeSeed()
	s.ledger, s.done = ledger.New(s.ledgerFailed), make(chan func(), mostChores)
	s.loadRefuge()
	if err := s.load(func(key ed25519.PublicKey) bool { return opts.KeepsKey != nil && opts.KeepsKey(s, key) }); err != nil {
		return nil, errors.Join(diskError(err), s.release())
	}
	if s.lists {
		s.beginFollowing()
	}
	s.wake, s.regainFrom = opts.Wake, 0 // or older messages take the room first
	return s, nil
}

// Close syncs what is left and unlocks the folder. No sync may be under way.
func (s *Store) Close() error {
	s.closing = true
	s.settle()
	var err error
	if len(s.pending) > 0 || s.state != s.synced.state {
		err = s.syncNow()
	}
	_ = s.refuge.Drain() // or else the next start does
	s.closeSegment()
	s.resting, s.mayBegin = [lanes]bool{}, true
	s.settle() // what it cannot seal, the next start replays
	return errors.Join(err, s.release())
}

func (s *Store) release() error {
	s.plain.logs.Store(nil)
	s.closeAppending()
	for _, a := range s.spoilt {
		if a.ahead {
			_ = a.cutBack() // or else that room stays taken
		}
		letGo(&s.disk, &a.file)
	}
	for _, g := range s.segments {
		for _, p := range g.parts {
			letGo(&s.disk, &p.file)
		}
	}
	for _, r := range s.runs {
		letGo(&s.disk, &r.file)
	}
	return s.folder.Close()
}

// Maintain does a little upkeep, and should be called about once a second. It checks the next stretch
// of history for damage, and follows the room on the disk. Losses may change.
func (s *Store) Maintain() {
	s.round, s.seconds, s.roundAt = s.round+1, s.seconds+max(int(time.Since(s.roundAt)/time.Second), 1), time.Now()
	s.resting, s.mayBegin = [lanes]bool{}, true
	s.restless = s.restless || s.failures > 0
	s.reviewRefuge()
	s.reviewReads()
	s.retryRenewing()
	s.reviewRuns()
	s.reviewPath()
	if !s.shortOfCPU || s.round%sparingRounds == 0 {
		s.scrub()
	}
	s.reviewLimit()
	s.dropOutsizeList()
	s.Tidy()
	s.lowered = s.lowered && (s.excess > 0 || s.busy[merging]+s.busy[sweeping]+s.busy[folding]+s.busy[checking] > 0)
	s.regainRoom()
}
