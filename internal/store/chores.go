package store

import (
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/store/vfs"
)

// lane is a kind of chore. No kind waits for another, so a file that hangs holds up only its own.
type lane uint8

const (
	sweeping lane = iota
	replaying
	sealing
	folding
	merging
	checking
	auditing
	adopting
	reserving
	surveying
	trimming
	wordKeeping
	rekeying
	gathering
	blanking
	relisting
	puttingBack
	filtering
	lanes
)

// mostAtOnce bounds the chores of a kind that are each for one segment.
const (
	mostAtOnce = 3
	mostChores = mostAtOnce * int(lanes)
)

// chores is the work that is done beside the store's calls. It reads only what never changes.
type chores struct {
	wake       func()
	done       chan func() // the ends of chores, which change the store
	busy       [lanes]int
	resting    [lanes]bool // after a failure, until the next round of upkeep
	failing    [lanes]bool // and that has been logged
	mayBegin   bool        // something has changed since begin last looked
	round      int
	seconds    int // that the rounds have taken, which are far apart on a resting node
	roundAt    time.Time
	hurried    bool // a start is waiting for them
	closing    bool
	shortOfCPU bool        // see SpareCPU
	paced      atomic.Bool // so the seals that are under way pause
}

// A node that spares its CPU scrubs in one of sparingRounds, and rests for sealPause after each piece of a seal.
const sparingRounds, sealPause = 8, 150 * time.Millisecond

// SpareCPU has chores that nobody waits for leave the CPU to messages. One seal can take a starved node's share of several seconds.
func (s *Store) SpareCPU(spare bool) { s.shortOfCPU = spare }

func (s *Store) reviewPace() {
	s.paced.Store(s.shortOfCPU && !s.refused && s.busy[sealing] < mostAtOnce && s.hasAmpleRoom())
}

// pace is for a chore.
func (s *Store) pace() {
	if s.paced.Load() {
		time.Sleep(sealPause)
	}
}

func (s *Store) idle(l lane) bool { return s.busy[l] == 0 && !s.resting[l] }

func (s *Store) free(l lane) bool {
	return s.idle(l) || s.wake != nil && s.busy[l] < mostAtOnce && !s.resting[l]
}

// aside does some work in the background, and has Tidy pass its result to then.
func (s *Store) aside(l lane, work func() error, then func(error)) {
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

func (s *Store) choreEnded(l lane, err error) {
	if err != nil && !s.failing[l] {
		s.logger.Warn("the store could not put its files in order, and will try again", "cause", err)
	}
	// One that works does not make up for another of its kind that has just failed.
	s.failing[l], s.resting[l] = err != nil || s.failing[l] && s.resting[l], s.resting[l] || err != nil
	if s.noteBadRun(err); vfs.IsFull(err) && l != reserving {
		s.ranOut(err)
	}
}

// begin starts the chores that are due.
func (s *Store) begin() {
	if !s.mayBegin && len(s.strays)+len(s.litter) == 0 {
		return
	}
	s.mayBegin = false
	s.beginSweep()
	s.beginReplay()
	if !s.headDue {
		s.beginSeals()
		s.beginFold()
		s.beginPacking()
		s.beginRegaining()
	}
	if s.closing {
		return
	}
	s.beginBlanks()
	s.beginAudits()
	s.beginSurvey()
	s.beginRelisting()
	s.beginFilter()
	if !s.headDue {
		s.beginMerge()
		s.beginAdoption()
		s.beginReserve()
	}
}

// Tidy ends the chores whose work is done, and begins the next. Losses may change.
func (s *Store) Tidy() {
	for {
		s.closeIfDue()
		s.shed()
		if s.begin(); len(s.done) == 0 {
			break
		}
		(<-s.done)()
		s.regainRoom()
	}
	if !s.roomComing() {
		s.awaited = 0
	}
	s.reviewPace()
}

// settle is Tidy until no chore is left.
func (s *Store) settle() {
	for s.Tidy(); s.busy != [lanes]int{}; s.Tidy() {
		(<-s.done)()
	}
}
