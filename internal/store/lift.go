package store

import (
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// A log may go only once its segment is sealed, and that takes room. When the owner's SOS has no other, the log is
// moved into memory and sealed from there. Meanwhile mixedName tells a start that hand-overs may have been lost with it.

// lifter moves such logs.
type lifter struct {
	*worker
	adopter *adopter

	memory  *vfs.Lifter
	liftFor int64 // the bytes of the SOS that the last sync had no room for, or zero
}

// liftable returns the oldest unsealed segments whose logs, between them, have others' messages and would make room, or nil.
// They adjoin, so that one file of keys can stand for logs which are each too small to pay for their own.
func (s *lifter) liftable() (stocks []*stock) {
	if s.liftFor == 0 || s.lostRuns > 0 || slices.ContainsFunc(s.litter, func(l litter) bool { return l.name == mixedName }) {
		return nil
	}
	for _, g := range s.segments {
		if len(stocks) > 0 && stocks[len(stocks)-1].Segment+1 != g.Segment {
			stocks = nil
		}
		if g.sealed || g.part(format.Log) == nil || g.isLifted() || g.liftFrom > s.round || g.From < s.head.Base {
			continue
		}
		stocks = append(stocks, g)
		for first := range slices.Backward(stocks) {
			if slices.ContainsFunc(stocks[first:], (*stock).hasOthers) && s.worthLifting(stocks[first:]) {
				return stocks[first:]
			}
		}
	}
	return nil
}

func (g *stock) hasOthers() bool { return g.MeantFor(format.Log) > g.MeantFor(format.Own) }

// worthLifting reports whether some logs would free about enough for the SOS and for their own seal.
func (s *lifter) worthLifting(stocks []*stock) bool {
	const notesBytes, summaryBytes = 384, 128
	left, keys := -2*s.inBlocks(s.liftFor/2)-s.block, int64(notesBytes)
	for _, g := range stocks {
		left, keys = left+s.inBlocks(g.part(format.Log).size()), keys+summaryBytes+sealedKeyBytes*int64(g.To-g.From)
		for _, h := range s.orders {
			if g.Has(uint64(h.At)) && g.order(uint64(h.At)) == nil {
				left -= s.inBlocks(h.Bytes)
			}
		}
	}
	return left >= s.inBlocks(keys)
}

// liftLogs reports whether it has begun, or must wait for a seal or a sync.
func (s *lifter) liftLogs() bool {
	stocks := s.liftable()
	if stocks == nil {
		return false
	}
	if slices.Contains(stocks, s.open()) {
		s.closeSegment()
	}
	if slices.Contains(stocks, s.open()) || s.busy[sealing] > 0 {
		return true
	}
	if s.borrowFor(stocks) {
		return true
	}
	var checks []func() bool
	var logs []*part
	var runs []*run
	for _, g := range stocks {
		r := s.runs[slices.IndexFunc(s.runs, func(r *run) bool { return g.Segment < r.Extra })]
		checks, logs, runs, r.busy = append(checks, s.needsLog(g)), append(logs, g.part(format.Log)), append(runs, r), true
	}
	folder, lifter, moved, failed := s.folder, s.memory, 0, -1
	s.lifts = true
	s.noteCost()
	notePinch := s.pinchNoter()
	sign := func() error {
		defer notePinch()
		return errors.Join(vfs.Touch(folder, mixedName), folder.Sync())
	}
	s.aside(sealing, func() error {
		failed = slices.IndexFunc(checks, func(needed func() bool) bool { return needed() })
		for failed < 0 && moved < len(logs) {
			if s.found.secure() != nil || lifter.Lift(logs[moved].String(), sign) != nil {
				failed = moved
			} else {
				moved++
			}
		}
		return nil
	}, func(error) {
		for _, r := range runs {
			r.busy = false
		}
		if failed >= 0 {
			stocks[failed].liftFrom = s.round + briefRounds
		}
		if moved == 0 {
			s.endLift()
			return
		}
		for i, log := range logs[:moved] {
			letGo(&s.disk, &log.file) // which would keep its room
			log.lifted, stocks[i].bare = true, true
		}
		s.starved = false
		s.spendAll()
		s.retrySeals()
	})
	return true
}

// borrowFor seals a log with room that the reserve keeps for marks, so that it can go without being lifted. It tries
// that once, and reports whether there is anything to wait for.
func (s *lifter) borrowFor(stocks []*stock) bool {
	const smallFiles = 5 // the head twice, the senders, the notes, and part of a block
	g := stocks[0]
	bytes := s.inBlocks(sealedKeyBytes*int64(g.To-g.From)) + 2*s.inBlocks(s.liftFor/2) + smallFiles*segment.SectorBytes
	parked, _ := s.refuge.State()
	left, folder := s.reserve-bytes, s.folder
	switch {
	case g.borrowed && s.busy[reserving] > 0:
		return true
	case g.borrowed || len(stocks) > 1 || left < s.wantedReserve()/8 || parked > 0 || s.sharedBytes > 0:
		return false
	case s.group != nil || s.busy[reserving] > 0: // either may cut it too
		return true
	}
	g.borrowed = true
	s.aside(reserving, func() error { return vfs.Cut(folder, reserveName, left) }, func(err error) {
		if err == nil {
			s.reserve, s.starved, g.bare = left, false, true
			s.retrySeals()
		}
	})
	return true
}

// needsLog returns the work that tells whether a segment's log would free no room, or has the only sound copy of an own message.
func (s *lifter) needsLog(g *stock) func() bool {
	name, reader, own := g.part(format.Log).Name, s.readerOf(g, false), segment.Sealing{Summary: g.Summary}
	if p := g.part(format.Own); p != nil {
		own.Files = append(own.Files, p.File)
	}
	return func() bool {
		_, whole := reader.CheckCopies(own)
		return !whole || own.Files == nil && own.Summary.MeantFor(format.Own) > 0 || survey(reader.Folder, []format.Name{name})[name]
	}
}

// sealedWith returns the runs that get one file with the run at some index: itself, and those that were lifted with it.
func (s *lifter) sealedWith(at int) []*run {
	end := at
	for end < len(s.runs) && slices.ContainsFunc(s.between(s.runs[end].Segment, s.runs[end].Extra), (*stock).isLifted) {
		end++
	}
	return s.runs[at:max(end, at+1)]
}

func (g *stock) isLifted() bool {
	log := g.part(format.Log)
	return log != nil && log.lifted
}

// dropLifted follows the seal of some segments.
func (s *lifter) dropLifted(stocks []*stock) {
	if slices.ContainsFunc(stocks, (*stock).isLifted) {
		for _, g := range stocks {
			s.giveUp(g.part(format.Log))
		}
		s.endLift()
	}
}

// endLift has the sign removed, unless other logs or foreign files need it too.
func (s *lifter) endLift() {
	if slices.ContainsFunc(s.segments, (*stock).isLifted) {
		return
	}
	s.lifts, s.adopter.mixed = false, true
	s.adopter.releaseStrays()
}
