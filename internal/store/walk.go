package store

import (
	"errors"
	"sort"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

var errAuditing = errors.New("it is damaged, and the store is finding out what is lost")

// hint is a place in a file: every record before it has a number under from.
type hint struct {
	from   uint64
	offset int64
	next   uint64 // no message after it has a lower number
}

// tally counts a file's messages of history, up to an offset.
type tally struct {
	to       int64
	messages int32
}

func (t *tally) add(g *stock, r format.Record) {
	if r.Offset != t.to {
		return
	}
	if t.to = r.End; r.InHistory() && g.Has(r.Number) {
		t.messages++
	}
}

// walk visits the messages of history with numbers from one up to another, until visit returns false.
// It reports whether it got to the end. It stops short of what cannot be read, which Try reports.
func (s *reader) walk(from, to uint64, visit func(segment.Stored) bool) (whole bool) {
	return s.walkWith(false, from, to, visit)
}

// walkWith is walk, and may visit twins too. Those of an earlier format have no cursor.
func (s *reader) walkWith(twins bool, from, to uint64, visit func(segment.Stored) bool) (whole bool) {
	wanted := func(m segment.Stored) bool {
		return m.InHistory() || twins && m.Flags&format.Twin != 0 && m.Number >= s.head.Base
	}
	tail := s.tailFrom(from)
	onDisk := min(to, s.next-uint64(len(tail)))
	for _, g := range s.from(from) {
		if g.From >= onDisk {
			break
		}
		hides := g.lostSome() || s.uncounted // a record that was written off may read well again
		if !s.walkParts(g, g.parts, max(from, g.From), min(onDisk, g.To), func(r format.Record) bool {
			m, ok := segment.Parse(r)
			if !ok || !wanted(m) {
				return true
			}
			return m.InHistory() && (hides && s.ledger.Has(ledger.Lost, ledger.Word(m.Number)) || s.isVoid(g, m)) || visit(m)
		}) {
			return false
		}
	}
	for _, m := range tail {
		if m.Number >= to {
			break
		} else if wanted(m) && !visit(m) {
			return false
		}
	}
	return true
}

// isVoid reports whether history has a message under a later number too, or will once that is fetched, since its file
// was away when its keys were made again. Only a part of the ledger that was lost could have said so.
func (s *reader) isVoid(g *stock, m segment.Stored) bool {
	if g.Segment >= s.state.Settled>>serialBits {
		return false
	}
	key, failures := m.Message.Key, s.ledgerFailures
	if id, in := s.ledger.Find(ledger.IDs, ledger.Word(key.Tag)); in != nil {
		return segment.IDValue(id).Number() > m.Number
	}
	return m.Flags&format.Mine == 0 && !s.forgotten.Has(key) && !s.Has(key) && s.lostRuns == 0 && s.ledgerFailures == failures
}

// walkParts reads the first of some files, and turns to the others for each stretch that it lacks.
func (s *reader) walkParts(g *stock, parts []*part, from, to uint64, visit func(format.Record) bool) bool {
	for len(parts) > 0 && parts[0].Extra != 0 && (parts[0].end() <= from || parts[0].Extra >= to) {
		shelf, past, skip := parts[0].Shelf, parts[0].Extra >= to, 1
		if past || shelf == format.Order { // pieces may overlap, so their ends are in no order
			skip = sort.Search(len(parts), func(i int) bool { return parts[i].Shelf != shelf || !past && parts[i].end() > from })
		}
		parts = parts[skip:]
	}
	if from >= to || len(parts) == 0 || parts[0].Shelf == format.Sent {
		return true
	}
	return s.stream(g, parts[0], from, to, func(r format.Record) bool {
		lacking := from
		from = r.After()
		return s.walkParts(g, parts[1:], lacking, r.Number, visit) && visit(r)
	}) && s.walkParts(g, parts[1:], from, to, visit)
}

// stream visits the records of one file's messages, and reports whether it got to the end.
func (s *reader) stream(g *stock, p *part, from, to uint64, visit func(format.Record) bool) bool {
	if p.hint.from <= from && to <= p.hint.next {
		return true
	}
	var failure error
	read := func(b []byte, offset int64) (n int) {
		n, failure = s.read(p, b, offset)
		return n
	}
	at := s.seek(g, p, from)
	for r := range p.Scan(read, at, p.Bytes) {
		switch p.tally.add(g, r); {
		case r.Offset != at && r.Number > from && !s.crosses(g, p, at):
			return false
		case r.Number >= to:
			p.hint = hint{from, r.Offset, r.Number}
			return true
		case r.Offset != at:
			_ = s.apart(func() { s.crosses(g, p, at) }) // it has no message that is wanted
		}
		if at = r.End; r.Kind == format.Message && r.Number >= from {
			if from, p.hint = r.After(), (hint{r.After(), at, 0}); !visit(r) {
				return false
			} else if from == to {
				return true
			}
		}
	}
	// A copy that was cut short, or made from a damaged log, has no hole to show it.
	if audited := p.holes != nil; failure == nil && p.Shelf < format.Log && g.sealed && !audited {
		for r := range p.Scan(read, p.tally.to, p.Bytes) {
			p.tally.to = r.Offset
			p.tally.add(g, r)
		}
		if failure == nil && p.tally.messages < g.MeantFor(p.Shelf) {
			s.suspect(g)
			return false
		}
	}
	if failure != nil {
		g.noteUnread(p, from)
		s.stop(failure)
		return false
	}
	if at < p.Bytes && !s.crosses(g, p, at) {
		return false
	}
	p.hint = hint{from, at, g.To}
	return true
}

// crosses reports whether a reader may pass a hole. It must wait until the messages there have left the set.
func (s *reader) crosses(g *stock, p *part, offset int64) bool {
	if p.holes[offset] || s.ledger.Has(ledger.Holes, segment.Hole{In: p.Name, Offset: offset}.Key()) {
		return true
	}
	s.suspect(g)
	return false
}

func (s *reader) seek(g *stock, p *part, number uint64) int64 {
	return seek(p.File, func(b []byte, offset int64) int {
		n, _ := s.read(p, b, offset) // if that matters, the caller's own read fails too
		return n
	}, g.From, g.To, p.hint, number)
}

// seek returns the end of a record a little before the first with a number, or zero. The file's numbers are spread about
// evenly from one up to another, so it guesses by proportion.
func seek(p segment.File, read func([]byte, int64) int, from, to uint64, near hint, number uint64) int64 {
	const probeBytes, mostProbes = 5 << 10, 40
	lo, hi := hint{from: from}, hint{from: to, offset: p.Bytes}
	if near.from > number {
		hi = near
	} else if near.offset > 0 {
		lo = near
	}
	blind := int64(0) // up to which the probes have found nothing after lo
	for probes := 0; max(lo.from, lo.next) < number && hi.offset-max(lo.offset, blind) > probeBytes && probes < mostProbes; probes++ {
		floor := max(lo.offset, blind)
		guess := (floor + hi.offset) / 2
		if probes < 4 && blind == 0 && hi.from > lo.from {
			guess = lo.offset + int64(float64(hi.offset-lo.offset)*float64(number-lo.from)/float64(hi.from-lo.from))
		}
		guess = max(min(guess-probeBytes/2, hi.offset-probeBytes), floor)
		found := false
		for r := range p.Scan(read, guess, guess+probeBytes) {
			if found = true; r.Number >= number {
				hi = hint{from: r.Number, offset: r.Offset}
				break
			}
			lo = hint{from: r.Number + 1, offset: r.End}
		}
		switch {
		case found && hi.offset-blind <= probeBytes && blind > lo.offset: // so it is before the bad stretch
			blind, hi.offset = 0, max(blind-probeBytes, lo.offset)
		case !found:
			if blind = guess + probeBytes; hi.offset-blind <= probeBytes {
				blind, hi.offset = 0, guess
			}
		}
	}
	return lo.offset
}
