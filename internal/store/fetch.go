package store

import (
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// reader finds messages in their files, singly or in the order of history.
type reader struct {
	keySet
	plain   Plain
	ownTags tagFilter
}

// Get implements message.Set.
func (s *Store) Get(key message.Key) *message.Message { return s.get(key).Message }

func (s *reader) get(key message.Key) (m segment.Stored) {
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
func (s *reader) fetch(number uint64) (m segment.Stored, sure bool) {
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
