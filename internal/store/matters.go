package store

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
)

// Files go by their dates, but a call may stay open for days. The owner lists the messages that still matter. Before a
// file goes, those of them that it has are written as a piece, which stays for as long as they are all on the list.

const (
	// A start reads all of the pieces, so they have at most so many messages, and files.
	mostMattering, mostMatterPieces = 64 << 10, 4096
	// The list is asked for again each time that calls have taken one part in relistShare of the limit. Making
	// one may mean reading all that are held, which is four times as much.
	relistShare = 8
	// listRounds is the longest that files wait for a list that covers them, or for their piece.
	listRounds = 60
)

// mattering is what the callKeeper knows of those.
type mattering struct {
	lists       bool       // the owner does
	matters     [][]uint64 // the numbers of each, the most pressing first
	kept        []uint64   // those that have room, in order
	keptBytes   int64      // that they take in pieces
	listedTo    uint64     // the list allows for all messages under this number
	listDueBy   int        // the round, or zero if no list has been asked for
	listAskedTo uint64
	answered    bool // since the start, with a whole list or with none
}

// AsksMatters reports, once, that the owner is to call KeepMatters. first says that it has yet to give a whole list.
func (s *callKeeper) AsksMatters() (asks, first bool) {
	if !s.lists || s.listDueBy != 0 || s.listIn > 0 || s.usedBytes()+s.slackBytes() < s.target()/2 {
		return false, false
	}
	s.listDueBy, s.listAskedTo, s.listIn = s.round+listRounds, s.synced.next, int64(s.limit)/relistShare
	return true, s.listedTo == 0
}

func (s *callKeeper) roomForMatters() int64 {
	return max(s.target()-s.pinnedBytes-s.ownBytes-s.fixedBytes(), 0) / 4
}

// blocksForMatters is more, since a call that stays open is often alone in its segment, and so in its block.
func (s *callKeeper) blocksForMatters() int64 {
	besideMemory := max(s.fixedBytes()-entryBytes*int64(s.absent()), 0)
	return max(s.target()-s.pinnedBytes-s.ownBytes-besideMemory, 0)/2 + freeSlackBytes
}

// fitMatters ends the list where its pieces fill their room. Messages in other files take none of that yet.
func (s *callKeeper) fitMatters() {
	room, blocks, counted := s.roomForMatters(), s.blocksForMatters(), map[*part]int{}
	s.kept, s.keptBytes, s.matterBlockBytes = s.kept[:0], 0, 0
	for _, numbers := range s.matters {
		bytes, slack := s.keptBytes, s.matterBlockBytes-s.keptBytes
		for _, number := range numbers {
			if p := s.pieceWith(number); p != nil {
				if counted[p]++; counted[p] == 1 {
					slack += s.inBlocks(p.Bytes) - p.Bytes
				}
				bytes += p.Bytes / int64(len(p.piece.Copies))
			}
		}
		if bytes > room || bytes+slack > blocks || len(counted) > mostMatterPieces {
			break
		}
		s.kept, s.keptBytes, s.matterBlockBytes = append(s.kept, numbers...), bytes, bytes+slack
	}
	slices.Sort(s.kept)
	s.kept = slices.Compact(s.kept)
	for _, g := range s.segments {
		for _, p := range g.parts {
			p.matters = p.Shelf == format.Piece && len(s.keptOf(g, p)) == len(p.piece.Copies)
		}
	}
}

// keptOf lists the messages of a file that are to outlast it. Of a file that has not been read, it lists all that may be.
func (s *callKeeper) keptOf(g *stock, p *part) (numbers []uint64) {
	from, _ := slices.BinarySearch(s.kept, g.From)
	to, _ := slices.BinarySearch(s.kept, g.To)
	for _, number := range s.kept[from:to] {
		if in := g.pieceWith(number); p.Shelf == format.Piece && in == p || p.Shelf != format.Piece && in == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// victimAmongMatters is victim, with two exceptions. If the next file of calls has some that the owner is about to
// judge, all of those files wait, or they would go out of order. And the owner's own writes take the room of matters.
func (s *callKeeper) victimAmongMatters(files []retention.File, parts []*part) int {
	victim, urgent := s.victim(files, parts), s.starved || s.awaited != 0
	switch {
	case victim < 0 && urgent:
		return slices.IndexFunc(parts, func(p *part) bool { return p.matters })
	case victim < 0 || urgent || !s.lists || !parts[victim].hasCalls():
		return victim
	case s.listDueBy == 0 && s.stockOf(parts[victim]).To > s.listAskedTo:
		s.listIn = 0
	case s.round >= s.listDueBy || s.stockOf(parts[victim]).To <= s.listedTo:
		return victim
	}
	for i, p := range parts {
		files[i].Waits = files[i].Waits || p.hasCalls()
	}
	return s.victim(files, parts)
}

// keepCalls is told of the file that is next to go. It returns those that may, or that the deletion must wait.
func (s *callKeeper) keepCalls(g *stock, p *part) (going []*part, waits bool) {
	if p.Shelf != format.Piece && s.keepMatters(g, p) { // which leaves it fewer words to carry
		return nil, true
	}
	going, waits = s.keepWords(g, p)
	return going, waits || slices.ContainsFunc(going, func(p *part) bool { return p.Shelf == format.Piece && s.keepMatters(s.stockOf(p), p) })
}

// keepMatters reports whether a file must wait while its matters are written.
func (s *callKeeper) keepMatters(g *stock, p *part) (waits bool) {
	numbers := s.keptOf(g, p)
	switch {
	case len(numbers) == 0 || !p.hasCalls() || p.carried || p.matters || g.lostSome() || s.starved || s.headDue || s.blanks.short():
		return false
	case s.busy[wordKeeping] > 0:
		return s.awaitsWords() || s.awaited == 0 && s.round < s.wordsAt+listRounds
	case s.readWords([]*part{p}):
		return true
	}
	words := slices.DeleteFunc(slices.Clone(p.words), func(w segment.Word) bool {
		_, kept := slices.BinarySearch(numbers, g.numberOf(w))
		return !kept || format.Shelves(w.Copies).Has(format.Own)
	})
	// A piece that is made again needs another name, which is a number no higher than its first. So the first two go apart.
	if early := slices.IndexFunc(words, func(w segment.Word) bool { return g.numberOf(w) >= g.From+2 }); early > 0 && p.Shelf != format.Piece {
		words = words[:early]
	}
	if len(words) == 0 {
		return false
	}
	name, free := s.pieceName(g, g.numberOf(words[0]))
	switch bytes, ceiling := bytesOf(words), s.choresCeiling(); {
	case !free && p.Shelf == format.Piece:
		p.matters, p.mixed = true, true
		return true
	case !free || s.usedBytes()+bytes > ceiling:
		return false
	case s.takenBytes()+bytes > ceiling || s.isLitter(name):
		return len(s.litter) > 0 && !s.failing[sweeping]
	}
	s.writeWords(g, p, name, words, func(made *part) {
		if p.carried = made == nil || len(made.piece.Copies) < len(words); made != nil && p.Shelf == format.Piece && !p.gone {
			s.giveUp(p)
		}
		if made != nil {
			made.matters = len(s.keptOf(g, made)) == len(made.piece.Copies)
			s.keptBytes, s.matterBlockBytes = s.keptBytes+made.Bytes, s.matterBlockBytes+s.inBlocks(made.Bytes)
		}
	})
	return true
}

// reviewMatters follows new pieces, and a limit that has fallen.
func (s *callKeeper) reviewMatters() {
	if s.keptBytes > s.roomForMatters() || s.matterBlockBytes > s.blocksForMatters() {
		s.fitMatters()
	}
}

// victim is the next file to delete, or -1. At a start, those that had been given up before go first, the oldest
// first. By their shares alone they would push out later ones.
func (s *callKeeper) victim(files []retention.File, parts []*part) int {
	for i := 0; (s.hurried || s.excess > 0) && i < len(parts); i++ {
		if !files[i].Waits && s.wasGivenUp(s.stockOf(parts[i]), parts[i]) {
			return i
		}
	}
	return s.limit.Victim(files, s.unixSeconds())
}
