package store

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// copyRounds is how long a file of own messages stays for a copy that is under way.
const copyRounds = 60

// adoptBytes of a file, at most, are read at one go.
const adoptBytes = 256 << 10

// adopter takes in the messages of strays.
type adopter struct {
	*worker
	handover *handover
	replayer *replayer
	mender   *mender

	mixed    bool // the folder has mixedName
	restored bool // likewise, the sign of a restore
}

// stray is a file that may have messages which history lacks. They are appended again: the node's own whatever
// the room, and others' as far as they push out nothing newer.
type stray struct {
	segment.File
	foreign  bool  // it goes once those are synced
	tail     bool  // see noteTails
	from     int64 // the offset at which it begins
	read     int64 // up to which offset
	syncedAt int64 // the State's Written, by which all from there is in the log
	flawed   bool
	failures int
	handed   map[uint64]bool // the tags that a tail says were handed over; nil until it has been read

	checking bool // whether it has the only copy of an own message
	keptTo   int  // the round until which it is taken to, or stays for a copy
}

func (f *stray) finished() bool { return f.read >= f.Bytes }

// mayBeLonger reports whether the size of a file may be only the start's guess.
func mayBeLonger(f segment.File) bool { return f.Bytes == vfs.GuessedBytes }

func (s *adopter) beginAdoption() {
	if slices.ContainsFunc(s.strays, func(f *stray) bool { return f.Shelf == format.Own && f.keptTo != 0 }) {
		s.releaseStrays()
	}
	at := slices.IndexFunc(s.strays, func(f *stray) bool { return !f.finished() })
	if at < 0 || !s.idle(adopting) || s.backedUp() || s.failures > 0 || !s.ledgerSound() || s.next == 0 {
		return
	}
	if s.unsyncedBytes > s.steady.SegmentBytes() { // one sync makes one file, which would have to go whole
		return
	}
	f := s.strays[at]
	reader, file, from, to := s.readerOf(nil, f.failures >= deadRounds), f.File, f.read, f.Bytes
	var found []segment.Stored
	step := min(adoptBytes, s.steady.SegmentBytes())
	handed, first, unscanned := f.handed, f.from, f.tail && f.handed == nil
	s.aside(adopting, func() error {
		if mayBeLonger(file) {
			bytes, _ := vfs.SizeOf(reader.Folder, file.String())
			to = max(to, bytes)
			file.Bytes = to
		}
		if unscanned {
			if handed = handedIn(reader, file, first); reader.Err != nil {
				handed = nil
				return reader.Err
			}
		}
		for r := range reader.Records(file, from) {
			if m, ok := segment.Parse(r); ok {
				found = append(found, m)
			}
			if r.End-from > step {
				to = r.End
				break
			}
		}
		return reader.Err
	}, func(err error) {
		switch f.handed, f.Bytes = handed, file.Bytes; {
		case !slices.Contains(s.strays, f): // it has made way for an SOS
		case !s.adopt(found, f):
			s.resting[adopting] = true
		case err != nil: // the others need not wait for it
			f.failures, s.strays = f.failures+1, append(slices.DeleteFunc(s.strays, func(o *stray) bool { return o == f }), f)
		case f.read == from:
			f.read, f.syncedAt = to, s.state.Written
			f.flawed = f.flawed || len(reader.Dead) > 0 || len(reader.Holes) > 0 && f.Shelf == format.Own
			s.releaseStrays()
		}
	})
}

// adopt reports false if the ledger cannot tell which of some messages are new.
func (s *adopter) adopt(found []segment.Stored, from *stray) bool {
	before, ample := s.next, s.roomForAllStrays(from)
	if !s.makeWay(found, from, ample) {
		return false
	}
	var leftOut []segment.Stored
	guessed := slices.ContainsFunc(s.segments, func(g *stock) bool { return slices.ContainsFunc(g.files(), mayBeLonger) })
	unsure := s.apart(func() {
		for _, m := range found {
			s.noteVoid(from.Name, m)
			key, flags := m.Message.Key, format.CameLate
			switch {
			case from.tail && m.Flags&format.Waits != 0:
				continue
			case m.Flags&format.Mine != 0:
				flags = m.Flags&(format.Mine|format.Waits|format.CameLate) | format.Returned
				s.get(key) // if history's copy is damaged, this one must stay until the ledger knows
			case s.identities.IsIdentity(m.Message.Origin()): // it came while the folder had another key
				flags |= format.Mine
			}
			if guessed && from.foreign {
				s.get(key) // likewise
			}
			fits := flags&format.Mine != 0 || from.foreign && m.Flags.Copies().Has(format.Own) || s.worthRoom(m, from) && (ample || !s.forgotten.Has(key))
			if !fits && (from.foreign || s.restored) && !s.Has(key) {
				leftOut = append(leftOut, m)
			}
			if fits && !s.Has(key) && s.needWholeLedger() && s.cutShort == nil {
				s.cutShort = s.writeAgain(m.Message, flags, from.handed[key.Tag])
			}
		}
	})
	if unsure == nil && s.keepSince(timeAfter(leftOut, found)) {
		s.log(format.Record{Kind: format.Changes, Number: s.next}) // so that the file stays until a seal says so
		s.restless = true
	}
	if s.next > before {
		s.logger.Info("messages that history had lost are back in it", "messages", s.next-before)
		s.losses, s.restless = s.losses+1, true
	}
	return unsure == nil
}

// writeAgain takes a message that a stray has, and whether that says it was handed over.
func (s *adopter) writeAgain(m *message.Message, flags format.Flags, handed bool) error {
	if handed && !s.ledger.Has(ledger.ListedTags, s.onList(m.Key.Tag)) {
		s.change(ledger.Add(ledger.ListedTags, s.onList(m.Key.Tag), 0))
		s.handover.shutInbox() // that batch may have been lost on its way, and this mark has no gap for it
		s.state.Mark.ForgetShown()
	}
	if flags&format.Mine == 0 && s.forgotten.Has(m.Key) && s.Outlook().MayRepeat(m) {
		flags |= format.Withheld
		s.restartFollowers()
	}
	return s.write(m, flags)
}

// timeAfter is, for each kind, a time after that of some messages. Those beside them show whose clocks were ahead.
func timeAfter(some, among []segment.Stored) (after [2]uint32) {
	var sample segment.Sample
	for _, m := range among {
		sample.Add(format.Record{Arrived: m.Arrived}, m.Message.Key)
	}
	newest := sample.Dates()[format.Log].Newest
	for _, m := range some {
		kind := m.Message.Kind()
		after[kind] = max(after[kind], min(m.Message.Key.UnixSeconds(), newest[kind], math.MaxUint32-1)+1)
	}
	return after
}

// worthRoom reports whether another's message fits, or may push out older ones. Each sort is judged by how far back
// the folder keeps that sort.
func (s *adopter) worthRoom(m segment.Stored, from *stray) bool {
	bytes, since := 2*retention.MessageBytes(m.Message), s.state.Since[message.Status]
	switch copies := m.Flags.Copies(); {
	case m.Flags&format.Standing != 0 || copies.Has(format.Own):
		since = 0
	case copies.Has(format.SOS) || copies.Has(format.Late):
		since = s.state.Since[message.SOS]
	}
	newer := (from.foreign || from.tail || s.restored) && m.Message.Key.UnixSeconds() >= since
	return newer && s.couldFit(bytes, retention.OthersStatus) || s.usedBytes()+bytes <= s.target()
}

// releaseStrays lets go of those whose messages are safe, once the disk says that the inbox is shut for them.
func (s *adopter) releaseStrays() {
	if s.replayer.shutFor != 0 && s.synced.state.Settled < s.replayer.shutFor {
		return
	}
	if s.mixed {
		s.litter, s.mixed = append(s.litter, litter{name: mixedName}), false
	}
	s.strays = slices.DeleteFunc(s.strays, func(f *stray) bool {
		safe := f.finished() && f.syncedAt <= s.synced.state.Written && !s.headDue
		if safe && f.foreign && f.Shelf == format.Own && !s.hurried { // a copy that is under way has not listed its successor
			f.keptTo = cmp.Or(f.keptTo, s.round+copyRounds)
			safe = f.keptTo <= s.round || s.syncsFull
		}
		if safe && f.foreign {
			if s.litter = append(s.litter, litter{name: f.String(), aside: f.flawed}); f.flawed {
				s.logger.Warn("a file that is no part of history is damaged, and is set aside", "file", asidePrefix+f.String())
			}
		}
		return safe
	})
	if s.restored && s.round > briefRounds && len(s.strays) == 0 && !s.headDue && s.failures == 0 { // audits have had their time
		s.litter, s.restored = append(s.litter, litter{name: format.RestoredName}), false
	}
}

// spareStray is the next foreign file to give up for a write of the owner's, or nil. To take its messages in needs
// room, which on a full disk only such files can give.
func (s *adopter) spareStray() *stray {
	for _, f := range s.strays {
		if f.foreign && f.Shelf != format.Own && f.Shelf != format.Order && f.keptTo <= s.round {
			return f
		}
	}
	return nil
}

// shedStray has that one deleted, unless an own message would go with it. It reports whether there is any.
func (s *adopter) shedStray() bool {
	f := s.spareStray()
	if f == nil || f.checking || s.busy[checking] >= mostAtOnce {
		return f != nil
	}
	var owns []segment.File
	for _, o := range s.strays {
		if o.Shelf == format.Own && o.Segment == f.Segment {
			owns = append(owns, o.File)
		}
	}
	reader, file, only := s.readerOf(nil, false), f.File, map[message.Key]bool{}
	notes := s.synced.state.Settled < s.replayer.shutFor
	var others []segment.Stored
	f.checking = true
	s.aside(checking, func() error {
		for m := range reader.Messages([]segment.File{file}, unknownCursor) {
			if m.Flags&format.Mine != 0 {
				only[m.Message.Key] = true
			} else {
				others = append(others, m)
			}
		}
		for m := range reader.Messages(owns, unknownCursor) {
			delete(only, m.Message.Key)
		}
		if reader.Err != nil || !notes {
			return reader.Err
		}
		return errors.Join(vfs.Touch(reader.Folder, mixedName), reader.Folder.Sync())
	}, func(err error) {
		f.checking, f.keptTo, s.mixed = false, s.round+1, s.mixed || notes
		needed := false
		switch {
		case err != nil || s.apart(func() {
			for key := range only {
				m := s.get(key)
				needed = needed || m.Message == nil || m.Number >= s.synced.next
			}
		}) != nil:
		case needed:
			f.keptTo = math.MaxInt
		case slices.Contains(s.strays, f):
			s.keepSince(timeAfter(others, others)) // to ask the ledger which of them it has would hold the SOS up
			s.strays = slices.DeleteFunc(s.strays, func(o *stray) bool { return o == f })
			s.litter, s.starved = append(s.litter, litter{name: f.String(), bytes: f.Bytes}), false
		}
	})
	return true
}

// rewindStrays follows a failed sync.
func (s *adopter) rewindStrays() {
	for _, f := range s.strays {
		f.read = f.from
	}
}

// roomForAllStrays reports whether all that a restore or another history has left fits with room to spare. Only then may
// a file bring back what this history has given up, which would otherwise push out later messages.
func (s *adopter) roomForAllStrays(from *stray) bool {
	bytes := s.usedBytes() + max(from.Bytes-from.read, 0)
	for _, f := range s.strays {
		if f.foreign && f != from {
			bytes += max(f.Bytes-f.read, 0)
		}
	}
	return (s.restored || from.foreign && s.replayer.shutFor != 0) && bytes <= s.target()-s.target()/8
}

// makeWay frees the keys of those of some messages that are to come again: the folder's own and their replies, if
// another history has only heard them, and with ample room all that it has given up. It reports false if the
// ledger cannot tell which, or a sync must come first.
func (s *adopter) makeWay(found []segment.Stored, from *stray, ample bool) bool {
	var keys []message.Key
	var among format.Summary
	unsynced := false
	if s.apart(func() {
		for _, m := range found {
			own := from.foreign && m.Flags.Copies().Has(format.Own)
			if !own && !ample {
				continue
			}
			number, value := s.numberOf(m.Message.Key)
			// Followers start over only once, so what they may have had since comes again only to save an own message.
			earlier := number < uint64(s.head.Line[len(s.head.Line)-1].From)
			disowned := own && m.Flags&format.Mine != 0 && !value.Mine()
			unsynced = unsynced || disowned && number >= s.synced.next
			if number != 0 && (disowned || earlier && (own && s.hasOnlyHeard(m, value) || ample && m.Flags&format.Waits == 0 && !s.Holds(m.Message.Key))) {
				keys, among.From, among.To = append(keys, m.Message.Key), 1, max(among.To, number+1)
			}
		}
	}) != nil || unsynced {
		return false
	}
	if len(keys) == 0 {
		return true
	}
	s.restartFollowers()
	slices.SortFunc(keys, message.Key.Compare)
	return s.mender.takeOut(slices.Compact(keys), among, s.numberOf)
}

// hasOnlyHeard reports whether history has as fetched a message that was saved here, or a reply to one as any other.
// A reply that is held, and would again be kept as any other, gains nothing by coming again.
func (s *adopter) hasOnlyHeard(m segment.Stored, value segment.KeyValue) bool {
	if m.Flags&format.Mine == 0 {
		return s.replayer.shutFor != 0 && !value.Copies().Has(format.Own) && (s.hasRoomForReply(m.Message) || !s.Holds(m.Message.Key))
	}
	return m.Flags&format.CameLate == 0 && s.get(m.Message.Key).Flags&format.CameLate != 0
}

// noteVoid says so for good of a message in a file that is never given up, since its id may yet be forgotten.
func (s *adopter) noteVoid(file format.Name, m segment.Stored) {
	g := s.segmentOf(m.Number)
	if g == nil || !m.InHistory() || m.Flags&format.Mine != 0 || !g.shelves.Has(format.Own) || g.part(format.Own).Name != file {
		return
	}
	id, _ := s.ledger.Find(ledger.IDs, ledger.Word(m.Message.Key.Tag))
	if segment.IDValue(id).Number() > m.Number && !s.ledger.Has(ledger.Lost, ledger.Word(m.Number)) && s.cutShort == nil {
		s.change(ledger.Add(ledger.Lost, ledger.Word(m.Number), segment.Uncounted))
		s.countLost()
		s.restless = true
	}
}
