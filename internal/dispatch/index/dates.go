package index

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"floodlight.example/floodlight"
)

const (
	// clockSlack is how far ahead a clock may be and still be taken for roughly right.
	clockSlack = time.Hour
	// clockStep is how far the node's clock may go back, in seconds, without changing any date.
	clockStep = 2
)

// second is a time by the node's clock, in Unix seconds.
type second uint32

func secondOf(t time.Time) second { return second(max(t.Unix(), 0)) }

func (s second) time() time.Time { return time.Unix(int64(s), 0) }

// date is when a message was sent, as well as the node can tell, in Unix seconds. It orders lists, and
// decides nothing about a call's state.
type date float64

// undated is added to a time that must be wrong. Such times come before all others, in their own order,
// so nothing is gained by claiming the future, and a node whose own clock is behind still sorts a catch-up.
const undated date = -1 << 32

func dateOf(t time.Time) date { return date(t.Unix()) }

func (d date) time() time.Time { return time.Unix(int64(d), 0).UTC() }

// dated is a message's place in history, and its date by the node's clock of that time.
type dated struct {
	At   floodlight.Cursor
	When date
}

// newDated trusts the sender's clock only for a message that was not heard live.
func newDated(e floodlight.Entry) dated {
	t, limit := e.Sent, e.Arrived
	if limit.IsZero() {
		limit = time.Now()
	} else if !e.Late {
		t = limit
	}
	switch ahead := t.Sub(limit); {
	case ahead > clockSlack:
		return dated{e.At, dateOf(t) + undated}
	case ahead > 0:
		return dated{e.At, dateOf(limit) + date(ahead)/date(2*clockSlack)} // within the second, by the sender's clock
	}
	return dated{e.At, dateOf(t)}
}

// clock follows the node's own through its history, so that what came before it was set back is not
// dated after what came since.
type clock struct {
	Earliest, Last date      // the earliest arrival of all that were read, and that of the last in history
	Setbacks       []setback // in order of history, and so of limit. Never edited.
}

// setback says that no message before a place in history is later than a date.
type setback struct {
	Before floodlight.Cursor
	Limit  date
}

// readOn takes messages that follow all that were read.
func (c *clock) readOn(entries []floodlight.Entry) {
	for _, e := range entries {
		if e.Arrived.IsZero() {
			continue
		}
		arrived := dateOf(e.Arrived)
		if arrived < c.Last-clockStep {
			lower := sort.Search(len(c.Setbacks), func(i int) bool { return c.Setbacks[i].Limit >= arrived })
			c.Setbacks = append(c.Setbacks[:lower:lower], setback{e.At, arrived})
		}
		c.Earliest, c.Last = min(cmp.Or(c.Earliest, arrived), arrived), arrived
	}
}

// readBack takes messages that come before all that were read, the last first.
func (c *clock) readBack(entries []floodlight.Entry) {
	for _, e := range entries {
		switch arrived := dateOf(e.Arrived); {
		case e.Arrived.IsZero():
		case c.Earliest == 0 || arrived <= c.Earliest:
			c.Earliest, c.Last = arrived, cmp.Or(c.Last, arrived)
		case arrived > c.Earliest+clockStep && (len(c.Setbacks) == 0 || c.Setbacks[0].Limit != c.Earliest):
			c.Setbacks = slices.Concat([]setback{{e.At + 1, c.Earliest}}, c.Setbacks)
		}
	}
}

// limitAfter is the earliest time to which the clock has gone back since a place in history, if it has.
func (c *clock) limitAfter(at floodlight.Cursor) (limit date, ok bool) {
	if len(c.Setbacks) == 0 || c.Setbacks[len(c.Setbacks)-1].Before <= at {
		return 0, false
	}
	return c.Setbacks[sort.Search(len(c.Setbacks), func(i int) bool { return c.Setbacks[i].Before > at })].Limit, true
}

// date puts the messages that would be too late into the second before their limit, in their own order.
func (c *clock) date(d dated) date {
	limit, ok := c.limitAfter(d.At)
	if !ok {
		return d.When
	}
	limit--
	if ahead := d.When - limit; ahead > 0 {
		return limit + ahead/(ahead+date(clockSlack/time.Second))
	}
	return d.When
}

func (c *clock) latestFirst(a, b dated) int {
	return cmp.Or(cmp.Compare(c.date(b), c.date(a)), cmp.Compare(b.At, a.At))
}
