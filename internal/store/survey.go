package store

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// Survey is the files of one segment that have its SOS and words on calls, as they were at some moment.
type Survey struct {
	segment, to, base uint64
	since             uint32
	files             []segment.File
	reader            *segment.Reader
}

// Surveys have between them all of those that were sent from some time on.
func (s *Store) Surveys(unixSeconds uint32) (all []Survey) {
	for _, g := range s.segments {
		if v := s.surveyOf(g, unixSeconds); len(v.files) > 0 {
			all = append(all, v)
		}
	}
	return all
}

func (s *reader) surveyOf(g *stock, since uint32) Survey {
	files := slices.DeleteFunc(g.files(), func(f segment.File) bool { return !g.surveys(f.Shelf, since) })
	return Survey{g.Segment, min(g.To, s.synced.next), s.head.Base, since, files, s.readerOf(g, false)}
}

// Resurvey reports whether a file of a survey has gone since, and if so returns the survey that takes its place.
// What the file had may be in others by now.
func (s *Store) Resurvey(old Survey) (v Survey, changed bool) {
	in := s.between(old.segment, old.segment+1)
	if len(in) == 0 {
		return v, false
	}
	return s.surveyOf(in[0], old.since), slices.ContainsFunc(old.files, func(f segment.File) bool {
		return !slices.ContainsFunc(in[0].parts, func(p *part) bool { return p.Name == f.Name })
	})
}

// Read may run on any goroutine, beside the store. It passes over what is damaged or has gone, and fails if the disk does.
func (v Survey) Read(visit func(Entry)) error {
	for m := range v.reader.Messages(v.files, v.to) {
		if m.Number >= v.base {
			m.Flags &^= format.Placed
		}
		if m.InHistory() {
			visit(entryOf(m))
		}
	}
	return v.reader.Err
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
