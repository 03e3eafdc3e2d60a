// Package index answers questions about all of the calls and notices in a node's history: lists,
// searches, and the feed of changes, which the export reads too.
//
// It files each message under its call, and keeps one row a call with what lists sort and filter by.
// Bodies stay in history, and package call folds them afresh for each call that is shown. Everything
// here can be made again from history, and is whenever its files are in doubt.
package index

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"runtime/debug"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

const (
	// DefaultMaxBytes is the default of Options.MaxBytes.
	DefaultMaxBytes = 128 << 20
	// IdleTime is how long an index holds its memory and its files after the last read.
	IdleTime = 3 * time.Minute
)

// Source is the part of a *floodlight.Node that an index reads.
type Source interface {
	Status() floodlight.Status
	History(from floodlight.Cursor, most int) (floodlight.Page, error)
	Newest(before floodlight.Cursor, most int) (floodlight.Page, error)
	Bookmark(at floodlight.Cursor) floodlight.Cursor
	Stretches() []floodlight.Stretch
	Folder() string
}

// Options are the settings of an index. The zero Options are good.
type Options struct {
	// Dir is the node's data folder. With none, the index stays in memory.
	Dir   string
	Trust call.Trust
	// Upgraded says which claims count with no grant.
	Upgraded call.Upgrade
	// MaxBytes is about the most memory to use if there is a Dir. It changes only the speed, while any disk has room.
	MaxBytes int
	// Now is the clock by which claims lapse. The default is time.Now.
	Now func() time.Time
	// BootID names the machine's boot, if that is known, and Booted is when it was, by that clock.
	BootID string
	Booted time.Time
}

// Index is the calls, notices and status messages in a node's history. Each read first takes in what
// is new, so one that nobody reads costs nothing. Its methods may be called from any goroutine.
type Index struct {
	source     Source
	clock      *shifted // the same
	options    Options
	trust      atomic.Pointer[func() call.Trust]
	roster     atomic.Pointer[call.Roster]  // as of the last view
	keyring    atomic.Pointer[call.Keyring] // likewise
	county     countyWatch
	idle       *time.Timer
	closed     atomic.Bool
	used       atomic.Bool // the calls have been read
	room       room
	began      floodlight.Cursor
	orders     func() []floodlight.Cursor // see floodlight.Node.Orders
	shown      shownReceipts
	searching  chan struct{}
	readingAll atomic.Int32                    // calls of ReadAll
	choking    atomic.Pointer[<-chan struct{}] // the end of the save that the reading of calls waits for, or nil

	// Each of the two has its own lock and its own place in history, so a notice never waits for calls.
	calls   turns[*callTables, *View]
	notices turns[*noticeTables, *notice.Board]
}

// New makes the index of a node. One serves all of its readers.
func New(source Source, options Options) *Index {
	if options.MaxBytes = cmp.Or(options.MaxBytes, DefaultMaxBytes); options.Now == nil {
		options.Now = time.Now
	}
	if node, ok := source.(*floodlight.Node); ok {
		source = floodlight.WithTwins{Node: node}
	}
	x := &Index{options: options, began: source.Status().End, searching: make(chan struct{}, mostSearches)}
	x.orders = func() []floodlight.Cursor { return nil }
	if node, ok := source.(interface{ Orders() []floodlight.Cursor }); ok {
		x.orders = node.Orders
	}
	x.clock = newShifted(source, options.Dir, x.began)
	x.clock.recallBoot(options.BootID, options.Booted)
	x.source, x.clock.revised = x.clock, func() { go x.followSteps() }
	x.calls.turn, x.notices.turn = make(chan struct{}, 1), make(chan struct{}, 1)
	x.SetTrust(options.Trust)
	x.room.count(source, options.Dir)
	x.shown.dir = x.room.dir
	x.idle = time.AfterFunc(IdleTime, func() {
		x.release()
		debug.FreeOSMemory() // a quiet node would take minutes more to collect it
	})
	x.idle.Stop()
	if node, ok := source.(interface{ OnRoomWanted(func()) }); ok && options.Dir != "" {
		node.OnRoomWanted(x.giveRoomBack)
	}
	if node, ok := source.(interface{ OnClockStep(func()) }); ok && options.Dir != "" {
		node.OnClockStep(x.followSteps)
	}
	if len(x.clock.stopped) > 0 {
		go x.followSteps()
	}
	return x
}

// SetTrust replaces the trusted keys.
func (x *Index) SetTrust(trust call.Trust) {
	trust = maps.Clone(trust)
	x.FollowTrust(func() call.Trust { return trust })
}

// FollowTrust has each read ask for the trusted keys. A list that keys has returned must not change.
func (x *Index) FollowTrust(keys func() call.Trust) { x.trust.Store(&keys) }

// Now is the time by Options.Now.
func (x *Index) Now() time.Time { return x.options.Now() }

// Began is where history ended when the index was made.
func (x *Index) Began() floodlight.Cursor { return x.began }

// CacheDir is the folder for the node's files that need no backup, or empty if there is none. It may not exist yet.
func (x *Index) CacheDir() string { return x.room.dir }

// Close saves the index and frees its files. Later reads fail with floodlight.ErrClosed.
func (x *Index) Close() {
	x.closed.Store(true)
	x.idle.Stop()
	x.county.wait(keyPatience)
	x.release()
	x.shown.close()
	if x.clock.follow(x.options.Now) == nil {
		_ = x.clock.save(false) // or the next run takes the arrivals as they were stamped
	}
}

func (x *Index) release() {
	x.notices.release()
	x.calls.release()
}

// Read takes in a bounded stretch of history, the latest first, and calls f with the result, which is
// good until f returns. Readers run side by side. f must not call Read, and is called again
// if the file fails or moves on under it. While another reader hangs, it gets what had been read before.
func (x *Index) Read(f func(*View)) error { return x.readSome(context.Background(), needSome, f) }

// ReadLatest is Read for a screen, which would sooner show live calls now than wait for a catch-up to be filed.
func (x *Index) ReadLatest(f func(*View)) error {
	return x.readSome(context.Background(), needLatest, f)
}

// ReadGathered is Read for calls that ReadGroups has just taken in. It waits for no other history but what is urgent.
func (x *Index) ReadGathered(f func(*View)) error {
	return x.readSome(context.Background(), needOwn, f)
}

func (x *Index) readSome(ctx context.Context, need need, f func(*View)) error {
	err := x.read(ctx, need, f)
	if errors.Is(err, tables.ErrDamaged) {
		err = x.read(ctx, need, f)
	}
	for errors.Is(err, tables.ErrOvertaken) {
		err = x.read(ctx, need, f)
	}
	return err
}

func (x *Index) read(ctx context.Context, need need, f func(*View)) error {
	await, takes := x.calls.await, earlierAnswer
	if need == needOwn {
		await = x.calls.hurry
	}
	if need == needAll {
		takes = noAnswer
	}
	for pages, done := 0, false; ; {
		x.awaitSave(ctx, takes)
		v, instead, err := await(ctx, takes)
		if err == nil && !instead {
			v, err = x.view(need)
		}
		if err != nil {
			return err
		}
		pages += v.gaveWay
		if err := v.tx.Run(func() error {
			if done = v.gaveWay == 0 || pages >= pagesPerRead; done {
				f(v)
			}
			return v.err()
		}); err != nil || done {
			return err
		}
	}
}

// ReadAll is like Read, but first takes in all of history. Other readers get their turns meanwhile.
func (x *Index) ReadAll(ctx context.Context, f func(*View)) error {
	x.readingAll.Add(1)
	defer x.readingAll.Add(-1)
	for done := false; !done; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := x.readSome(ctx, needAll, func(v *View) {
			if done = !v.Reading(); done {
				f(v)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

// begin starts a turn, and returns the node's status.
func (x *Index) begin() (floodlight.Status, error) {
	if x.closed.Load() {
		return floodlight.Status{}, floodlight.ErrClosed
	}
	x.idle.Reset(IdleTime)
	if err := x.clock.follow(x.options.Now); err != nil {
		return floodlight.Status{}, err
	}
	status := x.source.Status()
	x.room.folderBytes.Store(status.DiskBytes)
	if status.End == floodlight.Start { // as a closed node says too, which must not pass for a wiped one
		_, err := x.source.History(floodlight.Start, 1)
		return status, err
	}
	return status, nil
}
