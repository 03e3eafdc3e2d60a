package store

import (
	"cmp"
	"math"
	"slices"

	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
)

const (
	// mixedName is an empty file, which stands for files that had to go before a seal could allow for their hand-overs.
	mixedName = "mixed"
	// pinchedName is an empty file, which says what the State's Pinched does before a sync can.
	pinchedName = "pinched"
	// asidePrefix begins the names of files that could not be read to their ends, and may have something to give.
	asidePrefix = "aside."
	// restartBytes is more than the notes of a stop and a start take. They push no message out until another comes.
	restartBytes = 2 << 10
)

// mostReserve is lower in tests, which copy thousands of folders.
var mostReserve int64 = 1 << 20

// shedder chooses the files that go.
type shedder struct {
	*worker
	mender     *mender
	adopter    *adopter
	sealer     *sealer
	callKeeper *callKeeper
}

// maySpare reports whether the store has a file to give for the owner's SOS, or will once that is sealed. A deletion
// that failed is worth waiting for while it is being tried again.
func (s *shedder) maySpare() bool {
	return (s.spareBytes+s.retiredBytes > 0 || s.busy[sealing] > 0 || s.adopter.spareStray() != nil || s.mayReclaim() || s.earlyCopy() != nil) &&
		(!s.failing[sweeping] || s.busy[sweeping] > 0)
}

// earlyCopy returns one that a seal made before it ran out of room, or nil. Its log still has all of it.
func (s *shedder) earlyCopy() *part {
	for _, g := range s.segments {
		for _, p := range g.parts {
			if !g.sealed && g.shelves.Has(format.Log) && g.From >= s.head.Base && p.hasCalls() && s.busy[sealing]+s.lostRuns == 0 {
				return p
			}
		}
	}
	return nil
}

// shed deletes files until the folder is under its target.
func (s *shedder) shed() {
	defer func() { s.mender.ownSound, s.callKeeper.sheds = nil, s.callKeeper.sheds+1 }()
	s.dropRetired()
	s.reviewClaim()
	if s.ordersChanged && (s.lastOrder < s.open().From || len(s.orders) > 2*retention.MostOrders) {
		s.reviewOrders()
	}
	target := s.target()
	if s.refused && !s.refusing { // a burst gets its room in fewer syncs
		target -= min(int64(s.limit)/16, 1<<20)
	} else if !s.refused && (s.closing || s.justStarted()) {
		target += restartBytes
	}
	target += s.reviewExcess()
	if s.sealer.shedWaits = false; s.marginOutOfReach(target) {
		return
	}
	for s.starved || s.usedBytes()-s.passingBytes() > min(target-s.slackBytes(), cmp.Or(s.awaited, math.MaxInt64)) {
		s.callKeeper.reviewMatters()
		files, parts := s.describe()
		victim := s.callKeeper.victimAmongMatters(files, parts)
		if victim < 0 {
			if s.sealer.shedWaits = s.aboutToMend(); s.sealer.shedWaits {
				return
			} else if s.stopMending() {
				continue
			}
			if p := s.earlyCopy(); p != nil && s.starved {
				g := s.stockOf(p)
				g.bare, s.starved = true, false
				s.discard(g, p)
				continue
			}
			if s.sealer.shedWaits = s.starved && (s.adopter.shedStray() || s.reclaiming()); s.sealer.shedWaits {
				return
			}
			// The open segment is all that is left. It is not closed for each mark of a folder that stays full.
			s.closeDue, s.starved, s.spareBytes = s.closeDue || s.needsOpenRoom() && s.open().From < s.open().To && !s.starved, false, 0
			s.closeIfDue()
			return
		}
		p := parts[victim]
		g := s.stockOf(p)
		s.sealer.shedWaits = !s.mender.copiesChecked(g, p) || s.cutting(g, p, target-s.usedBytes()+p.size()) ||
			g.backsOwn(p) && !s.mender.ownChecked(g)
		if s.sealer.shedWaits {
			return
		}
		var going []*part
		if going, s.sealer.shedWaits = s.callKeeper.keepCalls(g, p); s.sealer.shedWaits {
			return
		}
		s.giveUp(going...)
	}
}

// marginOutOfReach reports whether a full disk asks for a margin that the reserve alone rules out. To give up the
// few messages beside it would then help nothing, until a write needs their room.
func (s *shedder) marginOutOfReach(target int64) bool {
	needed := s.starved || s.refused || s.awaited != 0
	return !needed && s.limit < s.steady && s.canWait() && s.fixedBytes() > target && s.usedBytes()-s.fixedBytes() < s.reserve/4
}

func (s *shedder) needsOpenRoom() bool {
	if s.inside {
		return false
	}
	return s.awaited != 0 || !s.cornered() && (s.pinched || s.refused && s.couldFit(format.MaxRecordBytes, retention.OthersStatus))
}

// aboutToMend reports whether a log that waits for room is getting it, or its copy is being written.
func (s *shedder) aboutToMend() bool {
	freeing := s.litterBytes() > 0 && !s.failing[sweeping]
	return slices.ContainsFunc(s.unmended(), func(g *stock) bool { return freeing || g.auditing && g.unrenewed.Bytes > 0 })
}

// stopMending lets a log go that has waited for room, since nothing else can make that. It reports whether there was one.
func (s *shedder) stopMending() bool {
	waiting := s.unmended()
	if len(waiting) == 0 || s.headDue && !s.starved {
		return false
	}
	waiting[0].mendBy = 0
	return true
}

// passingBytes is the size of the logs that can go as soon as they are sealed, since all their messages have
// copies. A burst waits for that, and pushes no history out.
func (s *shedder) passingBytes() (bytes int64) {
	closed := s.segments[:len(s.segments)-1]
	for _, g := range closed[len(closed)-s.unsealed:] {
		if !g.sealed && g.Counts[0]+g.Counts[1<<format.Lot] == 0 && !s.failing[sealing] {
			bytes += g.LogBytes
		}
	}
	return bytes
}

// reviewOrders deletes the files of those that better ones have pushed out, and forgets those that are gone.
func (s *shedder) reviewOrders() {
	kept, seen := map[int64]bool{}, map[int64]bool{}
	s.orders = slices.DeleteFunc(s.orders, func(h heldOrder) bool {
		g, again := s.segmentOf(uint64(h.At)), seen[h.At]
		seen[h.At] = true
		held := uint64(h.At) >= s.synced.next || g != nil && (h.Bytes == 0 || g.shelves.Has(format.Log) || g.order(uint64(h.At)) != nil)
		return again || !held
	})
	for _, h := range s.keptOrders() {
		kept[h.At] = true
	}
	for _, h := range s.orders {
		if g := s.segmentOf(uint64(h.At)); g != nil && g.sealed && !kept[h.At] {
			if p := g.order(uint64(h.At)); p != nil {
				s.discard(g, p)
			}
		}
	}
	if s.ordersChanged = false; len(s.orders) > retention.MostOrders {
		s.orders = s.bestOrders(int64(retention.Unlimited))
	}
}
