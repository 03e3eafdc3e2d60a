package gossip

import (
	"floodlight.example/floodlight/internal/mesh/link"
	"fmt"
	"time"
)

func (p *Puller) Debug(now time.Duration, s link.Slot) (out string) {
	if p.sources[s].lanes == nil {
		return
	}
	for l := range Lane(lanes) {
		if q := &p.sources[s].lanes[l]; q.offered.Len()+q.outstanding > 0 {
			out += fmt.Sprintf("L%d off %d out %d/%d wait %.1f; ", l, q.offered.Len(), q.outstanding, p.window(s, l), p.wait(now, s, l).Seconds())
		}
	}
	return
}
