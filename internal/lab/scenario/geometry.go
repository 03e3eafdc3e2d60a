package scenario

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

type waypoint struct {
	at      time.Duration
	seconds float64 // the same time
	x, y    float64
}

// touch is a merged contact, as one of its ends sees it.
type touch struct {
	peer int32
	Span
}

// touches is by phone, and then sorted by peer and time.
type touches [][]touch

func (s *Scenario) buildPaths() [][]waypoint {
	starts := make([]waypoint, len(s.Phones))
	paths := make([][]waypoint, len(s.Phones))
	for i, p := range s.Phones {
		starts[i] = waypoint{x: p.X, y: p.Y}
		paths[i] = starts[i : i+1 : i+1]
	}
	for _, m := range s.Moves {
		paths[m.Phone] = append(paths[m.Phone], waypoint{m.At, m.At.Seconds(), m.X, m.Y})
	}
	return paths
}

func (s *Scenario) buildTouches(contacts []Contact) touches {
	if contacts == nil {
		return nil
	}
	touches := make(touches, len(s.Phones))
	for _, c := range contacts {
		touches[c.A] = append(touches[c.A], touch{int32(c.B), c.Span})
		touches[c.B] = append(touches[c.B], touch{int32(c.A), c.Span})
	}
	for phone, all := range touches {
		slices.SortFunc(all, func(a, b touch) int { return cmp.Or(cmp.Compare(a.peer, b.peer), cmp.Compare(a.From, b.From)) })
		merged := all[:0]
		for _, t := range all {
			if last := len(merged) - 1; last >= 0 && merged[last].peer == t.peer && merged[last].To >= t.From {
				merged[last].To = max(merged[last].To, t.To)
			} else {
				merged = append(merged, t)
			}
		}
		touches[phone] = merged
	}
	return touches
}

// leg returns the waypoints on either side of t. They are equal once the phone has stopped for good.
func (s *Scenario) leg(phone int, t time.Duration) (from, to *waypoint) {
	path := s.paths[phone]
	low, high := 1, len(path) // the search is spelled out because every scan and frame comes here
	for low < high {
		if middle := (low + high) / 2; path[middle].at > t {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return &path[low-1], &path[min(low, len(path)-1)]
}

func along(from, to *waypoint, t time.Duration) (x, y float64) {
	if from.seconds == to.seconds {
		return from.x, from.y
	}
	share := (t.Seconds() - from.seconds) / (to.seconds - from.seconds)
	// The conversions forbid a fused multiply-add, so that every processor gives the same run.
	return from.x + float64(share*(to.x-from.x)), from.y + float64(share*(to.y-from.y))
}

// Position is where a phone is at time t, in metres.
func (s *Scenario) Position(phone int, t time.Duration) (x, y float64) {
	from, to := s.leg(phone, t)
	return along(from, to, t)
}

// Still reports whether a phone's distance to other still phones never changes.
func (s *Scenario) Still(phone int) bool {
	return s.touches != nil || len(s.paths[phone]) == 1 && !s.hasLongLink(phone)
}

// Distance is the metres between two phones. With Contacts it is always half the range, and
// over a long link that is no line, at most that.
func (s *Scenario) Distance(a, b int, t time.Duration) float64 {
	if s.touches != nil {
		return s.Radio.RangeM / 2
	}
	ax, ay := s.Position(a, t)
	bx, by := s.Position(b, t)
	if s.hasLongLink(a) && s.aerial.holds(a, b, t) {
		return min(math.Hypot(ax-bx, ay-by), s.Radio.RangeM/2)
	}
	return math.Hypot(ax-bx, ay-by)
}

func (s *Scenario) within(dx, dy float64) bool { return noFarther(dx, dy, s.Radio.RangeM) }

// noFarther compares squares, except so near the edge that rounding could disagree with Distance.
func noFarther(dx, dy, metres float64) bool {
	const margin = 1e-9
	square, limit := dx*dx+dy*dy, metres*metres
	return square < limit*(1-margin) || square < limit*(1+margin) && math.Hypot(dx, dy) <= metres
}

// InRange reports whether two phones are in range at time t. Like every query here, it ignores faults.
func (s *Scenario) InRange(a, b int, t time.Duration) bool {
	if s.touches != nil {
		return s.touches.holds(a, b, t)
	}
	return s.Distance(a, b, t) <= s.Radio.RangeM || s.hasLongLink(a) && s.long.holds(a, b, t)
}

// LeavesRange returns the time until which two phones stay in range from t on: t itself if they are
// out of range now, and Never if they do not part.
func (s *Scenario) LeavesRange(a, b int, t time.Duration) time.Duration {
	if !s.InRange(a, b, t) {
		return t
	}
	span, _ := s.NextInRange(a, b, t)
	return span.To
}

// NextInRange returns the first unbroken period, from t on, for which two phones are in range.
func (s *Scenario) NextInRange(a, b int, t time.Duration) (Span, bool) {
	switch {
	case s.touches != nil:
		return s.touches.next(a, b, t)
	case s.hasLongLink(a):
		return s.nextInRangeOrLinked(s.long, a, b, t)
	}
	return s.nextNear(a, b, t)
}

// nextNear goes by positions alone.
func (s *Scenario) nextNear(a, b int, t time.Duration) (Span, bool) {
	var span Span
	found := false
	for {
		part, inside, legEnd := s.inRangeOnLeg(a, b, t)
		switch {
		case found && (!inside || part.From > t):
			return span, true
		case found:
			span.To = part.To
		case inside:
			span, found = part, true
		}
		if legEnd == Never || found && span.To < legEnd {
			return span, found
		}
		t = legEnd
	}
}

func (ts touches) holds(a, b int, t time.Duration) bool {
	span, ok := ts.next(a, b, t)
	return ok && span.From == t
}

func (ts touches) next(a, b int, t time.Duration) (Span, bool) {
	if ts == nil {
		return Span{}, false
	}
	all, peer := ts[a], int32(b)
	i := sort.Search(len(all), func(i int) bool { return all[i].peer > peer || all[i].peer == peer && all[i].To >= t })
	if i == len(all) || all[i].peer != peer {
		return Span{}, false
	}
	return Span{max(t, all[i].From), all[i].To}, true
}

// inRangeOnLeg covers the time from t until either phone turns. Distance is convex over it, so
// the two are in range for one period at most.
func (s *Scenario) inRangeOnLeg(a, b int, t time.Duration) (part Span, inside bool, end time.Duration) {
	aFrom, aTo := s.leg(a, t)
	bFrom, bTo := s.leg(b, t)
	gap := func(t time.Duration) (dx, dy float64) {
		ax, ay := along(aFrom, aTo, t)
		bx, by := along(bFrom, bTo, t)
		return ax - bx, ay - by
	}
	end = Never
	for _, next := range [...]time.Duration{aTo.at, bTo.at} {
		if next > t {
			end = min(end, next)
		}
	}
	x, y := gap(t)
	endX, endY := gap(end)
	atStart, atEnd := s.within(x, y), s.within(endX, endY)
	part = Span{t, end}
	dx, dy := endX-x, endY-y
	if atStart && atEnd || dx == 0 && dy == 0 {
		return part, atStart, end
	}
	// Solve |gap + share * change| = range for the share of the leg.
	speed := dx*dx + dy*dy
	closest := -(x*dx + y*dy) / speed
	nearX, nearY := x+closest*dx, y+closest*dy
	room := s.Radio.RangeM*s.Radio.RangeM - nearX*nearX - nearY*nearY
	if !atStart && !atEnd && (room < 0 || closest < 0 || closest > 1) {
		return part, false, end
	}
	half := math.Sqrt(max(room, 0) / speed)
	when := func(share float64) time.Duration {
		return min(t+time.Duration(math.Round(min(max(share, 0), 1)*float64(end-t))), end)
	}
	if !atStart {
		part.From = when(closest - half)
	}
	if !atEnd {
		part.To = when(closest + half)
	}
	return part, true, end
}
