package record

import (
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
)

// HandedCopy is Handed for a harness that has kept only the digest of the body.
func (r *Recorder) HandedCopy(phone int, at time.Duration, got judge.Copy) {
	c := r.columns.find(got.ID)
	if c == nil {
		c = r.columns.add(got, nil)
	}
	p := r.lock(phone)
	r.hand(p, r.clock.Tick(at), c, got)
	p.mu.Unlock()
}
