package index

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"floodlight.example/floodlight"
)

// Order is how a list of calls is sorted. Open calls always come before closed ones.
type Order string

// The orders. The zero Order is ByLatest.
const (
	// ByLatest puts first the calls whose callers spoke last. So that no sender fills the screen, all but a few
	// of each one's come after the others, as do Old ones and those that are said to be resolved.
	ByLatest Order = "latest"
	// ByNews is ByLatest with no such exceptions.
	ByNews Order = "news"
	// ByWait puts first the calls that were made first.
	ByWait Order = "wait"
	// ByDistance puts first the nearest calls, and last those with no position.
	ByDistance Order = "distance"
	// ByClock puts first the calls that their senders dated latest. It is the same on every node.
	ByClock Order = "clock"
)

// Query picks a page of a list.
type Query struct {
	Filter
	Order Order
	Hide  []string // the fingerprints of senders to leave out
	// AsOf and AsOfS are zero for the list as it is now. An earlier List's give the calls and the order of that
	// moment, so that its pages neither repeat nor skip a call, whatever has arrived or changed since. A page is short of
	// those that the node has given up.
	AsOf       floodlight.Cursor
	AsOfS      int64
	Skip, Most int
}

// List is a page of calls.
type List struct {
	IDs   []floodlight.ID
	AsOf  floodlight.Cursor
	AsOfS int64 // the time of the list, in Unix seconds, which decides whose claims have lapsed
	Total int   // on all pages
	// Newer counts the calls that the filter picks now, and that since AsOf have come into it, had news from their
	// callers, or been left with nobody going.
	Newer  int
	Hidden int     // the calls that Query.Hide left out
	Crowds []Crowd // among the senders on this page

	Open, Closed int // of all calls now, whatever the filter
}

// ranked is a call with what it is sorted by.
type ranked struct {
	id     floodlight.ID
	rank   float64
	tie    floodlight.Cursor
	sender sender
	phone  uint32
	tier   tier
	gone   bool // it only holds its place
}

func compareRanks(a, b ranked) int {
	switch {
	case a.tier != b.tier:
		return cmp.Compare(a.tier, b.tier)
	case a.rank != b.rank:
		return cmp.Compare(a.rank, b.rank)
	case a.tie != b.tie:
		return cmp.Compare(a.tie, b.tie)
	}
	return bytes.Compare(a.id[:], b.id[:])
}

// listing works out one List.
type listing struct {
	*View
	query   Query
	list    List
	end     floodlight.Cursor // of history, for the list
	at      second            // of the list
	terms   search
	need    int                           // the calls up to the end of the page
	offered int                           // of the open ones
	found   map[shelf][]floodlight.Cursor // the rows that have the terms, in order
	hidden  []sender
	first   *best[ranked]
	// The calls that Query.Untaken leaves out for a joined call's sake, in the list and now.
	helped, helpedNow map[floodlight.ID]bool
}

// List answers a query.
func (v *View) List(q Query) List {
	q.Order = cmp.Or(q.Order, ByLatest)
	q.AsOf = v.momentOr(q.AsOf)
	l := listing{View: v, query: q, end: q.AsOf.Place(), at: cmp.Or(second(q.AsOfS), v.now), terms: v.parseSearch(q.Search)}
	for _, fingerprint := range q.Hide {
		if n, err := strconv.ParseUint(strings.ReplaceAll(fingerprint, "-", ""), 16, 64); err == nil {
			l.hidden = append(l.hidden, sender(n))
		}
	}
	if l.found = map[shelf][]floodlight.Cursor{}; q.Untaken {
		groups, _ := v.groups()
		l.helped, l.helpedNow = v.takenTogether(groups, l.end, l.at), v.takenTogether(groups, v.End(), v.now)
	}
	end, rank := q.Skip+min(q.Most, math.MaxInt-q.Skip), l.pass
	if l.need = end; q.Order == ByLatest {
		rank = l.sharedOut
	}
	page := slices.DeleteFunc(tail(head(rank(end), end), q.Skip), func(r ranked) bool { return r.gone })
	for _, r := range page {
		l.list.IDs = append(l.list.IDs, r.id)
	}
	l.list.Crowds = v.crowds(page, q.Order == ByLatest)
	return l.list
}

// pass counts the calls, and returns the first few.
func (l *listing) pass(most int) []ranked {
	l.list = List{AsOf: l.query.AsOf, AsOfS: int64(l.at), Closed: l.progress.Ended}
	l.first, l.offered = newBest(most, compareRanks), 0
	l.visitAll(openShelf, floodlight.End)
	for i := range l.departed {
		if d := &l.departed[i]; d.wasListed(l.query.AsOf) && l.picks(&d.digest) {
			l.offer(&d.row, true)
		}
	}
	unvisited := l.progress.Ended
	for r := range restShelf.from(l.tx, l.end) { // which may have been open at the list's moment
		if r.is(shown) {
			l.visit(r, l.mentions(r, l.terms))
			unvisited--
		}
	}
	switch some, all := l.query.admitsEnded(); {
	case all && len(l.terms)+len(l.hidden) == 0 && l.offered >= l.need:
		l.list.Total += unvisited
	case some:
		l.visitAll(restShelf, l.end)
	}
	return l.first.sorted()
}

// visitAll takes the rows before a place. They come oldest first, so each would be the latest so far. Beginning near the end spares that.
func (l *listing) visitAll(s shelf, to floodlight.Cursor) {
	if _, known := l.found[s]; !known {
		l.found[s] = l.mentioning(s, l.terms)
	}
	nearEnd := min(l.End()-l.End()/64, to)
	l.visitRows(s, nearEnd, to)
	l.visitRows(s, 0, nearEnd)
}

func (l *listing) visitRows(s shelf, from, to floodlight.Cursor) {
	found := l.found[s]
	next, _ := slices.BinarySearch(found, from)
	for r := range s.from(l.tx, from) {
		if r.changed >= to {
			return
		}
		mentions := next < len(found) && found[next] == r.changed
		if mentions {
			next++
		}
		if r.is(shown) {
			l.visit(r, mentions || len(l.terms) == 0 || l.terms.names(r.id))
		}
	}
}

func (l *listing) visit(r *row, mentions bool) {
	if r.open() {
		l.list.Open++
	}
	then, picked := r, mentions && l.query.admits(r, l.at)
	if r.changed >= l.end {
		past := l.asOf(r, l.end)
		then, picked = &past.row, l.picks(past)
	}
	if picked && !l.helped[r.id] {
		l.offer(then, false)
	}
	wanted := r.spoke != then.spoke || !picked && then != r || r.untaken(l.now) && !then.untaken(l.at) || l.helped[r.id]
	if wanted && mentions && l.query.admits(r, l.now) && !l.helpedNow[r.id] && !slices.Contains(l.hidden, r.sender) {
		l.list.Newer++
	}
}

func (l *listing) picks(d *digest) bool {
	return l.query.admits(&d.row, l.at) && (l.terms.finds(d.words) || l.terms.names(d.id))
}

func (l *listing) offer(r *row, gone bool) {
	if slices.Contains(l.hidden, r.sender) {
		l.list.Hidden++
		return
	}
	if l.list.Total++; r.open() {
		l.offered++
	}
	got := ranked{id: r.id, tie: ^r.spoke.At, sender: r.sender, phone: r.phone, tier: l.tierOf(r), gone: gone}
	switch l.query.Order {
	case ByWait:
		got.rank, got.tie = float64(l.beganAsOf(r, l.end)), r.made.At
	case ByDistance:
		got.rank = r.metresFrom(l.query.From)
	case ByClock:
		got.rank, got.tie = -float64(r.sent), 0
	default:
		got.rank = -float64(l.progress.Clock.date(r.spoke))
	}
	l.first.offer(got)
}

// EverClosed returns, among some others, every call that a trusted key has closed.
func (v *View) EverClosed() (ids []floodlight.ID) {
	for r := range rowsFrom(v.tx, floodlight.Start) {
		if r.is(reopened) || r.is(official) && !r.open() {
			ids = append(ids, r.id)
		}
	}
	return ids
}
