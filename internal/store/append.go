package store

import (
	"crypto/ed25519"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

// writer gathers the records that the next sync makes durable together. They get their places in files only when
// that begins.
type writer struct {
	room
	pending  []format.Record
	failures int // of syncs, in a row
	ages     retention.Ages

	judge     Orders
	orders    []heldOrder
	lastOrder uint64 // its number

	calls   segment.Calls  // or nil
	arrived []segment.Word // the pleas that have no copies yet, once the folder is filling
	listIn  int64          // bytes of calls, before the next list of matters is asked for

	ending
	passing
	returning
}

// returning is the messages that have been fetched again, and wait for the regainer.
type returning struct {
	returned      []segment.Stored
	returnedBytes int64 // with those that are being written
	returnedIn    int   // the round in which the first of them came
	askedTo       int   // the second
}

// insistsOn reports whether a message is a trusted order, and has the room of a mark. A folder that is full of its own
// messages still takes those.
func (s *writer) insistsOn(m *message.Message) bool {
	_, is := s.judge.Order(m.Body())
	return is && s.isTrusted(m) && !s.syncsFull && s.fit(3*retention.MessageBytes(m), retention.Marks) == nil
}

func (s *writer) isTrusted(m *message.Message) bool {
	return s.judge.Trusted()[[ed25519.PublicKeySize]byte(m.Origin())] != ""
}

// write adds a message whatever the room. It fails if the ledger cannot tell whether it is new, but no
// send is held up for that.
func (s *writer) write(m *message.Message, flags format.Flags) error {
	if s.wanted.Has(m.Key) {
		return s.regain(m)
	}
	var listed, again bool
	unsure := s.apart(func() {
		if s.needWholeLedger(); s.ledger.Has(ledger.IDs, ledger.Word(m.Key.Tag)) {
			flags |= format.Twin // an origin can sign any message twice, keyed or not
		}
		again = flags&(format.Twin|format.Waits) != format.Waits && s.ledger.Has(ledger.Keys, m.Key) // a twin's key can outlive its id
		if s.ledger.Has(ledger.Missed, m.Key) {
			flags |= format.Found
		}
		listed = s.ledger.Has(ledger.ListedTags, s.onList(m.Key.Tag))
		flags |= format.Flags(s.copiesFor(m, flags))
	})
	switch {
	case unsure != nil && flags&format.Waits == 0:
		return unsure
	case again: // the caller's Has could not read the ledger
		return nil
	case flags&(format.CameLate|format.Mine|format.Twin) == format.CameLate && s.hasEnded(m):
		s.passOver(m.Key, flags&format.Found != 0)
		return nil
	}
	if flags&format.Mine == 0 && s.withholds(m) {
		flags |= format.Withheld
	}
	stored := segment.Stored{Message: m}
	stored.Record = format.Record{Kind: format.Message, Number: s.next, Payload: m.Raw, Flags: flags, Arrived: s.unixSeconds()}
	if s.noteOrder(stored) {
		stored.Flags |= format.Standing
	}
	s.log(stored.Record)
	s.next, s.tail, s.tailBytes = s.next+1, append(s.tail, stored), s.tailBytes+stored.Bytes()
	s.noteOwn(stored)
	s.noteWord(stored)
	s.noteFollowed(stored)
	s.ledger.Put(segment.Entries(make([]ledger.Entry, 0, 4), stored.Record, m.Key)...)
	if listed && stored.InHistory() { // so that it does not count as missed if it is given up
		s.change(ledger.Add(ledger.ListedNumbers, s.onList(stored.Number), segment.Derived))
	}
	return nil
}

// copiesFor chooses the shelves on which a message is to outlive its log.
func (s *writer) copiesFor(m *message.Message, flags format.Flags) format.Shelves {
	if flags&format.Mine != 0 {
		return 1 << format.Own
	}
	tag, call := m.Key.Tag, m.Kind() == message.SOS
	if about := s.judge.About(m.Body()); about != (message.ID{}) {
		if tag, call = about.Tag(), true; s.keepsReply(m, tag) {
			return 1 << format.Own
		}
	}
	old := call && s.ages.Old(m.Key, flags&format.CameLate != 0, s.clock().Unix())
	return segment.CopiesOf(call, old, retention.Lot(s.head.Secret).Draws(s.steady, tag, call))
}

// keepsReply reports whether a message stays for good, like the node's own that it is about. Strangers can
// take only a part of the room for those.
func (s *writer) keepsReply(m *message.Message, about uint64) bool {
	if !s.ownTags.mayHave(about) {
		return false
	}
	id, _ := s.ledger.Find(ledger.IDs, ledger.Word(about))
	return segment.IDValue(id).Mine() && s.hasRoomForReply(m)
}

func (s *writer) hasRoomForReply(m *message.Message) bool {
	room := int64(s.steady) / 16
	if !s.isTrusted(m) {
		room /= 2
	}
	return s.replyBytes < room
}

// change logs and makes some changes to the ledger, whatever the room.
func (s *writer) change(entries ...ledger.Entry) {
	for some := range slices.Chunk(entries, format.MaxPayloadBytes/ledger.MostEntryBytes) {
		var payload []byte
		for _, e := range some {
			payload = e.Append(payload)
		}
		s.log(format.Record{Kind: format.Changes, Number: s.next, Payload: payload})
	}
	s.ledger.PutAll(entries)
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
		s.reviewFollowing()
	}
}

// regain takes a message that is wanted.
func (s *writer) regain(m *message.Message) error {
	if s.returnedBytes > s.mostWaiting(0) {
		return errBackedUp
	}
	var id, value uint64
	if unsure := s.apart(func() {
		id, _ = s.ledger.Find(ledger.IDs, ledger.Word(m.Key.Tag))
		value, _ = s.ledger.Find(ledger.Keys, m.Key)
	}); unsure != nil {
		return unsure
	}
	if s.wanted.Remove(m.Key); len(s.returned) == 0 {
		s.returnedIn = s.round
	}
	s.askedTo = s.seconds + askSeconds
	stored := segment.Stored{Message: m}
	stored.Record = format.Record{
		Kind: format.Message, Number: segment.IDValue(id).Number(), Payload: m.Raw,
		Flags: format.Flags(segment.KeyValue(value).Copies()) | format.CameLate, Arrived: s.unixSeconds(),
	}
	s.returned, s.returnedBytes, s.mayBegin = append(s.returned, stored), s.returnedBytes+stored.Bytes(), true
	return nil
}

// owedFor is what a record adds to the files that seal its segment.
func owedFor(r format.Record) (bytes int64) {
	switch r.Kind {
	case format.Changes:
		return r.Bytes()
	case format.Message:
		for shelf := range format.Spare {
			if r.Flags.Copies().Has(shelf) {
				bytes += r.Bytes()
			}
		}
		if r.Flags&format.Standing != 0 {
			bytes += r.Bytes()
		}
		return bytes + sealedKeyBytes
	}
	return 0
}

func roomFor(r format.Record) int64 {
	if r.Flags.Copies().Has(format.Own) {
		return 2*r.Bytes() + owedFor(r)
	}
	return r.Bytes() + owedFor(r)
}

func (s *writer) log(r format.Record) {
	s.pending, s.unsyncedBytes = append(s.pending, r), s.unsyncedBytes+roomFor(r)
	s.state.Written += r.Bytes()
	s.state.Listed += segment.Listed(r)
}

// WantsSync reports whether a sync is due that no write has asked for: the store has written something
// itself, or a sync failed before this round of upkeep, and only another can tell whether the disk has recovered.
func (s *Store) WantsSync() bool { return s.restless }

// Pressed reports whether messages are being refused that the next sync will help to make room for.
func (s *Store) Pressed() bool { return s.refused && s.failures == 0 && s.next > s.synced.next }

// noteWord takes each message that is written.
func (s *writer) noteWord(m segment.Stored) {
	if s.calls == nil || s.state.Spent != format.AllSpent || m.Flags.Copies() == 0 {
		return
	}
	s.listIn -= m.Bytes()
	unsealed := s.segments[max(len(s.segments)-1-s.unsealed, 0)].From
	for len(s.arrived) > 0 && int32(s.arrived[0].Number-uint32(unsealed)) < 0 {
		s.arrived = s.arrived[1:]
	}
	w, is := segment.WordOf(m, s.calls)
	if is && w.Role != segment.Reply {
		s.arrived = append(s.arrived, w)
	}
	if is && w.Role != segment.First {
		s.noteRevival(m.Message)
	}
}
