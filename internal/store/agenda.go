package store

import (
	"sync/atomic"
	"time"
)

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

// A node that spares its CPU scrubs in one of sparingRounds, and rests for sealPause after each piece of a seal.
const sparingRounds, sealPause = 8, 150 * time.Millisecond

// These count rounds of upkeep.
const (
	briefRounds = 5  // about as long as a disk takes to reset
	slowRounds  = 25 // take their place for a read that has not failed, but is late
	deadRounds  = 60 // through which a read must fail before its bytes count as lost
	// For calmRounds after that, any other is written off at once. So a disk with many dead sectors holds a
	// reader up only once. They are tried again as often.
	calmRounds = 10
)

// agenda counts the rounds of upkeep, and the chores that are under way. A chore is work that is done beside the
// store's calls. It reads only what never changes.
type agenda struct {
	wake       func()
	done       chan func() // the ends of chores, which change the store
	busy       [lanes]int
	resting    [lanes]bool // after a failure, until the next round of upkeep
	failing    [lanes]bool // and that has been logged
	mayBegin   bool        // something has changed since begin last looked
	round      int
	seconds    int  // that the rounds have taken, which are far apart on a resting node
	hurried    bool // a start is waiting for them
	closing    bool
	shortOfCPU bool        // see SpareCPU
	paced      atomic.Bool // so the seals that are under way pause
}

// lane is a kind of chore. No kind waits for another, so a file that hangs holds up only its own.
type lane uint8

// SpareCPU has chores that nobody waits for leave the CPU to messages. One seal can take a starved node's share of several seconds.
func (s *Store) SpareCPU(spare bool) { s.shortOfCPU = spare }

// pace is for a chore.
func (s *agenda) pace() {
	if s.paced.Load() {
		time.Sleep(sealPause)
	}
}

func (s *agenda) idle(l lane) bool { return s.busy[l] == 0 && !s.resting[l] }

func (s *agenda) free(l lane) bool {
	return s.idle(l) || s.wake != nil && s.busy[l] < mostAtOnce && !s.resting[l]
}
