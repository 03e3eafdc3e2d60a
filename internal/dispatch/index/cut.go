package index

import (
	"bytes"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// Tables that lack room take the history before From by date, since a catch-up brings the oldest messages last.
// Each call that they have is whole, or one whose end was left out would be open.

// sieve is how far they have come. Its slices are never edited.
type sieve struct {
	begun bool
	order clock   // as it was then
	next  []dated // latest first
	after dated   // the last that has been in next
}

// sifting reports whether the tables may have some of the messages before From.
func (p *progress) sifting() bool { return p.sieve.begun && !p.Whole }

// scan goes back through all of history before a place.
func (f *follower) scan(before floodlight.Cursor, take func([]floodlight.Entry) error) error {
	for {
		page, err := f.source.Newest(before, f.pageLength())
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		if err := take(page.Entries); err != nil {
			return err
		}
		before = page.Next
	}
}

// sift returns the latest messages of those that it has not yet.
func (f *follower) sift(p *progress, most int) (entries []floodlight.Entry, err error) {
	s := &p.sieve
	if len(s.next) == 0 {
		if err := f.lineUp(p); err != nil {
			return nil, err
		}
	}
	for _, d := range head(s.next, most) {
		if e, found, err := f.entry(d.At); err != nil {
			return nil, err
		} else if found {
			entries = append(entries, e)
		}
	}
	p.Whole, p.torn, s.next = len(s.next) == 0, true, tail(s.next, most)
	return entries, nil
}

func (f *follower) lineUp(p *progress) error {
	s := &p.sieve
	latest := newBest(max(f.stepBytes()/(4*datedBytes), 1), s.order.latestFirst)
	err := f.scan(p.From, func(entries []floodlight.Entry) error {
		if !s.begun {
			p.Clock.readBack(entries)
			s.order = p.Clock
		}
		for _, e := range entries {
			if d := newDated(e); !s.begun || s.order.latestFirst(s.after, d) < 0 {
				latest.offer(d)
			}
		}
		return nil
	})
	if s.begun, s.next = true, latest.sorted(); len(s.next) > 0 {
		s.after = s.next[len(s.next)-1]
	}
	return err
}

// mend files what was left out and bears on what was not.
func (f *follower) mend(to filer) error {
	next := f.progress
	if !next.cut || !next.torn || next.Behind {
		return nil
	}
	err := f.set.Update(func(tx *tables.Tx) error {
		if err := f.scan(next.From, func(entries []floodlight.Entry) error {
			return to.file(tx, &next, next.needed(tx, entries, to))
		}); err != nil {
			return err
		}
		return to.settle(tx, &next)
	})
	if next.torn = false; err == nil {
		f.progress = next
	}
	return err
}

// needed leaves out the messages that the tables can do without.
func (p *progress) needed(tx *tables.Tx, entries []floodlight.Entry, to filer) []floodlight.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e floodlight.Entry) bool { return (e.At < p.From || e.At >= p.To) && !to.needs(tx, e) })
}

func (c *callTables) needs(tx *tables.Tx, e floodlight.Entry) bool {
	body := call.ParseIfAct(e.Body)
	if id, about := call.About(e.Message, body); about {
		return rowOf(tx, id) != nil
	}
	return body.Act == call.Key && (body.IsKey(call.KeyOfNode) || c.folder.reader.Trust.Name(e.Origin) != "") || body.Grants() && c.folder.reader.Issues(e.Origin) || body.Act == call.Strike && c.folder.reader.Trust.Of(e.Origin, body) != ""
}

func (n *noticeTables) needs(_ *tables.Tx, e floodlight.Entry) bool {
	return n.trust.Name(e.Origin) != ""
}

// madeAfter reports whether a call was surely made after a date, so that what had arrived by then is not about it.
func (r *revision) madeAfter(then date) bool {
	const liveSeconds = 30 // for which a live message may be on its way
	return slices.ContainsFunc(r.fresh, func(p call.Post) bool {
		return p.Message.ID == r.id && !p.Late && (p.Arrived.IsZero() || dateOf(p.Arrived) > then+liveSeconds)
	})
}

// leftOut gives the messages that a cut index may lack, if their bodies have some text.
func (v *View) leftOut(text string, take func(*call.Post)) {
	if !v.Cut() {
		return
	}
	v.fail(v.tables.scan(v.progress.From, func(entries []floodlight.Entry) error {
		for _, e := range entries {
			if !e.Twin && bytes.Contains(e.Body, []byte(text)) {
				take(new(v.folder.reader.Post(e)))
			}
		}
		return nil
	}))
}
