package tables

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// ErrOvertaken says that a Tx stood still for so long that the file has changed under it. A new one will do.
var ErrOvertaken = errors.New("the index has moved on")

// patience is how long readers are waited for while none of them reads the file.
const patience = 2 * time.Second

// readers is each Tx that began between two saves.
type readers struct {
	sync.WaitGroup
	moving, overtaken atomic.Bool
}

// finish returns once none of them can use the file. One that hangs elsewhere must not hold up all later ones.
func (r *readers) finish() {
	done := make(chan struct{})
	go func() {
		r.Wait()
		close(done)
	}()
	for r.moving.Store(true); r.moving.Swap(false); {
		select {
		case <-done:
			return
		case <-time.After(patience):
		}
	}
	r.overtaken.Store(true)
}
