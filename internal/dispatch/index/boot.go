package index

import (
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/skew"
)

// A node that is stopped sees no step of its clock. But the time at which the machine seems to have booted moves with each.

const bootFile = "boot.json"

// bootNote is the state of the clock, for a later run within the same boot.
type bootNote struct {
	ID     string
	BeganS int64             // by the clock
	Floor  floodlight.Cursor // a bookmark; see shifted.floor
	StepS  int64             // the last step
	// Last is the latest shift that was kept. If that is another, some run has seen a step and left no note.
	Last shift
}

func lastOf(shifts []shift) (last shift) {
	if len(shifts) > 0 {
		last = shifts[len(shifts)-1]
	}
	return last
}

// recallBoot finds a step since the last note was written.
func (s *shifted) recallBoot(id string, booted time.Time) {
	if s.dir == "" || id == "" {
		return
	}
	began := s.floor
	s.boot = bootNote{ID: id, BeganS: booted.Unix(), Floor: s.Bookmark(began)}
	for _, step := range s.steps() { // which are yet to be judged
		s.boot.BeganS -= inSeconds(step.By)
	}
	was := readNote[bootNote](s.dir, bootFile)
	if s.noted = was; was.ID != id || was.Last != lastOf(*s.saved) || was.Floor.Place() > began || s.Bookmark(was.Floor.Place()) != was.Floor {
		return
	}
	if by := time.Duration(s.boot.BeganS-was.BeganS) * time.Second; by.Abs() >= skew.Slack {
		s.stopped = []floodlight.ClockStep{{At: began, By: by}}
		s.floor, s.lastBy = was.Floor.Place(), time.Duration(was.StepS)*time.Second
	}
	s.boot = was
}

// NoteClock lets the next run tell whether the clock has been set meanwhile, unless the machine has booted again.
// It writes only the first time in each boot.
func (x *Index) NoteClock() error {
	if err := x.clock.follow(x.options.Now); err != nil {
		return err
	}
	return x.clock.save(true)
}
