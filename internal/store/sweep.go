package store

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	quick "math/rand/v2"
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
	packer *packer

	spentNoted bool // by its file
	surveyedIn int  // the round
}

func (s *sweeper) beginSweep() {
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
			s.packer.freedInodes()
		}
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
	parked, waiting := s.refuge.State()
	if waiting { // all of it may be needed
		return
	}
	had, wanted := s.reserve, max(s.wantedReserve(), min(s.reserve, parked))
	lends := s.failing[sealing] && s.sealer.loan > 0 && had-s.sealer.loan >= wanted/2
	if lends {
		wanted, s.sealer.loan = had-s.sealer.loan, 0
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
