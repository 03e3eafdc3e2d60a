package admission

import (
	"testing"
	"time"
)

const step = 100 * time.Millisecond

// lateFor brings messages that are so late, and returns the delay in the end.
func lateFor(m *Meter, period, late time.Duration) (delay time.Duration) {
	for range period / step {
		m.Arrived(late)
		delay = m.Read(step, 0)
	}
	return delay
}

func TestLatenessCountsOnlyIfItLasts(t *testing.T) {
	var m Meter
	if once := lateFor(&m, time.Second, 25*time.Second); once > 2*time.Second {
		t.Errorf("a second of late messages gave a delay of %v", once)
	}
	if lasting := lateFor(&m, 20*time.Second, 25*time.Second); lasting < 12*time.Second {
		t.Errorf("twenty seconds of them gave %v", lasting)
	}
	if gone := m.Read(10*time.Second, 0); gone > 0 {
		t.Errorf("%v is left after ten seconds with none", gone)
	}
}

func TestQueueThatLastsCountsInFull(t *testing.T) {
	var m Meter
	if delay := m.Read(3*time.Second, 5*time.Second); delay != 5*time.Second {
		t.Errorf("a queue of 5 s gave %v", delay)
	}
}

func TestRisingLatenessCountsForMoreThanSteady(t *testing.T) {
	var m Meter
	lateFor(&m, 2*time.Second, 2*time.Second)
	rising := m.Foreseen(1)
	if priced := m.Foreseen(0); priced > 2*time.Second {
		t.Errorf("2 s count as %v where the air has a price", priced)
	}
	if lateFor(&m, time.Minute, 2*time.Second); rising < 3*time.Second || m.Foreseen(1) > 2100*time.Millisecond {
		t.Errorf("2 s count as %v at first, and %v in the end", rising, m.Foreseen(1))
	}
}

func TestBacklogCountsOnlyNearItsDeadline(t *testing.T) {
	const takes = 18 * time.Second
	if far, near, past := overrun(takes, time.Minute, 1, 1), overrun(takes, 25*time.Second, 1, 1), overrun(takes, -time.Second, 1, 1); far > 0 || near < 8*time.Second || past > 0 {
		t.Errorf("it is a delay of %v, %v and %v", far, near, past)
	}
}

func TestLatenessOfATurnCountsInFullUntilTheNext(t *testing.T) {
	var m Meter
	lateFor(&m, 3*time.Second, 15*time.Second)
	during := m.InTurns()
	m.Read(10*time.Second, 0)
	between := m.InTurns()
	if lateFor(&m, 6*time.Second, 0); during < 14*time.Second || between < 10*time.Second || m.InTurns() > time.Second {
		t.Errorf("15 s count as %v in their turn, %v ten seconds later, and %v after a timely turn", during, between, m.InTurns())
	}
}
