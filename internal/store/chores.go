package store

import (
	"errors"
	"io"
	"sync"

	"floodlight.example/floodlight/internal/store/vfs"
)

// chores is the work of staying within the limit. There is one at a time. Its reads and writes are done
// aside, and the rest in short steps, so that the node goes on relaying.
type chores struct {
	wake              func()
	next              chan func() // brings the next step, while a chore is under way
	litter            []string    // files that others have replaced
	litterBytes       int64       // of the segments among them, whose room is not free yet
	sheddable         []string    // files that are set aside, and have not been found to be needed
	resting           bool        // a chore has failed since the last Maintain
	unindexed         bool        // a thinning has begun to take messages out of the index
	thinning          bool        // the chore is a thinning
	failure           error       // of the last that failed, if none has succeeded since
	unreadDrafts      int         // in a row
	cautious          bool        // the last round had no room for its drafts
	marked, unmarkDue bool        // see thinningName; and no round has begun since the last Maintain
}

// Tidy takes the next step of giving up space, if one is ready. Call it after Options.Wake. Losses may change.
func (s *Store) Tidy() {
	for more := true; more; {
		more = s.step() && s.wake == nil
	}
}

func (s *Store) step() (stepped bool) {
	select {
	case next := <-s.next:
		s.next, stepped = nil, true
		next()
	default:
	}
	if s.next != nil {
		return stepped
	}
	s.regainRoom()
	if s.beginChore(); s.next == nil || s.usedBytes() <= s.awaited {
		s.awaited = 0
	}
	return s.next != nil
}

func (s *Store) beginChore() {
	if s.resting || !s.started { // whoever is to be woken has no store yet
		return
	}
	s.shrinkIndex()
	_ = s.clearLitter() || s.shedOne() || s.rewriteMemory() || s.makeRoom() || s.awaitSamples() || s.writeMissed() || s.unmarkDue && s.unmarkThinning()
}

// aside does some I/O in the background. If that succeeds, then is the chore's next step.
func (s *Store) aside(work func() error, then func()) {
	next := make(chan func(), 1)
	s.next = next
	s.background(func() {
		if err := work(); err != nil {
			next <- func() { s.choreFailed(err) }
		} else {
			next <- then
		}
		if s.wake != nil {
			s.wake()
		}
	})
}

func (s *Store) choreFailed(err error) {
	if s.noteBad(err) {
		s.thinning = false
		return
	}
	if s.thinning && !s.unindexed && !s.cautious && (errors.Is(err, errNoDraftRoom) || vfs.IsFull(err)) {
		s.thinning, s.cautious = false, true
		return
	}
	if s.failure == nil {
		s.logger.Warn("the store could not give up space, and will try again", "cause", err)
	}
	s.resting, s.failure, s.thinning = true, err, false
	if s.unindexed { // they are still in the log
		s.rebuild()
		s.unindexed = false
	}
}

// inSteps calls do for each of count things, a few at a time.
func (s *Store) inSteps(count int, do func(from, to int), then func()) {
	var from func(int)
	from = func(at int) {
		to := min(at+s.stepKeys, count)
		if do(at, to); to == count {
			then()
		} else {
			s.aside(func() error { return nil }, func() { from(to) })
		}
	}
	from(0)
}

// finishChores ends the chore that is under way, and leaves the folder as the next start would like it.
func (s *Store) finishChores() {
	s.missedDue = true
	for s.next != nil || !s.resting && (s.clearLitter() || s.writeMissed() || s.unmarkThinning()) {
		s.awaitStep()
	}
}

func (s *Store) awaitStep() {
	next := <-s.next
	s.next = nil
	next()
}

// publish writes a new file aside, and opens it. Its name is durable only after the next sync of the folder.
func (s *Store) publish(name string, write func(io.Writer) error, then func(file vfs.File, size int64)) {
	var file vfs.File
	var size int64
	s.aside(func() (err error) {
		if size, err = vfs.Draft(s.folder, name, write); err != nil {
			return err
		}
		if err := s.folder.Rename(name+vfs.DraftSuffix, name); err != nil {
			return errors.Join(err, s.folder.Remove(name+vfs.DraftSuffix))
		}
		if file, err = s.folder.Open(name); err != nil {
			return errors.Join(err, s.folder.Remove(name))
		}
		return nil
	}, func() { then(file, size) })
}

// together does several pieces of I/O at once, so that their syncs overlap.
func (s *Store) together(works []func() error) error {
	var all sync.WaitGroup
	errs := make([]error, len(works))
	for i, work := range works {
		all.Add(1)
		s.background(func() {
			defer all.Done()
			errs[i] = work()
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// clearLitter removes replaced files. The names of those that replace them are durable by now.
func (s *Store) clearLitter() bool {
	litter := s.litter
	if len(litter) == 0 {
		return false
	}
	s.aside(func() (err error) {
		for i := 0; i < len(litter) && err == nil; i++ {
			err = s.remove(litter[i])
		}
		return err
	}, func() { s.litter, s.litterBytes, s.failure = s.litter[len(litter):], 0, nil })
	return true
}

func (s *Store) remove(name string) error {
	if name != logName {
		return s.folder.Remove(name)
	}
	// Its header stays, as the second copy of the salt and to turn older programs away.
	if s.folder.Shared(name) {
		return s.replaceHeader(name)
	}
	return vfs.Cut(s.folder, name, logStart)
}

// shrinkIndex builds the index afresh if it was made for a far higher limit. Its file never shrinks otherwise.
func (s *Store) shrinkIndex() {
	if spare := s.index.Bytes() - s.index.LiveBytes(); s.short() && !s.syncing && spare > max(int64(s.limit)/4, 2*s.index.LiveBytes()) {
		s.rebuild()
	}
}
