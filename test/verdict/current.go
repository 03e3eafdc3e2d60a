package verdict

import (
	"slices"
	"time"

	"floodlight.example/floodlight/test/record"
)

const (
	// knownAfter is the time that a link, in a mesh without new faults, is allowed to show what lies behind it.
	knownAfter = 10 * time.Second
	// farBehind is a lack of messages that a node cannot fail to notice.
	farBehind = 1000
	// A folder with a limit under forgetsBelow forgets keys during an act, and can speak only for those that it says it remembers.
	forgetsBelow = 500_000
)

// claims is what a node may say of itself in this life.
type claims struct {
	startedAt time.Duration
	fullAt    time.Duration // when its disk first refused a send, or zero
	met       bool          // some neighbour has been within reach
	floor     int           // whichever neighbour it reconciles with has had at least this many messages
	said      record.State  // last
	saidAt    time.Duration
	current   bool
}

// owed is the most messages that a neighbour had when its link came up, or at a time if that is later.
// A neighbour with a limit must speak for those beyond it, whose messages it may have declined.
func (j *judge) owed(n *node, at time.Duration, askers ...*node) (most int) {
	for _, link := range n.said.Links {
		index, known := j.addrs[link.Peer]
		age := time.Duration(link.AgeS * float64(time.Second))
		if peer := j.node(index); known && !slices.Contains(askers, peer) && peer.up && !peer.paused && age > knownAfter {
			had := peer.heldBy(max(n.saidAt-age, at))
			if peer.quota > 0 && peer.quota < forgetsBelow {
				had = min(had, peer.said.Messages+peer.said.GivenUp)
			}
			most = max(most, had)
			if peer.quota > 0 {
				most = max(most, j.owed(peer, at, append(askers, n)...))
			}
		}
	}
	return most
}

// noteLack takes every message that a node is not known to have had for one of the longest.
func (j *judge) noteLack(n *node, had int) {
	n.outrun = n.outrun || n.quota > 0 && (len(j.sends.meaning)-had)*(maxBodyBytes+overhead) > surelyFetched(n.quota)
}

func (j *judge) checkCurrent(s record.State, n *node) {
	now, has := j.event.Began, s.Messages+s.GivenUp
	j.noteLack(n, min(has, len(n.held)))
	if n.saidAt != 0 {
		j.noteLack(n, n.said.Messages+n.said.GivenUp)
	}
	n.said, n.saidAt, n.current = s, now, !s.CatchingUp
	if n.current {
		j.hold(Current, n.met, "it claims to be current, and has met no neighbour")
	}
	if n.outrun = n.outrun || s.DiskRefusing; n.quota > 0 && (n.outrun || n.changed) {
		return // it may have declined messages, and no status counts those
	}
	if n.current {
		j.hold(Current, has >= n.floor, "it claims to be current with %d messages, and every neighbour had %d", has, n.floor)
	}
	if now < j.stableAt+knownAfter {
		return
	}
	old, recent := j.owed(n, now-spread)-has, j.owed(n, now-knownAfter)-has
	j.hold(Current, !n.current || old <= 0, "it claims to be current, and lacks %d old messages", old)
	j.hold(Current, !n.current || recent < farBehind, "it claims to be current, and is %d messages behind", recent)
	j.hold(Missing, s.Missing <= 2*len(j.sends.drafts)+farBehind, "it awaits %d messages, of %d sent", s.Missing, len(j.sends.drafts))
	if before := j.owed(n, 0) - has; before >= farBehind/2 {
		j.Counts["statuses far behind"]++
		j.hold(Missing, s.Missing >= before/4, "it awaits %d messages, and lacks %d from before its links came up", s.Missing, before)
	}
}

// finishCurrent wants a node to be current in the end. But a full node may have taken only the key of a message that was
// then lost, and nobody can tell that from one whose holder is away. A node may wait for those, and for nothing else,
// so it must stop once the rig has brought the lost folders back.
func (j *judge) finishCurrent(n *node, lost int) {
	s := n.said
	inVain := s.Unavailable > 0 && s.Unavailable <= lost && s.Missing == s.Unavailable && j.anyNode(func(other *node) bool { return other.bounded })
	if inVain {
		j.Counts["nodes that await a lost message"]++
		j.hold(Current, !slices.Contains(j.event.Stuck, n.index), "node %d awaits %d messages, even with every lost folder back", n.index, s.Unavailable)
	}
	j.hold(Current, n.current || inVain, "node %d is still catching up: %d missing, %d unavailable, %d lost", n.index, s.Missing, s.Unavailable, lost)
}
