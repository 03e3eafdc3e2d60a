package store

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/ledger"
)

// Had implements inbox.Store.
func (s *Store) Had() keyset.Set {
	return had{less{s.ledger.Set(ledger.Keys), &s.wanted}, less{s.ledger.Counts(ledger.Keys), &s.wanted}}
}

type had struct {
	less
	counts less
}

func (h had) KeyAt(rank int) message.Key { return keyset.KeyAt(h.counts, rank) }

// less is a set without some of its keys.
type less struct {
	set  ledger.Set
	some *keyset.List
}

func (l less) Below(key message.Key) message.Summary {
	return l.set.Below(key).Minus(l.some.Below(key))
}

func (l less) KeysBelow(key message.Key, most int, to []message.Key) []message.Key {
	for step := most; most > 0; step = max(most, min(2*step, 4096)) {
		start := len(to)
		if to = l.set.KeysBelow(key, step, to); len(to) == start {
			break
		}
		ended := len(to)-start < step
		key = to[len(to)-1]
		kept := min(len(slices.DeleteFunc(to[start:], l.some.Has)), most)
		if to, most = to[:start+kept], most-kept; ended {
			break
		}
	}
	return to
}
