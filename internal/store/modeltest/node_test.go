package modeltest

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
)

// process is one run of the node. It drives the store as the real one does.
type process struct {
	store     *store.Store
	keeper    *inbox.Keeper
	stirred   chan struct{}
	untidy    atomic.Bool
	synced    chan error
	syncing   bool
	syncBegan time.Time
	syncsTo   inbox.Cursor
	upkeepAt  time.Time
	answers   map[uint64]error // to sends, by ticket
}

func (p *process) stir() {
	select {
	case p.stirred <- struct{}{}:
	default:
	}
}

// open reports whether the node has started.
func (l *life) open() bool {
	p := &process{stirred: make(chan struct{}, 1), synced: make(chan error, 1), answers: map[uint64]error{}}
	options := store.Options{MaxBytes: l.limit, Clock: l.clock, Orders: judge{}, Logger: slog.New(slog.NewTextHandler(&l.story, nil))}
	if l.background {
		options.Wake = func() { p.untidy.Store(true); p.stir() }
	}
	if l.limit != 0 {
		l.runShort()
	}
	_, _, before := l.disk.state()
	if *traceFiles {
		sizes := l.disk.Sizes()
		l.note("files: %v", sizes)
		l.traceCopies()
	}
	l.noteMixture()
	if signed, _ := l.disk.Exists(liftSign); signed {
		l.disturbed = true
	}
	s, err := store.OpenFolder(l.disk.Folder, options)
	ended, _, failures := l.disk.state()
	l.note("start with a limit of %d, on %d of %d: %v", l.limit, l.disk.Used(), l.disk.Capacity, err)
	if err != nil && !ended && failures == before {
		l.fail("a start on a sound disk failed: %v", err)
	}
	if err != nil || ended {
		return false
	}
	l.disk.set(func() {
		if !l.killed || !l.disk.folderSyncFailed {
			l.cachedFrom = 0
		} else if l.cachedFrom == 0 {
			l.cachedFrom = max(l.durable, 1)
		}
	})
	own := s.Identity().Public().(ed25519.PublicKey)
	if l.own != nil && !l.own.Equal(own) {
		l.fail("the node has lost its key")
	}
	p.store, p.keeper, p.upkeepAt = s, inbox.New(s, l, rand.Reader, 0), time.Now().Add(time.Second)
	l.process, l.own, l.app.waiting = p, own, false
	return true
}

func (l *life) clock() time.Time { return time.Now().Add(l.skew) }

// StartSync implements inbox.Host.
func (l *life) StartSync() {
	p, sync := l.process, l.store.BeginSync()
	p.syncing, p.syncsTo, l.inSync, l.recent = true, l.end(), l.recent, nil
	p.syncBegan = time.Now()
	go func() { p.synced <- sync(); p.stir() }()
}

// Saved implements inbox.Host.
func (l *life) Saved(ticket uint64, m *message.Message, err error) {
	if l.answers[ticket] = err; err == nil {
		l.note("saved %s", name(m))
		l.saved = append(l.saved, m)
		l.counts["own message saved"]++
	}
}

// react does all that is due, and reports whether the process is still alive.
func (l *life) react() bool {
	if synctest.Wait(); len(l.synced) > 0 && !l.disk.off() {
		l.endSync(<-l.synced)
	}
	if synctest.Wait(); l.untidy.Swap(false) {
		l.store.Tidy()
	}
	if !time.Now().Before(l.upkeepAt) {
		l.store.Maintain()
		l.upkeepAt = time.Now().Add(time.Second)
	}
	if l.follow(nil); l.disk.off() {
		return false
	}
	if l.store.WantsSync() {
		l.keeper.Written()
	}
	l.keeper.Flush(time.Since(l.began))
	l.noteMixed()
	l.checkLimit()
	return !l.disk.off()
}

func (l *life) endSync(err error) {
	l.syncing = false
	if l.store.EndSync(err); err != nil {
		l.note("a sync fails: %v", err)
		l.counts["sync rolled back"]++
		if l.cutBack(l.durable); l.store.End() != l.durable {
			l.fail("a failed sync moved the end from %d to %d", l.durable, l.store.End())
		}
	} else {
		if l.durable = l.store.End(); l.durable < l.syncsTo {
			l.fail("history ends at %d after a sync up to %d", l.durable, l.syncsTo)
		}
		for _, key := range l.inSync {
			l.known[key] = true
		}
		l.inSync, l.cachedFrom = nil, 0
		l.disk.set(func() { l.disk.hasLostWrites = false })
		l.giveCursors()
	}
	l.follow(nil)
	l.keeper.Synced(err, func(*message.Message) {})
}

// runUntil lets time pass, and reports whether done came true before that ran out or the process ended.
func (l *life) runUntil(most time.Duration, done func() bool) bool {
	for end := time.Now().Add(most); l.react(); {
		if done() {
			return true
		} else if !time.Now().Before(end) {
			break
		}
		select {
		case <-l.stirred:
		case <-time.After(min(time.Until(end), time.Until(l.upkeepAt))):
			synctest.Wait()
			if len(l.stirred) > 0 {
				<-l.stirred
			}
		}
	}
	return false
}

func (l *life) run(d time.Duration) { l.runUntil(d, func() bool { return false }) }

// patience is far longer than any spell, so a call that takes it has hung.
const patience = 10 * time.Minute

func (l *life) await(what string, done func() bool) bool {
	if !l.runUntil(patience, done) && !l.disk.off() {
		l.fail("%s hangs", what)
	}
	return !l.disk.off()
}

// withRoom repeats a request for as long as the store says that it is making room.
func (l *life) withRoom(request func() error) error {
	for range 1000 {
		err := request()
		shortage, passing := errors.AsType[store.Shortage](err)
		if !passing || !l.await("the making of room", func() bool { return !l.store.MakingRoomFor(shortage) }) {
			return err
		}
		l.counts["wait for room"]++
	}
	l.fail("a request is told for ever to wait for room")
	return nil
}
