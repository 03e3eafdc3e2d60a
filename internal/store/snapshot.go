package store

// A segment that a snapshot of hard links has too costs nothing to keep, and thinning it only adds a copy. So where the disk is
// what limits a full folder, such segments are left as they are, and out of both its size and its limit.

// reviewSnapshot finds those segments. It finds none if their index would leave new messages next to no room, since only
// thinning them frees that.
func (s *Store) reviewSnapshot() {
	before := s.log.sparedBytes
	used, claimed := s.usedBytes()+before, s.claimedBytes()+before
	var shared map[*segment]bool
	if limit, _ := s.limitNow(claimed, 0); s.isDisks(limit) && used > limit.Target()-2*limit.SegmentBytes() && s.hasSnapshot() {
		var spared, pinned int64
		shared = map[*segment]bool{}
		for _, g := range s.log.closed() {
			if shared[g] = s.folder.Shared(g.name()); shared[g] {
				spared += g.size()
			} else {
				pinned += g.pinned
			}
		}
		rest, _ := s.limitNow(claimed-spared, spared)
		left := rest.Target() - s.bytesBesideLog() - int64(rest)/16
		if s.copyRoomLeft = left + s.ownCopyBytes() - pinned; left < 0 {
			shared = nil
		}
	}
	changed := false
	for _, g := range s.log.closed() {
		changed, g.spared = changed || g.spared != shared[g], shared[g]
	}
	if !changed {
		return
	}
	s.log.recount()
	if s.rationed += before - s.log.sparedBytes; s.MakingRoom() {
		s.awaited = max(s.awaited+before-s.log.sparedBytes, 1)
	}
}

// hasSnapshot goes by two files that a node seldom replaces.
func (s *Store) hasSnapshot() bool {
	return s.folder.Shared(formatName) || s.folder.Shared(identityName)
}

// cannotCut reports whether a snapshot has a segment too, and the disk has no room for the copy that a cut must make.
// A quota shows only in a copy that has failed, which is tried again once there is nothing else to thin.
func (s *Store) cannotCut(g *segment) bool {
	return (g.size() > s.free/4*3 || g.copyTried && !g.isBad()) && s.folder.Shared(g.name())
}

// countOwn reads the next few segments that are not spared, while others are, for how much of them is the node's own.
func (s *Store) countOwn() {
	left := int64(ownStepBytes)
	for _, g := range s.log.closed() {
		if s.log.sparedBytes == 0 || left <= 0 {
			return
		}
		if g.spared || g.counted {
			continue
		}
		var some []ownRecord
		g.counted, g.ownBytes, left = s.log.hastily(func() { some = s.ownIn(g.span) }) == nil, 0, left-g.size()
		for _, r := range some {
			g.ownBytes += r.bytes
		}
	}
}

// ownInLimit is the most that own messages take of the limit, which leaves out the spared segments.
func (s *Store) ownInLimit() int64 {
	if s.log.sparedBytes == 0 {
		return s.ownBytes
	}
	const mostPerByte = 2 // of what a record takes with its entries in the index
	bytes := mostPerByte * (s.log.end() - s.log.last().From)
	for _, g := range s.log.closed() {
		switch {
		case g.spared:
		case g.counted:
			bytes += g.ownBytes
		default:
			bytes += mostPerByte * g.size()
		}
	}
	return min(bytes, s.ownBytes)
}

// ownStatusFits holds own messages to their share of the folder, and of the room that a snapshot leaves.
func (s *Store) ownStatusFits() bool {
	return s.wholeLimit().OwnStatusFits(s.ownBytes) && s.limit.OwnStatusFits(s.ownInLimit())
}
