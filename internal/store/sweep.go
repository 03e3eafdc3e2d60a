package store

import (
	"cmp"
	"errors"
	"slices"

	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
)

// surveyRounds of upkeep pass between looks at files that are shared, to notice that the snapshot has gone.
const surveyRounds = 10

// sweeper frees room on the disk: it deletes litter, looks for snapshots that would keep its room, and sizes the reserve.
type sweeper struct {
	*worker
	mender *mender
	sealer *sealer

	spentNoted bool // by its file
	surveyedIn int  // the round
}

func (s *sweeper) beginSweep() {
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
		s.litter, s.spentNoted = append(left, s.litter[len(all):]...), noted
		s.mender.retryMending()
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

// beginReserve fills the reserve, once the disk has room to spare, or lends some of it.
func (s *sweeper) beginReserve() {
	had, wanted := s.reserve, s.wantedReserve()
	lends := s.failing[sealing] && s.sealer.loan > 0 && had-s.sealer.loan >= wanted/2
	if lends {
		wanted, s.sealer.loan = had-s.sealer.loan, 0
	}
	roomy := s.takenBytes()+wanted-had <= s.ceiling(retention.OwnStatus) && s.failures == 0
	if !lends && s.logs.Settled && wanted <= had+had/8 && had <= 2*wanted || had < wanted && (!roomy || s.failing[sealing]) || !s.idle(reserving) {
		return
	}
	own := s.own
	s.aside(reserving, func() error { return own.Provide(wanted) }, func(error) {
		s.resting[reserving] = s.resting[reserving] || !own.State().Settled
		if lends { // before another write takes that room
			s.retrySeals()
		}
	})
}

// beginSurvey looks for a snapshot after a deletion, and for its end.
func (s *sweeper) beginSurvey() {
	rounds := s.round - s.surveyedIn
	due := s.surveyDue || s.sharedBytes > 0 && (rounds >= surveyRounds || s.refused)
	if !s.short || !due || rounds == 0 || !s.idle(surveying) {
		return
	}
	s.surveyDue, s.surveyedIn = false, s.round
	folder, names := s.folder, s.sealedFiles()
	var shared map[format.Name]bool
	s.aside(surveying, func() error { shared = survey(folder, names); return nil }, func(error) {
		s.noteShared(shared)
		s.reviewLimit()
	})
}
