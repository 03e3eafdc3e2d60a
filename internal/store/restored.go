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
)

// A restore, or a copy that is put back, mixes the files of two moments. Only the start knows the limit, so it is the
// start that keeps all they have, less what must go for room.

// noteTails makes strays of what files have beyond their segment's end. One start may have closed a segment that
// went on in another copy of the folder. Own messages are left to their own file, since a refused send lies there too.
func (s *Store) noteTails() {
	for _, g := range s.segments {
		for _, p := range g.parts {
			if p.Shelf == format.Log && p.torn > int64(format.HeadBytes+message.OverheadBytes) { // and so more than its last seal
				s.strays = append(s.strays, &stray{File: segment.File{Name: p.Name, Bytes: p.size()}, tail: true, from: p.Bytes, read: p.Bytes})
			} else if p.hasCalls() && p.Shelf < format.Spare && (g.replayed || g.MeantFor(p.Shelf) == 0) && p.Bytes > 0 {
				s.strays = append(s.strays, &stray{File: p.File, tail: true})
			}
		}
	}
}

// handedIn returns the tags of the messages that a log, from some offset on, says were handed over.
// A hand-over waits for its seal.
func handedIn(reader *segment.Reader, log segment.File, from int64) map[uint64]bool {
	tags := map[uint64]bool{}
	var unsealed format.Words
	for r := range reader.Records(log, from) {
		switch r.Kind {
		case format.Handed:
			unsealed = append(unsealed, format.Decode[format.Words](r.Payload)...)
		case format.Seal:
			for pair := range slices.Chunk(unsealed, 2) {
				tags[pair[len(pair)-1]] = true
			}
			unsealed = nil
		}
	}
	return tags
}

// victim is the next file to delete, or -1. At a start, those that had been given up before go first, the oldest
// first. By their shares alone they would push out later ones.
func (s *Store) victim(files []retention.File, parts []*part) int {
	for i := 0; s.hurried && i < len(parts); i++ {
		if !files[i].Waits && s.wasGivenUp(s.stockOf(parts[i]), parts[i]) {
			return i
		}
	}
	return s.limit.Victim(files, s.unixSeconds())
}

// wasGivenUp reports whether all of a file is from before the time since which the start found everything kept.
func (s *Store) wasGivenUp(g *stock, p *part) bool {
	if p.Shelf != format.Log && p.Shelf != format.SOS && p.Shelf != format.Late {
		return false
	}
	newest, since := g.Dates[p.Shelf].Newest, s.sinceAtStart
	return since != [2]uint32{} && (newest[0] == 0 || newest[0] < since[0]) && (newest[1] == 0 || newest[1] < since[1])
}

// takeBack gives their old places to segments that were given up whole, as far as there is room for their files.
// It returns the files that still have none.
func (s *Store) takeBack(files []segment.File) []segment.File {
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
		if at < 0 || !s.summarize(g) {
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
	}
	return slices.DeleteFunc(files, func(f segment.File) bool { return placed[f.Name] })
}

// summarize describes a segment by its files. It reports whether they are sound, and the ledger still has each of
// their messages under the same number.
func (s *Store) summarize(g *stock) bool {
	var sample segment.Sample
	reader, known := s.readerOf(nil, false), true
	unsure := s.apart(func() {
		for m, in := range reader.Messages(g.files(), unknownCursor) {
			id, _ := s.ledger.Find(ledger.IDs, ledger.Word(m.Message.Key.Tag))
			inAll := (m.Flags.Copies()|1<<format.Log)&g.shelves == in
			if known = inAll && s.Has(m.Message.Key) && (!m.InHistory() || segment.IDValue(id).Number() == m.Number); !known {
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
	return known && unsure == nil && reader.Err == nil && len(reader.Holes) == 0 && g.From < g.To
}
