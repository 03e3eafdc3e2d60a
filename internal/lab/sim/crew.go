package sim

import (
	"sync"
	"sync/atomic"
	"time"
)

// spinFor is how long an idle worker polls before it sleeps. It covers the usual wait at the end of
// a window. A longer one means that a busy machine has taken a core away, and then polling only hurts.
const spinFor = 200 * time.Microsecond

// crew runs rounds of jobs on several goroutines, with a barrier after each round.
//
// The barrier waits for jobs and not for workers: each worker has a lane of jobs, and takes from
// the others' when its own is empty, so one that is asleep or has no core holds up nobody.
type crew struct {
	lanes    []lane
	laneJobs int64
	job      func(worker, job int, round int64)
	between  func(round int64) (more bool) // follows each round, while no job runs

	_     cacheLinePad
	round atomic.Int64 // negative when the work is over
	_     cacheLinePad
	done  atomic.Int64 // jobs, over all rounds
	_     cacheLinePad

	mu    sync.Mutex
	awake sync.Cond
}

type lane struct {
	taken atomic.Int64 // over all rounds
	_     cacheLinePad
}

func (c *crew) run() {
	if len(c.lanes) == 1 {
		for round, more := int64(0), true; more; round++ {
			for job := range int(c.laneJobs) {
				c.job(0, job, round)
			}
			more = c.between(round)
		}
		return
	}
	c.awake.L = &c.mu
	var workers sync.WaitGroup
	for worker := range c.lanes {
		workers.Go(func() {
			for round := int64(0); round >= 0; round = c.await(round) {
				c.work(worker, round)
			}
		})
	}
	workers.Wait()
}

func (c *crew) work(worker int, round int64) {
	var done int64
	first := round * c.laneJobs
	for step := range c.lanes {
		index := (worker + step) % len(c.lanes)
		taken := &c.lanes[index].taken
		for next := taken.Load(); next < first+c.laneJobs; next = taken.Load() {
			if taken.CompareAndSwap(next, next+1) {
				c.job(worker, index*int(c.laneJobs)+int(next-first), round)
				done++
			}
		}
	}
	if done == 0 || c.done.Add(done) < (first+c.laneJobs)*int64(len(c.lanes)) {
		return
	}
	next := int64(-1)
	if c.between(round) {
		next = round + 1
	}
	c.mu.Lock()
	c.round.Store(next)
	c.mu.Unlock()
	c.awake.Broadcast()
}

// await returns the round after this one, once it has begun.
func (c *crew) await(round int64) int64 {
	for start := time.Now(); time.Since(start) < spinFor; {
		if next := c.round.Load(); next != round {
			return next
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.round.Load() == round {
		c.awake.Wait()
	}
	return c.round.Load()
}
