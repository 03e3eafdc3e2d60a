package flow

import (
	"fmt"
	"os"
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/support/mark"
)

var lateAt = mark.K("late", 0)

type tracing struct {
	tC       bool
	tAt      time.Duration
	tS, tR   uint64
	tDup, tN uint64
}

func (f *Flow) trace() {
	if lateAt > 0 && !f.tC && f.Medium.Crowded() {
		f.tC = true
		fmt.Fprintf(os.Stderr, "C r%.0f found%.2f w%v R%v L%d use%.2f\n", f.Queue.Rate()/1e3, f.Medium.Found(), f.Medium.Wait().Round(time.Millisecond), f.presence.Returning(), f.Up().Len(), f.Medium.Use())
	}
	if lateAt == 0 || f.Now < f.tAt+3*time.Second {
		return
	}
	e := (f.Now - f.tAt).Seconds()
	s, r := f.Queue.BytesSent(), f.Queue.BytesReceived()
	if d := f.admission.FreshDelay().Seconds(); d > lateAt {
		b := func(x bool, s string) string {
			if x {
				return s
			}
			return ""
		}
		fmt.Fprintf(os.Stderr, "L %p d%.0f r%.0f/%.0f s%.0f r%.0f m%.0f/%.0f dup%.0f miss%d/%d L%d e%d lack%d %s%s%s%s%s\n", f, d, f.Queue.Rate()/1e3, f.typicalRate/1e3, float64(s-f.tS)/e/1e3, float64(r-f.tR)/e/1e3, f.rate-f.oldRate, f.oldRate, float64(f.Counters.Duplicates-f.tDup)/e, f.Puller.Owed(f.Now, gossip.AnnouncedFresh), f.Puller.Missing(), f.Up().Len(), f.broadcast.Eager().Len(), f.catchUp.Lacking().Len(), b(f.pulling, "P"), b(f.SOSOnly(), "S"), b(f.hasty != 0, "H"), b(f.presence.Returning(), "R"), b(f.Medium.Crowded(), "C"))
	}
	f.tAt, f.tS, f.tR, f.tDup = f.Now, s, r, f.Counters.Duplicates
}
