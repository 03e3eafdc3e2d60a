package inbox

import "time"

// longestRest bounds what a rest can add to a hand-over.
const longestRest = time.Second

// rest leaves a slow disk idle for half of the time. A send then seldom waits behind another sync,
// and a disk that is slow because it is shared has half the queue.
type rest struct {
	until  time.Duration
	timing bool
	began  time.Duration // of the sync that is being timed
	took   time.Duration // the one before
}

func (r *rest) time(now time.Duration) { r.timing, r.began, r.until = true, now, 0 }

// follow is called while no sync is under way, and reports whether a rest begins. One slow sync alone starts none.
func (r *rest) follow(now, spacing time.Duration) bool {
	if !r.timing {
		return false
	}
	length := min(now-r.began, r.took, longestRest)
	if r.timing, r.took = false, now-r.began; 2*length <= spacing {
		return false
	}
	r.until = now + length
	return true
}
