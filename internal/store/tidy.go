package store

import (
	"cmp"
	"errors"
	"fmt"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/retention"
)

// tidier begins the chores that are due, and has room made for the writes that wait.
type tidier struct {
	*worker
	replayer *replayer
	mender   *mender
	adopter  *adopter
	finder   *finder
	regainer *regainer
	sealer   *sealer
	shedder  *shedder
	sweeper  *sweeper
	merger   *merger

	markOwed bool // to a list that has been written
}

func (s *tidier) reviewPace() {
	s.paced.Store(s.shortOfCPU && !s.refused && s.busy[sealing] < mostAtOnce && s.hasAmpleRoom())
}

// begin starts the chores that are due.
func (s *tidier) begin() {
	if !s.mayBegin && len(s.strays)+len(s.litter) == 0 {
		return
	}
	s.mayBegin = false
	s.sweeper.beginSweep()
	s.replayer.beginReplay()
	if !s.headDue {
		s.sealer.beginSeals()
		s.merger.beginFold()
		s.regainer.beginRegaining()
	}
	if s.closing {
		return
	}
	s.mender.beginAudits()
	s.sweeper.beginSurvey()
	s.finder.beginRelisting()
	s.merger.beginFilter()
	if !s.headDue {
		s.merger.beginMerge()
		s.adopter.beginAdoption()
		s.sweeper.beginReserve()
	}
}

// Tidy ends the chores whose work is done, and begins the next. Losses may change.
func (s *tidier) Tidy() {
	for {
		s.closeIfDue()
		s.shedder.shed()
		if s.begin(); len(s.done) == 0 {
			break
		}
		(<-s.done)()
		s.regainRoom()
	}
	if !s.roomComing() {
		s.awaited = 0
	}
	s.reviewPace()
}

// settle is Tidy until no chore is left.
func (s *tidier) settle() {
	for s.Tidy(); s.busy != [lanes]int{}; s.Tidy() {
		(<-s.done)()
	}
}

// admit is fit for a write whose refusal must be made good later.
func (s *tidier) admit(bytes int64, class retention.Class) error {
	err, owed := s.fit(bytes, class), class == retention.Marks && s.markOwed
	if s.markOwed = false; err == nil || owed {
		return nil
	}
	if shortage, short := errors.AsType[Shortage](err); short {
		if class == retention.OwnSOS && s.couldFit(bytes, class) {
			s.stopSparing()
		}
		switch waits := class >= retention.OwnStatus && s.couldFit(bytes, class) && s.await(shortage.fitsAt); {
		case waits:
			return err
		case class == retention.Marks: // whose log goes as soon as it is closed
			return nil
		case class == retention.OwnSOS && s.couldFit(bytes, class) && (s.failing != [lanes]bool{} || s.headDue): // only that is in the way
			return nil
		case class == retention.OwnSOS && s.takenBytes()-s.claimed <= shortage.fitsAt: // whose holder is slow to give it back
			return nil
		case class == retention.OwnSOS && s.claimed > 0 && s.couldFit(bytes-s.claimed, class) && s.await(shortage.fitsAt+s.claimed):
			return Shortage{shortage.fitsAt + s.claimed}
		}
		err = fmt.Errorf("%w: the limit is %d bytes", inbox.ErrDiskFull, s.limit)
	}
	// In a burst, others' messages may have to wait for a sync or a deletion. The node keeps them meanwhile.
	s.refused = true
	passing := class < retention.OwnStatus && s.couldFit(bytes, class) && !s.syncsFull && s.failing == [lanes]bool{}
	if !passing && !s.refusing && (class != retention.OwnStatus || s.steady.OwnStatusFits(s.ownBytes)) {
		s.logger.Warn("the store is refusing messages", "cause", err)
		s.refusing = true
	}
	return err
}

// await has the folder shrunk to a size, and reports whether there is anything to wait for.
func (s *tidier) await(bytes int64) bool {
	if s.takenBytes() <= bytes {
		return false
	}
	s.awaited = max(min(bytes, cmp.Or(s.awaited, bytes)), 1)
	s.shedder.shed()
	if s.begin(); !s.roomComing() {
		s.awaited = 0
	}
	return s.awaited > 0
}

// roomComing reports whether anything that is under way may yet free some of the room that is awaited.
func (s *tidier) roomComing() bool {
	return s.busy[sweeping]+s.busy[sealing] > 0 || s.sealer.shedWaits ||
		s.takenBytes() > s.awaited && (s.group != nil || len(s.pending) > 0)
}
