package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// An act needs only its own call. While the index is still reading, the unread history is searched for that call's
// messages, and they are filed out of turn. To search is many times faster than to file.
const (
	// mostGathered bounds the calls for which the tables remember that.
	mostGathered = 1000
	// A search takes searchers stretches of searchedAtOnce messages side by side.
	searchers, searchedAtOnce = 16, 8 * floodlight.MaxPage
	// mostSearches of the old history run at once, since anyone can set one off.
	mostSearches = 2
	// mostNamed is how many ids are quicker to look for as text than by parsing.
	mostNamed = 8
)

// Crews stands, among the ids for ReadGroups, for what is about no call, but for stations' words: sign-ons, and what strikes them.
var Crews = call.NoCall

// ReadCall is like ReadAll, but waits only for the messages about one call, and those that continue it.
func (x *Index) ReadCall(ctx context.Context, id floodlight.ID, f func(*View)) error {
	return x.gather(ctx, func(*View) ([]floodlight.ID, bool) { return []floodlight.ID{id}, true }, f)
}

// ReadGroups is like ReadCall, for some calls and all that are joined to them.
func (x *Index) ReadGroups(ctx context.Context, ids []floodlight.ID, f func(*View)) error {
	return x.gather(ctx, func(v *View) ([]floodlight.ID, bool) { return v.kin(ids), len(v.progress.Stale) == 0 }, f)
}

// ReadCrews is ReadGroups for Crews alone. Their jobs may be missing.
func (x *Index) ReadCrews(ctx context.Context, f func(*View)) error { return x.ReadCall(ctx, Crews, f) }

// gather asks wanted again after each search, which may have shown more. It reads on instead if that cannot tell,
// or the tables lack room, or have yet to look as far as the end of history.
func (x *Index) gather(ctx context.Context, wanted func(*View) ([]floodlight.ID, bool), f func(*View)) error {
	for end, done := x.source.Status().End, false; ; {
		var s hunt
		if err := cmp.Or(ctx.Err(), x.readSome(ctx, needOwn, func(v *View) {
			if s, done = (hunt{}), !v.Reading(); !done {
				ids, known := wanted(v)
				if s = v.lacks(ids, end); !known || len(s.ids) > 0 && (s.was.sieve.begun || v.End() < end) {
					s.ids = nil
				} else {
					done = len(s.ids) == 0
				}
			}
			if done {
				f(v)
			}
		})); err != nil || done {
			return err
		}
		if len(s.ids) == 0 {
			continue
		}
		found, err := x.find(ctx, &s)
		if err == nil {
			err = x.fileFound(ctx, &s, found)
		}
		if err != nil {
			return err
		}
	}
}

// kin adds to some calls those that are joined to them, or may be once the rest of their messages is filed.
func (v *View) kin(ids []floodlight.ID) []floodlight.ID {
	all, met := []floodlight.ID{}, map[floodlight.ID]bool{{}: true}
	add := func(id floodlight.ID) {
		if !met[id] {
			all, met[id] = append(all, id), true
		}
	}
	for _, id := range ids {
		add(id)
	}
	for done := 0; done < len(all); {
		id := all[done]
		done++
		if r := rowOf(v.tx, id); r != nil {
			add(r.into)
		}
		for _, table := range []tables.Table{joinTable, looseJoinTable} {
			for key := range v.tx.Under(table, id.Tag()) {
				add(rowAt(v.tx, floodlight.Cursor(key.B)).id)
			}
		}
	}
	return all
}

// looseJoinsOf is for a call of which the tables have only replies.
func looseJoinsOf(posts []call.Post) (links []link) {
	for i := range posts {
		if p := &posts[i]; p.Act == call.Join {
			links = append(links, signersOf(posts[i:i+1])...)
			if p.Verified != "" {
				links = append(links, link{looseJoinTable, p.Into.Tag(), []byte{}})
			}
		}
	}
	return links
}

// hunt is a search of unread history.
type hunt struct {
	was      progress
	ids      map[floodlight.ID]bool // true if there may be some about it before was.From
	from, to floodlight.Cursor      // after was.To
}

// lacks plans the search for what history had about some calls before a place.
func (v *View) lacks(ids []floodlight.ID, end floodlight.Cursor) hunt {
	p := &v.progress
	h := hunt{was: *p, ids: map[floodlight.ID]bool{}, from: end, to: end}
	for _, id := range ids {
		upTo, gathered := p.gathered[id]
		r := rowOf(v.tx, id)
		// Nothing about a call is much older than a first message that was heard live.
		young := r != nil && r.is(shown) && !r.is(late|standIn) && r.made.At >= p.From
		if young {
			upTo = max(upTo, r.made.At-min(r.made.At, mostSkimmed))
		}
		if earlier, from := !p.Whole && !p.cut && !gathered && !young, max(upTo, p.To); earlier || from < end {
			h.ids[id], h.from = earlier, min(h.from, from)
		}
	}
	return h
}

func (x *Index) find(ctx context.Context, h *hunt) ([]floodlight.Entry, error) {
	var names [][]byte
	firsts, unborn := map[string]bool{}, map[floodlight.ID]bool{}
	node, finds := x.clock.Source.(floodlight.WithTwins)
	for id, earlier := range h.ids {
		if names = append(names, []byte(id.String())); earlier {
			unborn[id] = true
		}
		if finds && id != Crews {
			first, _, held := node.Find(id)
			firsts[string(first.Body)], finds = true, held
		}
	}
	sought := func(id floodlight.ID) bool { _, is := h.ids[id]; return is }
	about := func(raw []byte) bool {
		if len(names) <= mostNamed && !slices.ContainsFunc(names, func(name []byte) bool { return bytes.Contains(raw, name) }) {
			return false
		}
		body := call.Parse(raw)
		return sought(body.Call) && body.Act != call.Here || sought(body.Into) || sought(body.Continues)
	}
	picks := picker{
		// A first message does not name its call. Unless the node has given its body, only its id tells.
		body:  func(raw []byte) bool { return !finds || firsts[string(raw)] || about(raw) },
		entry: func(e *floodlight.Entry) bool { return sought(e.ID) || about(e.Body) },
	}
	var found []floodlight.Entry
	take := func(entries []floodlight.Entry) (more bool) {
		for _, e := range entries {
			if found = append(found, e); !e.Late {
				delete(unborn, e.ID)
			}
		}
		return len(unborn) > 0
	}
	err := x.searchBack(ctx, span{h.from, h.to}, picks, func(entries []floodlight.Entry) bool { take(entries); return true })
	if err != nil || len(unborn) == 0 {
		return found, err
	}
	select {
	case x.searching <- struct{}{}:
		defer func() { <-x.searching }()
	case <-ctx.Done():
	}
	err = x.searchBack(ctx, span{floodlight.Start, h.was.From}, picks, take)
	return found, err
}

// picker has a quick test that any wanted message passes, and the full one.
type picker struct {
	body  func([]byte) bool
	entry func(*floodlight.Entry) bool
}

// searchBack gives take what it picks in each stretch of a span, the last stretch first, for as long as that wants more.
func (x *Index) searchBack(ctx context.Context, in span, picks picker, take func([]floodlight.Entry) bool) error {
	for more := true; more && in.from < in.to; {
		var stretches []span
		for ; len(stretches) < searchers && in.from < in.to; in.to = stretches[len(stretches)-1].from {
			stretches = append(stretches, span{in.to - min(in.to-in.from, searchedAtOnce), in.to})
		}
		picked, errs := make([][]floodlight.Entry, len(stretches)), make([]error, len(stretches))
		sideBySide(len(stretches), 1, 1, func(i int) {
			for s := stretches[i]; s.from < s.to && errs[i] == nil; {
				var page floodlight.Page
				page, errs[i] = x.clock.sift(s.to, int(s.to-s.from), picks.body)
				for j := range page.Entries {
					if e := &page.Entries[j]; e.At >= s.from && picks.entry(e) {
						picked[i] = append(picked[i], *e)
					}
				}
				s.to = page.Next
			}
		})
		if err := cmp.Or(cmp.Or(errs...), ctx.Err()); err != nil {
			return err
		}
		more = take(slices.Concat(picked...))
	}
	return nil
}

// fileFound does nothing if the tables have begun again since the search was planned.
func (x *Index) fileFound(ctx context.Context, h *hunt, found []floodlight.Entry) error {
	if _, _, err := x.calls.hurry(ctx, noAnswer); err != nil {
		return err
	}
	defer x.calls.Unlock()
	c := x.calls.tables
	if c == nil || c.progress.Basis != h.was.Basis || c.progress.From > h.was.From || c.progress.To < h.was.To || c.cramped {
		return nil
	}
	next := c.progress
	if next.gathered = maps.Clone(next.gathered); next.gathered == nil || len(next.gathered) > mostGathered && len(h.ids) == 1 {
		next.gathered = map[floodlight.ID]floodlight.Cursor{}
	}
	for id := range h.ids {
		next.gathered[id] = h.to
	}
	next.Strewn = true
	err := c.step(func() error {
		return c.set.Update(func(tx *tables.Tx) error { return cmp.Or(fileAll(tx, &next, found, c), c.settle(tx, &next)) })
	})
	if err == nil {
		c.progress = next
	} else if errors.Is(err, tables.ErrDamaged) { // the next read begins again
		return nil
	}
	return err
}
