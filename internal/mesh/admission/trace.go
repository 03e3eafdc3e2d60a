package admission

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/support/mark"
)

var traceOn = int64(mark.K("trace", 0))
var ids atomic.Int64

type tracing struct {
	id int64
	at time.Duration
}

func (a *Admission) trace(what string) {
	if traceOn == 0 {
		return
	}
	if a.id == 0 {
		a.id = ids.Add(1)
	}
	if what == "T" {
		if a.id%traceOn != 0 && (traceOn != 999 || a.word.Own < 100) || a.Now < a.tracing.at {
			return
		}
		a.tracing.at = a.Now.Truncate(2*time.Second) + 2*time.Second
	}
	if what[0] == 82 && traceOn == 999 {
		return
	}
	w := &a.word
	fmt.Fprintf(os.Stderr, "%s %d t=%.1f room=%.0f whole=%.0f heard=%.0f own=%.0f sos=%.0f owed=%.0f price=%.2f mesh=%.2f own=%.2f tell=%.2f delay=%.2f calm=%.2f lag=%.1f n=%d open=%v wait=%d g=%.2f\n", what, a.id, a.Now.Seconds(), w.Room, w.Whole, w.Heard, w.Own, a.sos, w.Owed, a.reading.Price, a.Tree.MeshPrice().Seconds(), a.Medium.Spacing().Seconds(), a.telling(), a.delay.Seconds(), w.Calm, w.Lag, w.Phones, w.Open, a.waitingBytes, a.gauge)
}

var kLend = mark.K("lend", 0)
