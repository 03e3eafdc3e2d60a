package store

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// mostForgotten keys leave in one rewrite, which bounds its memory.
const mostForgotten = 256 << 10

// forgetting chooses what a rewrite leaves out: lists that have been replaced, and the forgotten keys of
// messages that no file has, with their ids.
type forgetting struct {
	forgotten retention.Forgotten
	list      uint64
	stocks    []stock
	orders    map[uint64]bool // with the messages of pieces
	// writtenOff keep their keys until a merge joins those to their removals, which alone would count as less than none.
	writtenOff []uint64

	leaving []leaver // by tag
	more    bool     // than one rewrite can take
}

type leaver struct {
	tag    uint64
	copies format.Shelves
	held   bool
}

// newForgetting is given the earlier segments too, since the keys of one that was taken back are in a later run.
func (s *catalog) newForgetting(stocks []*stock) *forgetting {
	f := &forgetting{forgotten: s.forgotten, list: s.synced.state.List, orders: map[uint64]bool{}, writtenOff: s.writtenOff}
	for _, g := range stocks {
		f.stocks = append(f.stocks, stock{Summary: g.Summary, shelves: g.shelves})
		for _, p := range g.parts {
			if p.Shelf == format.Piece && p.piece.Copies == nil { // a start has yet to read it, so it may have any
				f.stocks[len(f.stocks)-1].shelves |= 1 << format.Log
			}
			f.orders[p.Extra] = p.Shelf == format.Order
			for number := range p.piece.Copies {
				f.orders[number] = true
			}
		}
	}
	return f
}

// holds is true too while the file of senders does not allow for a message.
func (f *forgetting) holds(number uint64, copies format.Shelves) bool {
	if _, removed := slices.BinarySearch(f.writtenOff, number); removed {
		return true
	}
	at := sort.Search(len(f.stocks), func(i int) bool { return f.stocks[i].To > number })
	if at == len(f.stocks) || !f.stocks[at].Has(number) {
		return false
	}
	return f.stocks[at].shelves.Hold(copies) || f.stocks[at].shelves.Has(format.Sent) || f.orders[number]
}

func (f *forgetting) find(tag uint64) *leaver {
	if at := sort.Search(len(f.leaving), func(i int) bool { return f.leaving[i].tag >= tag }); at < len(f.leaving) && f.leaving[at].tag == tag {
		return &f.leaving[at]
	}
	return nil
}

// choose joins keys, which have times, with ids, which have numbers.
func (f *forgetting) choose(layers []ledger.Layer) error {
	if f.forgotten == (retention.Forgotten{}) {
		return nil
	}
	err := ledger.Scan(layers, ledger.Keys, func(e ledger.Entry) bool {
		value := segment.KeyValue(e.Value)
		if _, twin := value.Twin(); e.Weight == 1 && !twin && !value.Copies().Has(format.Own) && f.forgotten.Has(e.Key) {
			f.leaving = append(f.leaving, leaver{tag: e.Key.Tag, copies: value.Copies()})
		}
		return len(f.leaving) < mostForgotten
	})
	sort.Slice(f.leaving, func(i, j int) bool { return f.leaving[i].tag < f.leaving[j].tag })
	held := 0
	err = errors.Join(err, ledger.Scan(layers, ledger.IDs, func(e ledger.Entry) bool {
		if l := f.find(e.Key.Tag); l != nil && f.holds(segment.IDValue(e.Value).Number(), l.copies) {
			l.held, held = true, held+1
		}
		return len(f.leaving) > 0
	}))
	f.more = len(f.leaving) == mostForgotten && held < mostForgotten/2
	return err
}

func (f *forgetting) keeps(e ledger.Entry) bool {
	stays := func() bool {
		l := f.find(e.Key.Tag)
		return l == nil || l.held || e.Weight != 1
	}
	switch value := segment.KeyValue(e.Value); e.Section {
	case ledger.ListedTags, ledger.ListedNumbers:
		return e.Key.Stamp >= f.list
	case ledger.Missed:
		return !f.forgotten.Has(e.Key)
	case ledger.IDs:
		return stays()
	case ledger.Keys:
		if number, twin := value.Twin(); twin && e.Weight == 1 {
			return !f.forgotten.Has(e.Key) || f.holds(number, value.Copies())
		}
		return stays()
	}
	return true
}

// absentKeys lists, in order, those of some segments whose messages no file has.
func (f *forgetting) absentKeys(layers []ledger.Layer, places []format.Summary) (keys []message.Key, err error) {
	numbers := map[uint64]uint64{}
	err = ledger.Scan(layers, ledger.IDs, func(e ledger.Entry) bool {
		number := segment.IDValue(e.Value).Number()
		at, _ := slices.BinarySearchFunc(places, number+1, func(p format.Summary, after uint64) int { return cmp.Compare(p.To, after) })
		if e.Present && at < len(places) && places[at].Has(number) {
			numbers[e.Key.Tag] = number
		}
		return len(places) > 0
	})
	return keys, cmp.Or(err, ledger.Scan(layers, ledger.Keys, func(e ledger.Entry) bool {
		number, value := numbers[e.Key.Tag], segment.KeyValue(e.Value)
		_, twin := value.Twin()
		if e.Present && number != 0 && !twin && !value.Copies().Has(format.Own) && !f.forgotten.Has(e.Key) && !f.holds(number, value.Copies()) {
			keys = append(keys, e.Key)
		}
		return len(numbers) > 0
	}))
}
