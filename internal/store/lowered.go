package store

import (
	"slices"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
)

// Under a limit that has been lowered a long way, one file of messages, or the ledger, may be larger than all the room.

// beginLowering has a folder that is over its limit shrink only once its owner has listed what matters, which it cannot
// do before the start has ended. Meanwhile the folder may keep its size, so no write has to push a call out.
func (s *shedder) beginLowering() {
	if s.lowered && s.callKeeper.lists {
		s.excess = max(s.usedBytes()-s.target(), 0)
	}
}

// reviewExcess returns how much of that may stay for now.
func (s *shedder) reviewExcess() int64 {
	if !s.callKeeper.answered {
		return s.excess
	} else if s.excess > 0 {
		s.excess = min(s.excess, max(s.takenBytes()-s.carrying-s.target(), 0))
	}
	return 0
}

// cutRounds of upkeep is the longest that a deletion waits for part of its file to be kept.
const cutRounds = 5

// cutting reports whether a file must stay a little longer, while as much of it as has room is written in pieces.
// Those take room beside it, so only a folder that has yet to meet its limit does that.
func (s *shedder) cutting(g *stock, p *part, room int64) bool {
	if s.awaited != 0 || s.starved {
		return false
	}
	job := segment.Cutting{Shelf: p.Shelf, Room: room, PieceBytes: 2 * s.steady.SegmentBytes()}
	large := p.Bytes > int64(s.steady)/4 && room > 2*job.PieceBytes && p.Shelf != format.Spare && p.Shelf != format.Lot
	if large && (s.excess > 0 || s.fileBytes() > int64(s.limit)) && p.cutBy == 0 && !g.shelves.Has(format.Piece) && !g.lostSome() && s.idle(trimming) {
		job.Sealing, p.cutBy = segment.Sealing{Start: s.namer(), Summary: g.Summary, Files: g.files()}, s.round+cutRounds
		reader := s.readerOf(g, false)
		var made map[segment.File]segment.Contents
		s.aside(trimming, func() error {
			made, _ = reader.Cut(job) // the file goes all the same
			return nil
		}, func(error) {
			for f, contents := range made {
				if s.excess > 0 {
					s.excess += f.Bytes
				}
				if slices.Contains(g.parts, p) {
					g.add(f).piece = contents
				} else {
					s.litter = append(s.litter, litter{name: f.String(), bytes: f.Bytes})
				}
			}
			p.cutBy = -1
		})
	}
	return s.round < p.cutBy
}
