package store

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// passing is what the store keeps in memory of the node's own messages.
type passing struct {
	replyBytes int64 // of the replies that are kept for good

	// waiting is ledger.Waiting by kind, in order of number. It is read again when that has changed.
	waiting      [2][]sent
	waitingKnown bool
	// These have passed since the last good sync.
	passedInSync, passedSince []message.Key
}

type sent struct {
	number uint64
	key    message.Key
}

// tagFilter lets a send that is no retry go on while the ledger cannot be read.
type tagFilter [1 << 12]uint64

func (f *tagFilter) add(tag uint64)          { f[tag>>52] |= tagBits(tag) }
func (f *tagFilter) mayHave(tag uint64) bool { return f[tag>>52]&tagBits(tag) == tagBits(tag) }

func tagBits(tag uint64) uint64 { return 1<<(tag%64) | 1<<(tag>>6%64) | 1<<(tag>>12%64) }

// noteOwn takes each message that is written.
func (s *writer) noteOwn(m segment.Stored) {
	if s.countOwn(m); m.Flags&format.Waits != 0 {
		s.waiting[m.Message.Kind()] = append(s.waiting[m.Message.Kind()], sent{m.Number, m.Message.Key})
	}
}

func (s *writer) countOwn(m segment.Stored) {
	if !m.Flags.Copies().Has(format.Own) {
		return
	}
	if s.ownBytes += m.Bytes(); m.Flags&format.Mine != 0 {
		s.ownTags.add(m.Message.Key.Tag)
	} else {
		s.replyBytes += m.Bytes()
	}
}

// unpassed returns the messages of a kind that await word, and whose numbers are under one.
func (s *writer) unpassed(kind message.Kind, before uint64) []sent {
	if !s.waitingKnown {
		s.waiting = [2][]sent{}
		s.waitingKnown = nil == s.apart(func() { // not by the ledger's count, which after a replay may be short until it is corrected
			s.ledger.Set(ledger.Waiting).Down(message.EndKey, math.MaxInt, func(e ledger.Entry) {
				s.waiting[e.Key.Kind()] = append(s.waiting[e.Key.Kind()], sent{e.Value, e.Key})
			})
		})
		for _, list := range s.waiting {
			slices.SortFunc(list, func(a, b sent) int { return cmp.Compare(a.number, b.number) })
		}
	}
	list := s.waiting[kind&1]
	return list[:sort.Search(len(list), func(i int) bool { return list[i].number >= before })]
}

// lostAfterPassing is a key's place on the list of own messages that had passed when damage took them. That list comes
// after all of the application's, so no merge drops it.
func lostAfterPassing(key message.Key) message.Key { return message.Key{Stamp: 1 << 62, Tag: key.Tag} }

// Passed implements inbox.Store.
func (s *Store) Passed(key message.Key) (passed bool) {
	if slices.Contains(s.passedSince, key) || slices.Contains(s.passedInSync, key) {
		return false
	}
	return nil == s.apart(func() {
		number, value := s.locate(key)
		if number == 0 || number >= s.synced.next || s.ledger.Has(ledger.Waiting, key) {
			passed = s.ledger.Has(ledger.ListedTags, lostAfterPassing(key))
			return
		}
		if passed = value.Mine(); !passed { // it may have come from a neighbour under another key of the node's
			m := s.Get(key)
			passed = m != nil && s.SignsAs(m.Origin())
		}
	}) && passed
}

// AwaitsWord implements inbox.Store.
func (s *Store) AwaitsWord(key message.Key) bool {
	if len(s.unpassed(key.Kind(), s.synced.next)) == 0 {
		return false
	}
	number, in := s.ledger.Find(ledger.Waiting, key)
	return in != nil && number < s.synced.next
}

// Unpassed implements inbox.Store.
func (s *Store) Unpassed(kind message.Kind, before inbox.Cursor, most int) (keys []message.Key, next inbox.Cursor) {
	list := s.unpassed(kind, min(cmp.Or(uint64(before), s.synced.next), s.synced.next))
	first := max(len(list)-most, 0)
	for _, m := range list[first:] {
		keys = append(keys, m.key)
	}
	if first > 0 {
		next = inbox.Cursor(list[first-1].number + 1)
	}
	return keys, next
}

// LatestOwn visits the node's own messages, or the latest few megabytes of them, in any order.
func (s *Store) LatestOwn(visit func(*message.Message)) {
	left := int64(16 << 20)
	for _, g := range slices.Backward(s.segments) {
		if p := g.part(format.Own); p != nil && left > 0 {
			left -= p.Bytes
			reader := segment.Reader{Folder: s.folder, Tries: 1}
			for m := range reader.Messages([]segment.File{p.File}, g.To) {
				if m.Flags&format.Mine != 0 {
					visit(m.Message)
				}
			}
		}
	}
}
