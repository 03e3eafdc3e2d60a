package flow

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// hurryFor keeps a node from asking for haste and taking it back at every tick.
	hurryFor = time.Second
	// Fresh messages that wait for over freshQueue go first, unless the old ones are due within dueTogether of them.
	freshQueue, dueTogether = 3 * time.Second, 5 * time.Second
)

// hurry is the links whose old messages are short of time. Either end may find that, and tells the other:
// only the sender knows what waits to be pushed, and only the receiver what it has yet to fetch.
type hurry struct {
	hurried, hurriedPeers link.Set
	hasty                 link.Set // those of them that the node has room to hurry
	hurriedAt             time.Duration
	lastDue               time.Duration // the deadline of the last old message that came
}

// owedOld is about how many old messages the node has to fetch, the time left for that, and whether it is too little.
func (f *Flow) owedOld() (count int, left time.Duration, late bool) {
	if count = f.Puller.Owed(f.Now, gossip.Found, gossip.AnnouncedOld); count == 0 {
		return 0, link.Never, false
	}
	unlisted, due := f.catchUp.Unlisted()
	if f.presence.Returning() {
		due = min(due, f.presence.Absence().Due(f.Now))
	}
	if f.oldRate >= 1 && f.lastDue != 0 {
		due = min(due, f.lastDue)
	}
	count += unlisted
	return count, due - f.Now, f.Queue.Late(float64(count)*f.meanBytes, due-f.Now)
}

func (f *Flow) reviewHurry(queued sendqueue.Delays) {
	hurried := mark.Or("hurry-by-sender", f.Queue.LatePushes(), 0)
	_, left, late := f.owedOld()
	if late {
		if mark.On("hurry-by-receiver") {
			hurried |= f.catchUp.Behind()
		}
	}
	if hurried&^f.hurried != 0 || f.Now >= f.hurriedAt+hurryFor {
		f.Tree.Owe(hurried &^ f.hurried)
		f.hurried, f.hurriedAt = hurried, f.Now
	}
	f.hasty = f.hurried | f.hurriedPeers
	fresh := max(queued.Fresh, f.fetching)
	if f.Throttled() && f.inRounds {
		fresh = max(fresh, f.admission.FreshDelay())
	}
	if fresh > freshQueue &&
		min(left, queued.BacklogDue-f.Now) > wire.FreshFor-fresh+dueTogether {
		if mark.On("fresh-over-hurry") {
			f.hasty = 0 // the fresh messages that wait here are due sooner still
		}
	}
	f.Queue.Hurry(f.hasty)
}

// NoteOld takes the birth of an old message that a link has brought.
func (f *Flow) NoteOld(born time.Duration) { f.lastDue = born + wire.MaxAge }

// OldDue is the deadline of the last of those.
func (f *Flow) OldDue() time.Duration { return f.lastDue }
