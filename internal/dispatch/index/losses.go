package index

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

func stretchAt(all []floodlight.Stretch, at floodlight.Cursor) floodlight.Stretch {
	i := sort.Search(len(all), func(i int) bool { return all[i].From > at })
	if i == 0 || all[i-1].Version == 0 {
		return floodlight.Stretch{}
	}
	return all[i-1]
}

// unreadBefore dates the latest message that history may have lost before a place. It is zero if none was.
func unreadBefore(end floodlight.Cursor, status floodlight.Status, now time.Time) dated {
	lost := doubtedBy(status, now)
	return dated{max(end, 1) - 1, date(min(lost.Before, lost.When))}
}

// span is the history from one place until before another.
type span struct{ from, to floodlight.Cursor }

// changedSpans returns, in order, where the history that was read may now be otherwise.
func (f *follower) changedSpans(now []floodlight.Stretch) (merged []span) {
	f.mu.Lock()
	spans, p := f.doubts, &f.progress
	f.doubts = nil
	f.mu.Unlock()
	from := p.From
	if p.sifting() || p.Strewn {
		from = floodlight.Start
	}
	if !slices.Equal(p.Stretches, now) {
		edges := []floodlight.Cursor{floodlight.End}
		for _, s := range slices.Concat(p.Stretches, now) {
			edges = append(edges, s.From)
		}
		slices.Sort(edges)
		for i, edge := range edges[:len(edges)-1] {
			if s := (span{max(edge, from), min(edges[i+1], p.end())}); s.from < s.to && stretchAt(p.Stretches, edge) != stretchAt(now, edge) {
				spans = append(spans, s)
			}
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range spans {
		if last := len(merged) - 1; last >= 0 && s.from <= merged[last].to {
			merged[last].to = max(merged[last].to, s.to)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// readAgain makes the tables agree with what history now holds in some spans.
func (f *follower) readAgain(tx *tables.Tx, p *progress, spans []span, to filer) error {
	if len(spans) == 0 {
		return nil
	}
	p.refilling = true
	defer func() { p.refilling = false }()
	var held []floodlight.Cursor
	for _, s := range spans {
		for more := true; more; {
			page, err := f.source.History(s.from, int(min(s.to-s.from, floodlight.MaxPage)))
			if err != nil {
				return err
			}
			p.noteGaps(page)
			inside := slices.DeleteFunc(slices.Clone(page.Entries), func(e floodlight.Entry) bool { return e.At >= s.to })
			for _, e := range inside {
				held = append(held, e.At)
			}
			if err := to.file(tx, p, p.needed(tx, inside, to)); err != nil {
				return err
			}
			s.from = page.Next
			more = len(inside) == floodlight.MaxPage && s.from < s.to
		}
	}
	return to.forget(tx, p, func(at floodlight.Cursor) bool {
		i := sort.Search(len(spans), func(i int) bool { return spans[i].to > at })
		if i == len(spans) || at < spans[i].from {
			return false
		}
		_, found := slices.BinarySearch(held, at)
		return !found
	})
}

// givenUp reports whether the node has given up any message between two cursors.
func (v *View) givenUp(from, to floodlight.Cursor) bool {
	if v.status.GivenUp == 0 && v.status.KeptSince.IsZero() {
		return false
	}
	for from < to {
		page, err := v.tables.source.History(from, floodlight.MaxPage)
		v.fail(err)
		for _, e := range page.Entries {
			if e.GivenUp > 0 || e.Next >= to {
				return e.GivenUp > 0
			}
		}
		if from = page.Next; len(page.Entries) < floodlight.MaxPage {
			return page.GivenUp > 0
		}
	}
	return false
}
