package index

import (
	"context"
	"sync"
	"time"
)

// A step that has lasted stuckTime is taken to hang. Readers then wait only lookTime for it, if an earlier answer will do.
const stuckTime, lookTime = 10 * time.Second, time.Second

// turns lets one reader at a time advance some tables, which are opened when they are first needed. A gives their answers.
type turns[T interface {
	comparable
	clear()
	close()
}, A any] struct {
	turn   chan struct{}
	tables T

	mu     sync.Mutex
	before func() (A, bool) // during a step, answers as they were before it
	began  time.Time
}

func (t *turns[T, A]) Lock()   { t.turn <- struct{}{} }
func (t *turns[T, A]) Unlock() { <-t.turn }

// await takes the turn, unless it fails or gives an earlier answer instead.
func (t *turns[T, A]) await(ctx context.Context, earlierWillDo bool) (earlier A, instead bool, err error) {
	for !instead {
		select {
		case t.turn <- struct{}{}:
			return earlier, false, nil
		case <-ctx.Done():
			return earlier, false, ctx.Err()
		case <-time.After(lookTime):
		}
		if t.mu.Lock(); earlierWillDo && t.before != nil && time.Since(t.began) >= stuckTime {
			earlier, instead = t.before()
		}
		t.mu.Unlock()
	}
	return earlier, true, nil
}

// step runs one that reads history, and so may hang.
func (t *turns[T, A]) step(before func() (A, bool), run func() error) error {
	offer := func(before func() (A, bool)) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.before, t.began = before, time.Now()
	}
	offer(before)
	defer offer(nil)
	return run()
}

func (t *turns[T, A]) release() {
	t.Lock()
	defer t.Unlock()
	var none T
	if t.tables != none {
		t.tables.close()
		t.tables = none
	}
}
