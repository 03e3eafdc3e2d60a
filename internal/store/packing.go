package store

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
)

// Each file takes whole blocks, and an inode. Those that can be deleted make way by their blocks. Those of the node's own
// messages stay for good, so the small ones are put into packs.

// freeSlackBytes of part-filled blocks do not count, or a tiny folder would hold next to nothing.
const freeSlackBytes = 128 << 10

// copyRounds is how long packed files stay for a copy that is under way, on a disk that is short of their inodes.
const copyRounds = 60

// packer makes the packs, and keeps up the blanks.
type packer struct {
	*worker
	packsSaid bool // by the head on the disk
	purgeFrom int  // the round
	lingerTo  int  // likewise, for the files of the latest pack
}

// unpacked lists the files that are worth packing.
func (s *packer) unpacked() (small []*part) {
	if s.smallFor == s.packBytes() {
		return s.small
	}
	for _, g := range s.segments {
		p := g.part(format.Own)
		if p == nil || p.offered || !g.sealed || p.Bytes == 0 || !s.packable(p) {
			continue
		}
		if p.offered = s.packs.Has(p.Name); !p.offered {
			small = append(small, p)
		}
	}
	s.small, s.smallFor = small, s.packBytes()
	return small
}

// leftoversInTheWay reports whether a crowded folder needs their room. For a while, only a write that lacks it counts.
func (s *packer) leftoversInTheWay() bool {
	fits := s.couldFit(format.MaxRecordBytes, retention.OthersStatus)
	keepOut := s.refused && !fits && s.couldFit(format.MaxRecordBytes-s.packed.Bytes, retention.OthersStatus)
	crowded := s.packed.Bytes > int64(s.steady)/16 || !fits
	return crowded && (s.round >= s.lingerTo || s.awaited != 0 || s.syncsFull || keepOut)
}

// beginPacking lets a leftover go only when many more files have come, which takes far longer than a copy.
func (s *packer) beginPacking() {
	if !s.idle(gathering) {
		return
	}
	small, batch := s.unpacked(), int(min(max(int64(s.steady)/24/s.block, 16), 1024))
	kept := max(batch+batch/2-len(small), 0)
	if s.blanks.short() {
		batch, kept = 2, 0
	} else if s.leftoversInTheWay() {
		kept = 0
	}
	switch packs := s.packs; {
	case s.blanks.short() && !s.blanks.refused.Load() && s.round < s.lingerTo:
	case s.packed.Stale && s.round >= s.purgeFrom:
		var failed error // which a dead sector may do for good, and which holds nothing else up
		s.aside(gathering, func() error { failed = packs.Purge(); return nil }, func(error) {
			if failed != nil {
				s.purgeFrom = s.round + briefRounds
			}
		})
	case s.closing || s.failures > 0 && !s.blanks.short():
	case s.packed.Leftovers > kept && s.packsSaid:
		s.aside(gathering, func() error { return packs.Release(kept) }, func(error) { s.freedInodes() })
	case len(small) >= batch && s.packed.Leftovers <= kept:
		s.pack(small[:min(len(small), 2*batch)])
	}
}

// replayedBytes is about what the seals of replayed segments will take, which nothing else counts.
func (s *packer) replayedBytes() (bytes int64) {
	for _, g := range s.segments {
		if g.replayed && !g.sealed {
			bytes += 2 * g.LogBytes
		}
	}
	return bytes
}

func (s *packer) pack(small []*part) {
	const tableBytes = 64 // for each member, at most
	var names []format.Name
	var bytes int64
	most := min(s.packBytes(), s.ceiling(retention.OwnSOS)-s.takenBytes())
	for _, p := range small {
		if more := bytes + p.Bytes + tableBytes; more <= most {
			names, bytes = append(names, p.Name), more
		}
	}
	var more int64                                                                                  // of other packs
	if len(names) < 2 || s.justStarted() && !s.blanks.short() && s.usedBytes()+bytes > s.target() { // a start pushes no message out
		return
	} else if s.blanks.short() {
		more = max(most-bytes-s.replayedBytes(), 0)
	}
	packs := s.packs
	bytes += min(more, s.ownBytes)
	s.head.Packed, s.carrying = true, s.carrying+bytes
	s.aside(gathering, func() error { return packs.Pack(names, more) }, func(err error) {
		s.carrying, s.restless = s.carrying-bytes, s.restless || !s.packsSaid
		s.lingerTo = s.round + copyRounds
		for _, p := range small {
			p.offered = err == nil && slices.Contains(names, p.Name)
		}
	})
}
