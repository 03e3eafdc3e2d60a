package verdict

import (
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight/test/record"
)

// passing is what the page has said of the node's own SOS since the folder was last tampered with.
type passing struct {
	passed times // since when
	// When a byte of the folder was last changed, and of its backup. That counts until the keys are next made again.
	corruptedAt, backupCorruptedAt time.Duration
}

// loseSecondCopies follows the deletion of a folder's keys. The word that an SOS has passed is in one log and in those,
// so both may be gone if a byte has been changed since that SOS was sent. The node must then earn the word again.
func (j *judge) loseSecondCopies(n *node) {
	maps.DeleteFunc(n.passed, func(id string, _ time.Duration) bool { return j.sends.of(id).began < n.corruptedAt })
	n.corruptedAt = 0
}

func (j *judge) checkPassed(e record.Event, n *node) {
	for _, call := range e.Calls {
		if since, was := n.passed[call.ID]; was && since < e.Began {
			j.hold(Passed, call.Passed, "%s was passed at %.3f s, and now is not", call.ID, since.Seconds())
		} else if call.Passed && !was {
			n.passed[call.ID] = e.At
		}
		if n.cutOffAt != 0 && j.sends.of(call.ID).began > n.cutOffAt {
			j.Counts["calls watched while cut off"]++
			j.hold(Passed, !call.Passed, "%s is passed, and the node has been cut off since before it was sent", call.ID)
		}
		if j.neighbourHad(call.ID, n, e.Began) {
			j.hold(Passed, call.Passed, "%s is not passed, long after a neighbour had it", call.ID)
		}
	}
}

// neighbourHad reports whether a neighbour has had the time to confirm a message. One with a limit may have given it up
// at once, and must not confirm it then. So it must have been seen to keep it for that long, or a node in reach with no limit must have it too.
func (j *judge) neighbourHad(id string, n *node, now time.Duration) bool {
	hadLong := func(other *node, until time.Duration) bool {
		since, held := other.held[id]
		return held && until > max(since, j.stableAt, j.sends.firstSeen[id])+knownAfter
	}
	keeps := func(other *node) bool { return other != n && j.mustKeep(id, other) && hadLong(other, now) }
	keptInReach := func(component []*node) bool {
		return slices.Contains(component, n) && slices.ContainsFunc(component, keeps)
	}
	return slices.ContainsFunc(j.heard(n), func(other *node) bool {
		return hadLong(other, now) && (hadLong(other, min(other.lastRead[id], now)) || keeps(other) || slices.ContainsFunc(j.components(), keptInReach))
	})
}
