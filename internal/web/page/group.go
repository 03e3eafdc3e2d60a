package page

import (
	"cmp"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// dispatched is what desks have done about a call.
type dispatched struct {
	DangerBy      string `json:"danger_by,omitzero"`
	Reached       string `json:"reached,omitzero"`
	ReachedLatest bool   `json:"reached_latest,omitzero"`
	Under         *named `json:"under,omitzero"` // the call of which it is a duplicate

	// A resident is given none of these.
	Assignments []assignment `json:"assignments,omitempty"`
	Job         *assignment  `json:"job,omitzero"`         // the reader's own
	Duplicates  []*shownCall `json:"duplicates,omitempty"` // with the one that it is Under
	TakesOver   *named       `json:"takes_over,omitzero"`  // an open call in another row, from which it says that it takes over
	FormerMain  bool         `json:"former_main,omitzero"` // it is among the Duplicates of a call that it has ended without
}

type named struct {
	ID   string `json:"id"`
	Code string `json:"code"`
}

type assignment struct {
	ID    string    `json:"id"`
	Crew  call.Crew `json:"crew"`
	Name  string    `json:"name"`
	By    string    `json:"by"`
	Text  string    `json:"text,omitzero"`
	State call.Job  `json:"state"`
}

func (r reader) group(g index.Group, replies int) *shownCall {
	coming, elsewhere := g.Help()
	if g.Coming = coming; r.owns(g.First) { // she is told who is going to the others, and nothing else of them
		g.Replies = slices.Concat(g.Replies, elsewhere)
	}
	got := r.trimmed(g.Call, replies)
	got.dispatched = dispatched{DangerBy: g.DangerBy, Reached: g.Reached, ReachedLatest: g.ReachedLatest}
	if g.Main != nil {
		got.Under = &named{g.Main.First.Message.ID.String(), g.Main.Code.String()}
	}
	if !r.seesAll() {
		return got
	}
	got.SealsAnswers = g.SealsAnswers()
	for _, a := range g.Assignments {
		given := assignment{a.Message.ID.String(), a.Crew, a.CrewName, a.Verified, a.Text, a.State}
		if got.Assignments = append(got.Assignments, given); a.Crew == r.crew {
			got.Job = &given
		}
	}
	if got.Abridged = got.Abridged || replies == 0 && len(g.Others()) > 0; replies > 0 {
		got.Duplicates = convert(g.Others(), func(c index.Call) *shownCall {
			c.Coming = max(c.Coming, coming)
			return r.group(index.Group{Call: c}, replies)
		})
		for _, c := range g.StillOpen {
			got.Duplicates = append(got.Duplicates, r.group(index.Group{Call: c}, replies))
		}
		got.TakesOver = r.continued(g)
		got.Duplicates = append(got.Duplicates, r.formerMain(cmp.Or(g.Main, &g.Call), replies)...)
	}
	return got
}

// continued is for a call from a node that was wiped. Nothing proves that both are hers, so a clerk must join them.
func (r reader) continued(g index.Group) *named {
	id := g.First.Continues
	if id == (floodlight.ID{}) || g.State != call.StateOpen || slices.ContainsFunc(g.Others(), func(c index.Call) bool { return c.First.Message.ID == id }) {
		return nil
	}
	if old, held := r.view.Call(id, 0); held && old.State == call.StateOpen {
		return &named{id.String(), old.Code.String()}
	}
	return nil
}

// formerMain gives the call that an open one is joined into, if that has ended. Its caller's words may still matter.
func (r reader) formerMain(c *index.Call, replies int) []*shownCall {
	if c.State != call.StateOpen || c.JoinedTo == (floodlight.ID{}) {
		return nil
	}
	main, held := r.view.Call(c.JoinedTo, mostReplies)
	if !held || main.State == call.StateOpen {
		return nil
	}
	got := r.trimmed(main, replies)
	got.FormerMain = true
	return []*shownCall{got}
}

// jobs are the open calls that the reader's crew has yet to answer for.
func (r reader) jobs() (ids []floodlight.ID) {
	if !r.seesAll() || r.device == "" {
		return nil
	}
	crew, _ := r.view.Crew(r.crew, mostPinned) // it has its jobs even if the node has lost its signing on
	for _, job := range crew.Jobs {
		if job.State == call.JobWaiting || job.State == call.JobOverdue {
			ids = append(ids, job.Call)
		}
	}
	return ids
}
