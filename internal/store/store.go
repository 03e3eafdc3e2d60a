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
	"log/slog"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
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
type Store struct {
	*identity.Keys
	clock  func() time.Time
	logger *slog.Logger
	judge  Orders
	folder *vfs.Pool
	blanks *blanks
	refuge *refuge.Folder

	hiding               *hiding // nil unless the folder is a real one
	lookingAtPath        *task[bool]
	foundHidden, copyDue bool

	head       format.Head
	line       atomic.Pointer[[]format.Start] // the head's, for Starts
	headDue    bool                           // the start could not write it, and nothing else may be written before it
	cutsUnsaid bool                           // by the head on the disk
	named      uint64                         // the latest start that the head on the disk is sure to have, which names the files of chores
	found      foundFiles
	serials    uint64
	outage     patience // see awaitDisk

	state    format.State
	next     uint64   // the number of the next message
	segments []*stock // in order. The last is open
	runs     []*run   // of the ledger, which cover all segments but that
	ledger   *ledger.Ledger

	writer
	reader
	room
	chores
	remembering
	passing
	mending
	wording
	mattering
	overlooking
	lifting
	regaining
	owing
	orders []heldOrder
	offer  offer
	gap    inbox.Gap // that the latest batch reported, and its application may be reading
	strays []*stray
	// sinceAtStart is the State's Since, before this start gave anything up.
	sinceAtStart [2]uint32
	// shutFor is the Serial of the doubt that foreign files have raised, or zero.
	shutFor     uint64
	mixed       bool          // the folder has mixedName
	homeWritten chan struct{} // closed when the latest SetHome has ended

	losses, drops uint64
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
	s := &Store{blanks: &blanks{Folder: folder}, clock: opts.Clock, judge: opts.Orders}
	s.diskSize, s.keepsCutRoom = diskBytes, keepsCutRoom
	s.refuge = refuge.Over(s.blanks)
	s.lifter = &vfs.Lifter{Folder: s.refuge}
	s.block, s.packs = block, pack.Over(s.lifter)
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
	s.ledger, s.done = ledger.New(s.ledgerFailed), make(chan func(), mostChores)
	s.loadRefuge()
	if err := s.load(opts.KeepsKey); err != nil {
		return nil, errors.Join(diskError(err), s.release())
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
		letGo(s, &a.file)
	}
	for _, g := range s.segments {
		for _, p := range g.parts {
			letGo(s, &p.file)
		}
	}
	for _, r := range s.runs {
		letGo(s, &r.file)
	}
	return s.folder.Close()
}

// Losses implements inbox.Store.
func (s *Store) Losses() uint64 { return s.losses }

// Drops implements inbox.Store.
func (s *Store) Drops() uint64 { return s.drops }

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

func (s *Store) start() uint64 { return s.head.Line[len(s.head.Line)-1].ID }

// serialBits of a serial are under the segment in which it was made.
const serialBits = 24

// serial is higher than any that this history has durably used, since each start has a new segment.
func (s *Store) serial() uint64 {
	s.serials = max(s.serials, s.open().Segment<<serialBits) + 1
	return s.serials
}
