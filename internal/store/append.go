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

// Append implements inbox.Store.
func (s *Store) Append(m *message.Message) error { return s.append(m, false) }

// AppendLate implements inbox.Store.
func (s *Store) AppendLate(m *message.Message) error { return s.append(m, true) }

func (s *Store) append(m *message.Message, late bool) error {
	var flags format.Flags
	switch { // a former key is a copy's now, so what comes over a link under it is another phone's
	case late && s.IsIdentity(m.Origin()):
		flags = format.CameLate | format.Mine
	case late:
		flags = format.CameLate
	case s.SignsAs(m.Origin()):
		flags = format.Mine | format.Waits
	}
	own, bytes := flags&format.Mine != 0, retention.MessageBytes(m)
	if own {
		bytes *= 3 // in the log, and in two copies
	}
	var err error
	if class := retention.ClassOf(m.Kind(), own); own || s.couldFit(bytes, class) || !s.insistsOn(m) {
		err = s.admit(bytes, class)
	} else { // its log must go soon, since the next needs that room
		s.closeFrom = s.next + 1
	}
	if err == nil {
		err = s.write(m, flags)
	}
	s.refused = s.refused || err != nil && flags&format.Waits == 0
	return err
}

// insistsOn reports whether a message is a trusted order, and has the room of a mark. A folder that is full of its own
// messages still takes those.
func (s *Store) insistsOn(m *message.Message) bool {
	_, is := s.judge.Order(m.Body())
	return is && s.isTrusted(m) && !s.syncsFull && s.fit(3*retention.MessageBytes(m), retention.Marks) == nil
}

func (s *Store) isTrusted(m *message.Message) bool {
	return s.judge.Trusted()[[ed25519.PublicKeySize]byte(m.Origin())] != ""
}

// write adds a message whatever the room. It fails if the ledger cannot tell whether it is new, but no
// send is held up for that.
func (s *Store) write(m *message.Message, flags format.Flags) error {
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
	if unsure != nil && flags&format.Waits == 0 {
		return unsure
	} else if again { // the caller's Has could not read the ledger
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
	for _, e := range segment.Entries(make([]ledger.Entry, 0, 4), stored.Record, m.Key) {
		s.ledger.Put(e)
	}
	if listed && stored.InHistory() { // so that it does not count as missed if it is given up
		s.change(ledger.Add(ledger.ListedNumbers, s.onList(stored.Number), segment.Derived))
	}
	return nil
}

// copiesFor chooses the shelves on which a message is to outlive its log.
func (s *Store) copiesFor(m *message.Message, flags format.Flags) format.Shelves {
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
func (s *Store) keepsReply(m *message.Message, about uint64) bool {
	if !s.ownTags.mayHave(about) {
		return false
	}
	id, _ := s.ledger.Find(ledger.IDs, ledger.Word(about))
	return segment.IDValue(id).Mine() && s.hasRoomForReply(m)
}

func (s *Store) hasRoomForReply(m *message.Message) bool {
	room := int64(s.steady) / 16
	if !s.isTrusted(m) {
		room /= 2
	}
	return s.replyBytes < room
}

// change logs and makes some changes to the ledger, whatever the room.
func (s *Store) change(entries ...ledger.Entry) {
	for some := range slices.Chunk(entries, format.MaxPayloadBytes/ledger.MostEntryBytes) {
		var payload []byte
		for _, e := range some {
			payload = e.Append(payload)
		}
		s.log(format.Record{Kind: format.Changes, Number: s.next, Payload: payload})
	}
	s.ledger.PutAll(entries)
}
