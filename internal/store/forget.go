package store

import (
	"errors"
	"io/fs"
	"slices"
	"sort"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// remembering is what the store knows of the messages that it does without.
type remembering struct {
	forgotten retention.Forgotten
	senders   format.Senders
	forgotAt  int // the count of absent keys when forgetting last had nothing left to do
	editions  uint64
}

// Miss implements inbox.Store. The keys reach the disk when the segment is sealed. In the log they would take
// twice that room, and a crash only has them listed again.
func (s *Store) Miss(keys []message.Key) {
	use := s.use()
	if s.steady.MemoryUse(use) > 1.125 || s.syncsFull || s.unsealed > mostUnsealed || s.open().owed > 2*mostUnsyncedBytes {
		return
	}
	mayMiss := s.steady.MayMiss(use, s.clock().Unix(), s.reach(), s.Lacking)
	var entries []ledger.Entry
	unsure := s.apart(func() {
		s.needWholeLedger()
		for _, key := range slices.Compact(slices.SortedFunc(slices.Values(keys), message.Key.Compare)) {
			if mayMiss(key) && !s.forgotten.Has(key) && !s.ledger.Has(ledger.Keys, key) && !s.ledger.Has(ledger.Missed, key) {
				entries = append(entries, ledger.Add(ledger.Missed, key, 0))
			}
		}
	})
	if unsure == nil && len(entries) > 0 {
		s.ledger.PutAll(entries)
		s.open().owed += entryBytes * int64(len(entries))
		s.log(format.Record{Kind: format.Changes, Number: s.next}) // so that the segment has a log to close
		s.restless = true
	}
}

// remembered leaves the forgotten spans out of the missed keys. The runs drop those one at a time, so one may still
// take a key away that another no longer adds, and a neighbour would take such counts for lies.
func (s *Store) remembered(missed keyset.Ordered) keyset.Ordered {
	for _, span := range s.forgotten {
		if span.From < span.To {
			missed = keyset.Without{Set: missed, Span: span}
		}
	}
	return missed
}

func (s *Store) missesNothing() bool {
	return s.ledger.Count(ledger.Missed) == 0 && s.forgotten == (retention.Forgotten{})
}

// MissedBelow implements inbox.Store.
func (s *Store) MissedBelow(key message.Key, most int, to []message.Key) []message.Key {
	if s.missesNothing() {
		return s.wanted.KeysBelow(key, most, to)
	}
	return keyset.Union{s.remembered(s.ledger.Set(ledger.Missed)), &s.wanted}.KeysBelow(key, most, to)
}

// Lacking implements inbox.Store.
func (s *Store) Lacking(in keyset.Span) int { return s.neverHad(in) + in.Count(&s.wanted) }

func (s *Store) neverHad(in keyset.Span) int {
	if s.missesNothing() {
		return 0
	}
	return max(in.Count(s.remembered(s.ledger.Counts(ledger.Missed))), 0)
}

// withholds reports whether a message that a neighbour has brought goes into history without being handed over.
func (s *Store) withholds(m *message.Message) bool {
	return s.forgotten.Has(m.Key) && (int64(m.Key.UnixSeconds()) < s.senders.Unlisted || s.senders.Doubts(retention.SentOf(m)))
}

// beginFold adds to the file of senders those of the segments that have given up some message.
func (s *Store) beginFold() {
	if !s.idle(folding) {
		return
	}
	var from, read, unread []*stock
	var names []string
	var dead []bool
	senders, folder, limit := s.senders, s.folder, s.steady
	for _, g := range s.segments {
		if g.sealed && g.shelves.Has(format.Sent) && !g.shelves.Has(format.Log) && g.lacksSome() && g.foldFrom <= s.round {
			from, names = append(from, g), append(names, g.part(format.Sent).String())
			dead = append(dead, g.foldFailures >= briefRounds && s.diskAnswers())
		}
	}
	if from == nil {
		return
	}
	lost := false
	senders.Covered++
	s.aside(folding, func() error {
		var all []retention.Sent
		for i, name := range names {
			sent, err := format.ReadSenders(folder, name)
			if errors.Is(err, format.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || err != nil && dead[i] {
				lost = true
			} else if err != nil { // the others need not wait for it
				unread = append(unread, from[i])
				continue
			}
			read, all, senders.Unknown = append(read, from[i]), append(all, sent.Latest...), max(senders.Unknown, sent.Unknown)
		}
		if read == nil {
			return nil
		}
		if senders.Senders = senders.With(all, limit); lost {
			senders.Covered = 0
		}
		return writeSenders(folder, senders)
	}, func(err error) {
		for _, g := range unread {
			g.foldFailures, g.foldFrom = g.foldFailures+1, s.round+1
		}
		if err != nil || read == nil {
			return
		}
		s.restless = s.restless || s.hurried // a quiet node may have no other sync to note it
		senders.Unlisted, senders.Covered = max(senders.Unlisted, s.senders.Unlisted), s.senders.Covered+1
		if s.senders, s.state.Folded = senders, senders.Covered; lost {
			s.distrustSenders()
		}
		for _, g := range read {
			s.discard(g, g.part(format.Sent))
		}
	})
}

// lacksSome reports whether a segment that has no log has given up any message.
func (g *stock) lacksSome() bool {
	return slices.ContainsFunc([]format.Shelf{format.Log, format.SOS, format.Late}, func(shelf format.Shelf) bool {
		return g.Dates[shelf].Date != 0 && !g.shelves.Has(shelf)
	}) || g.LogBytes == 0 || g.shelves&(1<<format.SOS|1<<format.Late) == 0
}

func writeSenders(folder vfs.Folder, senders format.Senders) error {
	return vfs.Replace(folder, format.SendersName, vfs.Bytes(senders.Bytes()))
}

// distrustSenders takes it that any message up to the latest that the store has had may have been given up.
func (s *Store) distrustSenders() {
	for kind, forgotten := range s.forgotten {
		all := keyset.OfKind(message.Kind(kind), 0)
		end := max(forgotten.To, all.From)
		for _, key := range s.ledger.Set(ledger.Keys).KeysBelow(all.Hi(), 1, nil) {
			end = max(end, key.Stamp+1)
		}
		s.senders.Unlisted = max(s.senders.Unlisted, int64(end-all.From))
	}
}

// stale returns a run that has entries to drop. It first widens what is forgotten, if the ledger is over its share.
func (s *Store) stale() []*run {
	find := func() []*run {
		for i, r := range s.runs {
			if r.rewritable() && s.isStale(r) {
				return s.runs[i : i+1]
			}
		}
		return nil
	}
	if found := find(); found != nil || !s.forgetMore() {
		return found
	}
	return find()
}

func (s *Store) isStale(r *run) bool {
	layer, _ := r.layer.(*ledger.Run)
	for _, list := range [...]ledger.Section{ledger.ListedTags, ledger.ListedNumbers} {
		if layer.Bytes(list) > r.Bytes/8 && layer.MayHave(list, message.Key{}, message.Key{Stamp: s.synced.state.List}) {
			return true
		}
	}
	return r.lacksSummary || r.cleanFor != s.forgotten && slices.ContainsFunc(s.forgotten[:], func(span keyset.Span) bool {
		return layer.MayHave(ledger.Keys, span.Lo(), span.Hi()) || layer.MayHave(ledger.Missed, span.Lo(), span.Hi())
	})
}

func (s *Store) forgetMore() bool {
	over := s.steady.MemoryUse(s.use())
	if over <= 1 || s.forgotAt == s.absent() || !s.ledgerSound() || s.busy[folding]+s.busy[sealing] > 0 {
		return false
	}
	// Keys that have been given up since the last time may be enough.
	if s.forgotAt != -1 && s.forgotten != (retention.Forgotten{}) {
		for _, r := range s.runs {
			r.cleanFor = retention.Forgotten{}
		}
		s.forgotAt = -1
		return true
	}
	was, recent := s.forgotten, s.reach().Recent
	// The keys that must stay, such as the node's own, may be all that a span would gain.
	for _, without := range []retention.Forgotten{{}, {message.Status: was[message.Status]}, {message.SOS: was[message.SOS]}, was} {
		keys := s.keys()
		for _, span := range without {
			if span.From < span.To {
				keys = keyset.Without{Set: keys, Span: span}
			}
		}
		if s.forgotten, _ = retention.Forget(keys, was, recent, over); s.forgotten != was {
			break
		}
	}
	if s.forgotAt = 0; s.forgotten == was {
		s.forgotAt = s.absent()
	} else if was == (retention.Forgotten{}) {
		s.logger.Warn("the folder has no room to remember all that it gave up, so it forgets the oldest")
	}
	if s.forgotten != was {
		s.forgetWanted()
	}
	return s.forgotten != was
}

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
func (s *Store) newForgetting(stocks []*stock) *forgetting {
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
