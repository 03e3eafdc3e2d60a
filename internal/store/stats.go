package store

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/segment"
)

func (s *room) use() retention.Use {
	memory := entryBytes * int64(s.absent())
	return retention.Use{Bytes: s.usedBytes(), Memory: memory, Own: s.ownBytes, Index: max(s.fixedBytes()-memory, 0) + s.matterBlockBytes}
}

func (s *room) reach() retention.Reach {
	if s.recent == 0 {
		files, _ := s.describe()
		s.recent = retention.Recent(files)
	}
	return retention.Reach{Since: s.state.Since, Recent: s.recent}
}

// Outlook implements inbox.Store.
func (s *room) Outlook() retention.Outlook {
	outlook := s.limit.Outlook(s.use(), s.forgotten, s.senders.Senders, s.reach)
	if s.startedAt != 0 && outlook.SOSFrom != 0 && outlook.Keeps < int64(retention.Unlimited) {
		outlook.SOSFrom = min(s.state.Since[message.SOS], s.followedSince())
	}
	return outlook
}

// Stats describes a store.
type Stats struct {
	Messages int // of history, whose bodies it has
	GivenUp  int // and those that it has given up, and remembers
	Bytes    int64
	Limit    int64 // zero if there is none, and the disk does not say what it has
	Damaged  int   // damaged stretches ever found, each of one record or more
	Refusing bool  // status is being refused for lack of room
	Full     bool  // that, or it is near its limit and does without some history
	// Since is, for each kind, about how far back it has every message. It is zero if that is to the start.
	Since [2]time.Time
}

// Stats describes the store.
func (s *Store) Stats() Stats {
	stats := Stats{Messages: s.held(), GivenUp: s.givenUp(), Bytes: s.fileBytes(), Damaged: s.ledger.Count(ledger.Holes) + s.lostPacks()}
	for kind := range stats.Since {
		stats.Since[kind] = s.since(message.Kind(kind))
	}
	if s.limit < retention.Unlimited {
		stats.Limit = int64(s.limit)
	}
	stats.Refusing = s.refusing || s.syncsFull || s.crowdedOut || !s.steady.OwnStatusFits(s.ownBytes)
	stats.Full = stats.Refusing || s.limit.Full(s.use())
	return stats
}

// describe lists the files that could be deleted.
func (s *room) describe() (files []retention.File, parts []*part) {
	roomForWords := s.roomForWords()
	for _, g := range s.segments {
		first := math.MaxInt
		for _, p := range g.parts {
			if p.Shelf != format.Piece || !p.staying() && !p.matters {
				first = min(first, p.turn())
			}
		}
		for _, p := range g.parts {
			tier, may := segment.Tiers[p.Shelf]
			if !may || s.spares(p) {
				continue
			}
			f := retention.File{Tier: tier, Bytes: p.size(), Date: g.dateOf(p), Since: s.state.Written - g.Written}
			if p.piece.Calls {
				f.Tier = retention.Calls
			}
			// A reader of single messages hears of those given up from the next, so the last stay unless they are in the way.
			last := g.From < g.To && g.To == s.synced.next && f.Date != 0 && s.awaited == 0 && !s.starved &&
				p.Shelf != format.Piece && f.Bytes <= int64(s.limit)/16 && !s.refused && s.couldFit(0, retention.OthersStatus)
			f.Waits = p.turn() > first && tier != retention.Spares || !g.sealed || last || (p.Shelf == format.Spare || p.torn > 0 && s.hurried) && s.isStray(p) ||
				g.guardedFrom <= s.round && s.round < g.guardedTo && g.backsOwn(p) || p.turn() == first && s.round < g.mendBy
			f.Waits = f.Waits || p.matters
			if p.staying() && p.Bytes <= roomForWords {
				f.Waits, roomForWords = true, roomForWords-p.Bytes
			}
			if s.slackBytes() > 0 {
				f.Bytes = s.inBlocks(f.Bytes)
			}
			files, parts = append(files, f), append(parts, p)
		}
	}
	return files, parts
}

// roomForWords bounds the files that stay for their words, of which a stranger can send any number.
func (s *room) roomForWords() int64 {
	if s.starved {
		return 0
	}
	return (s.target() - s.pinnedBytes - s.ownBytes - s.fixedBytes()) / 3
}
