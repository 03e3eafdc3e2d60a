package verdict

import (
	"maps"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/test/record"
)

// disk is what a node's folder must hold.
type disk struct {
	held     times           // since when: what the node said it had saved, or showed in its history
	lastRead times           // when a reading last began that had a message which the node may give up
	arrivals []time.Duration // those times, in order
	backup   times
	damaged  int  // messages that a corrupt byte may have cost, until history is next read
	bounded  bool // it has run under a limit, so it may have given up some of held
	gaveUp   set  // those, once it has room and its history has been read; nil until then
	wipedAt  time.Duration
	changed  bool // it has been tampered with at some time
	outrun   bool // it has at some time lacked more than a catch-up is sure to fetch under its limit
	readings
}

func (d *disk) keep(id string, at time.Duration) {
	if _, held := d.held[id]; !held {
		d.held[id], d.arrivals = at, append(d.arrivals, at)
	}
}

func (d *disk) limit(limited bool) {
	if limited {
		d.bounded, d.gaveUp = true, nil
	}
}

// surelyFetched is how many bytes a catch-up must bring to a folder with so much room for others' messages.
// It is said to fetch about what the folder can keep, newest first, with half of that open to status.
func surelyFetched(room int) int { return room / 4 }

// mustKeep reports whether a node may no longer give up a message that it has had.
func (j *judge) mustKeep(id string, n *node) bool {
	return !n.bounded || j.isOwn(id, n) || n.gaveUp != nil && !n.gaveUp[id]
}

func (d *disk) reset(held times) { d.held, d.arrivals = held, slices.Sorted(maps.Values(held)) }

func (j *judge) changeDisk(op record.Op, n *node) {
	before := n.held
	switch op {
	case record.Backup:
		n.backup, n.backupCorruptedAt = maps.Clone(n.held), n.corruptedAt
		return
	case record.Restore:
		n.reset(n.backup)
		n.wipedAt, n.corruptedAt = 0, n.backupCorruptedAt
	case record.Wipe:
		n.reset(times{})
		n.wipedAt, n.corruptedAt = j.event.At, 0
	default:
		n.damaged, n.corruptedAt = n.damaged+1, j.event.At
	}
	for id := range before {
		j.orphans[id] = j.orphans[id] || !j.anyNode(func(other *node) bool { _, held := other.held[id]; return held && j.mustKeep(id, other) })
	}
	n.readings, n.passed = newReadings(), times{}
	n.mayRestart, n.mayLose = true, n.mayLose || op == record.Corrupt
	n.tampered, n.changed = true, true
	clear(n.dropped) // the application does not have these, and the node may no longer know of them
	for _, other := range j.inRange(n) {
		other.floor = min(other.floor, n.surelyHeld())
	}
}

func (j *judge) anyNode(pass func(*node) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(j.nodes)), pass)
}

func (d *disk) surelyHeld() int { return len(d.held) - d.damaged }

// heldBy counts what the node surely had at a time.
func (d *disk) heldBy(at time.Duration) int {
	count, _ := slices.BinarySearch(d.arrivals, at)
	return count - d.damaged
}

func (j *judge) isOwn(id string, n *node) bool {
	origin := j.sends.meaning[id].origin
	return origin != "" && strings.HasPrefix(n.folder.identity, origin)
}

// checkKept judges a reading of all history. A disk with a limit may give up others' messages, status
// first, and history must say so.
func (j *judge) checkKept(e record.Event, n *node, read set) {
	left, gone := 0, set{}
	for id, since := range n.held {
		switch {
		case since >= e.Began:
		case !j.mustKeep(id, n):
			if gone[id] = !read[id]; read[id] {
				n.lastRead[id] = e.Began
			}
			if _, placed := n.placed[id]; placed && !read[id] {
				left++
			}
		case !read[id] && n.damaged > 0:
			n.damaged--
			delete(n.held, id)
			n.reset(n.held)
		default:
			j.hold(Saved, read[id], "%s, held since %.3f s, is gone", id, since.Seconds())
		}
	}
	if n.damaged = 0; n.quota == 0 {
		n.gaveUp = gone
	}
	j.hold(Told, e.GivenUp == 0 || n.bounded, "history says that messages were given up, and the disk has no limit")
	j.hold(Told, left <= e.GivenUp, "%d messages have left history, which says that %d were given up", left, e.GivenUp)
	j.checkStatusFirst(n, read)
}

// checkStatusFirst looks at each SOS and status that arrived one after the other, of which only one is kept.
// History is thinned a stretch at a time, so status rightly outlasts the SOS of an older stretch.
func (j *judge) checkStatusFirst(n *node, kept set) {
	outlasted := map[string]int{}
	for _, pair := range n.pairs {
		a, b := pair[0], pair[1]
		if kept[b] {
			a, b = b, a
		}
		if kind := j.sends.of(a).kind; kept[a] && !kept[b] && kind != j.sends.of(b).kind && !j.isOwn(a, n) && n.held[b] < j.event.Began {
			outlasted[kind]++
		}
	}
	if outlasted["sos"]+outlasted["status"] >= fewest {
		j.hold(Bounded, outlasted["sos"] > outlasted["status"], "of neighbours in history it kept %v, so status does not go first", outlasted)
	}
}

// fewest is the least count from which a share means anything.
const fewest = 50

// checkSurvivors wants every message at the end on every node without a limit, unless a fault destroyed all its copies.
// It returns how many were destroyed, with those that a retry may then have made again under another time.
func (j *judge) checkSurvivors() (lost int) {
	survivors, final := set{}, map[*node]set{}
	for _, n := range j.nodes {
		final[n] = set{}
		for _, m := range n.history {
			final[n][m.ID], survivors[m.ID] = true, true
		}
		for id := range n.held {
			if j.mustKeep(id, n) {
				survivors[id] = true
			}
		}
	}
	for _, n := range j.nodes {
		for id := range survivors {
			if n.quota == 0 {
				j.hold(Reach, final[n][id] || n.gaveUp[id], "node %d never got %s", n.index, id)
			}
		}
	}
	j.Counts["messages"] = len(survivors)
	lost = len(j.sends.meaning) - len(survivors)
	j.Counts["destroyed with their only disk"] = lost
	for id := range survivors {
		if j.orphans[id] && j.sends.of(id).keyed {
			lost++
		}
	}
	return lost
}
