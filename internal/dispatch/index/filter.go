package index

import (
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// Filter picks calls. The zero Filter picks all.
type Filter struct {
	States  []call.State // any of these
	Untaken bool         // open, with nobody on the way or saying that it is resolved
	// Search has words that must each be part of what the caller has ever written, ignoring case, accents
	// and the punctuation around them. A number must be whole, but a telephone number may be punctuated in any way.
	// A word may also begin her fingerprint, and all of them may be its code.
	Search   string
	From     call.Position // for WithinM and ByDistance
	WithinM  float64       // zero for any distance, and for calls with no position too
	Exercise bool          // only calls that are marked as practice
}

// admits leaves out Search.
func (f *Filter) admits(r *row, now second) bool {
	return f.mayAdmit(r) && (len(f.States) == 0 || slices.Contains(f.States, states[r.state])) &&
		(!f.Untaken || r.untaken(now)) && f.covers(r)
}

// mayAdmit tests what never changes about a call.
func (f *Filter) mayAdmit(r *row) bool { return r.is(shown) && (!f.Exercise || r.is(practice)) }

// admitsEnded reports whether it may admit any call that has ended, and whether it admits all.
func (f *Filter) admitsEnded() (some, all bool) {
	some = !f.Untaken && (len(f.States) == 0 || slices.ContainsFunc(f.States, func(s call.State) bool { return s != call.StateOpen }))
	return some, some && len(f.States) == 0 && f.WithinM == 0 && !f.Exercise
}

func (f *Filter) covers(r *row) bool { return f.WithinM == 0 || r.metresFrom(f.From) <= f.WithinM }

// mentions is for a row that is shown.
func (v *View) mentions(r *row, terms search) bool {
	return len(terms) == 0 || terms.names(r.id) || terms.finds(r.wordsIn(v.tx))
}

// mentioning returns the rows whose words have some terms, in order.
func (v *View) mentioning(s shelf, terms search) (found []floodlight.Cursor) {
	if len(terms) == 0 {
		return nil
	}
	for key, words := range v.tx.From(s.words, tables.Key{}) {
		if terms.finds(words) {
			found = append(found, floodlight.Cursor(key.A))
		}
	}
	return found
}
