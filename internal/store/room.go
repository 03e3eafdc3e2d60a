package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/pack"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

const (
	// mostUnsyncedBytes bounds the memory that a stalled sync costs.
	mostUnsyncedBytes = 8 << 20
	// mostUnsealed segments may have their part of the ledger in memory, before others' messages wait.
	mostUnsealed = 6
)

var (
	errBackedUp = fmt.Errorf("%w: too much is waiting to be written", inbox.ErrDiskFull)
	errNoRoom   = fmt.Errorf("%w: it has refused the last write", inbox.ErrDiskFull)
)

// Shortage refuses an own message, a mark or a list of ids for now. Offer it again once the store is not
// MakingRoomFor it.
type Shortage struct {
	fitsAt int64 // the size of the folder
}

func (Shortage) Error() string {
	return inbox.ErrDiskFull.Error() + " until it has given up old messages"
}
func (Shortage) Unwrap() error { return inbox.ErrDiskFull }

// room counts what the folder takes, and sets its limit.
type room struct {
	reader
	maxBytes int64
	diskSize int64           // or zero
	half     int64           // of the disk, which is the limit of a folder that is given none
	limit    retention.Limit // the lower of that and what the disk allows just now
	steady   retention.Limit // the same for shares, which a moment on a full disk must not take to nothing
	lowered  bool            // the start found the folder over maxBytes, and the chores that follow from that go on
	excess   int64           // what is left of the bytes by which it was over its target; see beginLowering
	said     freeRoom
	asking   *task[freeRoom]

	pinch
	claiming
	sharing
	lingering
	following
	packed           pack.State
	group            *group // the sync under way
	unsyncedBytes    int64  // that it and the records for the next take, with all their copies
	ownBytes         int64  // that the node's own messages take, with the replies that are kept for good
	reserve          int64  // bytes in its file
	drafting         int64  // for a merge, beyond the room that is always kept for one
	carrying         int64  // bytes that are being written before a file goes
	matterBlockBytes int64  // that the pieces of matters take on the disk. The memory of absent keys makes way for those
	awaited          int64  // the size that the folder must shrink to for all the writes that wait, or zero

	refused       bool // something that nobody offers again unless room is announced
	refusing      bool // and that was no passing shortage
	syncsFull     bool // the last sync failed for lack of room
	starved       bool // though it had only what the owner waits for
	ordersChanged bool // or their room has
}

// reshaped follows any change to those.
func (s *room) reshaped() {
	s.plain.logs.Store(nil)
	s.shape, s.packed, s.mayBegin = shape{}, s.packs.State(), true
	for _, g := range s.segments[:len(s.segments)-1] {
		for _, p := range g.parts {
			if s.closedBytes += p.size(); p.shared {
				s.sharedBytes += p.size()
			}
			if s.spares(p) {
				s.pinnedBytes += p.size()
			} else if _, may := segment.Tiers[p.Shelf]; may && g.sealed {
				s.spareBytes += p.size()
			}
			if !s.packable(p) {
				s.slack += s.inBlocks(p.size()) - p.size()
			}
		}
		if s.closedHeld += g.held(); !g.sealed {
			s.owedBytes, s.unsealed = s.owedBytes+g.owed, s.unsealed+1
		}
	}
	for _, r := range s.runs {
		s.ledgerBytes, s.slack = s.ledgerBytes+r.Bytes, s.slack+s.inBlocks(r.Bytes)-r.Bytes
	}
	s.slack += int64(s.packed.Packs) * (s.block / 2)
}

func diskError(err error) error {
	if vfs.IsFull(err) && !errors.Is(err, inbox.ErrDiskFull) {
		return fmt.Errorf("%w: %w", inbox.ErrDiskFull, err)
	}
	return err
}

// fixedBytes is what the folder takes beside its messages.
func (s *room) fixedBytes() int64 {
	const smallFiles, startBytes = 512, 2 * 20
	return s.ledgerBytes + s.senders.Senders.Bytes() + min(s.reserve, 2*s.wantedReserve()) + s.claimed + s.packed.Bytes +
		smallFiles + startBytes*int64(len(s.head.Line))
}

// fileBytes is the size of the files that count.
func (s *room) fileBytes() int64 {
	bytes := s.closedBytes + s.fixedBytes()
	for _, p := range s.open().parts {
		bytes += p.Bytes
	}
	return bytes
}

// usedBytes is that size once all that is written has been synced and sealed.
func (s *room) usedBytes() int64 {
	return s.fileBytes() + s.owedBytes + s.open().owed + s.unsyncedBytes + s.drafting + s.carrying - s.outgrownBytes()
}

// takenBytes adds the files that are still to be deleted.
func (s *room) takenBytes() int64 { return s.usedBytes() + s.litterBytes() + s.retiredBytes }

// diskBytes is the size of all files just now.
func (s *room) diskBytes() int64 { return s.fileBytes() + s.litterBytes() + s.retiredBytes }

// freeRoom is what the disk said when the folder had some size.
type freeRoom struct {
	bytes, folderBytes int64
	known              bool
}

// freeBytes goes by the disk's last answer for as long as the next is late.
func (s *room) freeBytes() (bytes int64, known bool) {
	size := s.diskBytes()
	if said, err := briefly(&s.disk, &s.asking, func() (freeRoom, error) {
		free, known := s.folder.Free()
		return freeRoom{free, size, known}, nil
	}); err == nil {
		s.said = said
	}
	return max(s.said.bytes+s.said.folderBytes-size, 0), s.said.known
}

// reviewLimit follows the room on the disk, which other programs use too.
func (s *room) reviewLimit() {
	free, known := s.freeBytes()
	if known { // a claim does not shrink with the disk, so past its share it is like another program's files
		rest := retention.LimitOnDisk(s.diskBytes()-s.claimed, free)
		s.claimed = min(s.claim, int64(rest)/(5-claimFifths)*claimFifths)
	}
	files, steady := s.diskBytes()+s.foreignBytes(), s.steady
	own, disk := cmp.Or(retention.Limit(s.maxBytes), retention.Unlimited), retention.Unlimited
	if known {
		s.half = max(cmp.Or(s.half, files+free/2), (files+free)/2)
		if s.next == 0 && s.diskSize > 0 && s.half > s.diskSize/2 { // the folder may have been copied from a larger disk
			s.half = max(min(s.half, files+free/2), s.diskSize/2)
		}
		own = retention.Limit(cmp.Or(s.maxBytes, s.half))
		disk = s.limitOnDisk(files, free, own)
		s.limit = cmp.Or(s.limit, own) // so that a start too waits to see whether the disk stays short
	}
	if s.cornered() {
		return
	}
	s.limit = min(s.softened(min(own, disk), free), s.limitByQuota(free, known))
	if s.steady = max(s.limit, min(own, 32e6)); s.steady < steady-steady/16 {
		s.ordersChanged = true
	}
}

// working is the limit less what a snapshot has too. The margins under the limit are shares of that.
func (s *room) working() retention.Limit { return s.limit - retention.Limit(s.pinnedBytes) }

// target is the size that the folder is kept under. One that has just been upgraded needs no margin until
// a message comes, and so still has all that it had.
func (s *room) target() int64 {
	if s.justUpgraded() && !s.refused && len(s.strays) == 0 {
		return int64(s.limit)
	}
	return s.working().Target() + s.pinnedBytes
}

// ranOut follows a write that the disk had no room for, whatever it says is free.
func (s *room) ranOut(err error) {
	if s.corneredTo != 0 && !s.starved {
		if s.reviewLimit(); s.cornered() {
			return
		}
	}
	if !isTooLarge(err) && !s.headDue {
		s.noteQuota()
	}
	if s.starved || !s.justRefused() {
		s.awaited = cmp.Or(s.awaited, s.usedBytes())
	}
	s.reviewLimit()
}

// ceiling is the size to which a class of write may take the folder. For the owner's SOS and for marks only a
// limit that was given counts, since the reserve has room for them whatever the disk says.
func (s *room) ceiling(class retention.Class) int64 {
	limit, pinned := s.working(), s.pinnedBytes
	if class >= retention.OwnSOS {
		limit, pinned = cmp.Or(retention.Limit(s.maxBytes), retention.Unlimited), 0
	}
	return limit.Ceiling(class) + limit.Leeway(class, s.ownBytes) + pinned + s.excess
}

// choresCeiling is the size to which a chore may take the folder, with a file that lets another go.
func (s *room) choresCeiling() int64 {
	if s.excess > 0 {
		return math.MaxInt64
	}
	return s.working().Ceiling(retention.Marks) + s.pinnedBytes
}

// couldFit reports whether a write would fit once all had gone that can.
func (s *room) couldFit(bytes int64, class retention.Class) bool {
	if class < retention.OwnStatus && s.ownBytes+s.reserve+s.working().SegmentBytes()*4 > s.target() {
		return false // it would be given up at once, and never fetched again
	}
	return s.ownBytes+s.fixedBytes()-s.outgrownBytes()+bytes <= s.ceiling(class)-s.excess
}

// backedUp reports whether others' messages must wait for the disk to take what it has been given.
func (s *room) backedUp() bool {
	return s.unsyncedBytes > s.mostWaiting(retention.OthersStatus) || s.unsealed > mostUnsealed && s.busy[sealing] > 0
}

// mostWaiting is how much may wait for a sync ahead of another's message. Status leaves some of that for SOS.
func (s *room) mostWaiting(class retention.Class) int64 {
	bytes := min(int64(s.steady)/8, mostUnsyncedBytes/2)
	if class > retention.OthersStatus {
		bytes += bytes / 8
	}
	return bytes
}

// fit says why a write has no room.
func (s *room) fit(bytes int64, class retention.Class) error {
	others := class < retention.OwnStatus
	switch {
	case class == retention.OwnStatus && !s.steady.OwnStatusFits(s.ownBytes):
		const text = "%w: this node's own messages, which it never gives up, take most of its %d bytes"
		return fmt.Errorf(text, inbox.ErrDiskFull, s.limit)
	case others && !s.couldFit(bytes, class):
		return fmt.Errorf("%w: the limit is %d bytes", inbox.ErrDiskFull, s.limit)
	case class < retention.OwnSOS && (s.syncsFull || s.cornered()):
		return errNoRoom
	case others && (s.unsyncedBytes > s.mostWaiting(class) || s.unsealed > mostUnsealed),
		class < retention.Marks && s.tailBytes > mostUnsyncedBytes-int64(retention.OwnSOS-class)<<20:
		return errBackedUp
	case s.takenBytes()+bytes > s.ceiling(class), others && s.awaited != 0 && s.takenBytes()+bytes > s.awaited:
		return Shortage{s.ceiling(class) - bytes}
	}
	return nil
}

// MakingRoom reports whether Tidy is still at work on any Shortage.
func (s *Store) MakingRoom() bool { return s.awaited > 0 }

// MakingRoomFor is MakingRoom for one write, which need not wait for a larger one.
func (s *Store) MakingRoomFor(write Shortage) bool {
	return s.MakingRoom() && s.takenBytes() > write.fitsAt
}

// regainRoom counts a loss once there is room for what was refused, so that the node fetches it.
func (s *room) regainRoom() {
	if s.refused && s.ledgerSound() && s.fit(format.MaxRecordBytes+retention.RecordBytes, retention.OthersStatus) == nil {
		if s.refusing {
			s.logger.Info("the store has room again")
		}
		s.refused, s.refusing = false, false
		s.losses++
	}
}

// freeingInodes reports whether the disk has none, and a chore is under way that may free some.
func (s *room) freeingInodes() bool {
	return s.blanks.short() && s.busy[sweeping]+s.busy[folding]+s.busy[merging]+s.busy[gathering] > 0
}

// outgrownBytes is the part of the ledger that is about to be forgotten, and so pushes no message out.
func (s *room) outgrownBytes() int64 {
	if !s.lowered {
		return 0
	}
	return max(s.ledgerBytes-max(s.steady.Target()-s.ownBytes, 0)/2, 0)
}

// slackBytes is the room that the files take beyond their sizes. A limit that the disk sets allows for it already,
// and a start pushes no message out.
func (s *room) slackBytes() int64 {
	if s.short || s.hurried || s.next == 0 || s.justStarted() {
		return 0
	}
	return max(s.slack-freeSlackBytes, 0)
}

func (s *room) packable(p *part) bool {
	return p.Shelf == format.Own && p.Bytes < min(2*s.block, pack.MostMemberBytes, s.packBytes()/4)
}

// packBytes is the most that one pack is given. On a disk with no inodes, the fewest files matter most.
func (s *room) packBytes() int64 {
	if s.blanks.short() {
		return max(s.steady.RewriteBytes(), 8*pack.MostMemberBytes)
	}
	return s.steady.RewriteBytes()
}

// cramped reports whether the files have taken the room that is kept for seals and merges, as SOS may while those fail.
func (s *room) cramped() bool {
	return s.maxBytes > 0 && !s.lowered && s.diskBytes() > retention.Limit(s.maxBytes).Ceiling(retention.OwnSOS)
}

func (s *room) wantedReserve() int64 {
	if s.maxBytes == 0 || s.half != 0 && s.maxBytes > s.half { // the disk is what limits it
		return min(int64(s.steady)/16, mostReserve)
	}
	return min(s.maxBytes/64, mostReserve)
}
