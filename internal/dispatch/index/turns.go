package index

import (
	"context"
	"sync"
	"sync/atomic"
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
	turn    chan struct{}
	tables  T
	waiting atomic.Int32
	hurried atomic.Int32 // those of them that are

	mu     sync.Mutex
	before func() (A, bool) // during a step, answers as they were before it
	began  time.Time
	alarm  *time.Timer
	look   chan struct{} // closed when the readers that wait are to look for an earlier answer
}

// fallback is what a reader takes in place of its turn, while a step hangs.
type fallback int

const (
	noAnswer      fallback = iota // it waits
	earlierAnswer                 // the one from before the step, if that still holds
	anyAnswer                     // it wants only not to wait
)

func (t *turns[T, A]) Lock()   { t.turn <- struct{}{} }
func (t *turns[T, A]) Unlock() { <-t.turn }

// wanted reports whether another reader waits, or else only whether one in a hurry does.
func (t *turns[T, A]) wanted(byAny bool) bool {
	return t.hurried.Load() > 0 || byAny && t.waiting.Load() > 0
}

// hurry is await for an act, which needs a few short turns. Each other reader lets it by once.
func (t *turns[T, A]) hurry(ctx context.Context, takes fallback) (earlier A, instead bool, err error) {
	t.hurried.Add(1)
	defer t.hurried.Add(-1)
	return t.queue(ctx, takes)
}

// await takes the turn, unless it fails or gives an earlier answer instead.
func (t *turns[T, A]) await(ctx context.Context, takes fallback) (earlier A, instead bool, err error) {
	if earlier, instead, err = t.queue(ctx, takes); instead || err != nil || !t.wanted(false) {
		return earlier, instead, err
	}
	t.Unlock()
	return t.queue(ctx, takes)
}

// queue looks for an earlier answer only once a step hangs, since that costs a reader its place.
func (t *turns[T, A]) queue(ctx context.Context, takes fallback) (earlier A, instead bool, err error) {
	t.waiting.Add(1)
	defer t.waiting.Add(-1)
	for !instead {
		var look <-chan struct{}
		if takes != noAnswer {
			look = t.nextLook()
		}
		select {
		case t.turn <- struct{}{}:
			return earlier, false, nil
		case <-ctx.Done():
			return earlier, false, ctx.Err()
		case <-look:
		}
		if t.mu.Lock(); t.before != nil && time.Since(t.began) >= stuckTime {
			earlier, instead = t.before()
			instead = instead || takes == anyAnswer
		}
		t.mu.Unlock()
	}
	return earlier, true, nil
}

func (t *turns[T, A]) nextLook() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.look == nil {
		t.look = make(chan struct{})
	}
	return t.look
}

// step runs one that reads history, and so may hang.
func (t *turns[T, A]) step(before func() (A, bool), run func() error) error {
	t.mu.Lock()
	t.before, t.began = before, time.Now()
	if t.alarm == nil {
		t.alarm = time.AfterFunc(stuckTime, t.ring)
	}
	t.alarm.Reset(stuckTime)
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.before = nil
		t.alarm.Stop()
	}()
	return run()
}

// ring has the readers look, again and again until the step ends.
func (t *turns[T, A]) ring() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.before == nil || time.Since(t.began) < stuckTime {
		return
	}
	if t.look != nil {
		close(t.look)
	}
	t.look = nil
	t.alarm.Reset(lookTime)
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
