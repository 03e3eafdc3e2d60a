package broadcast

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/trial"
	"floodlight.example/floodlight/internal/support/mark"
)

// A wake-up costs as much as a signature, and signatures are cheaper in batches. Only the nodes on the longest paths
// must pass each message on at once. So under traffic, a subtree with slack (see tree.HasSlack) gets its messages in
// batches, each held up only once on its way. Its nodes pass a batch on, tick and sync in the one wake-up.
// journal/design/batching.md has the figures.

const (
	// holdFor is how long a batch is gathered.
	holdFor = 40 * time.Millisecond
	// batchRate is the messages a second from which a batch gathers two. Below it, there is little CPU to save.
	batchRate = float64(2 * time.Second / holdFor)
	// EarlyBy is how much sooner a tick or a sync may come, to share a batch's wake-up. Batches are about that far apart.
	EarlyBy = 45 * time.Millisecond
	// sparseGap is the silence promised on a link that only a subtree with slack could need. Two pulses then fall
	// between heartbeats.
	sparseGap = 450 * time.Millisecond
)

type batching struct {
	batched    bool     // the node's own subtree has slack
	batchedFor link.Set // links to subtrees that have
	sparse     link.Set // whose announcements and pulses go together, and seldom
	fed        bool     // by a batch, since the last Flush
}

func (b *Broadcast) reviewBatching() {
	sparse, was := link.Set(0), b.batchedFor
	b.batched, b.batchedFor = false, 0
	// Eager links that the host has chosen have nothing to do with the tree's slack, and nor have the side lanes.
	if b.flow.MessageRate() >= batchRate && mark.On("batches") && b.Queue.MayBatch() && b.cfg.Eager == nil && (trial.B == 0 || !b.Medium.Crowded()) && !b.aside {
		sparse, b.batchedFor = b.Tree.WithSlack()
		sparse &^= b.eager
		if b.batched = b.Tree.HasSlack(); b.batched {
			sparse.Put(b.Tree.Parent(), true)
		}
		sparse &^= b.Tree.Bridges() | b.flow.PullingPeers()
	}
	b.Queue.SetBatched(b.batchedFor)
	// A neighbour that takes this node as its parent needs to know what it missed.
	b.Queue.Release(b.sparse&^sparse | was&^b.batchedFor)
	b.sparse = sparse
}

// batch runs push, which passes on a message that came by some link. It holds the message for subtrees with slack,
// unless it has waited already: higher up, or to be pulled.
func (b *Broadcast) batch(from link.Slot, push func()) {
	held := b.batchedFor
	if b.batched && from == b.Tree.Parent() {
		held, b.fed = 0, true
	} else if from != link.None && !b.eager.Has(from) {
		held = 0
	}
	until := b.Now + holdFor
	if b.batched { // it can most likely ride with the next batch from above
		until += holdFor / 2
	}
	b.Queue.Hold(held, until, push)
}

// TicksEarly reports whether the tick is to share the wake-up of a batch.
func (b *Broadcast) TicksEarly() bool { return b.fed && b.Now >= b.TickAt-EarlyBy }

// EndBatch reports whether a batch has come since the last call.
func (b *Broadcast) EndBatch() (fed bool) {
	fed, b.fed = b.fed, false
	return fed
}

// LeastGap is the shortest silence that is worth promising on a link.
func (b *Broadcast) LeastGap(s link.Slot) time.Duration {
	if b.sparse.Has(s) {
		return sparseGap
	}
	return 0
}

// Pulsed follows a tick's pulses, so that the announcements for sparse links ride with them.
func (b *Broadcast) Pulsed() {
	if b.sparse != 0 {
		b.Announce()
	}
}
