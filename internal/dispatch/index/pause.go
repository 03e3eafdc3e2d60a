package index

import (
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/skew"
)

// pause is a step forward that was taken for one, since others had agreed with the old clock. They may have been as slow,
// as after one power cut. If one of them goes on by the old clock, no time was lost.
type pause struct {
	otherwise shift // if it was none
	witnesses map[sender]bool
	since     time.Time // no earlier than the step, by the new clock
	next      floodlight.Cursor
	left      int // of the messages to be read
}

// doubtPause reads what is new, and reports whether that has shown the last pause to be a clock that was set.
func (s *shifted) doubtPause(now time.Time) (wasSet bool) {
	p := s.pause
	by := time.Duration(p.otherwise.ByS) * time.Second
	for p.left > 0 && len(p.witnesses) > 0 {
		page, err := s.Source.History(p.next, floodlight.MaxPage)
		if err != nil || len(page.Entries) == 0 {
			return false
		}
		for _, e := range page.Entries {
			if e.Arrived.IsZero() {
				continue
			} else if e.Arrived.Before(p.since) {
				p.since = e.Arrived
			}
			switch from, lead := senderOf(e.Origin), skew.Of(e); {
			case e.Late || !p.witnesses[from]:
			case lead.Is(0):
				delete(p.witnesses, from)
			case lead.Is(-by) && e.Arrived.Sub(p.since) > skew.Slack: // or it may have waited out a pause in a socket
				p.otherwise.When, s.floor, s.pause = secondOf(now), p.otherwise.From, nil
				s.keep(append(s.lasting(), p.otherwise))
				return true
			}
		}
		p.next, p.left = page.Next, p.left-len(page.Entries)
	}
	s.pause = nil
	return false
}
