package streams

import (
	"net"
	"slices"
	"sync/atomic"
)

// Quiet is a Conn whose bytes can arrive without waking the process.
type Quiet interface {
	// Hush says whether they do, and reports whether that holds.
	Hush(on bool) bool
	// TryRead reads what has arrived, which may be nothing.
	TryRead(buffer []byte) (int, error)
}

// gathering is the radio's part in radio.Gatherer.
type gathering struct {
	until atomic.Pointer[chan struct{}] // closed when the node ends it, and nil unless it has begun
}

// Gather implements radio.Gatherer.
func (g *gathering) Gather(on bool) {
	if on {
		g.until.CompareAndSwap(nil, new(make(chan struct{})))
	} else if until := g.until.Swap(nil); until != nil {
		close(*until)
	}
}

// Collect implements radio.Gatherer. It gives a turn to each reader that waits for one. The others deliver by themselves.
func (c *Core[E]) Collect() {
	c.mu.Lock()
	links := slices.Clone(c.links)
	c.mu.Unlock()
	for _, l := range links {
		select {
		case l.turns <- struct{}{}:
			<-l.turnEnds
		default:
		}
	}
}

// reader is a link's bytes. While the node is gathering, it reads only in its turns.
type reader struct {
	*link
	*gathering
	hushed, inTurn, emptied bool
}

// Read takes any byte as a sign of life, since a slow path can need seconds for one record.
func (r *reader) Read(buffer []byte) (int, error) {
	n, err := r.await(buffer)
	r.ticksLeft.Store(deadTicks)
	return n, err
}

func (r *reader) await(buffer []byte) (int, error) {
	quiet, can := r.conn.(Quiet)
	for can {
		if r.inTurn && !r.emptied {
			n, err := quiet.TryRead(buffer)
			if r.emptied = n < len(buffer); n > 0 || err != nil {
				return n, err
			}
		}
		r.endTurn()
		until := r.until.Load()
		if wanted := until != nil; wanted != r.hushed {
			r.hushed = quiet.Hush(wanted) && wanted
		}
		if !r.hushed {
			break
		}
		select {
		case <-r.turns:
			r.inTurn, r.emptied = true, false
		case <-*until:
		case <-r.ended:
			return 0, net.ErrClosed
		}
	}
	return r.conn.Read(buffer)
}

func (r *reader) endTurn() {
	if r.inTurn {
		r.inTurn = false
		r.turnEnds <- struct{}{}
	}
}
