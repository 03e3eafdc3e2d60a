package inbox_test

import (
	"testing"
	"time"
)

// handOverIn hands one message over by a sync that takes so long, and returns the wait until the next may begin.
func (r *rig) handOverIn(took time.Duration) time.Duration {
	r.t.Helper()
	for due := r.Flush(r.now); !r.syncing; due = r.Flush(r.now) {
		r.now = due
	}
	r.now += took
	r.endSync(nil)
	r.want("sync, handed 1")
	r.Flush(r.now)
	r.relay(1)
	r.must(r.take())
	if due := r.Flush(r.now); !r.syncing {
		return due - r.now
	}
	return 0
}

func newWaitingRig(t *testing.T) *rig {
	r := newRig(t)
	r.relay(1)
	r.must(r.take())
	return r
}

func TestADiskThatStaysSlowRestsBetweenSyncs(t *testing.T) {
	const ms = time.Millisecond
	r := newWaitingRig(t)
	for i, step := range []struct{ took, wait time.Duration }{
		{40 * ms, 60 * ms}, {40 * ms, 60 * ms}, {300 * ms, 0}, {400 * ms, 300 * ms},
		{time.Minute, 400 * ms}, {time.Minute, time.Second}, {10 * ms, 90 * ms},
	} {
		if wait := r.handOverIn(step.took); wait != step.wait {
			t.Errorf("sync %d took %v, and the next waits %v, want %v", i, step.took, wait, step.wait)
		}
	}
}

func TestSendsBreakARestAloneAndDoNotProlongIt(t *testing.T) {
	const took = 300 * time.Millisecond
	r := newWaitingRig(t)
	r.handOverIn(took)
	r.handOverIn(took)
	for _, want := range []string{"sync, saved 4", "sync, saved 5", "sync, saved 6, handed 4"} {
		r.send()
		r.Flush(r.now)
		r.now += took / 2
		r.endSync(nil)
		r.want(want)
	}
}

func TestSyncAwaitsTheNextTakeOnlyForAWhile(t *testing.T) {
	for _, takes := range []bool{true, false} {
		r := newRig(t)
		r.AwaitTakes(true)
		r.relay(1)
		r.must(r.take())
		r.Flush(r.now)
		r.endSync(nil)
		r.relay(1)
		due := r.Flush(r.now + 2*spacing)
		if r.syncing || due > 2*time.Second {
			t.Fatalf("the next sync has begun (%t), or is due at %v", r.syncing, due)
		}
		if takes {
			r.must(r.take())
			due = r.now + 2*spacing
		}
		if r.Flush(due); !r.syncing {
			t.Errorf("with a take (%t), no sync begins", takes)
		}
	}
}
