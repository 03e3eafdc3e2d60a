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

// adoptBytes of a file, at most, are read at one go.
const adoptBytes = 256 << 10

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

func (s *Store) foreignBytes() (bytes int64) {
	for _, f := range s.strays {
		if f.foreign {
			bytes += f.Bytes
		}
	}
	return bytes
}

// isStray reports whether a file of history may be the only one with some message.
func (s *Store) isStray(p *part) bool {
	return slices.ContainsFunc(s.strays, func(f *stray) bool { return f.Name == p.Name })
}

// revisit makes strays of a segment's files.
func (s *Store) revisit(g *stock) {
	for _, p := range g.parts {
		if p.Shelf <= format.Piece {
			s.strays = append(s.strays, &stray{File: p.File})
		}
	}
}

// mayBeLonger reports whether the size of a file may be only the start's guess.
func mayBeLonger(f segment.File) bool { return f.Bytes == vfs.GuessedBytes }

func (s *Store) beginAdoption() {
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
func (s *Store) adopt(found []segment.Stored, from *stray) bool {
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
			case s.IsIdentity(m.Message.Origin()): // it came while the folder had another key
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
func (s *Store) writeAgain(m *message.Message, flags format.Flags, handed bool) error {
	if handed && !s.ledger.Has(ledger.ListedTags, s.onList(m.Key.Tag)) {
		s.change(ledger.Add(ledger.ListedTags, s.onList(m.Key.Tag), 0))
		s.shutInbox() // that batch may have been lost on its way, and this mark has no gap for it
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

// keepSince moves the times since which all is kept, and reports whether they were earlier.
func (s *Store) keepSince(times [2]uint32) bool {
	was := s.state.Since
	s.state.Since = [2]uint32{max(was[0], times[0]), max(was[1], times[1])}
	return s.state.Since != was
}

// worthRoom reports whether another's message fits, or may push out older ones. Each sort is judged by how far back
// the folder keeps that sort.
func (s *Store) worthRoom(m segment.Stored, from *stray) bool {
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
func (s *Store) releaseStrays() {
	if s.shutFor != 0 && s.synced.state.Settled < s.shutFor {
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
func (s *Store) spareStray() *stray {
	for _, f := range s.strays {
		if f.foreign && f.Shelf != format.Own && f.Shelf != format.Order && f.keptTo <= s.round {
			return f
		}
	}
	return nil
}

// shedStray has that one deleted, unless an own message would go with it. It reports whether there is any.
func (s *Store) shedStray() bool {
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
	notes := s.synced.state.Settled < s.shutFor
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
func (s *Store) rewindStrays() {
	for _, f := range s.strays {
		f.read = f.from
	}
}
