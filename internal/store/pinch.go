package store

import (
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/segment"
)

// Another program may fill the disk for only a moment, and what the store gives up for that may be gone for good.
// So the limit follows a fall only once that has lasted, and a rise at once.

// These count rounds of upkeep, or seconds where those are longer.
const (
	// crowdedRounds is how long the store keeps room that it would leave to other programs.
	crowdedRounds = 60
	// fullRounds is how long others' messages wait for a disk with no room, before old ones make way.
	fullRounds = 4
	// quotaRounds after a lasting quota has refused a write, the store tries again for all that the disk says is free.
	quotaRounds = 60
)

// pinch is what the store knows of a disk that has less room than the folder was made for.
type pinch struct {
	quota   int64 // the folder's size when the disk last refused a write, or zero once there is more room
	quotaAt moment
	reached int64 // the least that the folder and the free room have come to since

	firstRefusal, lastRefusal, askedIn int // in seconds

	corneredTo int  // the second
	inside     bool // the open segment is in the log of own messages

	pinched   bool // the limit is waiting to fall
	pinchedIn int  // the second
	// When another program last took room: the second, the folder's size, and that with the free room.
	fellIn               int
	fellBytes, fellReach int64
}

// noteQuota follows a write that the disk had no room for.
func (s *room) noteQuota() {
	if s.group != nil && s.group.asks > 0 { // which may have taken the room itself
		return
	}
	if s.lastRefusal = s.seconds; s.quota == 0 {
		s.firstRefusal = s.seconds
	}
	// If nothing could be written since the last time, what was deleted then has not helped.
	if s.spareBytes > 0 && (s.quota == 0 || s.synced.next != s.quotaAt.next) {
		s.quota, s.quotaAt, s.reached = s.diskBytes(), s.synced, int64(retention.Unlimited)
	}
}

// limitByQuota takes what the disk says is free.
func (s *room) limitByQuota(free int64, known bool) retention.Limit {
	reach, more := s.diskBytes()+free, s.quota/4
	s.reached = min(s.reached, reach)
	if known && reach > s.reached+more || s.diskBytes() > s.quota+more || s.seconds-s.lastRefusal >= quotaRounds {
		s.quota = 0
	}
	if s.quota == 0 || s.justRefused() {
		return retention.Unlimited
	}
	return retention.Limit(s.quota)
}

// justRefused reports whether the disk has had no room for so short a time that nothing need go yet.
func (s *room) justRefused() bool {
	return s.quota != 0 && s.lastRefusal-s.firstRefusal < fullRounds && s.canWait()
}

// roomToAskFor is how much the next sync is to ask the disk for, to learn that a quota has been lifted. It is zero for most.
func (s *room) roomToAskFor() int64 {
	bytes := max(s.quota-s.diskBytes(), 0) + s.quota/4
	if s.quota == 0 || s.askedIn == s.seconds || s.said.known && s.said.bytes < bytes {
		return 0
	}
	s.askedIn = s.seconds
	return bytes
}

// canWait reports whether the reserve has room for the owner's SOS meanwhile.
func (s *room) canWait() bool { return s.reserve >= s.wantedReserve()/2 }

// softened is the limit for now, of a folder that the disk allows so much.
func (s *room) softened(allowed retention.Limit, free int64) retention.Limit {
	const fewBytes = 4 * segment.SectorBytes
	bytes := s.diskBytes()
	if !s.pinched {
		s.pinchedIn = s.seconds
	}
	if !s.pinched || s.fellReach-(bytes+free) > max(bytes-s.fellBytes, fewBytes) { // a download may yet fail, and be deleted
		s.fellIn, s.fellBytes, s.fellReach = s.seconds, bytes, bytes+free
	}
	waited := s.seconds - s.fellIn
	s.pinched = allowed < s.limit && allowed.Target() < s.usedBytes() && s.sharedBytes == 0 && s.seconds-s.pinchedIn < crowdedRounds
	switch runningOut := waited > 0 && s.quota == 0 && bytes-s.fellBytes > max(free, fewBytes); {
	case !s.pinched:
		return allowed
	case waited < fullRounds && !runningOut && s.canWait():
		return s.limit
	}
	return min(s.limit, max(allowed, retention.Limit(bytes+free)))
}
