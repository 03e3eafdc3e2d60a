// Package holdings is the messages that a node has: on its disk, spilled in memory because the
// disk refuses them, or carried for a neighbour. The other parts need not know which.
package holdings

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/retention"
)

// Store is what it needs of an inbox.Store.
type Store interface {
	message.Set
	reconcile.Log
	Had() keyset.Set
	Serves(key message.Key) bool
	SignsAs(origin []byte) bool
	Losses() uint64
	Outlook() retention.Outlook
}

type (
	// Custody is what it needs of package custody.
	Custody interface {
		NoteWritten(key message.Key)
	}
	// CatchUp is what it needs of package catchup.
	CatchUp interface {
		FetchOrder(key message.Key)
		Refetch()
		SearchForLosses()
	}
)

// Holdings is one node's.
type Holdings struct {
	*part.Base
	store  Store
	keeper *inbox.Keeper
	disk
	cargo
	run         uint32 // see wire.Place
	spillNumber uint64 // the last that a message has been given
	cameAt      time.Duration

	custody Custody
	catchUp CatchUp
}

// New starts from what a store has. run must be odd, and differ at every start.
func New(
	base *part.Base, run uint32, store Store, keeper *inbox.Keeper,
	custody Custody, catchUp CatchUp,
) Holdings {
	return Holdings{
		Base: base, run: run, store: store, keeper: keeper, disk: disk{losses: store.Losses()},
		custody: custody, catchUp: catchUp,
	}
}
