package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An idle worker polls for spinFor before it sleeps, since waking a crew takes as long as a round.
	// Every yieldEvery it lets the runtime in, which may have set a worker aside in the middle of a job.
	spinFor    = time.Millisecond
	yieldEvery = 50 * time.Microsecond

	// Every reviewEvery, the crew shrinks or grows by the share of the time that it spent on jobs.
	reviewEvery                    = 25 * time.Millisecond
	leastBusyShare, ampleBusyShare = 0.5, 0.6
)

// crew runs rounds of jobs on several goroutines, with a barrier after each round.
//
// The barrier waits for jobs and not for workers: each worker starts on its own lane of jobs and goes
// on to the others', so one that is asleep holds up nobody. One that loses its core in the middle of
// a job holds up everybody, so on a busy machine, or when rounds are short, fewer workers take part.
type crew struct {
	lanes    []lane
	laneJobs int64
	job      func(worker, job int, round int64)
	between  func(round int64) (more bool) // follows each round, while no job runs

	_      cacheLinePad
	round  atomic.Int64 // negative when the work is over
	active atomic.Int64 // workers that take part
	_      cacheLinePad
	done   atomic.Int64 // jobs, over all rounds
	busy   atomic.Int64 // nanoseconds spent on them since the last review
	_      cacheLinePad

	reviewed        time.Time
	mu              sync.Mutex
	nextRound, grew sync.Cond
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
	c.nextRound.L, c.grew.L, c.reviewed = &c.mu, &c.mu, time.Now()
	c.active.Store(int64(len(c.lanes)))
	var workers sync.WaitGroup
	for worker := range c.lanes {
		workers.Go(func() {
			for round := int64(0); round >= 0; round = c.await(worker, round) {
				if c.work(worker, round) {
					c.advance(round)
				}
			}
		})
	}
	workers.Wait()
}

// work takes jobs until none is left, and reports whether it finished the round.
func (c *crew) work(worker int, round int64) bool {
	var done int64
	start, first := time.Now(), round*c.laneJobs
	home := worker * len(c.lanes) / int(c.active.Load())
	for step := range c.lanes {
		index := (home + step) % len(c.lanes)
		taken := &c.lanes[index].taken
		for next := taken.Load(); next < first+c.laneJobs; next = taken.Load() {
			if taken.CompareAndSwap(next, next+1) {
				c.job(worker, index*int(c.laneJobs)+int(next-first), round)
				done++
			}
		}
	}
	if done == 0 {
		return false
	}
	c.busy.Add(int64(time.Since(start)))
	return c.done.Add(done) == (first+c.laneJobs)*int64(len(c.lanes))
}

func (c *crew) advance(round int64) {
	next := int64(-1)
	if c.between(round) {
		next = round + 1
	}
	before := c.active.Load()
	active := c.review(before)
	c.mu.Lock()
	c.active.Store(active)
	c.round.Store(next)
	c.mu.Unlock()
	c.nextRound.Broadcast()
	if active > before || next < 0 {
		c.grew.Broadcast()
	}
}

func (c *crew) review(active int64) int64 {
	took := time.Since(c.reviewed)
	if took < reviewEvery {
		return active
	}
	c.reviewed = time.Now()
	step := 1 + active/16
	switch share := float64(c.busy.Swap(0)) / float64(active) / float64(took); {
	case share < leastBusyShare:
		return max(active-step, 1)
	case share > ampleBusyShare:
		return min(active+step, int64(len(c.lanes)))
	}
	return active
}

// await returns a later round that the worker is to take part in, once it has begun.
func (c *crew) await(worker int, round int64) int64 {
	start, yieldAt := time.Now(), yieldEvery
	for waited := time.Duration(0); waited < spinFor && int64(worker) < c.active.Load(); waited = time.Since(start) {
		if next := c.round.Load(); next != round {
			return next
		}
		if waited > yieldAt {
			yieldAt = waited + yieldEvery
			runtime.Gosched()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		switch next := c.round.Load(); {
		case next >= 0 && int64(worker) >= c.active.Load():
			c.grew.Wait()
		case next == round:
			c.nextRound.Wait()
		default:
			return next
		}
	}
}
