package gate

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

// stallTime is how long a reader may take over one writeStep while others need the memory of its answer.
const stallTime = 2 * time.Second

// Budget bounds the memory of the answers that wait for their readers. Once it is spent, the readers that have stalled
// are closed, and if that frees none, so is the one that asks. A short answer never waits, and is always given.
type Budget struct {
	mu     sync.Mutex
	left   int
	unsent map[*visitor]*unsent
}

type unsent struct {
	bytes int
	moved time.Time
}

// NewBudget makes one that the last answer may overspend, so that none is too long for it.
func NewBudget(bytes int) *Budget { return &Budget{left: bytes, unsent: map[*visitor]*unsent{}} }

// Bound returns a writer that keeps to the budget.
func (b *Budget) Bound(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	if v, attended := r.Context().Value(visitorKey{}).(*visitor); attended {
		return bounded{w, b, v}
	}
	return w
}

type bounded struct {
	http.ResponseWriter
	budget *Budget
	reader *visitor
}

func (w bounded) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w bounded) Write(p []byte) (written int, _ error) {
	if len(p) <= writeStep {
		return w.ResponseWriter.Write(p)
	}
	answer := w.budget.spend(w.reader, len(p))
	if answer == nil {
		panic(http.ErrAbortHandler)
	}
	defer w.budget.locked(func() { w.budget.free(w.reader) })
	for step := range slices.Chunk(p, writeStep) {
		n, err := w.ResponseWriter.Write(step)
		if written += n; err != nil {
			return written, err
		}
		w.budget.locked(func() { answer.moved = time.Now() })
	}
	return written, nil
}

func (b *Budget) locked(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func (b *Budget) spend(reader *visitor, bytes int) *unsent {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.left <= 0 {
		for other, answer := range b.unsent {
			if time.Since(answer.moved) > stallTime && !hasRoom(bare(other.Conn)) {
				b.free(other)
				other.Close()
			}
		}
	}
	if b.left <= 0 {
		return nil
	}
	b.left, b.unsent[reader] = b.left-bytes, &unsent{bytes, time.Now()}
	return b.unsent[reader]
}

func (b *Budget) free(reader *visitor) {
	if answer := b.unsent[reader]; answer != nil {
		b.left += answer.bytes
		delete(b.unsent, reader)
	}
}
