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

var errStillNeeded = errors.New("the log would free no room, or has the only sound copy of an own message")

// lifting is the store's care for such logs.
type lifting struct {
	lifter  *vfs.Lifter
	lifts   bool  // one is being moved, or has yet to be sealed
	liftFor int64 // the bytes of the SOS that the last sync had no room for, or zero
}

// liftable returns the oldest unsealed segment whose log has others' messages and would make room, or nil.
func (s *Store) liftable() *stock {
	if s.lifts || s.liftFor == 0 || s.lostRuns > 0 || slices.ContainsFunc(s.litter, func(l litter) bool { return l.name == mixedName }) {
		return nil
	}
	for _, g := range s.segments {
		log := g.part(format.Log)
		if !g.sealed && log != nil && g.liftFrom <= s.round && g.From >= s.head.Base && g.MeantFor(format.Log) > g.MeantFor(format.Own) &&
			s.inBlocks(log.size()) >= s.roomToLift(g) {
			return g
		}
	}
	return nil
}

// roomToLift is about what a log must free, for the SOS and for its own seal.
func (s *Store) roomToLift(g *stock) int64 {
	const notesBytes = 512
	bytes := 2*s.inBlocks(s.liftFor/2) + s.inBlocks(notesBytes+sealedKeyBytes*int64(g.To-g.From)) + s.block
	for _, h := range s.orders {
		if g.Has(uint64(h.At)) {
			bytes += s.inBlocks(h.Bytes)
		}
	}
	return bytes
}

// liftLog reports whether it has begun, or must wait for a seal or a sync.
func (s *Store) liftLog() bool {
	g := s.liftable()
	if g == nil {
		return false
	}
	if g == s.open() {
		s.closeSegment()
	}
	if g == s.open() || s.busy[sealing] > 0 {
		return true
	}
	log, reader, lifter := g.part(format.Log), s.readerOf(g, false), s.lifter
	name, own := log.Name, segment.Sealing{Summary: g.Summary}
	if p := g.part(format.Own); p != nil {
		own.Files = append(own.Files, p.File)
	}
	r := s.runs[slices.IndexFunc(s.runs, func(r *run) bool { return g.Segment < r.Extra })]
	var failed error
	r.busy, s.lifts = true, true
	s.aside(sealing, func() error {
		_, whole := reader.CheckCopies(own)
		if !whole || own.Files == nil && own.Summary.MeantFor(format.Own) > 0 || survey(reader.Folder, []format.Name{name})[name] {
			failed = errStillNeeded
		} else if failed = s.found.secure(); failed == nil {
			failed = lifter.Lift(name.String(), func() error { return errors.Join(vfs.Touch(reader.Folder, mixedName), reader.Folder.Sync()) })
		}
		return nil
	}, func(error) {
		if r.busy = false; failed != nil {
			g.liftFrom = s.round + briefRounds
			s.endLift()
			return
		}
		letGo(s, &log.file) // which would keep its room
		log.lifted, g.bare, s.starved = true, true, false
		s.spendAll()
		s.retrySeals()
	})
	return true
}

// dropLifted follows a seal.
func (s *Store) dropLifted(g *stock) {
	if log := g.part(format.Log); log != nil && log.lifted {
		s.giveUp(log)
		s.endLift()
	}
}

// endLift has the sign removed, unless foreign files need it too.
func (s *Store) endLift() {
	s.lifts, s.mixed = false, true
	s.releaseStrays()
}
