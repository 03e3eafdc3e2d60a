package store

import (
	"cmp"
	"maps"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// A restore, or a copy that is put back, mixes the files of two moments. Only the start knows the limit, so it is the
// start that keeps all they have, less what must go for room.

// noteTails makes strays of what files have beyond their segment's end. One start may have closed a segment that
// went on in another copy of the folder. A failed send lies there too, so an own message is taken only after a restore,
// and only if a seal follows it.
func (s *starter) noteTails() {
	for _, g := range s.segments {
		for _, p := range g.parts {
			if p.Shelf == format.Log && p.torn > int64(format.HeadBytes+message.OverheadBytes) { // and so more than its last seal
				from := max(p.Bytes-sealBytes, 0) // which the other copy may have replaced with a shorter one
				s.strays = append(s.strays, &stray{File: segment.File{Name: p.Name, Bytes: p.size()}, tail: true, from: from, read: from})
			} else if p.hasCalls() && p.Shelf < format.Spare && (g.replayed || g.MeantFor(p.Shelf) == 0) && p.Bytes > 0 {
				s.strays = append(s.strays, &stray{File: p.File, tail: true})
			}
		}
	}
}

// sealedIn returns the tags of the messages that a log, from some offset on, says were handed over, and the offset of
// its last seal. A hand-over waits for its seal, and all before one had been synced.
func sealedIn(reader *segment.Reader, log segment.File, from int64) (tags map[uint64]bool, sealedTo int64) {
	tags = map[uint64]bool{}
	var unsealed format.Words
	for r := range reader.Records(log, from) {
		switch r.Kind {
		case format.Handed:
			unsealed = append(unsealed, format.Decode[format.Words](r.Payload)...)
		case format.Seal:
			for pair := range slices.Chunk(unsealed, 2) {
				tags[pair[len(pair)-1]] = true
			}
			unsealed, sealedTo = nil, r.Offset
		}
	}
	return tags, sealedTo
}

// takeBack gives their old places to segments that were given up whole, as far as there is room for their files.
// It returns the files that still have none.
func (s *starter) takeBack(files []segment.File) []segment.File {
	isLog := func(f segment.File) int { return int(f.Shelf / format.Log) }
	slices.SortStableFunc(files, func(a, b segment.File) int { return cmp.Or(isLog(a)-isLog(b), cmp.Compare(b.Segment, a.Segment)) })
	room, stocks := s.target()-s.usedBytes(), map[uint64]*stock{}
	for _, f := range files {
		givenUp := s.head.Rank(f.Name) >= 0 && len(s.between(f.Segment, f.Segment+1)) == 0
		g := cmp.Or(stocks[f.Segment], &stock{Summary: format.Summary{Segment: f.Segment}, sealed: true})
		if !givenUp || f.Shelf == format.Own || f.Shelf == format.Spare || f.Shelf > format.Log || g.shelves.Has(f.Shelf) {
			continue
		}
		if room -= f.Bytes; room >= 0 {
			stocks[f.Segment] = g
			g.add(f)
		}
	}
	placed := map[format.Name]bool{}
	for _, number := range slices.Sorted(maps.Keys(stocks)) {
		g := stocks[number]
		at := slices.IndexFunc(s.runs, func(r *run) bool { return r.file != nil && r.Segment <= number && number < r.Extra })
		if at < 0 {
			continue
		}
		lacking, sound := s.summarize(g)
		if !sound {
			continue
		}
		before := len(s.between(0, number))
		// A start that missed the files may have used their numbers again, and for the same messages.
		if g.To > s.segments[before].From {
			continue
		} else if before > 0 {
			g.Written = s.segments[before-1].Written
		}
		s.segments, s.runs[at].lacksSummary = slices.Insert(s.segments, before, g), true
		for _, p := range g.parts {
			placed[p.Name] = true
		}
		s.change(lacking...)
		s.restless = s.restless || len(lacking) > 0
	}
	if len(placed) > 0 {
		s.noteReturned(true)
		s.countLost()
	}
	return slices.DeleteFunc(files, func(f segment.File) bool { return placed[f.Name] })
}

// recallForgotten has the ledger know again the messages of files that are back in a segment which still had others.
func (s *starter) recallForgotten() {
	if !s.adopter.restored && s.forgotten == (retention.Forgotten{}) {
		return
	}
	excess, reader := s.usedBytes()-s.target(), s.readerOf(nil, false)
	for _, g := range s.segments {
		moves := g.sealed && g.LogBytes == 0 && g.From >= s.head.Base // it was described by the files that it had then
		var back []segment.File
		for _, p := range g.parts {
			if g.sealed && s.wasGivenUp(g, p) {
				if excess -= p.size(); excess < -p.size() && (s.adopter.restored || s.beginsForgotten(p)) { // or else it is about to go again
					back = append(back, p.File)
					s.noteReturned(s.brought) // by its dates alone, it may always have been here
				}
			} else if s.adopter.restored && g.sealed && (p.Shelf == format.Lot || p.Shelf == format.Order || p.Shelf == format.Piece) && !g.shelves.Has(format.Log) { // which no date tells of
				back = append(back, p.File)
			}
		}
		var lacking []ledger.Entry
		if s.apart(func() {
			for m := range reader.Messages(back, unknownCursor) {
				may := g.Has(m.Number)
				if may {
					lacking, may = s.agreeWith(lacking, m)
				}
				moves = moves || !may
			}
		}) == nil && len(lacking) > 0 {
			s.change(lacking...)
			s.restless = true
			s.countLost()
		}
		if moves && s.adopter.restored {
			s.revisit(g)
		}
	}
}

// beginsForgotten spares an ordinary start the reading of a whole file. One that has always been there has its keys.
func (s *starter) beginsForgotten(p *part) (forgotten bool) {
	return s.apart(func() {
		for m := range s.readerOf(nil, false).Messages([]segment.File{p.File}, unknownCursor) {
			if m.Flags.Copies()&^(1<<p.Shelf) == 0 { // no other file has kept its key
				forgotten = s.forgotten.Has(m.Message.Key) && !s.Has(m.Message.Key)
				break
			}
		}
	}) == nil && forgotten
}

// summarize describes a segment by its files. It reports whether they are sound, and the ledger agrees with each of
// their messages once it has some entries.
func (s *starter) summarize(g *stock) (lacking []ledger.Entry, sound bool) {
	var sample segment.Sample
	reader, known := s.readerOf(nil, false), true
	unsure := s.apart(func() {
		for m, in := range reader.Messages(g.files(), unknownCursor) {
			lacking, known = s.agreeWith(lacking, m)
			if known = known && (m.Flags.Copies()|1<<format.Log)&g.shelves == in; !known {
				return
			}
			if g.From, g.To = cmp.Or(g.From, m.Number), m.After(); m.InHistory() {
				g.Counts[m.Flags.Copies()]++
			}
			sample.Add(m.Record, m.Message.Key)
		}
	})
	if log := g.part(format.Log); log != nil {
		g.LogBytes = log.Bytes
	}
	g.Dates = sample.Dates()
	return lacking, known && unsure == nil && reader.Err == nil && len(reader.Holes) == 0 && g.From < g.To
}

// agreeWith appends what the ledger lacks for a message to be back at its place. It reports false if history
// will not show it, there or elsewhere.
func (s *starter) agreeWith(to []ledger.Entry, m segment.Stored) (_ []ledger.Entry, may bool) {
	key := m.Message.Key
	id, in := s.ledger.Find(ledger.IDs, ledger.Word(key.Tag))
	switch {
	case !m.InHistory():
		return to, s.Has(key) || s.forgotten.Has(key)
	case segment.IDValue(id).Number() == m.Number:
		return to, s.Has(key)
	case s.ledger.Has(ledger.Lost, ledger.Word(m.Number)):
		return to, s.holdsID(id)
	case !s.forgotten.Has(key):
		return to, false
	case in != nil: // it has come again since
		return append(to, ledger.Add(ledger.Lost, ledger.Word(m.Number), uint64(m.Flags.Copies()))), s.holdsID(id)
	case s.Has(key):
		return to, false
	}
	m.Flags &^= format.Found | format.Waits
	return segment.Entries(to, m.Record, key), true
}

func (s *starter) holdsID(id uint64) bool {
	m, _ := s.fetch(segment.IDValue(id).Number())
	return m.Message != nil
}

// noteReturned follows a file's return to a place that followers have passed. Without a restore it may only be
// one whose deletion a power cut has undone, and which they have had.
func (s *starter) noteReturned(likely bool) {
	if s.adopter.restored && !s.restoreSeen && likely {
		s.restartFollowers()
	}
}

// noteRestoreSeen ends a start. The sign of a restore outlasts a short run, and the next start must not take the
// same files for news.
func (s *starter) noteRestoreSeen() {
	if s.adopter.restored && !s.restoreSeen && !s.headDue && !s.cutsUnsaid && s.foreignBytes() == 0 {
		_ = vfs.Replace(s.folder, format.RestoredName, vfs.Bytes([]byte(format.RestoredSeen))) // or else followers start over once more
	}
}
