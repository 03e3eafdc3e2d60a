package index

import (
	"cmp"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// Stage is how far the desk has come with a call and its duplicates.
type Stage string

// The stages.
const (
	Waiting  Stage = "waiting"  // nobody has been sent, or is going
	Assigned Stage = "assigned" // a crew has yet to answer
	Taken    Stage = "taken"    // somebody is going, or calls it resolved
	Overdue  Stage = "overdue"  // an assignment is overdue or declined, or has ended with the call that this was joined into
	Ended    Stage = "ended"
)

// Stages has them all.
var Stages = [...]Stage{Waiting, Assigned, Taken, Overdue, Ended}

// Box is the positions between two corners. West is greater than East if it spans the date line.
type Box struct{ South, West, North, East float64 }

func (b *Box) holds(r *row) bool {
	lat, lon := float64(r.lat), float64(r.lon)
	return r.is(placed) && lat >= b.South && lat <= b.North && (lon >= b.West && lon <= b.East || b.West > b.East && (lon >= b.West || lon <= b.East))
}

// TriageQuery picks a page of the desk's list. A call is picked if it or a duplicate fits the Filter and the Box.
type TriageQuery struct {
	Filter
	Stage      Stage // or any but Ended
	Box        *Box
	Skip, Most int
	// Closed has each flood's first call stand for the others, unless there is a Search. Flood lists only one's calls instead.
	Closed bool
	Flood  FloodID
	Aside  []Aside
}

// Counts take a call and its duplicates as one.
type Counts struct {
	Open     int `json:"open"`
	Life     int `json:"life"`     // of those, real and with a life in danger
	Practice int `json:"practice"` // of those, marked as practice
	People   int `json:"people"`   // in the real ones, with one for a call that does not say
	Waiting  int `json:"waiting"`
	Assigned int `json:"assigned"`
	Taken    int `json:"taken"`
	Overdue  int `json:"overdue"`
	Ended    int `json:"ended"`
}

// Case is a call, with the gravest danger and the longest wait of it and its duplicates.
type Case struct {
	ID         floodlight.ID
	Code       call.Code
	Danger     call.Danger
	Stage      Stage
	Wait       time.Duration
	WaitUnsure bool           // the call came in a catch-up, lacks its first message, or is from before the node's clock went back
	At         *call.Position // good to a metre or two
	Moved      bool           // she has left there
	Coarse     bool           // or she has hidden where exactly
	Practice   bool
	Flood      *Flood
}

// Triage is a page of the desk's list: real calls before practice, and the gravest first. Of one danger, those that a
// desk has triaged are first, and a flood's are last, but for its first. Then it goes by the longest wait.
// Ended calls go by when they ended, the latest first.
type Triage struct {
	Cases  []Case
	Total  int
	Counts Counts // whatever the query
	// Newest is the place in history of the latest plea on an open call, and NewestCall that call.
	Newest     floodlight.Cursor
	NewestCall floodlight.ID
}

func (r *row) stage(now second) Stage {
	switch {
	case !r.open():
		return Ended
	case r.due != 0 && (!pending(r.due, now) || !pending(r.lastDue, now)):
		return Overdue
	case pending(r.taken, now):
		return Taken
	case r.due != 0:
		return Assigned
	}
	return Waiting
}

// doubt is the less, the more a call's position can be relied on.
func (r *row) doubt() int {
	return slices.Index([]bool{r.is(placed) && !r.is(moved|coarse), r.is(placed) && !r.is(moved), r.is(placed), true}, true)
}

// merged is a row that stands for a call and its open duplicates.
func (v *View) merged(main row, duplicates []*row) *row {
	members := append([]*row{new(main)}, duplicates...)
	surest := members[0]
	for _, r := range duplicates {
		if !r.open() {
			continue
		}
		main.marks |= r.marks & triaged
		main.danger, main.people = min(main.danger, r.danger), max(main.people, r.people)
		if cmp.Or(cmp.Compare(v.began(r), v.began(&main)), cmp.Compare(r.made.At, main.made.At)) < 0 {
			main.made, main.sender, main.marks = r.made, r.sender, main.marks&^(late|standIn)|r.marks&(late|standIn)
		}
		if main.due == 0 || r.stage(v.now) == Overdue {
			main.due, main.lastDue = r.due, r.lastDue
		}
		if cmp.Or(r.doubt()-surest.doubt(), int(r.danger)-int(surest.danger)) < 0 {
			surest = r
		}
	}
	main.lat, main.lon, main.marks = surest.lat, surest.lon, main.marks&^(placed|moved)|surest.marks&(placed|moved)
	main.taken = takenUntil(members, v.now)
	undone := main.taken == 0 && slices.ContainsFunc(members, func(r *row) bool { return r.open() && r.due != 0 && pending(r.saidResolved, v.now) })
	if undone || main.stage(v.now) == Waiting && v.leftBehind(&main) {
		main.due, main.lastDue = v.now, v.now
	}
	return &main
}

// add counts an open call.
func (c *Counts) add(r *row, stage Stage) {
	switch stage {
	case Ended:
		return
	case Waiting:
		c.Waiting++
	case Assigned:
		c.Assigned++
	case Taken:
		c.Taken++
	case Overdue:
		c.Overdue++
	}
	if c.Open++; r.is(practice) {
		c.Practice++
	} else if c.People += max(int(r.people), 1); call.Dangers[r.danger] == call.Life {
		c.Life++
	}
}

// urgency is what the desk's list is sorted by.
type urgency struct {
	class   int
	made    date
	tag     uint64
	changed floodlight.Cursor
}

func mostUrgent(a, b urgency) int {
	return cmp.Or(a.class-b.class, cmp.Compare(a.made, b.made), cmp.Compare(a.tag, b.tag))
}

// What adds to a call's class.
const (
	untriaged   = 1
	behindFirst = 1 // of its flood
	perDanger   = 3
	setAside    = perDanger * len(call.Dangers)
	forPractice = 2 * setAside
)

func (v *View) urgencyOf(r *row) urgency {
	if !r.open() {
		return urgency{made: -date(r.ended), tag: ^uint64(r.changed), changed: r.changed}
	}
	u := urgency{perDanger * int(r.danger), v.began(r), uint64(r.made.At), r.changed}
	if !r.is(triaged) {
		u.class += untriaged
	}
	if r.is(practice) {
		u.class += forPractice
	}
	return u
}

// lineUp finds the first few of the calls that a TriageQuery picks.
type lineUp struct {
	*floods
	only   FloodID
	closed bool
	first  *best[urgency]
	total  int
}

func (l *lineUp) offer(r *row, alone bool) {
	u := l.urgencyOf(r)
	id, flooded := l.of(r)
	flooded = flooded && alone
	switch {
	case l.only != FloodID{} && (!flooded || id != l.only):
	case !flooded:
		l.take(u)
	default:
		if id.aside {
			u.class += setAside
		}
		if behind, some := l.add(id, r, u); some && !l.closed {
			l.take(behind)
		}
	}
}

func (l *lineUp) take(u urgency) {
	l.total++
	l.first.offer(u)
}

// Triage takes two passes over the open calls, and one over the others if it is to list those. It reads history only for calls that it cannot date.
func (v *View) Triage(q TriageQuery) (t Triage) {
	duplicates, hidden := v.groups()
	terms := v.parseSearch(q.Search).withAnswers()
	line := lineUp{floods: v.findFloods(q.Aside), only: q.Flood, first: newBest(q.Skip+min(q.Most, math.MaxInt-q.Skip), mostUrgent)}
	line.closed = q.Closed && len(terms) == 0 && q.Flood == FloodID{}
	listed, shelves := openShelf, []shelf{openShelf}
	if q.Stage == Ended {
		listed, shelves = restShelf, append(shelves, restShelf)
	}
	found := v.mentioning(listed, terms)
	picks := func(r *row) bool {
		_, mentions := slices.BinarySearch(found, r.changed)
		return (len(terms) == 0 || mentions || terms.names(r.id) || r.shelf() != listed && v.mentions(r, terms)) &&
			q.admits(r, v.now) && (q.Box == nil || q.Box.holds(r))
	}
	t.Counts.Ended = v.progress.Ended
	for _, others := range duplicates {
		for _, r := range others {
			if r.hasEnded() {
				t.Counts.Ended--
			}
		}
	}
	for _, s := range shelves {
		for r := range s.from(v.tx, floodlight.Start) {
			if plea := max(r.spoke.At, r.made.At) + 1; r.open() && plea > t.Newest {
				t.Newest, t.NewestCall = plea, r.id
			}
			if !r.is(shown) || r.joined() && hidden[r.changed] {
				continue
			}
			whole, others := r, duplicates[r.changed]
			if others != nil || r.joined() {
				whole = v.merged(*r, others)
			}
			stage := whole.stage(v.now)
			if t.Counts.add(whole, stage); (stage == q.Stage || q.Stage == "" && r.open()) && (picks(r) || slices.ContainsFunc(others, picks)) {
				line.offer(whole, others == nil)
			}
		}
	}
	t.Cases = line.cases(q.Skip, duplicates)
	t.Total = line.total
	return t
}

func (l *lineUp) cases(skip int, duplicates map[floodlight.Cursor][]*row) (all []Case) {
	for _, flood := range l.all {
		l.take(flood.first)
	}
	for _, u := range tail(l.first.sorted(), skip) {
		r := rowAt(l.tx, u.changed)
		c := l.caseOf(l.merged(*r, duplicates[u.changed]))
		if id, flooded := l.of(r); flooded && duplicates[u.changed] == nil {
			c.Flood = l.all[id]
		}
		all = append(all, c)
	}
	return all
}

func (v *View) caseOf(r *row) Case {
	c := Case{
		ID: r.id, Code: v.codeOf(r), Danger: call.Dangers[r.danger], Stage: r.stage(v.now), Wait: v.wait(r), WaitUnsure: r.is(late|standIn) || v.clockWentBack(r.made),
		Moved: r.is(moved), Coarse: r.is(coarse), Practice: r.is(practice),
	}
	if r.is(placed) {
		c.At = new(call.Position{Lat: float64(r.lat), Lon: float64(r.lon)}.Rounded())
	}
	return c
}
