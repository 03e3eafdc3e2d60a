package admission

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/reason"
	"floodlight.example/floodlight/internal/support/mark"
)

// A status that gets no credit is refused within a second. It waits longer only while that is
// likely to end well: in a mesh that has room to spare, or in a burst whose line keeps moving.

const (
	// longestWait is within the 30 s after which an unanswered status counts as refused.
	longestWait = 26 * time.Second
	// quickWait is how long a status waits for credit in a full mesh.
	quickWait = time.Second
	// A line that still grows after burstLasts is no burst. Nor is any other, until calmAfter has passed with no refusal.
	burstLasts, calmAfter = 4 * time.Second, 10 * time.Second
	// creditPoll is how often the oldest status tries again.
	creditPoll = 50 * time.Millisecond
)

// line is how the node's waiting status has fared.
type line struct {
	begunAt, movedAt time.Duration
	longest          int // bytes, within burstLasts of its beginning
	overloadedUntil  time.Duration
}

func (a *Admission) overloaded() bool { return a.Now < a.overloadedUntil }

// creditTakes is about how long the node will take to get the credit for some bytes.
func (a *Admission) creditTakes(bytes int) time.Duration {
	return seconds(float64(bytes) / a.word.Pace())
}

// patience is the longest line that a new status may join.
func (a *Admission) patience() time.Duration {
	if a.overloaded() {
		return quickWait
	}
	return longestWait
}

// decideAtOnce saves or refuses a status, or reports that it is to wait.
func (a *Admission) decideAtOnce(send part.Send) (waits bool, err error) {
	if a.waiting.Len() == 0 {
		if a.paid(send) {
			return false, a.spend(send)
		}
		a.begunAt, a.longest = a.Now, 0
	}
	takes := a.creditTakes(a.waitingBytes)
	if a.Now < a.begunAt+burstLasts {
		a.longest = max(a.longest, a.waitingBytes)
	} else if takes > quickWait && (a.waitingBytes > a.longest*5/4 && a.word.Full() || takes > longestWait) && mark.On("growing-line") {
		a.overloadedUntil = a.Now + calmAfter
	}
	switch {
	case takes <= a.patience():
		return true, nil
	case a.overloaded():
		return false, a.refuse(reason.RefuseOverRate, a.fairTurn(send))
	default:
		return false, a.refuse(reason.RefuseLineFull, takes)
	}
}

// givesUpAt is when the oldest status has waited long enough.
func (a *Admission) givesUpAt() time.Duration {
	since := a.oldest().At
	if a.overloaded() && a.creditTakes(a.waitingBytes-len(a.oldest().Raw)) > quickWait {
		return since + quickWait
	}
	stalled := quickWait + times(longestWait, mark.Or("spare-room-waits", a.word.Spare()*a.word.Spare(), 0))
	if a.overloaded() {
		return since + min(stalled, burstLasts)
	}
	return min(max(since, mark.Or("moving-line", a.movedAt, 0))+stalled, since+longestWait)
}

// Admit saves or refuses the waiting messages whose time has come, and returns when the next one's may.
func (a *Admission) Admit() time.Duration {
	for a.waiting.Len() > 0 {
		switch due := a.givesUpAt(); {
		case a.paid(a.oldest()):
			a.movedAt = a.Now
			a.decideOldest(true)
		case a.Now < due:
			return min(a.Now+creditPoll, due)
		default:
			a.decideOldest(a.Now >= a.oldest().At+longestWait && a.spare())
		}
	}
	return link.Never
}
