package scenario

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// A long link puts two phones in range wherever they are. These queries add that to what positions say.

func (s *Scenario) hasLongLink(phone int) bool { return s.long != nil && len(s.long[phone]) > 0 }

func (s *Scenario) indexLongLinks() {
	var all, aerial []Contact
	s.lines = map[int][]LongLink{}
	for _, l := range s.LongLinks {
		if all = append(all, l.Contact); l.MbitS == 0 {
			aerial = append(aerial, l.Contact)
		} else {
			s.lines[l.A], s.lines[l.B] = append(s.lines[l.A], l), append(s.lines[l.B], l)
		}
	}
	s.long, s.aerial = s.buildTouches(all), s.buildTouches(aerial)
}

// checkLines refuses a pair that has two lines at once.
func (s *Scenario) checkLines() error {
	var rows []int
	for row, l := range s.LongLinks {
		if l.MbitS != 0 {
			rows = append(rows, row)
		}
	}
	byPair := func(a, b LongLink) int {
		return cmp.Or(cmp.Compare(min(a.A, a.B), min(b.A, b.B)), cmp.Compare(max(a.A, a.B), max(b.A, b.B)))
	}
	slices.SortStableFunc(rows, func(i, j int) int {
		a, b := s.LongLinks[i], s.LongLinks[j]
		return cmp.Or(byPair(a, b), cmp.Compare(a.From, b.From))
	})
	for i := 1; i < len(rows); i++ {
		if before, l := s.LongLinks[rows[i-1]], s.LongLinks[rows[i]]; byPair(before, l) == 0 && l.From < before.To {
			return &rowError{"long_links", rows[i], errors.New("this pair has another line at that time")}
		}
	}
	return nil
}

// LinesOf lists the lines that end at a phone.
func (s *Scenario) LinesOf(phone int) []LongLink { return s.lines[phone] }

// LeavesRadioRange is LeavesRange for the pair's radios, to which a line adds nothing.
func (s *Scenario) LeavesRadioRange(a, b int, t time.Duration) time.Duration {
	if s.LinesOf(a) == nil {
		return s.LeavesRange(a, b, t)
	}
	if s.Distance(a, b, t) > s.Radio.RangeM {
		return t
	}
	span, _ := s.nextInRangeOrLinked(s.aerial, a, b, t)
	return span.To
}

// nextInRangeOrLinked joins the periods in range with those of some long links, where they meet.
func (s *Scenario) nextInRangeOrLinked(long touches, a, b int, t time.Duration) (Span, bool) {
	first := func(t time.Duration) (Span, bool) {
		near, isNear := s.nextNear(a, b, t)
		linked, isLinked := long.next(a, b, t)
		if !isNear || isLinked && (linked.From < near.From || linked.From == near.From && linked.To > near.To) {
			return linked, isLinked
		}
		return near, true
	}
	span, found := first(t)
	for found && span.To != Never {
		more, ok := first(span.To)
		if !ok || more.From > span.To || more.To <= span.To {
			break
		}
		span.To = more.To
	}
	return span, found
}

// appendLinked adds the phones that only a long link puts in range, to those from dst[near] on.
func (s *Scenario) appendLinked(dst []int32, near, phone int, t time.Duration) []int32 {
	for _, c := range s.long[phone] {
		if c.From <= t && t <= c.To && !slices.Contains(dst[near:], c.peer) {
			dst = append(dst, c.peer)
		}
	}
	return dst
}
