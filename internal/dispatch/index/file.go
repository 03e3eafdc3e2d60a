package index

import (
	"cmp"
	"crypto/ed25519"
	"iter"
	"maps"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

// longCall is how many messages a call needs to be folded only once in a step.
const longCall = 64

// callTables files each message under its call, and keeps the calls' rows up to date.
type callTables struct {
	follower
	folder   folder
	upgraded call.Upgrade
	secret   func(ed25519.PublicKey) (seal.Secret, bool)
	shown    *shownReceipts
	spare    []call.Post // for the next step of a long reading
	departed []departure // never edited
	viewed   second      // no follower has heard of lapses after this
}

// revision is a call's messages after some have come or gone.
type revision struct {
	id     floodlight.ID
	was    *row // nil for a new call
	had    int  // how many messages that has, if only some have come
	places []floodlight.Cursor
	fresh  []call.Post // those that need not be read again
	shrunk bool        // history has lost some
}

// idleTwin is false for the twin of an act that is ordered by its time, since the earlier try counts.
func idleTwin(e floodlight.Entry) bool {
	if !e.Twin {
		return false
	}
	body := call.ParseIfAct(e.Body)
	return body.Call == floodlight.ID{} || body.Seq != 0
}

func (c *callTables) file(tx *tables.Tx, p *progress, entries []floodlight.Entry) error {
	if err := c.followSetback(tx, p); err != nil {
		return err
	}
	if slices.ContainsFunc(entries, idleTwin) {
		entries = slices.DeleteFunc(slices.Clone(entries), idleTwin)
	}
	posts := slices.Grow(c.spare[:0], len(entries))[:len(entries)]
	c.spare = posts
	inParallel(len(entries), func(i int) { posts[i] = c.folder.reader.Post(entries[i]) })
	if c.fileKeys(tx, p, posts); fileGrants(tx, posts, c.folder.reader) {
		if err := c.followGrants(tx, p); err != nil {
			return err
		}
	}
	byID := map[floodlight.ID]*revision{}
	for i := range posts {
		post := &posts[i]
		fileGround(tx, post)
		if id, ok := call.About(post.Message, post.Body); !ok {
			fileRoll(tx, post)
		} else if fileSlow(tx, post); byID[id] != nil {
			r := byID[id]
			r.places, r.fresh = append(r.places, post.Cursor), append(r.fresh, *post)
		} else {
			byID[id] = &revision{id: id, places: []floodlight.Cursor{post.Cursor}, fresh: posts[i : i+1 : i+1]}
		}
	}
	c.fileStatuses(tx, p, posts)
	revisions := slices.SortedFunc(maps.Values(byID), byFirstPlace)
	return c.revise(tx, p, slices.DeleteFunc(revisions, func(r *revision) (notNow bool) {
		if earlier := p.unfolded[r.id]; earlier != nil {
			earlier.places = append(earlier.places, r.places...)
			return true
		}
		if !r.addTo(rowOf(tx, r.id)) {
			return true
		}
		if p.torn = p.torn || r.was == nil && !r.madeAfter(p.sieve.order.Last); r.had >= longCall {
			if r.fresh = nil; p.unfolded == nil {
				p.unfolded = map[floodlight.ID]*revision{}
			}
			p.unfolded[r.id] = r
		}
		return r.had >= longCall
	}))
}

func byFirstPlace(a, b *revision) int { return cmp.Compare(a.places[0], b.places[0]) }

// addTo joins a revision's places with those of its call's row, if there is one, and reports whether any is new.
func (r *revision) addTo(was *row) bool {
	var had []floodlight.Cursor
	if r.was = was; was != nil {
		had = was.places()
	}
	r.places, r.had = append(r.places, had...), len(had)
	slices.Sort(r.places)
	r.places = slices.Compact(r.places)
	return len(r.places) > r.had
}

func (c *callTables) settle(tx *tables.Tx, p *progress) error {
	revisions := slices.SortedFunc(maps.Values(p.unfolded), byFirstPlace)
	p.unfolded = nil
	for _, r := range revisions {
		r.addTo(rowOf(tx, r.id))
	}
	return c.revise(tx, p, revisions)
}

func (c *callTables) forget(tx *tables.Tx, p *progress, lost func(floodlight.Cursor) bool) error {
	if err := c.settle(tx, p); err != nil {
		return err
	}
	forgetStatuses(tx, p, lost)
	c.keepReceipts(tx, lost)
	forgetRoll(tx, lost)
	var revisions []*revision
	for r := range rowsFrom(tx, 0) {
		for s := range r.placesBack() {
			if lost(s) {
				revisions = append(revisions, &revision{id: r.id, was: new(r.clone()), places: slices.DeleteFunc(r.places(), lost), shrunk: true})
				break
			}
		}
	}
	forgetWhole(tx, keyTable, lost)
	forgetWhole(tx, givenTable, lost)
	if err := c.revise(tx, p, revisions); err != nil || !forgetWhole(tx, grantTable, lost) {
		return err
	}
	return c.followGrants(tx, p)
}

// revise folds some calls again, and replaces their entries in every table.
func (c *callTables) revise(tx *tables.Tx, p *progress, revisions []*revision) error {
	for some := range slices.Chunk(revisions, filedAtOnce) {
		if err := c.reviseSome(tx, p, some); err != nil {
			return err
		}
	}
	return nil
}

func (c *callTables) reviseSome(tx *tables.Tx, p *progress, revisions []*revision) error {
	digests, errs := make([]digest, len(revisions)), make([]error, len(revisions))
	inParallel(len(revisions), func(i int) {
		if r := revisions[i]; len(r.places) > 0 {
			digests[i], errs[i] = c.folder.digest(r.id, r.places, r.fresh, &p.Clock)
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	for i, r := range revisions {
		p.DeskLag = max(p.DeskLag, digests[i].lag)
		if r.was != nil && r.was.is(shown) && !digests[i].is(shown) {
			c.depart(tx, p, r.was)
		}
		if when := max(c.lostLapse(tx, p, r, &digests[i]), c.returnLapse(p, &digests[i]), c.rosterLapse(&digests[i])); when != 0 {
			digests[i].links = slices.Insert(digests[i].links, 0, link{lapseTable, uint64(when), ofLostClaim}) // a real one may replace it
		}
		if r.was != nil {
			remove(tx, p, r.was)
		}
		if len(r.places) > 0 {
			insert(tx, p, &digests[i])
		}
	}
	return nil
}

// insert lists a call's links under its id, so that remove can find them when its messages are gone.
func insert(tx *tables.Tx, p *progress, d *digest) {
	links := []byte{}
	for _, l := range d.links {
		tx.Put(l.table, tables.Key{A: l.from, B: uint64(d.changed)}, l.value)
		links = le.AppendUint64(append(links, byte(l.table)), l.from)
	}
	tx.Put(idTable, d.idKey(), links)
	if tx.Put(d.shelf().rows, keyAt(d.changed), d.encode()); d.is(shown) {
		tx.Put(d.shelf().words, keyAt(d.changed), d.words)
	}
	if d.hasEnded() {
		p.Ended++
	}
}

func (r *row) idKey() tables.Key { return tables.Key{A: r.id.Tag(), B: uint64(r.changed)} }

func linksOf(tx *tables.Tx, r *row) iter.Seq2[tables.Table, tables.Key] {
	return func(yield func(tables.Table, tables.Key) bool) {
		for l := range slices.Chunk(tx.Need(idTable, r.idKey()), 1+8) {
			if !yield(tables.Table(l[0]), tables.Key{A: le.Uint64(l[1:]), B: uint64(r.changed)}) {
				return
			}
		}
	}
}

func remove(tx *tables.Tx, p *progress, r *row) {
	for table, key := range linksOf(tx, r) {
		tx.Delete(table, key)
	}
	tx.Delete(idTable, r.idKey())
	tx.Delete(r.shelf().rows, keyAt(r.changed))
	tx.Delete(r.shelf().words, keyAt(r.changed))
	if r.hasEnded() {
		p.Ended--
	}
}
