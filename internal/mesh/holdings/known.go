package holdings

import (
	"cmp"
	"time"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/retention"
)

// A node stands to a message in one of four ways. It holds the body. It had the body, and gave that up.
// It has missed the message, and knows only its key. Or it does not know of it, or no longer does.
// Reconciliation compares the first three together, so that it finds only what is news.

// Holds reports whether the node can serve a message.
func (h *Holdings) Holds(key message.Key) bool { return h.store.Serves(key) || h.inMemory(key) != nil }

func (h *Holdings) inMemory(key message.Key) *message.Message {
	return cmp.Or(h.spill.get(key), h.carried[key])
}

// Had reports whether the node holds a message, or has given it up.
func (h *Holdings) Had(key message.Key) bool { return h.store.Has(key) || h.spill.has(key) }

// Outlook is what the store and the spill together can keep, and have forgotten.
func (h *Holdings) Outlook() retention.Outlook {
	outlook := h.store.Outlook()
	if h.spill != nil {
		// A disk that keeps nothing has nothing for old history to push out, and the node must still relay it.
		if outlook.Forgotten = outlook.Forgotten.Join(h.spill.forgotten); !h.takesWrites() {
			outlook.Keeps = int64(retention.Unlimited)
		}
	}
	return outlook
}

// Known is the keys that reconciliation compares.
func (h *Holdings) Known() reconcile.Set { return h.knownBut(h.Outlook().Forgotten) }

// Shown is the keys that a search is answered from, with or without the node's remnant.
func (h *Holdings) Shown(withRemnant bool) reconcile.Set {
	if withRemnant {
		return h.knownBut(retention.Forgotten{})
	}
	return h.Known()
}

// Stored is the keys of the messages that the disk has had.
func (h *Holdings) Stored() reconcile.Set { return h.store.Had() }

// Stock has the key of every message that the node holds, and as few missed ones as it can.
func (h *Holdings) Stock() reconcile.Set {
	if h.spill != nil {
		return h.Shown(true)
	}
	return h.Stored()
}

func (h *Holdings) knownBut(forgotten retention.Forgotten) reconcile.Set {
	if h.spill == nil && forgotten == (retention.Forgotten{}) {
		return h.store
	}
	var set keyset.Ordered = h.store
	if h.spill != nil {
		set = keyset.Union{set, &h.spill.keys, &h.spill.relayed}
	}
	for _, span := range forgotten {
		set = keyset.Without{Set: set, Span: span}
	}
	return keyset.Ranked{Ordered: set}
}

// EverHeld is at least how many messages the node has had to offer.
func (h *Holdings) EverHeld() int {
	count := h.store.Below(message.EndKey).Count
	if h.spill != nil {
		count += len(h.spill.messages) + len(h.spill.relayed.Keys())
	}
	return max(count, h.cameBy)
}

// Get returns a message that was queued for a link, or nil if it has gone since, or cannot be read.
func (h *Holdings) Get(key message.Key) *message.Message {
	m := h.inMemory(key)
	if m == nil {
		m = h.store.Get(key)
	}
	return m
}

// Short reports whether the node has stopped asking for some old messages.
func (h *Holdings) Short() bool {
	outlook := h.store.Outlook()
	return outlook.WantedFrom != 0 || outlook.Forgotten != retention.Forgotten{}
}

// Latest lists the highest keys of one kind.
func (h *Holdings) Latest(kind message.Kind, most int) []message.Key {
	return h.Known().KeysBelow(message.NewKey(kind+1, 0, 0), most, nil)
}

// NoteCameBy counts a new message, whether it is to be stored or only carried.
func (h *Holdings) NoteCameBy() { h.cameBy, h.cameAt = h.cameBy+1, h.Now }

// CameAt is when the last of those came.
func (h *Holdings) CameAt() time.Duration { return h.cameAt }
