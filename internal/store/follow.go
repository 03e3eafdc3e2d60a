package store

import (
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
)

// A full folder has a use only for what is as new as all that it keeps. But any SOS that a node has missed may be an open
// call, or the end of one that it keeps. So a node that lists its matters fetches those whatever their age, if they are
// few enough. What does not matter of them is then the first to go.

const (
	// followSeconds is how long it does so for an SOS that nobody gives. That time moves in steps, so that answers can be kept.
	followSeconds, followStep = 24 * 3600, 600
	// It does without them if it lacks more than followTurnovers times its limit, at followBytes each. Neighbours that have
	// forgotten keys do not say how many it lacks, so it also takes no more than that from before its start.
	followTurnovers, followBytes = 2, 256
)

// following is how far back that goes. The zero one follows nothing.
type following struct {
	followsFrom, startedAt uint32
	pastBytes              int64
}

// beginFollowing leaves out all that is as old as an SOS which an earlier run gave up, since that may have been an end.
func (s *room) beginFollowing() {
	s.following = following{followsFrom: s.state.Since[message.SOS], startedAt: s.unixSeconds()}
}

// followedSince is the time from which every SOS is worth fetching.
func (s *room) followedSince() uint32 {
	if now := int64(s.unixSeconds()); now-followSeconds-followStep > int64(s.startedAt) {
		return max(s.followsFrom, uint32(now-now%followStep-followSeconds))
	}
	return s.followsFrom
}

// noteFollowed takes each message that is written.
func (s *room) noteFollowed(m segment.Stored) {
	if key := m.Message.Key; m.Flags&format.CameLate != 0 && key.Kind() == message.SOS && key.UnixSeconds() < s.startedAt {
		if s.pastBytes += m.Bytes(); s.pastBytes > followTurnovers*int64(s.steady) {
			s.followsFrom = max(s.followsFrom, s.startedAt)
		}
	}
}

// reviewFollowing comes after keys have been noted as missed.
func (s *room) reviewFollowing() {
	if s.startedAt != 0 && int64(s.neverHad(keyset.OfKind(message.SOS, s.followedSince()))) > followTurnovers*int64(s.steady)/followBytes {
		s.followsFrom = max(s.followsFrom, s.unixSeconds())
	}
}
