package store

import (
	"slices"
	"sort"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// Entry is one message of history.
type Entry struct {
	Message  *message.Message
	At, Next inbox.Cursor // History starts with this message from At, and after it from Next
	Arrived  time.Time    // by this node's clock; zero if it came in format version 1, or is Returned
	Late     bool         // it came by catch-up, or from another history
	GivenUp  int          // messages that History passed over on its way here, since their bodies are gone
	Twin     bool         // history has its id already, with another time
}

// Page is a stretch of history.
type Page struct {
	Entries []Entry
	Next    inbox.Cursor
	GivenUp int // between the last entry, or the cursor if there is none, and Next
}

func (s *reader) entry(m segment.Stored) Entry {
	if m.Number >= s.head.Base { // as all are once the head has been lost
		m.Flags &^= format.Placed
	}
	return entryOf(m)
}

func entryOf(m segment.Stored) Entry {
	e := Entry{Message: m.Message, Late: m.Flags&format.CameLate != 0, Twin: m.Flags&format.Twin != 0}
	if e.At, e.Next = m.Cursors(); m.Arrived != 0 && m.Flags&format.Returned == 0 {
		e.Arrived = time.Unix(int64(m.Arrived), 0)
	}
	return e
}

// numberAt is the number of the first message after a cursor, held or not. It reports false if the cursor is
// of an earlier format, and the messages around it cannot be read.
func (s *reader) numberAt(c inbox.Cursor) (number uint64, known bool) {
	if uint64(c) >= s.head.Base {
		return min(uint64(c), s.next), true
	}
	lo, hi, places := s.head.First, s.head.Last, s.head.Places
	after := sort.Search(len(places), func(i int) bool { return places[i].Cursor > c })
	loAt, hiAt := inbox.Cursor(0), inbox.Cursor(s.head.Base)
	if after < len(places) {
		hi, hiAt = places[after].Number, places[after].Cursor
	}
	if c == 0 {
		return lo, true
	} else if after > 0 {
		if lo, loAt = places[after-1].Number, places[after-1].Cursor; loAt == c {
			return lo, true
		}
	}
	for probes := 0; lo < hi; probes++ {
		var first segment.Stored
		mid := (lo + hi) / 2
		if probes < 6 { // those cursors were offsets in a file, so they grow about as the numbers do
			mid = min(lo+uint64(0.5+float64(hi-lo)*float64(c-loAt)/float64(hiAt-loAt)), hi-1)
		}
		whole := s.walk(mid, hi, func(m segment.Stored) bool { first = m; return false })
		switch at, next := first.Cursors(); {
		case first.Message == nil && !whole:
			return 0, false
		case first.Message == nil:
			hi = mid
		case at > c:
			hi, hiAt = mid, at
		case at == c:
			return first.Number, true
		default:
			lo, loAt = first.After(), min(next, c)
		}
	}
	return lo, true
}

// History returns up to most synced messages from a cursor on, in order of arrival, and the cursor
// after them. Any number is a valid cursor: one past the end stands for the end. Like the other readers
// here, it stops short of what cannot be read, which Try reports.
func (s *Store) History(from inbox.Cursor, most int) (entries []Entry, next inbox.Cursor) {
	page := s.After(from, most, false)
	return page.Entries, page.Next
}

// After is History, with or without twins.
func (s *Store) After(from inbox.Cursor, most int, twins bool) Page {
	page := Page{Next: min(from, s.End())}
	number, known := s.numberAt(page.Next)
	if most > 0 && known && s.walkWith(twins, number, s.synced.next, func(m segment.Stored) bool {
		e := s.entry(m)
		e.GivenUp, number, page.Next = s.passedOver(number, m.Number), m.After(), e.Next
		if page.Entries == nil {
			page.Entries = make([]Entry, 0, min(uint64(most), s.synced.next-m.Number, inbox.MaxBatch))
		}
		page.Entries = append(page.Entries, e)
		return len(page.Entries) < most
	}) {
		page.Next, page.GivenUp = s.End(), s.passedOver(number, s.synced.next)
	}
	return page
}

// HistoryBefore returns up to most synced messages before a cursor, newest first, and the cursor from
// which to go on. That is zero when the start has been reached.
func (s *Store) HistoryBefore(before inbox.Cursor, most int) (entries []Entry, next inbox.Cursor) {
	return s.Before(before, most, false)
}

// Before is HistoryBefore, with or without twins.
func (s *Store) Before(before inbox.Cursor, most int, twins bool) (entries []Entry, next inbox.Cursor) {
	next = min(before, s.End())
	end, known := s.numberAt(next)
	if !known || most <= 0 {
		return nil, next
	}
	for _, g := range slices.Backward(s.segments) {
		for end = min(end, g.To); end > g.From; {
			step := uint64(most-len(entries)) * ((g.To - g.From) / uint64(max(g.held(), 1)))
			from := end - min(max(step, 1), end-g.From)
			some := make([]Entry, 0, min(most-len(entries), inbox.MaxBatch))
			if !s.walkWith(twins, from, end, func(m segment.Stored) bool { some = append(some, s.entry(m)); return true }) {
				return entries, next
			}
			for _, e := range slices.Backward(some) {
				if entries, next = append(entries, e), e.At; len(entries) == most {
					return entries, next
				}
			}
			end = from
		}
	}
	return entries, 0
}

// HistoryBelow returns the synced history that is among the next keys under key, which are of its origins'
// latest times, and the last of those keys. It returns the zero key once there are no more.
func (s *Store) HistoryBelow(key message.Key, keys int) (entries []Entry, next message.Key) {
	for _, next = range s.ledger.Set(ledger.Keys).KeysBelow(key, keys, nil) {
		if m := s.get(next); m.InHistory() && m.Number < s.synced.next {
			entries = append(entries, s.entry(m))
		}
	}
	return entries, next
}

// GivenUp implements inbox.Store. It reads the whole stretch.
func (s *reader) GivenUp(from, to inbox.Cursor) (count int) {
	first, _ := s.numberAt(from)
	end, _ := s.numberAt(to)
	if count = s.passedOver(first, end); count > 0 {
		s.walk(first, end, func(segment.Stored) bool { count--; return true })
	}
	return count
}

// Back implements inbox.Store.
func (s *Store) Back(bytes int64) inbox.Cursor {
	for _, g := range slices.Backward(s.segments) {
		if bytes -= g.LogBytes; bytes >= 0 {
			continue
		}
		number := g.From + uint64(float64(g.To-g.From)*float64(-bytes)/float64(g.LogBytes))
		at := inbox.Cursor(max(number, s.head.Base))
		s.walk(number, s.head.Last, func(m segment.Stored) bool { at = s.entry(m).At; return false })
		return at
	}
	return 0
}

// Arrivals implements inbox.Store.
func (s *Store) Arrivals(from inbox.Cursor, visit func(*message.Message) bool) (next inbox.Cursor, more bool) {
	number, known := s.numberAt(from)
	if known && s.walk(number, s.next, func(m segment.Stored) bool { from = s.entry(m).Next; return visit(m.Message) }) {
		return s.End(), false // a failed sync may put other messages in the place of later ones
	}
	return from, true
}

// Stretch is a part of history, up to the next.
type Stretch struct {
	From inbox.Cursor
	// Version changes whenever the stretch loses a message. It is zero if it has lost none.
	Version uint64
}

// Stretches cuts all of history into parts. The result is shared, and never changes.
func (s *Store) Stretches() []Stretch {
	if s.stretches != nil {
		return s.stretches
	}
	all, reached := []Stretch{{}}, s.head.First
	add := func(number, version uint64) {
		from := inbox.Cursor(number)
		if number < s.head.Base {
			after := sort.Search(len(s.head.Places), func(i int) bool { return s.head.Places[i].Number > number })
			if from = 0; after > 0 {
				from = s.head.Places[after-1].Cursor
			}
		}
		if last := &all[len(all)-1]; last.From == from || number == s.head.First {
			last.Version = format.Mix(last.Version) + version
		} else {
			all = append(all, Stretch{from, version})
		}
	}
	for _, g := range s.segments {
		if reached < g.From && (reached != s.head.Last || g.From != s.head.Base) {
			add(reached, 1)
		}
		if reached = g.To; g.From < g.To || g == s.open() {
			add(g.From, g.version())
		}
	}
	s.stretches = all
	return all
}

func (g *stock) version() uint64 {
	lacks := -g.held()
	for _, count := range g.Counts {
		lacks += int(count)
	}
	if lacks += int(g.lost[segment.Uncounted]); lacks == 0 && (g.LogBytes > 0 || g.From == g.To) {
		return 0
	}
	return 2 + uint64(g.held())
}

// JustUnreadable reports whether reads have been failing so briefly that it is worth waiting for them.
func (s *Store) JustUnreadable() bool {
	rounds := 0
	for _, g := range s.segments {
		rounds = max(rounds, g.unreadRounds)
	}
	for _, r := range s.runs {
		rounds = max(rounds, r.failures)
	}
	return rounds < briefRounds || rounds < slowRounds && len(s.late) > 0
}
