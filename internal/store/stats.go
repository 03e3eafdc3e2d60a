package store

import (
	"math"
	"time"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/ledger"
)

// held counts the messages of history whose bodies the store has.
func (s *Store) held() int {
	count := s.closedHeld + int(s.next-s.open().From)
	if s.ledger.Count(ledger.Lost) > 0 { // some may be twins
		count = s.closedHeld + s.count(s.open().From, s.next)
	}
	return count
}

func (s *Store) givenUp() int { return max(s.ledger.Count(ledger.IDs)-s.held(), 0) }

// entryBytes is about what a key or an id takes in the ledger.
const entryBytes = 9

// absent counts the ledger's entries for messages that the store does without.
func (s *Store) absent() int { return 2*s.givenUp() + s.ledger.Count(ledger.Missed) }

func (s *Store) use() retention.Use {
	memory := entryBytes * int64(s.absent())
	return retention.Use{Bytes: s.usedBytes(), Memory: memory, Own: s.ownBytes, Index: max(s.fixedBytes()-memory, 0)}
}

func (s *Store) reach() retention.Reach {
	if s.recent == 0 {
		files, _ := s.describe()
		s.recent = retention.Recent(files)
	}
	return retention.Reach{Since: s.state.Since, Recent: s.recent}
}

// Outlook implements inbox.Store.
func (s *Store) Outlook() retention.Outlook {
	return s.limit.Outlook(s.use(), s.forgotten, s.senders.Senders, s.reach)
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

func (s *Store) since(kind message.Kind) time.Time {
	all, seconds := keyset.OfKind(kind, 0), s.state.Since[kind]
	if seconds != 0 && s.state.Pinched != 0 && s.count(0, s.next) <= s.held() { // all has come back
		seconds = 0
	}
	// Past the newest of what it never had, but for a few from wrong clocks.
	if lacking := s.neverHad(all); lacking > 0 {
		missed := s.remembered(s.ledger.Counts(ledger.Missed))
		seconds = max(seconds, keyset.KeyAt(missed, missed.Below(all.Lo()).Count+lacking-1-lacking/1024).UnixSeconds(), 1)
	}
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(seconds), 0)
}

func (s *Store) unixSeconds() uint32 { return uint32(min(max(s.clock().Unix(), 1), math.MaxUint32)) }
