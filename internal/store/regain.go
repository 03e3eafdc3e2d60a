package store

import (
	"cmp"
	"maps"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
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

// regainer lists those keys, and writes the pieces.
type regainer struct {
	*worker
	handover *handover
}

// recalled lists some segments in order, with those that have no file left but may get one back.
func (s *regainer) recalled(first, end uint64) []*stock {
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
func (s *regainer) summariesOf(first, end uint64) (summaries []format.Summary) {
	reach := uint64(min(regainedSegments, s.steady>>12))
	for _, g := range s.recalled(first, end) {
		if len(g.parts) > 0 || !g.sealed || s.state.Pinched != 0 && g.Segment+reach >= s.open().Segment {
			summaries = append(summaries, g.Summary)
		}
	}
	return summaries
}

func (s *regainer) beginRegaining() {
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
func (s *regainer) seekWanted() {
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

func (s *regainer) takesBack(g *stock) bool {
	return g.sealed && g.From >= s.head.Base && !g.shelves.Has(format.Log) && !g.suspected && !g.auditing
}

// lacks reports whether a segment can take a message back.
func (s *regainer) lacks(g *stock, number uint64, copies format.Shelves) bool {
	_, lost := slices.BinarySearch(s.writtenOff, number)
	return s.takesBack(g) && g.Has(number) && !lost && !g.shelves.Hold(copies) && g.order(number) == nil && !g.inPiece(number)
}

// putBack writes the messages that have come. Any that it drops are sought again.
func (s *regainer) putBack() {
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
				s.addPart(g, made[i]).piece, s.handover.offer = segment.ContentsOf(byStock[g]), offer{}
				s.handover.noteBack(byStock[g])
			} else if dropped = true; made[i].Bytes > 0 {
				s.litter = append(s.litter, litter{name: made[i].String(), bytes: made[i].Bytes})
			}
		}
		if dropped {
			s.forgetWanted()
		}
	})
}
