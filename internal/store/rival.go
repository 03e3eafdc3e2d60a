package store

import (
	"errors"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// The program that has filled the disk may go on writing. It then takes each piece of the reserve while a sync waits
// for the disk, and the room of each file that is given up. So the store moves a large piece to the open segment's files
// in one step, and keeps that for the owner.

// rivalCuts of the reserve are enough for any file of a sync. If the disk still has no room, another program has it.
const rivalCuts = 2

// leastPiece has a block for each copy of the head, and two for each file of the segment.
const leastPiece = 7 * segment.SectorBytes

// hasRival follows a write that some cuts of the reserve have not helped.
func (g *group) hasRival(cuts int) bool {
	if parked, _ := g.refuge.State(); cuts < rivalCuts || parked > 0 {
		return false
	}
	free, known := g.folder.Free()
	return known && free < segment.SectorBytes && g.reserve-g.keptReserve >= leastPiece
}

// grab moves half of the reserve, and reports whether it has cut that.
func (g *group) grab() bool {
	reserve, err := g.folder.Open(reserveName)
	if err != nil {
		return false
	}
	defer reserve.Close()
	growing, piece := []*appender{g.log}, max((g.reserve-g.keptReserve)/2, leastPiece)
	if g.ownSOS {
		growing = append(growing, g.own)
	}
	for _, a := range growing {
		if a.open(g.folder) != nil {
			return false
		}
	}
	var drafts []vfs.File
	for _, name := range []string{format.SpareHeadName, format.HeadName} {
		if g.head == nil {
			break
		} else if draft, err := g.folder.Open(name + vfs.DraftSuffix); err == nil {
			defer draft.Close()
			drafts = append(drafts, draft)
		}
	}
	if g.reserve, g.usedReserve = g.reserve-piece, true; reserve.Truncate(g.reserve) != nil {
		return false
	}
	for _, draft := range drafts {
		_ = vfs.Allocate(draft, 0, int64(len(g.head.Bytes()))) // or else its write fails
	}
	share := min(piece/8*7, piece-int64(len(drafts)+1)*segment.SectorBytes) / int64(len(growing)) // the other program gets some, however quick this is
	for _, a := range growing {
		if err := vfs.Allocate(a.file, a.bytes, share); !errors.Is(err, errors.ErrUnsupported) {
			a.ahead, g.grabbed = true, g.grabbed || err == nil
		}
	}
	return reserve.Sync() == nil
}

// cornered reports whether the open segment's files have room for the owner, on a disk that still has no other.
// Meanwhile the store takes nothing else, and gives nothing up.
func (s *room) cornered() bool {
	return s.seconds < s.corneredTo && s.said.bytes < s.wantedReserve()
}
