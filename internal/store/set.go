package store

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// entryBytes is about what a key or an id takes in the ledger.
const entryBytes = 9

// keySet answers for the keys that the store holds, has given up or has missed. It reads no message.
type keySet struct {
	catalog
	senders format.Senders

	newestMissed [2]lastAnswer[uint32] // by kind
	lacking      [2]lastAnswer[int]
	listed       lastAnswer[map[listing][]message.Key]

	wanted     keyset.List // see regainer
	sought     bool        // since the last change that may have made more
	wantedIn   int         // edition of that list
	regainFrom int         // the round
}

// Has implements message.Set.
func (s *keySet) Has(key message.Key) bool {
	return s.ledger.Has(ledger.Keys, key) && !s.wanted.Has(key)
}

// numberOf returns the number of a message that the store has had, or zero.
func (s *keySet) numberOf(key message.Key) (number uint64, value segment.KeyValue) {
	found, layer := s.ledger.Find(ledger.Keys, key)
	if value = segment.KeyValue(found); layer == nil {
		return 0, 0
	}
	number, twin := value.Twin()
	if !twin {
		id, _ := s.ledger.FindIn(layer, ledger.IDs, ledger.Word(key.Tag))
		number = segment.IDValue(id).Number()
	}
	return number, value
}

// locate is numberOf for a message whose body is held.
func (s *keySet) locate(key message.Key) (number uint64, value segment.KeyValue) {
	if number, value = s.numberOf(key); number == 0 || number >= s.synced.next {
		return number, value
	}
	if g := s.segmentOf(number); g != nil && (g.shelves.Hold(value.Copies()) || g.order(number) != nil || g.inPiece(number)) {
		return number, value
	}
	return 0, value
}

// Holds implements inbox.Store.
func (s *keySet) Holds(key message.Key) bool {
	number, _ := s.locate(key)
	return number != 0
}

// Serves implements inbox.Store.
func (s *Store) Serves(key message.Key) bool {
	number, _ := s.locate(key)
	g := s.segmentOf(number)
	return number != 0 && (g == nil || g.unreadRounds < briefRounds || !g.unread[number])
}

// keys is every key that the store knows of.
func (s *keySet) keys() keyset.Ordered {
	if s.missesNothing() {
		return s.ledger.Set(ledger.Keys)
	}
	return keyset.Union{s.ledger.Set(ledger.Keys), s.remembered(s.ledger.Set(ledger.Missed))}
}

// Below implements message.Set.
func (s *Store) Below(key message.Key) message.Summary { return s.keys().Below(key) }

// KeyAt implements message.Set. It returns EndKey if damage has just taken the rank away.
func (s *Store) KeyAt(rank int) message.Key {
	return keyset.KeyAt(keyset.Union{s.ledger.Counts(ledger.Keys), s.remembered(s.ledger.Counts(ledger.Missed))}, rank)
}

// KeysBelow implements message.Set.
func (s *Store) KeysBelow(key message.Key, most int, to []message.Key) []message.Key {
	return s.keys().KeysBelow(key, most, to)
}

// remembered leaves the forgotten spans out of the missed keys. The runs drop those one at a time, so one may still
// take a key away that another no longer adds, and a neighbour would take such counts for lies.
func (s *keySet) remembered(missed keyset.Ordered) keyset.Ordered {
	for _, span := range s.forgotten {
		if span.From < span.To {
			missed = keyset.Without{Set: missed, Span: span}
		}
	}
	return missed
}

func (s *keySet) missesNothing() bool {
	return s.ledger.Count(ledger.Missed) == 0 && s.forgotten == (retention.Forgotten{})
}

// MissedBelow implements inbox.Store.
func (s *Store) MissedBelow(key message.Key, most int, to []message.Key) []message.Key {
	if s.missesNothing() {
		return s.wanted.KeysBelow(key, most, to)
	}
	return keyset.Union{rememberedMissed{s.remembered(s.ledger.Set(ledger.Missed)), &s.keySet}, &s.wanted}.KeysBelow(key, most, to)
}

// rememberedMissed keeps its latest lists. Until a merge, each must go through two entries for every key that has come
// since, and a node that lacks a few asks for the same lists again and again.
type rememberedMissed struct {
	keyset.Ordered
	in *keySet
}

type listing struct {
	below message.Key
	most  int
}

func (r rememberedMissed) KeysBelow(key message.Key, most int, to []message.Key) []message.Key {
	const mostLists, mostKeys = 16, 1024
	if most > mostKeys {
		return r.Ordered.KeysBelow(key, most, to)
	}
	lists := r.in.listed.get(r.in.missedIn(keyset.OfKind(message.SOS, 0)), func() map[listing][]message.Key { return map[listing][]message.Key{} })
	keys, known := lists[listing{key, most}]
	if !known {
		if keys = r.Ordered.KeysBelow(key, most, nil); len(lists) == mostLists {
			clear(lists)
		}
		lists[listing{key, most}] = keys
	}
	return append(to, keys...)
}

// Lacking implements inbox.Store.
func (s *Store) Lacking(in keyset.Span) int {
	return s.lacking[in.Lo().Kind()&1].get(s.missedIn(in), func() int { return s.neverHad(in) }) + in.Count(&s.wanted)
}

func (s *keySet) neverHad(in keyset.Span) int {
	if s.missesNothing() {
		return 0
	}
	return max(in.Count(s.remembered(s.ledger.Counts(ledger.Missed))), 0)
}

// withholds reports whether a message that a neighbour has brought goes into history without being handed over.
func (s *keySet) withholds(m *message.Message) bool {
	return s.forgotten.Has(m.Key) && (int64(m.Key.UnixSeconds()) < s.senders.Unlisted || s.senders.Doubts(retention.SentOf(m)))
}

// distrustSenders takes it that any message up to the latest that the store has had may have been given up.
func (s *keySet) distrustSenders() {
	for kind, forgotten := range s.forgotten {
		all := keyset.OfKind(message.Kind(kind), 0)
		end := max(forgotten.To, all.From)
		for _, key := range s.ledger.Set(ledger.Keys).KeysBelow(all.Hi(), 1, nil) {
			end = max(end, key.Stamp+1)
		}
		s.senders.Unlisted = max(s.senders.Unlisted, int64(end-all.From))
	}
}

// forgetWanted follows any change to the ledger or the files that the list may not allow for.
func (s *keySet) forgetWanted() {
	s.wanted, s.sought, s.wantedIn, s.regainFrom = keyset.List{}, false, s.wantedIn+1, s.round+briefRounds
}

// WantsBack reports whether a message was given up for a full disk, and now has room.
func (s *Store) WantsBack(key message.Key) bool { return s.wanted.Has(key) }

// absent counts the ledger's entries for messages that the store does without.
func (s *keySet) absent() int { return 2*s.givenUp() + s.ledger.Count(ledger.Missed) }

func (s *keySet) since(kind message.Kind) time.Time {
	seconds := s.state.Since[kind]
	if seconds != 0 && s.state.Pinched != 0 && s.count(0, s.next) <= s.held() { // all has come back
		seconds = 0
	}
	if seconds = max(seconds, s.missedUpTo(kind)); seconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(seconds), 0)
}

// missedUpTo is the time of the newest message that the store never had, but for a few from wrong clocks, or zero.
func (s *keySet) missedUpTo(kind message.Kind) uint32 {
	all := keyset.OfKind(kind, 0)
	return s.newestMissed[kind].get(s.missedIn(all), func() uint32 {
		lacking, missed := s.neverHad(all), s.remembered(s.ledger.Counts(ledger.Missed))
		if lacking == 0 {
			return 0
		}
		return max(keyset.KeyAt(missed, missed.Below(all.Lo()).Count+lacking-1-lacking/1024).UnixSeconds(), 1)
	})
}

// question is all that an answer about the missed keys of a span follows from.
type question struct {
	in        keyset.Span
	missed    message.Summary
	forgotten retention.Forgotten
	failures  int // so that none is kept which a failed read may have spoilt
}

func (s *keySet) missedIn(in keyset.Span) question {
	return question{in, s.ledger.Set(ledger.Missed).Below(message.EndKey), s.forgotten, s.ledgerFailures}
}

// lastAnswer saves reads of the ledger, since each look at a node's status asks the same.
type lastAnswer[T any] struct {
	to    question
	value T
}

func (a *lastAnswer[T]) get(q question, work func() T) T {
	if q != a.to {
		a.to, a.value = q, work()
	}
	return a.value
}
