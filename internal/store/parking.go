package store

import (
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/refuge"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Some file systems need more room for a new file, or for a longer one, than can be won from a program that goes on
// filling the disk. The owner's writes are then parked inside the reserve, and reach their files once those have room.

// parker looks after the reserve while it has such writes.
type parker struct {
	*worker
	adopter *adopter

	drainedIn  int   // the last round in which a file lacked what the reserve has for it
	renewFrom  int   // the second
	renewedFor int64 // the head's digest
}

// parking is a group's part in that.
type parking struct {
	refuge *refuge.Folder
	begins bool // it may be the first to wait there: an SOS, or a mark that would waste a large reserve
	clears bool // the reserve, whose patches have been in their files for long enough

	undrained             bool  // the last try wrote nothing, since its files lack their patches
	looked                bool  // at the disk, before the first cut of the reserve
	reach                 int64 // the reserve and the free room, then
	parked, parkedInDoubt bool
	parkFailed            bool
	reserveGone           bool
}

func (s *parker) reviewRefuge() {
	s.adopter.adoptStranded()
	_, waiting := s.refuge.State()
	if s.crowdedOut = s.crowdedOut && waiting; waiting {
		s.drainedIn = s.round
	}
	if waiting && s.round%fullRounds == 0 {
		s.refuge.Doubt()
	}
	if head := s.found.headDigest.Load(); waiting || head != s.renewedFor { // on btrfs no new spare can be written over
		s.renewFrom, s.renewedFor = 0, head
	}
	s.restless = s.restless || waiting || s.mayClearRefuge()
	s.beginRenewal()
}

func (s *parker) mayClearRefuge() bool {
	bytes, _ := s.refuge.State()
	return bytes > 0 && len(s.adopter.stranded) == 0 && s.round > s.drainedIn+copyRounds && s.found.synced.Load()
}

func (g *group) clearRefuge() {
	if g.clears {
		g.reserveGone, _ = g.refuge.Clear() // the next round tries again
	}
}

func (s *parker) endParking(g *group) {
	if g.reserveGone {
		s.reserve, s.mayBegin = 0, true
	}
	if g.parked {
		s.drainedIn = s.round
	}
	if g.parked && !s.crowdedOut {
		s.logger.Warn("another program takes all room on the disk, so this node's own SOS are saved in its reserve")
		s.crowdedOut = true
	}
}

// beginRenewal makes the reserve again, while there is room, if no write could reuse its blocks: a snapshot has
// them too, or an earlier release has made it on btrfs.
func (s *parker) beginRenewal() {
	const ampleBytes = 16 << 20
	if s.seconds < s.renewFrom || s.said.bytes < ampleBytes || s.reserve == 0 || s.failures > 0 || !s.idle(reserving) {
		return
	}
	s.renewFrom = s.seconds + crowdedRounds
	folder, bytes := s.refuge, s.reserve
	var cloned bool
	s.aside(reserving, func() error {
		cloned, _ = vfs.Cloned(folder.Folder, reserveName)
		_ = folder.Renew(func(file vfs.File) error { return fill(file, bytes) }) // or else it is tried again later
		return nil
	}, func(error) {
		s.closeDue = s.closeDue || cloned // so are the open files, and on a full XFS a write to them could not be undone
	})
}

// mustPark follows a write that had no room. It reports whether what has been cut from the reserve is gone, or
// earlier writes are waiting there.
func (g *group) mustPark() bool {
	free, known := g.folder.Free()
	if !g.looked {
		g.looked, g.reach = true, g.reserve+free
	}
	needs := int64(leastPiece)
	for _, r := range g.records {
		needs += roomFor(r)
	}
	_, waiting := g.refuge.State()
	gone := g.reach - g.reserve - free
	return !g.parkFailed && (waiting || g.begins && known && (gone > needs || gone >= rivalCuts*segment.SectorBytes && free < segment.SectorBytes))
}

// park is write by way of the reserve, and reports whether that has worked.
func (g *group) park() bool {
	if g.log.stale || g.own.stale || g.secure() != nil { // what a failed write has left could pass for what follows
		return false
	}
	var patches format.Patches
	for _, name := range []string{format.SpareHeadName, format.HeadName} {
		if g.head != nil {
			patches = append(patches, format.Patch{Kind: format.Replaces, Name: name, At: g.headDigest.Load(), Data: g.head.Bytes()})
		}
	}
	log, own := g.log.patch(slices.Concat(g.records, g.seals())), g.own.patch(g.records)
	if patches = append(patches, log); len(own.Data) > 0 {
		patches = append(patches, own)
	}
	leave := g.reserve / 64 // for word of files that go
	if g.ownSOS {
		leave = g.reserve / 8 // and for hand-overs
	}
	if err := g.refuge.Save(patches, leave); err != nil {
		g.parkFailed, g.parkedInDoubt = true, errors.Is(err, refuge.ErrNotUndone)
		return false
	}
	if g.head != nil {
		g.headDigest.Store(format.Digest(g.head.Bytes()))
	}
	g.log.parked(log)
	g.own.parked(own)
	g.head, g.parked = nil, true
	return true
}

// patch has those of some records that belong in the file.
func (a *appender) patch(records []format.Record) format.Patch {
	p := format.Patch{Name: a.name.String(), At: a.bytes - int64(len(a.loose)), Data: slices.Clone(a.loose)}
	for _, r := range records {
		if a.takes(r) {
			p.Data = a.name.Append(p.Data, p.At+int64(len(p.Data)), r)
		}
	}
	return p
}

func (a *appender) parked(p format.Patch) {
	a.written, a.nextLoose = p.At+int64(len(p.Data))-a.bytes, a.nextLoose[:0]
}
