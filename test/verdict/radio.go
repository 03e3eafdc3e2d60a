package verdict

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight/test/record"
)

// The two times in the promise of reach.
const (
	settling = 30 * time.Second
	spread   = 30 * time.Second
)

func (j *judge) changeRadio(e record.Event, n *node) {
	j.stableAt = e.At
	pair := [2]int{e.Node, e.Peer}
	switch e.Op {
	case record.Wire:
		j.wires[pair] = 0
	case record.Cut:
		j.wires[pair]++
	case record.Heal:
		j.wires[pair]--
	case record.Slow:
	case record.Start:
		n.up, n.running, n.maxLinks, n.quota = true, true, e.MaxLinks, e.Quota
		n.earlier = e.Earlier
		n.limit(n.quota > 0)
		j.noteLack(n, len(n.held))
		n.claims = claims{startedAt: e.At, floor: math.MaxInt}
		for _, other := range j.inRange(n) {
			n.floor = min(n.floor, other.surelyHeld())
		}
	case record.Kill:
		n.up, n.downAt, n.gently = false, e.At, e.Gently
	case record.Pause:
		n.paused = true
	default:
		n.paused, n.resumedAt = false, e.At
	}
	for _, other := range j.nodes {
		other.met = other.met || len(j.wired(other, func(peer *node, cuts int) bool { return cuts == 0 && peer.running && !peer.paused })) > 0
		if len(j.wired(other, func(_ *node, cuts int) bool { return cuts == 0 })) > 0 {
			other.cutOffAt = 0
		} else {
			other.cutOffAt = cmp.Or(other.cutOffAt, e.At)
		}
	}
}

// wired lists the far ends of a node's wires that pass a test.
func (j *judge) wired(n *node, pass func(other *node, cuts int) bool) (found []*node) {
	for pair, cuts := range j.wires {
		if side := slices.Index(pair[:], n.index); side >= 0 && pass(j.node(pair[1-side]), cuts) {
			found = append(found, j.node(pair[1-side]))
		}
	}
	return found
}

func (j *judge) inRange(n *node) []*node { return j.wired(n, func(*node, int) bool { return true }) }

func (j *judge) heard(n *node) []*node {
	return j.wired(n, func(other *node, cuts int) bool { return cuts == 0 && other.up && !other.paused })
}

// checkReach judges the stable stretch that is now ending. A message is due wherever one of its
// holders can be reached, which covers its origin and also a node that is catching up. One from before the
// mesh had formed is due only if some node is bound to keep it, and at a node with a limit only if it is among the newest.
func (j *judge) checkReach() {
	if j.event.At < j.stableAt+settling+spread {
		return
	}
	formedAt := j.stableAt + settling
	if j.levelAt > j.stableAt {
		formedAt = min(formedAt, j.levelAt)
	}
	live := func(id string) bool { return j.sends.firstSeen[id] >= formedAt }
	for _, component := range j.components() {
		first := times{}
		for _, n := range component {
			for id, since := range n.held {
				if earlier, known := first[id]; (!known || since < earlier) && (live(id) || j.mustKeep(id, n)) {
					first[id] = since
				}
			}
		}
		j.checkDeadlines(component, first, live)
	}
}

// checkDeadlines is given the messages that are due in a component, and since when it has had each.
func (j *judge) checkDeadlines(component []*node, first times, live func(string) bool) {
	fetchesFrom := map[*node]time.Duration{}
	for _, n := range component {
		fetchesFrom[n] = j.fetchesFrom(n)
	}
	for id, since := range first {
		due := max(since, j.stableAt+settling) + spread
		if due > j.event.At {
			continue
		}
		j.Counts["messages with a deadline"]++
		for _, n := range component {
			if !live(id) && j.sends.firstSeen[id] < fetchesFrom[n] {
				continue
			}
			got, held := n.held[id]
			j.hold(Reach, held && got <= due, "node %d did not have %s by %.3f s", n.index, id, due.Seconds())
			if n.quota > 0 && since < n.startedAt && got > n.startedAt {
				j.Counts["messages fetched under a limit"]++
			}
		}
	}
}

// fetchesFrom gives the time since which all that was sent, up to the first deadline, surely fits a node's catch-up.
func (j *judge) fetchesFrom(n *node) time.Duration {
	if n.quota == 0 {
		return 0
	}
	sent, room := j.sends.firstSeen, surelyFetched(n.quota-j.ownBytes(n))
	for _, id := range slices.SortedFunc(maps.Keys(sent), func(a, b string) int { return cmp.Compare(sent[b], sent[a]) }) {
		if sent[id] > j.stableAt+settling+spread {
			continue
		}
		if room -= j.sends.of(id).bytes + overhead; room < 0 {
			return sent[id] + datedWithin
		}
	}
	return 0
}

func (j *judge) components() (all [][]*node) {
	placed := map[*node]bool{}
	for _, first := range j.nodes {
		var component []*node
		for next := []*node{first}; len(next) > 0; next = next[1:] {
			if n := next[0]; !placed[n] && n.up && !n.paused {
				placed[n] = true
				component = append(component, n)
				next = append(next, j.heard(n)...)
			}
		}
		all = append(all, component)
	}
	return all
}

func (j *judge) checkStatus(s record.State, n *node) {
	j.addrs[s.Addr] = n.index
	if s.OtherVersion != 0 && n.earlier {
		j.Counts["other versions named by the earlier release"]++
	} else if s.OtherVersion != 0 {
		j.Counts["other versions named by this release"]++
	}
	j.hold(Links, len(s.Links) <= n.maxLinks, "%d links, with a cap of %d", len(s.Links), n.maxLinks)
	j.hold(Links, s.Alone == (len(s.Links) == 0), "alone is %v with %d links", s.Alone, len(s.Links))
	for i, link := range s.Links {
		j.hold(Links, slices.IndexFunc(s.Links, func(l record.Link) bool { return l.Peer == link.Peer }) == i && link.Peer != s.Addr, "a second link to %s", link.Peer)
		if j.event.Began > j.stableAt+settling {
			peer, known := j.addrs[link.Peer]
			j.hold(Links, known && slices.Contains(j.heard(n), j.node(peer)), "a link to %s, which cannot be heard", link.Peer)
		}
	}
}
