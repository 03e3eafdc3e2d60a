// Package custody looks after a node's own messages, from their write until a neighbour has said
// that it keeps them. It also answers the same question for other phones.
package custody

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/holdings"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
)

type (
	// Broadcast is what it needs of package broadcast.
	Broadcast interface {
		Publish(m *message.Message, asked link.Set)
	}
	// Admission is what it needs of package admission.
	Admission interface {
		FreshDelay() time.Duration
	}
	// CatchUp is what it needs of package catchup.
	CatchUp interface {
		CallAfresh()
		HasCalled() bool
		TheyCaughtUp() link.Set
	}
	// Store is what it needs of an inbox.Store.
	Store interface {
		AwaitsWord(key message.Key) bool
		Find(id message.ID) *message.Message
		Has(key message.Key) bool
		Holds(key message.Key) bool
		Passed(key message.Key) bool
		Try(reads func()) error
		Unpassed(kind message.Kind, before inbox.Cursor, most int) ([]message.Key, inbox.Cursor)
	}
)

// Custody is one node's.
type Custody struct {
	*part.Base
	slots   []passing
	unsaved map[message.Key]link.Set // own messages that are written and not yet synced, with the links that have asked for each
	sweeping

	store     Store
	keeper    *inbox.Keeper
	holdings  *holdings.Holdings
	broadcast Broadcast
	admission Admission
	catchUp   CatchUp
}

// New starts with the messages in a store that still await word.
func New(
	base *part.Base, slots int, store Store, keeper *inbox.Keeper, holdings *holdings.Holdings,
	broadcast Broadcast, admission Admission, catchUp CatchUp,
) Custody {
	c := Custody{
		Base: base, slots: make([]passing, slots), store: store, keeper: keeper, holdings: holdings,
		broadcast: broadcast, admission: admission, catchUp: catchUp,
	}
	c.wordLost, c.unheard = len(c.latestUnpassed(message.SOS, 1)) > 0, true
	return c
}

// Linked starts on a new link.
func (c *Custody) Linked(s link.Slot) {
	c.tellKeys(s, wire.FlowKept, nil)
	c.unswept.Put(s, c.wordLost)
	c.askUnheard(s)
}

// Unlinked forgets a link, which may have taken answers with it.
func (c *Custody) Unlinked(s link.Slot) {
	if c.unheard = true; c.slots[s].carriedSOS {
		c.unswept, c.wordLost = c.Up(), true
	}
	c.slots[s] = passing{}
	c.sets().Remove(s)
}

func (c *Custody) sets() link.Sets { return link.Sets{&c.answering, &c.unswept} }

// Named is the links that it keeps any state for.
func (c *Custody) Named() link.Set { return c.sets().Union() }
