package calls

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"

	"floodlight.example/floodlight"
)

// Order is how a list of calls is sorted.
type Order string

// The orders.
const (
	// ByArrival puts first the calls that arrived last, and trusts no clock. So that one sender
	// cannot fill the screen, all but the latest few of each sender's open calls come after the rest.
	ByArrival Order = "arrival"
	// ByClock puts first the calls that their senders dated latest. It is the same on every node.
	ByClock Order = "clock"
	// ByDistance puts first the nearest calls, and last those with no position.
	ByDistance Order = "distance"
)

const leadingCallsPerSender = 3

// Query picks a page of the list. Open calls always come before closed ones.
type Query struct {
	Order      Order
	From       Position // for ByDistance
	Skip, Most int
}

// List is a page of calls, and the size of the whole list.
type List struct {
	IDs          []floodlight.ID
	Open, Closed int
}

// List answers a query.
func (f *Fold) List(q Query) List {
	var open, closed []*call
	for _, c := range slices.Backward(f.byArrival()) {
		if c.closed {
			closed = append(closed, c)
		} else {
			open = append(open, c)
		}
	}
	list := List{Open: len(open), Closed: len(closed)}
	all := q.sorted(open)
	if q.Most > len(open)-q.Skip {
		all = append(all, q.sorted(closed)...)
	}
	all = all[min(q.Skip, len(all)):]
	for _, c := range all[:min(q.Most, len(all))] {
		list.IDs = append(list.IDs, c.id)
	}
	return list
}

// Involving returns the latest open calls that someone sent, and then the latest that they are on
// their way to and have not called resolved: up to most of each.
func (f *Fold) Involving(who ed25519.PublicKey, most int) []floodlight.ID {
	var sent, answered []floodlight.ID
	me := sender(who)
	for _, c := range slices.Backward(f.byArrival()) {
		switch {
		case c.closed:
		case c.sender == me:
			if len(sent) < most {
				sent = append(sent, c.id)
			}
		case c.replies != nil && len(answered) < most && f.words[word{c, me, OnMyWay}] != nil && f.words[word{c, me, Resolved}] == nil:
			answered = append(answered, c.id)
		}
	}
	return append(sent, answered...)
}

func (f *Fold) byArrival() []*call {
	if f.shuffled {
		slices.SortFunc(f.calls, func(a, b *call) int { return cmp.Compare(a.ref, b.ref) })
		f.shuffled = false
	}
	return f.calls
}

// sorted reorders calls, which come with the latest arrival first.
func (q Query) sorted(calls []*call) []*call {
	switch q.Order {
	case ByClock:
		return sortedBy(calls, func(c *call) float64 { return -float64(c.sent) })
	case ByDistance:
		return sortedBy(calls, func(c *call) float64 {
			if math.IsNaN(float64(c.lat)) {
				return math.Inf(1)
			}
			metres, _ := q.From.Toward(Position{float64(c.lat), float64(c.lon)})
			return metres
		})
	}
	var leading, repeats []*call
	seen := map[sender]int{}
	for _, c := range calls {
		if len(leading)-q.Skip >= q.Most {
			break
		}
		if seen[c.sender]++; seen[c.sender] <= leadingCallsPerSender {
			leading = append(leading, c)
		} else {
			repeats = append(repeats, c)
		}
	}
	return append(leading, repeats...)
}

func sortedBy(calls []*call, rank func(*call) float64) []*call {
	type ranked struct {
		rank float64
		call *call
	}
	all := make([]ranked, len(calls))
	for i, c := range calls {
		all[i] = ranked{rank(c), c}
	}
	slices.SortFunc(all, func(a, b ranked) int {
		if a.rank != b.rank {
			return cmp.Compare(a.rank, b.rank)
		}
		return bytes.Compare(a.call.id[:], b.call.id[:])
	})
	for i, r := range all {
		calls[i] = r.call
	}
	return calls
}
