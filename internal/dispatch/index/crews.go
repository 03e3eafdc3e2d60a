package index

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// jobs has the states in which a crew's list shows a call, the most pressing first, between two that it does not show.
var jobs = [...]call.Job{"", call.JobWaiting, call.JobRecalled, call.JobOverdue, call.JobAccepted, call.JobDone, call.JobDeclined, call.JobEnded}

// dealing is what a crew has to do with a call.
type dealing struct {
	spoke    dated // zero if it has said nothing
	job      call.Job
	due      second
	assigned bool // or its job lapses
}

func (d dealing) encode() []byte {
	job := byte(slices.Index(jobs[:], d.job)) << 1
	if d.assigned {
		job |= 1
	}
	return append(le.AppendUint32(d.spoke.encode(), uint32(d.due)), job)
}

func decodeDealing(b []byte) dealing {
	job := b[datedBytes+4]
	return dealing{decodeDated(b), jobs[job>>1], second(le.Uint32(b[datedBytes:])), job&1 != 0}
}

func dealingsOf(c *call.Call, clock *clock) (links []link) {
	if len(c.Replies)+len(c.Assignments) == 0 {
		return nil
	}
	all := map[call.Crew]dealing{}
	for i := range c.Replies {
		r := &c.Replies[i]
		if r.ByCaller || r.Act == call.Close {
			continue
		}
		crew := call.CrewOf(r.Message.Origin, r.Device)
		d, met := all[crew]
		if spoke := newDated(r.Entry()); !met || clock.latestFirst(spoke, d.spoke) < 0 {
			d.spoke = spoke
		}
		if r.Act == call.OnMyWay && (r.Lapsed || !r.Lapses.IsZero() || r.Recalled && r.Unconfirmed) {
			if d.job, d.due = call.JobAccepted, secondOf(call.LapseOf(r.Entry())); r.Recalled {
				d.job = call.JobRecalled
			}
		}
		if r.Act == call.OnMyWay && !r.Outdated && c.State != call.StateOpen {
			d.job, d.due = call.JobEnded, secondOf(call.LapseOf(r.Entry()))
		}
		all[crew] = d
	}
	for i := range c.Assignments {
		if a := &c.Assignments[i]; a.Answer != call.JobEnded {
			all[a.Crew] = dealing{all[a.Crew].spoke, a.Answer, secondOf(a.Due), true}
			links = append(links, link{jobTable, uint64(a.Crew), append(newDated(a.Entry()).encode(), a.CrewName...)})
		} else if !a.WouldWait.IsZero() {
			all[a.Crew] = dealing{all[a.Crew].spoke, a.Answer, max(all[a.Crew].due, secondOf(a.WouldWait)), true}
		}
	}
	for crew, d := range all {
		links = append(links, link{crewTable, uint64(crew), d.encode()})
	}
	slices.SortStableFunc(links, func(a, b link) int { return cmp.Compare(a.from, b.from) })
	return links
}

// dealingsWithout is for a call that the node has given up. Others may still count on its own crews, so that is Dormant for them.
func dealingsWithout(posts []call.Post) (links []link) {
	last := map[call.Crew]*call.Post{}
	for i := range posts {
		p := &posts[i]
		if crew := p.Speaker(); p.Own && (p.Act.Claims() || p.Act == call.Withdraw) && (last[crew] == nil || p.Order() > last[crew].Order()) {
			last[crew] = p
		}
	}
	for _, crew := range slices.Sorted(maps.Keys(last)) {
		if p := last[crew]; p.Act == call.OnMyWay {
			d := dealing{spoke: newDated(p.Entry()), job: call.JobEnded, due: secondOf(call.LapseOf(p.Entry()))}
			links = append(links, link{crewTable, uint64(crew), d.encode()})
		}
	}
	return links
}

// Job is an open call that a crew was given, or is going to.
type Job struct {
	Call   floodlight.ID
	Code   call.Code
	State  call.Job
	Answer call.Job // which no clock changes
}

// Crew is a helper's phone that has signed on.
type Crew struct {
	call.Post // its latest word on that
	call.Standing
	ID       call.Crew
	SignedOn time.Time // when that was, by this node's clock
	Heard    time.Time // and its latest word of any kind
	Jobs     []Job     // the most pressing first
	MoreJobs int
	Struck   bool
	Overdue  bool // some job is
	// Dormant are the ended calls that would count on it if they opened again, and those that the node has given up.
	Dormant []floodlight.ID
}

// Crews returns those that have a job, or have signed on and not been struck off. Past MostOnRoll it leaves
// out first those that are off duty, and then the free ones that have been quiet for longest.
func (v *View) Crews(mostJobs int) []Crew {
	ids := slices.AppendSeq(slices.Collect(v.speakers(signOnTable)), v.speakers(jobTable))
	slices.Sort(ids)
	first := newBest(MostOnRoll, func(a, b *Crew) int {
		return cmp.Or(a.rank()-b.rank(), b.Heard.Compare(a.Heard), cmp.Compare(a.ID, b.ID))
	})
	for _, id := range slices.Compact(ids) {
		if c, held := v.Crew(call.Crew(id), mostJobs); len(c.Jobs)+c.MoreJobs > 0 || held && !c.Struck {
			first.offer(&c)
		}
	}
	var all []Crew
	for _, c := range first.sorted() {
		all = append(all, *c)
	}
	return all
}

func (c *Crew) rank() int {
	switch {
	case len(c.Jobs)+c.MoreJobs > 0:
		return 0
	case !c.Off:
		return 1
	}
	return 2
}

// Crew reports false if the node does not know that it has signed on. Its jobs are given even so, with the name that they have.
func (v *View) Crew(id call.Crew, mostJobs int) (c Crew, held bool) {
	c.ID = id
	for _, value := range v.tx.Under(signOnTable, uint64(id)) {
		d := decodeDated(value)
		if c.Post, held = v.post(d.At); held {
			c.SignedOn, c.Heard, c.Struck = v.heard(d), v.heard(d), v.Struck(&c.Post)
			c.Standing = v.Reader().Roster.Of(c.Message.Origin, call.IsGuest(c.Device))
			break
		}
	}
	if !held {
		for _, value := range v.tx.Under(jobTable, uint64(id)) {
			// It had signed on by then.
			if name, given := string(value[datedBytes:]), v.heard(decodeDated(value)); cmp.Or(given.Compare(c.Heard), cmp.Compare(name, c.Name)) > 0 {
				c.Name, c.Heard = name, given
			}
		}
	}
	first := newBest(mostJobs, mostUrgent)
	for key, value := range v.tx.Under(crewTable, uint64(id)) {
		d := decodeDealing(value)
		if heard := v.heard(d.spoke); heard.After(c.Heard) {
			c.Heard = heard
		}
		if d.job == call.JobEnded {
			if pending(d.due, v.now) && len(c.Dormant) < mostJobs {
				c.Dormant = append(c.Dormant, rowAt(v.tx, floodlight.Cursor(key.B)).id)
			}
			continue
		}
		state := d.job.At(d.due.time(), v.now.time())
		if state == call.JobDone {
			state = v.jobOn(rowAt(v.tx, floodlight.Cursor(key.B)), state)
		}
		if d.job != "" && (d.assigned || state != call.JobOverdue) {
			c.MoreJobs, c.Overdue = c.MoreJobs+1, c.Overdue || state == call.JobOverdue
			first.offer(urgency{class: slices.Index(jobs[:], state), tag: ^key.B, changed: floodlight.Cursor(key.B)})
		}
	}
	for _, u := range first.sorted() {
		r := rowAt(v.tx, u.changed)
		d := decodeDealing(v.tx.Need(crewTable, tables.Key{A: uint64(id), B: uint64(u.changed)}))
		c.Jobs, c.MoreJobs = append(c.Jobs, Job{r.id, v.codeOf(r), jobs[u.class], d.job}), c.MoreJobs-1
	}
	return c, held
}
