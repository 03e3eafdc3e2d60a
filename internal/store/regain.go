package store

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Once a disk that was full has room, the store shows the keys of what that cost as missed, so that the node fetches
// them. Each message goes back to its old place, in a piece. The ledger does not change, and no reader gets it twice.

const (
	// mostRegained bounds the messages in pieces, all of which a start reads.
	mostRegained = 64 << 10
	// They are looked for among so many numbers, and so many of the latest segments.
	regainedNumbers, regainedSegments = 1 << 20, 1024
	// The node asks until none has come for so long, since it says meanwhile that it is catching up. It asks again
	// after a pause, which doubles.
	askSeconds, pauseSeconds = 70, 600
)

// regaining is the store's care for those.
type regaining struct {
	wanted                  keyset.List
	sought                  bool // since the last change that may have made more
	wantedIn                int  // edition of that list
	regainFrom              int  // the round
	askedTo, askFrom, pause int  // in seconds
	returned                []segment.Stored
	returnedBytes           int64 // with those that are being written
	returnedIn              int   // the round in which the first of them came
	pinchNoted              atomic.Bool
}

// noteCost comes before a file is given up. A folder that has missed messages fetches those once it has room, and must then
// get this file's too, or calls would come without their ends.
func (s *Store) noteCost() {
	was := s.state.Pinched
	if s.state.Pinched = 0; s.short || s.quota != 0 || s.starved || s.lifts || s.ledger.Count(ledger.Missed) > 0 {
		s.state.Pinched, s.restless = 1, s.restless || was == 0 // a quiet node has no other cause to sync
	}
	s.askFrom, s.pause = 0, 0
	s.forgetWanted()
}

// pinchNoter returns the work that comes before a deletion, so that a crash cannot hide why that was made. No
// deletion waits for it to succeed.
func (s *Store) pinchNoter() func() {
	folder, pinched, unsynced := s.folder, s.state.Pinched != 0, s.synced.state.Pinched == 0
	return func() {
		if noted := s.pinchNoted.Load(); pinched && unsynced && !noted {
			s.pinchNoted.Store(vfs.Touch(folder, pinchedName) == nil)
			_ = folder.Sync()
		} else if noted && !pinched {
			s.pinchNoted.Store(folder.Remove(pinchedName) != nil)
		}
	}
}

// recallPinch follows a start's finding of its state.
func (s *Store) recallPinch() {
	if noted, _ := s.folder.Exists(pinchedName); noted {
		s.pinchNoted.Store(true)
		s.state.Pinched = 1
	}
}

// forgetWanted follows any change to the ledger or the files that the list may not allow for.
func (s *Store) forgetWanted() {
	s.wanted, s.sought, s.wantedIn, s.regainFrom = keyset.List{}, false, s.wantedIn+1, s.round+briefRounds
}

// WantsBack reports whether a message was given up for a full disk, and now has room.
func (s *Store) WantsBack(key message.Key) bool { return s.wanted.Has(key) }

// recalled lists some segments in order, with those that have no file left but may get one back.
func (s *Store) recalled(first, end uint64) []*stock {
	all := slices.Clone(s.between(first, end))
	for number, g := range s.fileless {
		if first <= number && number < end && len(g.parts) == 0 && len(s.between(number, number+1)) == 0 {
			all = append(all, g)
		}
	}
	slices.SortFunc(all, func(a, b *stock) int { return cmp.Compare(a.Segment, b.Segment) })
	return all
}

// summariesOf is what a file of keys is to say of its segments.
func (s *Store) summariesOf(first, end uint64) (summaries []format.Summary) {
	reach := uint64(min(regainedSegments, s.steady>>12))
	for _, g := range s.recalled(first, end) {
		if len(g.parts) > 0 || !g.sealed || s.state.Pinched != 0 && g.Segment+reach >= s.open().Segment {
			summaries = append(summaries, g.Summary)
		}
	}
	return summaries
}

func (s *Store) beginRegaining() {
	due := s.round > s.returnedIn || s.returnedBytes >= s.steady.SegmentBytes() || s.closing
	switch taken := s.usedBytes() + s.slackBytes(); {
	case !s.idle(puttingBack):
	case len(s.returned) > 0 && due:
		s.putBack()
	case len(s.wanted.Keys()) > 0 && taken > int64(s.limit)/8*5: // from where a node fetches nothing old
		s.forgetWanted()
	case len(s.wanted.Keys()) > 0 && s.seconds >= s.askedTo:
		s.pause = max(2*s.pause, pauseSeconds)
		s.askFrom = s.seconds + s.pause
		s.forgetWanted()
	case s.state.Pinched != 0 && !s.sought && s.seconds >= s.askFrom && s.round >= s.regainFrom && taken < int64(s.limit)/2 && len(s.returned) == 0 && !s.closing &&
		s.hasAmpleRoom() && s.failures == 0 && s.ledgerSound() && !s.uncounted && !s.uncorrected && s.busy[folding]+s.busy[merging] == 0:
		s.seekWanted()
	}
}

// seekWanted lists the keys of the latest messages that have gone, SOS first.
func (s *Store) seekWanted() {
	stocks, most, end := s.recalled(0, s.open().Segment), mostRegained, uint64(0)
	for _, g := range stocks {
		for _, p := range g.parts {
			most -= len(p.piece.Copies)
		}
		if !g.shelves.Has(format.Log) {
			end = max(end, g.To)
		}
	}
	var places []format.Summary
	for _, g := range stocks {
		if s.takesBack(g) && g.To+regainedNumbers > end {
			places = append(places, g.Summary)
		}
	}
	f, runs, layers, edition := s.newForgetting(stocks), slices.Clone(s.runs), layersOf(s.runs), s.wantedIn
	for _, r := range runs {
		r.users++
	}
	var keys []message.Key
	s.aside(puttingBack, func() (err error) {
		keys, err = f.absentKeys(layers, places)
		return err
	}, func(err error) {
		for _, r := range runs {
			r.users--
		}
		if s.sought = err == nil && edition == s.wantedIn; s.sought && min(len(keys), most) > 0 {
			s.wanted.Add(keys[max(len(keys)-most, 0):]...)
			s.losses, s.askedTo = s.losses+1, s.seconds+askSeconds
		}
	})
}

func (s *Store) takesBack(g *stock) bool {
	return g.sealed && g.From >= s.head.Base && !g.shelves.Has(format.Log) && !g.suspected && !g.auditing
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

// regain takes a message that is wanted.
func (s *Store) regain(m *message.Message) error {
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

// lacks reports whether a segment can take a message back.
func (s *Store) lacks(g *stock, number uint64, copies format.Shelves) bool {
	_, lost := slices.BinarySearch(s.writtenOff, number)
	return s.takesBack(g) && g.Has(number) && !lost && !g.shelves.Hold(copies) && g.order(number) == nil && !g.inPiece(number)
}

// putBack writes the messages that have come. Any that it drops are sought again.
func (s *Store) putBack() {
	all, bytes, byStock := s.returned, s.returnedBytes, map[*stock][]segment.Stored{}
	slices.SortFunc(all, func(a, b segment.Stored) int { return cmp.Compare(a.Number, b.Number) })
	stocks, at, dropped := s.recalled(0, s.open().Segment), 0, false
	for _, m := range slices.CompactFunc(all, func(a, b segment.Stored) bool { return a.Number == b.Number }) {
		for at < len(stocks) && stocks[at].To <= m.Number {
			at++
		}
		if at < len(stocks) && s.lacks(stocks[at], m.Number, m.Flags.Copies()) && !s.headDue {
			byStock[stocks[at]] = append(byStock[stocks[at]], m)
		} else {
			dropped = true
		}
	}
	stocks = slices.SortedFunc(maps.Keys(byStock), func(a, b *stock) int { return cmp.Compare(a.Segment, b.Segment) })
	var names []format.Name
	stocks = slices.DeleteFunc(stocks, func(g *stock) bool {
		name, free := s.pieceName(g, byStock[g][0].Number)
		if free {
			names = append(names, name)
		}
		return !free
	})
	if slices.ContainsFunc(names, s.isLitter) {
		stocks, dropped = nil, true
	}
	reader, made, edition := s.readerOf(nil, false), make([]segment.File, len(stocks)), s.wantedIn
	s.returned, s.carrying = nil, s.carrying+bytes
	s.aside(puttingBack, func() (err error) {
		for i, g := range stocks {
			if made[i], err = reader.WritePiece(names[i], byStock[g]); err != nil {
				return err
			}
		}
		return reader.Folder.Sync()
	}, func(err error) {
		s.carrying, s.returnedBytes = s.carrying-bytes, s.returnedBytes-bytes
		for i, g := range stocks {
			if err == nil && edition == s.wantedIn && s.takesBack(g) {
				s.addPart(g, made[i]).piece, s.offer = segment.ContentsOf(byStock[g]), offer{}
				s.noteBack(byStock[g])
			} else if dropped = true; made[i].Bytes > 0 {
				s.litter = append(s.litter, litter{name: made[i].String(), bytes: made[i].Bytes})
			}
		}
		if dropped {
			s.forgetWanted()
		}
	})
}
