package ledger

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Layer is a *Table or a *Run.
type Layer interface {
	find(s Section, key message.Key) (Entry, bool, error)
	total(s Section) message.Summary
	below(s Section, key message.Key, sums bool) (message.Summary, error)
	// down appends the highest entries under key, but none under floor.
	down(s Section, key, floor message.Key, most int, to []Entry) ([]Entry, error)
	// reader returns what gives the next few entries, and none at the end.
	reader(s Section) func() ([]Entry, error)
}

// Scan visits, in order, what some adjoining layers say of each key of a section. It is safe beside a
// Ledger that has them among its closed layers.
func Scan(layers []Layer, s Section, visit func(Entry) bool) error {
	type source struct {
		rows []Entry
		next func() ([]Entry, error)
	}
	sources := make([]source, len(layers))
	for i, layer := range layers {
		sources[i].next = layer.reader(s)
	}
	if len(sources) == 1 {
		return scanOne(sources[0].next, visit)
	}
	for {
		var lowest *Entry
		for i := range sources {
			from := &sources[i]
			if len(from.rows) == 0 && from.next != nil {
				var err error
				if from.rows, err = from.next(); err != nil {
					return err
				} else if len(from.rows) == 0 {
					from.next = nil
				}
			}
			if len(from.rows) > 0 && (lowest == nil || less(from.rows[0].Key, lowest.Key)) {
				lowest = &from.rows[0]
			}
		}
		if lowest == nil {
			return nil
		}
		var e Entry
		for i := range sources {
			if from := &sources[i]; len(from.rows) > 0 && from.rows[0].Key == lowest.Key {
				e, from.rows = e.then(from.rows[0]), from.rows[1:]
			}
		}
		if !e.void() && !visit(e) {
			return nil
		}
	}
}

// scanOne is Scan for one layer, which has nothing to merge.
func scanOne(next func() ([]Entry, error), visit func(Entry) bool) error {
	for {
		rows, err := next()
		if err != nil || len(rows) == 0 {
			return err
		}
		for _, e := range rows {
			if !e.void() && !visit(e) {
				return nil
			}
		}
	}
}

// Corrections lists the weight that each key of some sections lacks in all the layers of a ledger. There are none unless
// a layer has lost entries that a later one undoes.
func Corrections(layers []Layer, first, last Section) (wrong []Entry, err error) {
	for s := first; s <= last && err == nil; s++ {
		err = Scan(layers, s, func(e Entry) bool {
			if e.Weight = -e.Weight; e.Present {
				e.Weight++
			}
			if e.Weight != 0 {
				wrong = append(wrong, e)
			}
			return true
		})
	}
	return wrong, err
}

// recentRows are gathered before they are merged into the open segment's table, which moves all of that.
const recentRows = 1024

// latestRows are likewise gathered for the pending changes, of which a catch-up has thousands.
const latestRows = 256

// openTags is about the most messages of the open segment.
const openTags = 16 << 10

// The open layers, from the oldest.
const (
	settled = iota
	recent
	syncing
	pending
	latest
	openLayers
)

// Ledger is a stack of layers. It takes one call at a time.
type Ledger struct {
	layers []Layer // the closed ones, and then the open
	open   [openLayers]Table
	filter filter // of those
	failed func(error)
}

// New returns an empty ledger. failed is given each ReadError. The answer then does without that run.
func New(failed func(error)) *Ledger {
	l := &Ledger{failed: failed, filter: newFilter(openTags)}
	l.SetClosed(nil)
	return l
}

// SetClosed replaces the layers of the closed segments, the oldest first.
func (l *Ledger) SetClosed(closed []Layer) {
	l.layers = slices.Clone(closed)
	for i := range l.open {
		l.layers = append(l.layers, &l.open[i])
	}
}

// Put makes a few changes, which stay in one layer.
func (l *Ledger) Put(entries ...Entry) {
	if l.open[latest].Len() >= latestRows {
		l.open[pending].Absorb(&l.open[latest])
	}
	for _, e := range entries {
		l.open[latest].put(e)
		l.filter.add(e)
	}
}

// PutAll makes many. It sorts them.
func (l *Ledger) PutAll(entries []Entry) {
	l.open[latest].Absorb(NewTable(entries))
	for _, e := range entries {
		l.filter.add(e)
	}
}

// Begin sets apart the changes that a sync is about to make durable.
func (l *Ledger) Begin() {
	l.open[syncing].Absorb(&l.open[pending])
	l.open[syncing].Absorb(&l.open[latest])
}

// Commit keeps those changes.
func (l *Ledger) Commit() {
	if l.open[recent].Absorb(&l.open[syncing]); l.open[recent].Len() > recentRows {
		l.open[settled].Absorb(&l.open[recent])
	}
}

// RollBack undoes every change that has not been committed.
func (l *Ledger) RollBack() { clear(l.open[syncing:]) }

// Committed is the number of entries that Cut would return.
func (l *Ledger) Committed() int { return l.open[settled].Len() + l.open[recent].Len() }

// Cut takes out the committed changes, which the caller is to put among the closed layers.
func (l *Ledger) Cut() *Table {
	l.open[settled].Absorb(&l.open[recent])
	cut := l.open[settled]
	l.open[settled] = Table{}
	clear(l.filter)
	for i := syncing; i < openLayers; i++ {
		_ = l.filter.addAll(&l.open[i]) // memory cannot fail
	}
	return &cut
}

// Find returns the value of a key, and the layer that has it. That is nil if the key is absent.
func (l *Ledger) Find(s Section, key message.Key) (value uint64, in Layer) {
	layers := l.layers
	if l.filter.lacks(s, key.Tag) {
		layers = layers[:len(layers)-openLayers]
	}
	for _, layer := range slices.Backward(layers) {
		switch e, found, err := layer.find(s, key); {
		case err != nil:
			l.failed(err)
		case found && e.Present:
			return e.Value, layer
		case found:
			return 0, nil
		}
	}
	return 0, nil
}

// FindIn is Find for a key that can only be in one layer.
func (l *Ledger) FindIn(layer Layer, s Section, key message.Key) (value uint64, found bool) {
	e, _, err := layer.find(s, key)
	if err != nil {
		l.failed(err)
	}
	return e.Value, e.Present
}

// Has reports whether a section has a key.
func (l *Ledger) Has(s Section, key message.Key) bool {
	_, in := l.Find(s, key)
	return in != nil
}

// Count is the size of a section. It reads nothing.
func (l *Ledger) Count(s Section) (count int) {
	for _, layer := range l.layers {
		count += layer.total(s).Count
	}
	return max(count, 0)
}

// Set is one section as a keyset.Ordered.
type Set struct {
	ledger  *Ledger
	section Section
	sums    bool
}

// Set returns a section.
func (l *Ledger) Set(s Section) Set { return Set{l, s, true} }

// Counts is Set, but faster, for a caller that has no use for sums.
func (l *Ledger) Counts(s Section) Set { return Set{l, s, false} }

// Below implements keyset.Ordered.
func (s Set) Below(key message.Key) (sum message.Summary) {
	for _, layer := range s.ledger.layers {
		part, err := layer.below(s.section, key, s.sums)
		if err != nil {
			s.ledger.failed(err)
		}
		sum = sum.Plus(part)
	}
	return sum
}

// Between counts the keys from lo up to, but without, hi.
func (s Set) Between(lo, hi message.Key) int { return max(s.Below(hi).Count-s.Below(lo).Count, 0) }

// KeysBelow implements keyset.Ordered.
func (s Set) KeysBelow(key message.Key, most int, to []message.Key) []message.Key {
	s.Down(key, most, func(e Entry) { to = append(to, e.Key) })
	return to
}

// Down visits the highest entries under a key, descending, until it has visited most or none is left.
func (s Set) Down(key message.Key, most int, visit func(Entry)) {
	var some []Entry
	for step := min(most, mostRows); most > 0 && key != (message.Key{}); step = min(2*step, mostRows) {
		var floor message.Key // down to which every layer has given all that it has
		some = some[:0]
		for _, layer := range slices.Backward(s.ledger.layers) {
			var err error
			had := len(some)
			if some, err = layer.down(s.section, key, floor, step, some); err != nil {
				s.ledger.failed(err)
			} else if len(some)-had == step {
				floor = some[len(some)-1].Key
			}
		}
		slices.SortStableFunc(some, func(a, b Entry) int { return b.Key.Compare(a.Key) })
		for i, e := range some {
			if most > 0 && e.Present && !less(e.Key, floor) && (i == 0 || some[i-1].Key != e.Key) {
				visit(e)
				most--
			}
		}
		key = floor
	}
}
