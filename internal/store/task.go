package store

import (
	"io"
	"time"
)

// task is some I/O on a goroutine of its own, so that a call can give up waiting for it. It must touch
// nothing that a call may change.
type task[T any] struct {
	done  chan struct{}
	value T
	err   error
}

func begin[T any](work func() (T, error)) *task[T] {
	t := &task[T]{done: make(chan struct{})}
	go func() {
		defer close(t.done)
		t.value, t.err = work()
	}()
	return t
}

func (t *task[T]) endsWithin(wait time.Duration) bool {
	if wait > 0 {
		select {
		case <-t.done:
		case <-time.After(wait):
		}
	}
	select { // a process that was held up finds that both have come
	case <-t.done:
		return true
	default:
		return false
	}
}

// briefly fails with errStalled if some work takes long. It leaves that in a slot, where later calls look for
// its result, so that no more piles up behind it.
func briefly[T any](s *disk, slot **task[T], work func() (T, error)) (value T, _ error) {
	if s.wake == nil {
		return work()
	}
	if began := time.Now(); *slot == nil {
		wait := stallWait
		if s.wasted >= mostWasted {
			wait = time.Millisecond // which does for what the kernel has in memory
		}
		*slot = begin(work)
		(*slot).endsWithin(wait)
		if took := time.Since(began); took >= slowRead {
			s.wasted += took
		}
	}
	t := *slot
	if !t.endsWithin(0) {
		return value, errStalled
	}
	*slot = nil
	return t.value, t.err
}

// letGo closes a file, if there is one, in which all that counts is synced. A network's disk can hang even that.
func letGo[F interface {
	comparable
	io.Closer
}](s *disk, file *F) {
	var none F
	if f := *file; f != none {
		*file = none
		_, _ = briefly(s, new(*task[bool]), func() (bool, error) { return true, f.Close() })
	}
}
