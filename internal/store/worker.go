package store

import (
	"sync/atomic"

	"floodlight.example/floodlight/internal/store/vfs"
)

// worker is what the jobs share. It runs their chores, closes segments, and adds and discards files.
type worker struct {
	writer
	appending [2]*appender // the open segment's log, and its own messages
	spoilt    []*appender  // of closed segments, and with what a failed sync has left
	closeFrom uint64       // that is due once the segment ends at this number or later, unless that is zero

	fileless map[uint64]*stock // segments of earlier starts, and those that a full disk has cost
	firstOwn uint64            // the first segment of this run

	askFrom, pause int // in seconds; see pauseSeconds
	pinchNoted     atomic.Bool
}

// aside does some work in the background, and has Tidy pass its result to then.
func (s *worker) aside(l lane, work func() error, then func(error)) {
	s.busy[l]++
	run := func() {
		err := work()
		s.done <- func() {
			s.busy[l]--
			s.choreEnded(l, err)
			then(err)
			s.reshaped()
		}
	}
	if wake := s.wake; wake == nil {
		run()
	} else {
		go func() { run(); wake() }()
	}
}

func (s *worker) choreEnded(l lane, err error) {
	if err != nil && !s.failing[l] {
		s.logger.Warn("the store could not put its files in order, and will try again", "cause", err)
	}
	// One that works does not make up for another of its kind that has just failed.
	s.failing[l], s.resting[l] = err != nil || s.failing[l] && s.resting[l], s.resting[l] || err != nil
	if s.noteBadRun(err); vfs.IsFull(err) && l != reserving {
		s.ranOut(err)
	}
}

// retrySeals follows the finding of room for those that have failed.
func (s *worker) retrySeals() {
	s.resting[sealing] = false
	for _, r := range s.runs {
		r.triedIn = 0
	}
}
