package index

import (
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// A claim lapses by the node's clock, so it changes with no message when that is set back.

// endClaims has those lapse for good that were left too far ahead to count when the clock was set back. They would
// otherwise count again, hours later, as it came up to them.
func (c *clock) endClaims(posts []call.Post) {
	for i := range posts {
		p := &posts[i]
		if limit, ok := c.limitAfter(p.Cursor); ok && p.Act.Claims() && !p.Arrived.IsZero() {
			if lapses := secondOf(call.LapseOf(p.Entry())); lapses > second(limit) && !pending(lapses, second(limit)) {
				p.Arrived = second(limit).time().Add(-call.ClaimTime).UTC()
			}
		}
	}
}

// followSetback folds again the calls that may have such a claim, if the clock has gone back since the last reading.
func (c *callTables) followSetback(tx *tables.Tx, p *progress) error {
	limit, ok := p.Clock.limitAfter(c.progress.To - min(c.progress.To, 1))
	if !ok {
		return nil
	}
	var places []floodlight.Cursor
	for key := range tx.From(lapseTable, tables.Key{A: uint64(limit) + 1}) {
		places = append(places, floodlight.Cursor(key.B))
	}
	slices.Sort(places)
	var revisions []*revision
	for _, at := range slices.Compact(places) {
		r := rowAt(tx, at)
		revisions = append(revisions, &revision{id: r.id, was: r, places: r.places()})
	}
	return c.revise(tx, p, revisions)
}

// setBack gives the calls whose claims have changed because the node's clock has gone back since the follower asked.
// It goes from the last lapse to the first, so that the cursor, which is in the future meanwhile, says how far it is.
func (f *feeding) setBack() (more bool) {
	heard := f.At.lapse
	if heard.when <= f.now+1 {
		return true
	}
	var changed []lapse
	for key := range f.tx.From(lapseTable, tables.Key{A: uint64(f.now + 1)}) {
		l := lapse{second(key.A), floodlight.Cursor(key.B) + 1}
		countsAgain, tooFarOff := l.when < heard.when || l.when == heard.when && l.changed < heard.changed, !pending(l.when, f.now)
		if l.changed <= f.At.From && (countsAgain || tooFarOff && heard.changed == 0) {
			changed = append(changed, l)
		}
	}
	for _, l := range slices.Backward(changed) {
		if r := rowAt(f.tx, l.changed-1); f.Filter.mayAdmit(r) && f.mentions(r, f.terms) {
			if f.At.lapse = l; !f.addAgain(r) {
				return false
			}
		}
	}
	f.At.lapse = lapse{when: f.now + 1}
	return true
}

// rewind has the follower hear again of the lapses since any time to which the clock went back after its place in history.
// It reports whether there is one.
func (f *feeding) rewind() bool {
	limit, ok := f.progress.Clock.limitAfter(f.At.From - min(f.At.From, 1))
	if ok && f.At.lapse.changed == 0 {
		f.At.lapse.when = min(f.At.lapse.when, max(second(limit), 2)) // one is for a plain place
	}
	return ok
}
