package store

import (
	"errors"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/store/vfs"
)

var errStalled = errors.New("the disk is not answering")

// stall keeps a disk that has hung from hanging the node. The few writes that are not part of a sync or of a chore
// can all be done without, so they are waited for only briefly. One that is left behind may land at any time,
// so there is no other until it has, and the next sync waits for it.
type stall struct {
	background func(func())
	wait       time.Duration
	stuck      chan struct{} // closed when that write has ended
}

func (s *stall) stalled() bool {
	select {
	case <-s.stuck:
		s.stuck = nil
	default:
	}
	return s.stuck != nil
}

// try runs a write, which must touch nothing that its caller may change.
func (s *stall) try(write func() error) error {
	if s.stalled() {
		return errStalled
	}
	var err error
	done := make(chan struct{})
	s.background(func() {
		defer close(done)
		err = write()
	})
	if endsWithin(done, s.wait) {
		return err
	}
	s.stuck = done
	return errStalled
}

// inTurn is try for a write that cannot be done without. It is left to follow any that is stuck.
func (s *stall) inTurn(write func() error) error {
	before := s.stuck
	s.stuck = nil
	err := s.try(func() error {
		if before != nil {
			<-before
		}
		return write()
	})
	if errors.Is(err, errStalled) {
		return nil
	}
	return err
}

// endsWithin waits for done to be closed, for ever if wait is zero.
func endsWithin(done <-chan struct{}, wait time.Duration) bool {
	var late <-chan time.Time
	if wait > 0 {
		late = time.After(wait)
	}
	select {
	case <-done:
		return true
	case <-late:
	}
	select { // a process that was held up finds that both have come
	case <-done:
		return true
	default:
		return false
	}
}

// promptFile is a file whose writes fail while the disk is stalled.
type promptFile struct {
	vfs.File
	*stall
}

func (f promptFile) WriteAt(b []byte, at int64) (int, error) {
	b = slices.Clone(b)
	if err := f.try(func() error { _, err := f.File.WriteAt(b, at); return err }); err != nil {
		return 0, err
	}
	return len(b), nil
}
