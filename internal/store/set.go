package store

import (
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// Has implements message.Set.
func (s *Store) Has(key message.Key) bool {
	return s.ledger.Has(ledger.Keys, key) && !s.wanted.Has(key)
}

// numberOf returns the number of a message that the store has had, or zero.
func (s *Store) numberOf(key message.Key) (number uint64, value segment.KeyValue) {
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
func (s *Store) locate(key message.Key) (number uint64, value segment.KeyValue) {
	if number, value = s.numberOf(key); number == 0 || number >= s.synced.next {
		return number, value
	}
	if g := s.segmentOf(number); g != nil && (g.shelves.Hold(value.Copies()) || g.order(number) != nil || g.inPiece(number)) {
		return number, value
	}
	return 0, value
}

// Holds implements inbox.Store.
func (s *Store) Holds(key message.Key) bool {
	number, _ := s.locate(key)
	return number != 0
}

// Serves implements inbox.Store.
func (s *Store) Serves(key message.Key) bool {
	number, _ := s.locate(key)
	g := s.segmentOf(number)
	return number != 0 && (g == nil || g.unreadRounds < briefRounds || !g.unread[number])
}

// Get implements message.Set.
func (s *Store) Get(key message.Key) *message.Message { return s.get(key).Message }

func (s *Store) get(key message.Key) (m segment.Stored) {
	number, _ := s.locate(key)
	if number == 0 {
		return m
	}
	if m, sure := s.fetch(number); !sure || m.Message != nil && m.Message.Key == key {
		return m
	}
	s.suspect(s.segmentOf(number))
	return m
}

// fetch reads a message from any file that gives it. If none does, it reports whether none has it.
func (s *Store) fetch(number uint64) (m segment.Stored, sure bool) {
	if tail := s.tailFrom(number); len(tail) > 0 && tail[0].Number == number {
		return tail[0], true
	}
	g := s.segmentOf(number)
	if g == nil {
		return m, true
	}
	before := s.cutShort
	sure = true
	for _, p := range g.parts {
		if p.Shelf < format.Order || p.Extra <= number && number < p.end() {
			sure = s.stream(g, p, number, number+1, func(r format.Record) bool { m, _ = segment.Parse(r); return true }) && sure
		}
		if m.Message != nil {
			s.cutShort = before
			delete(g.unread, number)
			return m, true
		}
	}
	return m, sure
}

// Find implements inbox.Store.
func (s *Store) Find(id message.ID) *message.Message {
	m, _ := s.FindSent(id)
	return m
}

// FindSent is Find, and also reports whether this very folder saved the message, under whatever key.
func (s *Store) FindSent(id message.ID) (_ *message.Message, sentHere bool) {
	var value uint64
	unsure := s.apart(func() {
		if value, _ = s.ledger.Find(ledger.IDs, ledger.Word(id.Tag())); value == 0 {
			s.needWholeLedger()
		}
	})
	if unsure != nil && value == 0 && s.ownTags.mayHave(id.Tag()) { // only a retry waits for the ledger
		s.cutShort = unsure
	}
	m, _ := s.fetch(segment.IDValue(value).Number())
	if m.Message == nil || m.Message.ID != id {
		return nil, false
	}
	return m.Message, m.Flags&(format.Mine|format.CameLate) == format.Mine
}

// keys is every key that the store knows of.
func (s *Store) keys() keyset.Ordered {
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
