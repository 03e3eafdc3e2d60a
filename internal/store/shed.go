package store

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"math"
	quick "math/rand/v2"
	"slices"

	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

const (
	// reserveName is a file of nothing, which is cut shorter when the owner's SOS or a mark finds the disk full.
	reserveName = format.ReserveName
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

// litter is a file that no longer counts.
type litter struct {
	name  string
	bytes int64
	aside bool // it is to be kept under another name
	tries int  // that have failed, on a disk that took other writes
	last  bool // it goes only once those before it have durably gone
}

func (s *Store) litterBytes() (bytes int64) {
	for _, l := range s.litter {
		bytes += l.bytes
	}
	return bytes
}

// isLitter reports whether a file is about to be deleted, so that its name must not be used.
func (s *Store) isLitter(name format.Name) bool {
	return slices.ContainsFunc(s.litter, func(l litter) bool { return l.name == name.String() })
}

// turn orders a segment's files, so that a copy outlives what it is a copy of, and SOS outlive status.
func (p *part) turn() int {
	switch {
	case p.Shelf == format.Log:
		return 0
	case p.Shelf == format.Piece && !p.piece.Calls:
		return 1
	case p.Shelf == format.SOS || p.Shelf == format.Late:
		return 2
	case p.Shelf == format.Piece:
		return 3
	}
	return 4
}

// dateOf is zero for a file that no date deletes.
func (g *stock) dateOf(p *part) uint32 {
	if p.Shelf > format.Log {
		return p.piece.Date
	}
	return g.Dates[p.Shelf].Date
}

// describe lists the files that could be deleted.
func (s *Store) describe() (files []retention.File, parts []*part) {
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

// maySpare reports whether the store has a file to give for the owner's SOS, or will once that is sealed. A deletion
// that failed is worth waiting for while it is being tried again.
func (s *Store) maySpare() bool {
	return (s.spareBytes+s.retiredBytes > 0 || s.busy[sealing] > 0 || s.spareStray() != nil || s.mayReclaim() || s.earlyCopy() != nil) &&
		(!s.failing[sweeping] || s.busy[sweeping] > 0)
}

// earlyCopy returns one that a seal made before it ran out of room, or nil. Its log still has all of it.
func (s *Store) earlyCopy() *part {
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
func (s *Store) shed() {
	defer func() { s.ownSound, s.sheds = nil, s.sheds+1 }()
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
	if s.shedWaits = false; s.marginOutOfReach(target) {
		return
	}
	for s.starved || s.usedBytes()-s.passingBytes() > min(target-s.slackBytes(), cmp.Or(s.awaited, math.MaxInt64)) {
		s.reviewMatters()
		files, parts := s.describe()
		victim := s.victimAmongMatters(files, parts)
		if victim < 0 {
			if s.shedWaits = s.aboutToMend(); s.shedWaits {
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
			if s.shedWaits = s.starved && (s.shedStray() || s.reclaiming() || s.liftLogs()); s.shedWaits {
				return
			}
			// The open segment is all that is left. It is not closed for each mark of a folder that stays full.
			s.closeDue, s.starved, s.spareBytes = s.closeDue || s.needsOpenRoom() && s.open().From < s.open().To && !s.starved, false, 0
			s.closeIfDue()
			return
		}
		p := parts[victim]
		g := s.stockOf(p)
		s.shedWaits = !s.copiesChecked(g, p) || s.cutting(g, p, target-s.usedBytes()+p.size()) ||
			g.backsOwn(p) && !s.ownChecked(g)
		if s.shedWaits {
			return
		}
		var going []*part
		if going, s.shedWaits = s.keepCalls(g, p); s.shedWaits {
			return
		}
		s.giveUp(going...)
	}
}

// marginOutOfReach reports whether a full disk asks for a margin that the reserve alone rules out. To give up the
// few messages beside it would then help nothing, until a write needs their room.
func (s *Store) marginOutOfReach(target int64) bool {
	needed := s.starved || s.refused || s.awaited != 0
	return !needed && s.limit < s.steady && s.canWait() && s.fixedBytes() > target && s.usedBytes()-s.fixedBytes() < s.reserve/4
}

func (s *Store) needsOpenRoom() bool {
	if s.crowdedOut && !s.open().hasOthers() { // its log is in the reserve
		return false
	}
	return s.awaited != 0 || !s.cornered() && (s.pinched || s.refused && s.couldFit(format.MaxRecordBytes, retention.OthersStatus))
}

// aboutToMend reports whether a log that waits for room is getting it, or its copy is being written.
func (s *Store) aboutToMend() bool {
	freeing := s.litterBytes() > 0 && !s.failing[sweeping]
	return slices.ContainsFunc(s.unmended(), func(g *stock) bool { return freeing || g.auditing && g.unrenewed.Bytes > 0 })
}

// stopMending lets a log go that has waited for room, since nothing else can make that. It reports whether there was one.
func (s *Store) stopMending() bool {
	waiting := s.unmended()
	if len(waiting) == 0 || s.headDue && !s.starved {
		return false
	}
	waiting[0].mendBy = 0
	return true
}

func (s *Store) giveUp(files ...*part) {
	for _, p := range files {
		s.spendAll()
		s.noteCost()
		g := s.stockOf(p)
		if s.discard(g, p); g.shelves.Has(format.Order) {
			g.checkedBy = 0
		}
		s.starved = false
	}
}

func (s *Store) stockOf(p *part) *stock { return s.between(p.Segment, p.Segment+1)[0] }

// justStarted reports whether no message has come since the start.
func (s *Store) justStarted() bool { return s.next <= uint64(s.head.Line[len(s.head.Line)-1].From) }

// passingBytes is the size of the logs that can go as soon as they are sealed, since all their messages have
// copies. A burst waits for that, and pushes no history out.
func (s *Store) passingBytes() (bytes int64) {
	closed := s.segments[:len(s.segments)-1]
	for _, g := range closed[len(closed)-s.unsealed:] {
		if !g.sealed && g.Counts[0]+g.Counts[1<<format.Lot] == 0 && !s.failing[sealing] {
			bytes += g.LogBytes
		}
	}
	return bytes
}

// foreseeShedding notes well ahead of need that logs may be gone, so that neither a crash nor a copy has one
// gone without word of that.
func (s *Store) foreseeShedding() {
	if s.usedBytes()+s.slack > s.target()/2 {
		s.spendAll()
	}
}

func (s *Store) spendAll() {
	s.restless, s.state.Spent = s.restless || s.state.Spent != format.AllSpent, format.AllSpent
}

// discard is all of giving up space.
func (s *Store) discard(g *stock, p *part) {
	s.remove(g, p)
	// An upgraded segment that has its log and lacks its SOS would count as damaged.
	s.litter = append(s.litter, litter{name: p.String(), bytes: p.size(), last: p.Shelf == format.SOS && g.To <= s.head.Last})
	s.noteGivenUp(g)
	s.surveyDue = true
	// It may have stood in for a damaged file that could not be mended.
	g.suspected = g.suspected || slices.ContainsFunc(g.parts, func(p *part) bool { return len(p.holes) > 0 })
	if len(g.parts) == 0 {
		s.segments = slices.DeleteFunc(s.segments, func(o *stock) bool { return o == g })
		s.noteFileless(g)
	}
	s.forgetTail(g.To)
	s.reshaped()
}

// forgetTail has the messages under a number read from their files, which may no longer have them.
func (s *Store) forgetTail(number uint64) {
	for len(s.tail) > 0 && s.tail[0].Number < number {
		s.tailBytes -= s.tail[0].Bytes()
		s.tail[0].Message, s.tail[0].Payload, s.tail = nil, nil, s.tail[1:]
	}
}

// noteGivenUp moves the times since which all is kept past what a segment lacks.
func (s *Store) noteGivenUp(g *stock) {
	s.state.Since = segment.KeptSince(s.state.Since, &g.Dates, g.shelves)
}

func (s *Store) beginSweep() {
	if s.lifts && s.busy[sweeping] == 0 { // its end has the sign removed
		s.litter = slices.DeleteFunc(s.litter, func(l litter) bool { return l.name == mixedName })
	}
	if len(s.litter) == 0 || !s.idle(sweeping) {
		return
	}
	all, folder := slices.Clone(s.litter), s.folder
	var left []litter
	noted := s.spentNoted
	notes := !noted && s.state.Spent == format.AllSpent
	notePinch := s.pinchNoter()
	s.aside(sweeping, func() (failure error) {
		if err := s.found.secure(); err != nil && !vfs.IsFull(err) {
			left = all
			return err
		}
		if notes {
			err := noteSpent(folder, all)
			if noted = err == nil; !noted && !vfs.IsFull(err) {
				left = all
				return err
			}
		}
		notePinch()
		for _, l := range all {
			var err error
			if l.last {
				err = cmp.Or(failure, folder.Sync())
			}
			if l.aside {
				err = folder.Rename(l.name, asidePrefix+l.name)
			} else if err == nil || vfs.IsFull(err) {
				err = folder.Remove(l.name)
			}
			if err != nil {
				left, failure = append(left, l), err
			}
		}
		return failure
	}, func(error) {
		for i := range left {
			if s.failures == 0 {
				left[i].tries++
			}
		}
		// One with a damaged inode can never go, and would hold up merges for good. The next start tries again.
		left = slices.DeleteFunc(left, func(l litter) bool { return l.tries > deadRounds })
		if len(left) < len(all) {
			s.freedInodes()
		}
		s.litter, s.spentNoted = append(left, s.litter[len(all):]...), noted
		s.retryMending()
	})
}

// noteSpent durably makes the empty file which says that logs may be gone. If the disk has no inode for it, a log that
// is to go becomes that file, so that no moment has the one gone without the other.
func noteSpent(folder vfs.Folder, going []litter) error {
	err := vfs.Touch(folder, format.SpentName)
	for _, l := range going {
		name, is := format.ParseName(l.name)
		if vfs.IsFull(err) && is && name.Shelf == format.Log && !l.aside && folder.Rename(l.name, format.SpentName) == nil {
			err = nil
		}
	}
	if err = errors.Join(err, folder.Sync()); err != nil {
		return err
	}
	switch bytes, err := vfs.SizeOf(folder, format.SpentName); {
	case err != nil || bytes == 0:
		return nil
	case folder.Shared(format.SpentName):
		return vfs.Replace(folder, format.SpentName, vfs.Bytes(nil))
	}
	return vfs.Cut(folder, format.SpentName, 0)
}

func (s *Store) wantedReserve() int64 {
	if s.maxBytes == 0 || s.half != 0 && s.maxBytes > s.half { // the disk is what limits it
		return min(int64(s.steady)/16, mostReserve)
	}
	return min(s.maxBytes/64, mostReserve)
}

// beginReserve fills the reserve, once the disk has room to spare, or lends some of it.
func (s *Store) beginReserve() {
	parked, waiting := s.refuge.State()
	if waiting { // all of it may be needed
		return
	}
	had, wanted := s.reserve, max(s.wantedReserve(), min(s.reserve, parked))
	lends := s.failing[sealing] && s.loan > 0 && had-s.loan >= wanted/2
	if lends {
		wanted, s.loan = had-s.loan, 0
	}
	roomy := s.takenBytes()+wanted-had <= s.ceiling(retention.OwnStatus) && s.failures == 0
	if !lends && wanted <= had+had/8 && had <= 2*wanted || had < wanted && (!roomy || s.failing[sealing]) || !s.idle(reserving) {
		return
	}
	folder := s.folder
	s.aside(reserving, func() error {
		file, err := folder.Open(reserveName)
		if err != nil {
			return err
		}
		if err = fill(file, wanted); err == nil || vfs.IsFull(err) {
			err = errors.Join(err, file.Sync())
		}
		had, _ = file.Size()
		return errors.Join(err, file.Close())
	}, func(error) {
		if s.reserve = had; lends { // before another write takes that room
			s.retrySeals()
		}
	})
}

// fill gives a file a size, with bytes that no file system can compress.
func fill(file vfs.File, size int64) error {
	had, err := file.Size()
	if err != nil || had >= size {
		return errors.Join(err, file.Truncate(size))
	}
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // it never fails
	_, err = io.CopyN(io.NewOffsetWriter(file, had), quick.NewChaCha8(seed), size-had)
	return err
}
