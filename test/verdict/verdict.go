// Package verdict checks a record against each promise. It sees only what clients saw, and the faults.
package verdict

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/test/record"
)

// Promise names something that the documents promise a client.
type Promise string

// The promises, which journal/design/upgrade-check.md gives in words.
const (
	Saved     Promise = "saved"
	Reach     Promise = "reach"
	Once      Promise = "once"
	Links     Promise = "links"
	Full      Promise = "full"
	Prompt    Promise = "prompt"
	Refused   Promise = "refused"
	Intact    Promise = "intact"
	Retry     Promise = "retry"
	Gaps      Promise = "gaps"
	Receipts  Promise = "receipts"
	Cursors   Promise = "cursors"
	Current   Promise = "current"
	Candid    Promise = "candid"
	Identity  Promise = "identity"
	Bounded   Promise = "bounded"
	Told      Promise = "told"
	Missing   Promise = "missing"
	Late      Promise = "late"
	Passed    Promise = "passed"
	Feed      Promise = "feed"
	Notices   Promise = "notices"
	Ending    Promise = "ending"
	Roles     Promise = "roles"
	Fair      Promise = "fair"
	Copies    Promise = "copies"
	Private   Promise = "private"
	Answers   Promise = "answers"
	Exercised Promise = "exercised"
)

// Promises lists them all.
var Promises = []Promise{
	Saved, Reach, Once, Links, Full, Fair, Prompt, Refused, Intact, Retry, Gaps, Receipts, Cursors, Late, Current, Missing,
	Bounded, Told, Passed, Feed, Notices, Ending, Roles, Candid, Identity, Copies, Private, Answers, Exercised,
}

// Tally is how one promise fared.
type Tally struct {
	Checked, Broken int
	Examples        []string // the first few
}

// Verdict is how every promise fared.
type Verdict struct {
	Tallies map[Promise]*Tally
	Counts  map[string]int // of faults and answers
}

// Broken lists the promises that were broken.
func (v Verdict) Broken() []Promise {
	return slices.DeleteFunc(slices.Clone(Promises), func(p Promise) bool { return v.Tallies[p].Broken == 0 })
}

// Report gives the tallies of some promises, with their first breaches.
func (v Verdict) Report(promises []Promise) string {
	var text strings.Builder
	for _, p := range promises {
		t := v.Tallies[p]
		fmt.Fprintf(&text, "  %-10s %9d checked %7d broken\n", p, t.Checked, t.Broken)
		for _, example := range t.Examples {
			fmt.Fprintf(&text, "      %s\n", example)
		}
	}
	return text.String()
}

func (v Verdict) String() string {
	var counts []string
	for _, name := range slices.Sorted(maps.Keys(v.Counts)) {
		counts = append(counts, fmt.Sprintf("%s: %d", name, v.Counts[name]))
	}
	return v.Report(Promises) + "  " + strings.Join(counts, ", ")
}

// A judge replays a record, keeping what each node must by now be holding and saying.
type judge struct {
	Verdict
	event      record.Event // being judged
	nodes      map[int]*node
	wires      map[[2]int]int // how many cuts lie on each
	stableAt   time.Duration  // the last change to who can hear whom
	levelAt    time.Duration  // when the mesh had last had its time to agree
	addrs      map[string]int // radio addresses, as the nodes gave them
	identities set
	sends      sends
	office     set // the trusted keys
	orphans    set // messages that a restore or a wipe took from the last disk that was bound to keep them
	exercise   exercise
	expected   []string // of Counts
	ended      bool
}

type node struct {
	index        int
	up, paused   bool
	running      bool          // from its start to its exit: a node that is stopping still relays
	downAt       time.Duration // when it was last signalled to end
	gently       bool          // whether that was by SIGTERM
	resumedAt    time.Duration
	earlier      bool // its program is of an earlier release
	maxLinks     int
	quota        int
	cutOffAt     time.Duration // since when all its wires are cut, or zero
	crowdedUntil time.Duration
	passing
	follower
	disk
	inbox
	claims
	folder, copied folder
}

// Judge gives the verdict on the record of one act.
func Judge(events []record.Event) Verdict {
	j := &judge{
		Verdict: Verdict{Tallies: map[Promise]*Tally{}, Counts: map[string]int{}},
		nodes:   map[int]*node{}, wires: map[[2]int]int{}, addrs: map[string]int{}, identities: set{}, office: set{}, orphans: set{},
		sends: newSends(),
	}
	for _, p := range Promises {
		j.Tallies[p] = &Tally{}
	}
	for _, e := range events {
		if j.event = e; !j.ended {
			j.step(e, j.node(e.Node))
		}
	}
	j.hold(Exercised, j.ended, "the record stops before the act's end")
	return j.Verdict
}

func (j *judge) node(index int) *node {
	if j.nodes[index] == nil {
		j.nodes[index] = &node{index: index, disk: disk{held: times{}, lastRead: times{}, readings: newReadings()}, inbox: inbox{have: set{}, dropped: set{}}, passing: passing{passed: times{}}, follower: follower{states: map[string]string{}}}
	}
	return j.nodes[index]
}

// hold counts one test of a promise, and describes the breach if it failed.
func (j *judge) hold(p Promise, kept bool, format string, args ...any) {
	t := j.Tallies[p]
	t.Checked++
	if kept {
		return
	}
	if t.Broken++; t.Broken <= 5 {
		at := fmt.Sprintf("%.3f s, %s at node %d: ", j.event.At.Seconds(), j.event.Op, j.event.Node)
		t.Examples = append(t.Examples, at+fmt.Sprintf(format, args...))
	}
}

func (j *judge) step(e record.Event, n *node) {
	switch e.Op {
	case record.Wire, record.Cut, record.Heal, record.Slow, record.Start, record.Kill, record.Pause, record.Resume:
		j.Counts[string(e.Op)]++
		j.checkReach()
		j.changeRadio(e, n)
		j.checkSize(e.FolderBytes, n)
	case record.Backup, record.Restore, record.Wipe, record.Corrupt:
		j.Counts[string(e.Op)]++
		j.changeDisk(e.Op, n)
		n.changeFolder(e.Op)
	case record.Upgrade, record.Halfway:
		j.Counts[string(e.Op)]++ // and they excuse nothing
	case record.Unkey:
		n.unkeyed = true
	case record.Reindex:
		j.loseSecondCopies(n)
	case record.Clone:
		j.clone(n, j.node(e.Peer))
	case record.Crowd:
		n.crowdedUntil = math.MaxInt64
	case record.Clear:
		n.crowdedUntil = e.At
	case record.Level:
		j.levelAt = e.At
	case record.Forget:
		j.Counts[string(e.Op)]++
		n.inbox = inbox{have: set{}, dropped: set{}, tampered: true}
	case record.Exit:
		n.running = false
		j.hold(Answers, e.Err == "", "the node %s", e.Err)
		j.hold(Private, len(e.Exposed) == 0, "other users can open %v", e.Exposed)
		j.checkSize(e.FolderBytes, n)
	case record.Trust:
		j.office[e.Origin], n.mayRestart = true, true
	case record.Tally:
		j.tally()
	case record.Expect:
		j.expected = append(j.expected, e.Count)
	case record.End:
		j.finish()
	default:
		j.exchange(e, n)
	}
}

func (j *judge) exchange(e record.Event, n *node) {
	j.checkAnswer(e, n)
	j.checkRole(e, n)
	j.sends.see(j, e.Messages)
	j.sends.see(j, e.Skipped)
	switch {
	case e.Op == record.Send:
		j.checkSend(e, n)
	case e.Op == record.Take:
		j.checkTake(e, n)
	case e.Op == record.Ending || e.Op == record.Undo:
		j.checkEnding(e)
	case e.Err != "":
	case e.Op == record.Preview:
		j.exercise.preview(e, n)
	case e.Op == record.Notices:
		j.checkNotices(e, n)
	case e.Op == record.Reopen:
		j.Counts["reopen"]++
	case e.Op == record.Stream:
		j.checkStream(e, n)
	case e.Op == record.History:
		j.checkHistory(e, n)
	case e.Op == record.Witness:
		for _, m := range e.Messages {
			n.keep(m.ID, e.At)
		}
	case e.Op == record.Feed:
		j.checkFeed(e, n)
	case e.Op == record.Board:
		j.checkPassed(e, n)
	case e.Op == record.Status:
		j.checkCurrent(*e.State, n)
		j.checkStatus(*e.State, n)
		j.checkFolder(*e.State, n)
	}
}

// checkAnswer allows only the failures that the documents give for a node in this state.
func (j *judge) checkAnswer(e record.Event, n *node) {
	var allowed bool
	switch e.Code {
	case http.StatusOK, http.StatusCreated:
		allowed = e.Err == ""
	case 0, http.StatusServiceUnavailable:
		allowed = !n.up || e.Began < n.downAt || e.GaveUp ||
			e.Code == 0 && e.Op != record.Send && e.Began < n.crowdedUntil // a send then has a new connection
	case http.StatusInsufficientStorage:
		allowed = n.quota > 0 && e.Err == "disk_full" && (e.Op == record.Send || e.Listed*listedBytes > n.quota/4)
	case http.StatusTooManyRequests:
		allowed = e.Op == record.Send && (e.Err == "mesh_full" || e.Err == "too_fast" && e.Role != "")
	case http.StatusForbidden:
		allowed = e.Role != "" && e.Err == "forbidden"
	case http.StatusConflict:
		allowed = e.Op == record.Take && e.Err == "unknown_receipt"
	case http.StatusBadRequest:
		allowed = e.Op == record.Send && e.Bytes == 0 && e.Err == "empty"
	case http.StatusRequestEntityTooLarge:
		allowed = e.Bytes > maxBodyBytes && e.Err == "too_long"
	}
	j.hold(Answers, allowed, "answered %d %q", e.Code, e.Err)
}

func (j *judge) finish() {
	j.ended = true
	j.checkReach()
	lost := j.checkSurvivors()
	j.sends.finish(j)
	j.tally()
	for _, n := range j.nodes {
		j.finishCurrent(n, lost)
		j.finishStream(n)
		j.finishInbox(n)
		j.finishCalls(n)
		j.finishCopy(n)
	}
	j.finishFair()
	for _, count := range append(j.expected, sendCount(http.StatusCreated, false)) {
		j.hold(Exercised, j.Counts[count] > 0, "there was no %s", count)
	}
}

type (
	set   = map[string]bool
	times = map[string]time.Duration
)
