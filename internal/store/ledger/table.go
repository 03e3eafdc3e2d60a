package ledger

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Table is a layer in memory. The zero Table is empty.
type Table struct {
	rows   [sections][]Entry           // ascending
	sums   [sections][]message.Summary // of the first strides of rows, as far as they are known
	totals [sections]message.Summary
}

const stride = 64

// NewTable makes a table of entries, which are in the order of their making. It sorts them.
func NewTable(entries []Entry) *Table {
	t := new(Table)
	slices.SortStableFunc(entries, func(a, b Entry) int { return a.Key.Compare(b.Key) })
	for _, e := range entries {
		t.put(e)
	}
	return t
}

func rank(rows []Entry, key message.Key) (int, bool) {
	lo, hi := 0, len(rows)
	for lo < hi {
		if mid := (lo + hi) / 2; less(rows[mid].Key, key) {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo, lo < len(rows) && rows[lo].Key == key
}

func less(a, b message.Key) bool { return a.Stamp < b.Stamp || a.Stamp == b.Stamp && a.Tag < b.Tag }

func (t *Table) put(e Entry) {
	s, rows := e.Section, t.rows[e.Section]
	at, found := rank(rows, e.Key)
	if !found {
		rows = slices.Insert(rows, at, e)
	} else if rows[at] = rows[at].then(e); rows[at].void() {
		rows = slices.Delete(rows, at, at+1)
	}
	t.rows[s], t.sums[s] = rows, t.sums[s][:min(len(t.sums[s]), at/stride)]
	t.totals[s] = t.totals[s].Plus(e.summary())
}

// Absorb moves the entries of a later table into this one.
func (t *Table) Absorb(later *Table) {
	for s, news := range later.rows {
		if len(news) == 0 {
			continue
		}
		old := slices.Grow(t.rows[s], len(news))
		rows := old[:len(old)+len(news)]
		top := len(rows) // from which they are merged
		for _, e := range slices.Backward(news) {
			at, found := rank(old, e.Key)
			above := old[at:]
			if found {
				e, above = old[at].then(e), above[1:]
			}
			top -= len(above)
			copy(rows[top:], above)
			if old = old[:at]; !e.void() {
				top--
				rows[top] = e
			}
		}
		t.rows[s] = slices.Delete(rows, len(old), top)
		t.sums[s] = t.sums[s][:min(len(t.sums[s]), len(old)/stride)]
		if cap(news) > 2*recentRows { // give back what a burst took
			news = nil
		}
		later.rows[s], later.sums[s] = news[:0], nil
		t.totals[s], later.totals[s] = t.totals[s].Plus(later.totals[s]), message.Summary{}
	}
}

// Len is the number of entries.
func (t *Table) Len() (count int) {
	for _, rows := range t.rows {
		count += len(rows)
	}
	return count
}

func (t *Table) find(s Section, key message.Key) (Entry, bool, error) {
	if at, found := rank(t.rows[s], key); found {
		return t.rows[s][at], true, nil
	}
	return Entry{}, false, nil
}

func (t *Table) total(s Section) message.Summary { return t.totals[s] }

func (t *Table) below(s Section, key message.Key, _ bool) (message.Summary, error) {
	rows := t.rows[s]
	if len(rows) == 0 || less(rows[len(rows)-1].Key, key) {
		return t.totals[s], nil
	}
	end, _ := rank(rows, key)
	return t.sumTo(s, end), nil
}

func (t *Table) sumTo(s Section, end int) (sum message.Summary) {
	known := min(len(t.sums[s]), end/stride)
	if known > 0 {
		sum = t.sums[s][known-1]
	}
	for at := known * stride; at < end; at++ {
		if sum = sum.Plus(t.rows[s][at].summary()); at+1 == (len(t.sums[s])+1)*stride {
			t.sums[s] = append(t.sums[s], sum)
		}
	}
	return sum
}

func (t *Table) down(s Section, key, floor message.Key, most int, to []Entry) ([]Entry, error) {
	end, _ := rank(t.rows[s], key)
	for at := end - 1; at >= max(end-most, 0) && !less(t.rows[s][at].Key, floor); at-- {
		to = append(to, t.rows[s][at])
	}
	return to, nil
}

func (t *Table) reader(s Section) func() ([]Entry, error) {
	rest := t.rows[s]
	return func() (rows []Entry, _ error) {
		rows, rest = rest, nil
		return rows, nil
	}
}
