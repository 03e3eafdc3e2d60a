package store

import (
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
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

// ClaimRoom counts so many bytes of others' files in the folder against its limit, in the place of the last
// claim. It reports false, and changes nothing, if a message would have to make way for them.
func (s *Store) ClaimRoom(bytes int64) bool {
	more := bytes - s.claimed
	spare := s.working().Target() + s.pinnedBytes - s.usedBytes()
	if s.justStarted() {
		spare += restartBytes
	}
	if bytes > s.claim && (more > spare || bytes > int64(s.limit)/5*claimFifths || s.syncsFull ||
		!s.couldFit(more+int64(s.limit)/8, retention.OthersStatus)) {
		return false
	}
	if bytes > s.claim || more < 0 {
		s.claimed = bytes
	}
	if s.claim = bytes; bytes == 0 && s.reclaimBy != 0 {
		s.reclaimBy, s.starved = 0, false
	}
	s.Tidy()
	return true
}

// SetMark implements inbox.Store.
func (s *Store) SetMark(mark inbox.Mark) error {
	const pairBytes = 20
	o := s.offer
	if o.next == 0 || o.to != mark.Cursor {
		o = offer{}
	}
	if err := s.admit(2*sealBytes+pairBytes*int64(len(o.messages)), retention.Marks); err != nil {
		return err
	}
	if s.noteShown(mark.Shown); mark.Receipt != s.state.Mark.Receipt {
		if s.gap = (inbox.Gap{}); mark.Shown != (inbox.Receipt{}) {
			s.gap = inbox.Gap{From: mark.ShownCursor, To: s.state.Mark.Cursor}
		}
	}
	// Only a segment that is replayed needs this, since the ledger has the tags of any other.
	unsealed := slices.DeleteFunc(o.messages, func(m offered) bool { return m.number < s.open().From })
	for some := range slices.Chunk(unsealed, format.MaxPayloadBytes/pairBytes) {
		words := make(format.Words, 0, 2*len(some))
		for _, m := range some {
			words = append(words, m.number, m.Key.Tag)
		}
		s.log(format.Record{Kind: format.Handed, Number: s.next, Payload: format.Encode(words)})
	}
	if s.state.Credit -= int64(o.excused(s.state.Credit)); o.next == s.next {
		s.state.Credit = 0
	}
	if o.next != 0 || mark.Cursor != s.state.Mark.Cursor {
		s.state.Unhanded = o.next
	}
	s.state.Mark, s.offer = mark, offer{}
	s.noteHanded(o, mark.Receipt)
	return nil
}

// KeepMatters takes the places of the messages of each matter, the most pressing first. Unless that is the whole list,
// the owner is to call it again.
func (s *Store) KeepMatters(matters [][]inbox.Cursor, whole bool) {
	s.matters = nil
	count := 0
	for _, places := range matters {
		if count += len(places); count > mostMattering {
			break
		}
		numbers := make([]uint64, len(places))
		_ = s.apart(func() { // one that cannot be found is not kept
			for i, at := range places {
				numbers[i], _ = s.numberAt(at)
			}
		})
		s.matters = append(s.matters, numbers)
	}
	if s.fitMatters(); whole {
		s.listedTo = s.listAskedTo
		s.NoMatters()
	}
}

// NoMatters ends the wait for a list. The last one stands.
func (s *Store) NoMatters() {
	s.listDueBy, s.answered = 0, true
	s.Tidy()
}

// SetPassed implements inbox.Store.
func (s *Store) SetPassed(keys []message.Key) (written bool) {
	passed := map[message.Key]bool{}
	var entries []ledger.Entry
	for _, key := range keys {
		if !passed[key] && s.AwaitsWord(key) {
			passed[key], entries = true, append(entries, ledger.Remove(ledger.Waiting, key))
		}
	}
	if len(entries) == 0 || s.syncsFull || s.admit(int64(len(entries))*ledger.MostEntryBytes, retention.Marks) != nil {
		return false
	}
	for _, e := range entries {
		s.passedSince = append(s.passedSince, e.Key)
	}
	s.change(entries...)
	for kind, list := range s.waiting {
		s.waiting[kind] = slices.DeleteFunc(list, func(m sent) bool { return passed[m.key] })
	}
	return true
}

// Try implements inbox.Store.
func (s *Store) Try(reads func()) error {
	if s.trying {
		reads()
		return s.cutShort
	}
	err := s.apart(reads)
	if s.wake == nil && errors.Is(err, errAuditing) {
		s.Tidy()
	}
	return err
}

// EndSync takes the result of the sync. After an error, every write since the last good sync is forgotten.
func (s *Store) EndSync(err error) {
	granted := s.group.granted
	if s.endSync(err); granted {
		s.quota = 0
	}
	if s.pinched || granted {
		s.reviewLimit()
	}
	s.Tidy()
	s.regainRoom()
}
