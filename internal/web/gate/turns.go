package gate

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// After each turn an address rests for as long as that took, up to longestRest, and twice more for its first surelyWork.
// What is past that may be others' work, for which the turn lost the CPU.
// Rests under shortestRest are saved up, since a timer would make each a millisecond long.
const surelyWork, shortestRest, longestRest = 2 * time.Millisecond, 10 * time.Millisecond, 200 * time.Millisecond

// Turns lets each address do one thing at a time, with rests, so that none can keep the CPU busy.
type Turns struct {
	mu     sync.Mutex
	queues map[string]*queue
}

type queue struct {
	turn    chan struct{}
	members int
	owed    time.Duration // belongs to whoever has the turn
}

// NewTurns makes them for one kind of work.
func NewTurns() *Turns { return &Turns{queues: map[string]*queue{}} }

// await fails if ctx ends first.
func (t *Turns) await(ctx context.Context, address string) (done func(), ok bool) {
	t.mu.Lock()
	q := t.queues[address]
	if q == nil {
		q = &queue{turn: make(chan struct{}, 1)}
		t.queues[address] = q
	}
	q.members++
	t.mu.Unlock()
	leave := func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if q.members--; q.members == 0 {
			delete(t.queues, address)
		}
	}
	defer queueing(ctx)()
	select {
	case q.turn <- struct{}{}:
		began := time.Now()
		return func() {
			pass := func() { <-q.turn; leave() }
			took := time.Since(began)
			if q.owed += took + 2*min(took, surelyWork); q.owed < shortestRest {
				pass()
				return
			}
			time.AfterFunc(min(q.owed, longestRest), func() { q.owed = 0; pass() })
		}, true
	case <-ctx.Done():
		leave()
		return nil, false
	}
}

// Serve has a handler make its answer in its address's turn. A phone that is slow to take that holds up no other.
func (t *Turns) Serve(next http.Handler, w http.ResponseWriter, r *http.Request) {
	done, ok := t.await(r.Context(), AddressOf(r.RemoteAddr))
	if !ok {
		panic(http.ErrAbortHandler)
	}
	w, done = UntilWrite(w, done)
	defer done()
	next.ServeHTTP(w, r)
}
