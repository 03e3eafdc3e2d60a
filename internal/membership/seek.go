package membership

import "time"

// Seek dials new neighbours, for a node whose present ones bring it nothing.
func (v *Views) Seek(now time.Duration) {
	const atOnce = 2
	for (v.taken&^v.up).Len() < atOnce && v.free() > 0 {
		p := v.best(now, func(p *peer) (float32, bool) { return v.appeal(p), p.roomy() && p.failures <= 2 && !v.apart(p) })
		if p == nil {
			return
		}
		v.dial(now, p)
	}
}
