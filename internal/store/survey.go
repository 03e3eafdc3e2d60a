package store

import (
	"iter"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// Survey returns readers of the SOS and of the words on calls, which between them have all that were sent from some time
// on. They may run on any goroutine, beside the store, and silently leave out what they cannot read.
func (s *Store) Survey(unixSeconds uint32) (readers []iter.Seq[Entry]) {
	for _, g := range s.segments {
		files := slices.DeleteFunc(g.files(), func(f segment.File) bool { return !g.surveys(f.Shelf, unixSeconds) })
		if len(files) == 0 {
			continue
		}
		reader, to, base := s.readerOf(g, false), min(g.To, s.synced.next), s.head.Base
		readers = append(readers, func(yield func(Entry) bool) {
			for m := range reader.Messages(files, to) {
				if m.Number >= base {
					m.Flags &^= format.Placed
				}
				if at, next := m.Cursors(); m.InHistory() && !yield(Entry{Message: m.Message, At: at, Next: next}) {
					return
				}
			}
		})
	}
	return readers
}

func (g *stock) surveys(shelf format.Shelf, unixSeconds uint32) bool {
	switch {
	case !g.sealed || g.bare:
		return shelf == format.Log
	case shelf == format.SOS || shelf == format.Late:
		return max(g.Dates[shelf].Newest[message.SOS], g.Dates[shelf].Newest[message.Status]) >= unixSeconds
	}
	return shelf == format.Own || shelf == format.Piece || (shelf == format.Lot || shelf == format.Order) && !g.shelves.Has(format.Log)
}

// EntryOf returns the message of history that has an id, if it is held.
func (s *Store) EntryOf(id message.ID) (_ Entry, held bool) {
	value, _ := s.ledger.Find(ledger.IDs, ledger.Word(id.Tag()))
	if m, _ := s.fetch(segment.IDValue(value).Number()); m.Message != nil && m.Message.ID == id {
		return s.entry(m), true
	}
	return Entry{}, false
}
