package verdict

import (
	"slices"
	"time"

	"floodlight.example/floodlight/test/record"
)

// unwatched is what is known of a node whose viewer is kept away. It may give up a message before anyone has seen it
// there, so its statuses must count what is due.
type unwatched struct {
	blind  bool
	counts []count
}

// count is how many messages a node had had by a time.
type count struct {
	at       time.Duration
	messages int
}

func (u *unwatched) noteCount(e record.Event) {
	if u.blind {
		u.counts = append(u.counts, count{e.At, e.State.Messages + e.State.GivenUp})
	}
}

// checkCounts is given the deadlines of the messages that no viewer has seen at the node.
func (j *judge) checkCounts(n *node, deadlines []time.Duration) {
	slices.Sort(deadlines)
	had, counts := 0, n.counts
	for before, due := range deadlines {
		for ; len(counts) > 0 && counts[0].at <= due; counts = counts[1:] {
			had = counts[0].messages
		}
		seen, _ := slices.BinarySearch(n.arrivals, due)
		want := seen + before + 1
		j.hold(Reach, had >= want, "node %d counted %d messages by %.3f s, when %d were due", n.index, had, due.Seconds(), want)
	}
}
