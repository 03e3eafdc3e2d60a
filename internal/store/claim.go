package store

import (
	"floodlight.example/floodlight/internal/mesh/retention"
)

// claimFifths of the limit is the most that ClaimRoom takes.
const claimFifths = 3

// claiming is the room of others' files in the folder, which can be made again from history.
type claiming struct {
	claim   int64
	claimed int64  // as much of that as counts
	reclaim func() // or nil
	// reclaimBy is the round until which an SOS waits for the room that has been asked back.
	reclaimBy int
}

// OnRoomWanted sets what is called, on a goroutine of its own, when the node's own messages need the room that
// is claimed. It should delete its files, and claim nothing.
func (s *Store) OnRoomWanted(giveBack func()) { s.reclaim = giveBack }

// reviewClaim asks for the room back, well before a message would be refused for it.
func (s *room) reviewClaim() {
	if s.mayReclaim() && !s.reclaiming() && (s.starved || !s.couldFit(int64(s.limit)/16, retention.OthersStatus)) {
		s.reclaimBy = s.round + briefRounds
		go s.reclaim()
	}
}

// mayReclaim is false for a while after the holder has failed to answer.
func (s *room) mayReclaim() bool {
	return s.claim > 0 && s.reclaim != nil && (s.reclaimBy == 0 || s.reclaiming() || s.round >= s.reclaimBy+deadRounds)
}

func (s *room) reclaiming() bool { return s.round < s.reclaimBy }
