package desk

import (
	"cmp"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// How many of a crew's jobs the board lists, and the crew's own screen.
const mostJobs, mostOwnJobs = 10, 50

// Crews is the board of them.
func Crews(v *index.View) (all []schema.Crew) {
	for _, c := range v.Crews(mostJobs) {
		all = append(all, crewOf(v, c))
	}
	slices.SortFunc(all, func(a, b schema.Crew) int { return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return all
}

// Crew is one row of that.
func Crew(v *index.View, id call.Crew) schema.Crew {
	c, _ := v.Crew(id, mostJobs)
	return crewOf(v, c)
}

func crewOf(v *index.View, c index.Crew) schema.Crew {
	doc := schema.Crew{
		ID: c.ID, Thread: threadOf(c), Name: c.Called(c.Name), Standing: c.Standing, State: schema.CrewFree, At: c.At, Grid: c.At.Grid(), Via: c.Via,
		Heard: c.Heard, QuietS: max(v.Now().Unix()-c.Heard.Unix(), 0), MoreJobs: c.MoreJobs,
	}
	has := map[call.Job]bool{}
	for _, job := range c.Jobs {
		doc.Jobs, has[job.State] = append(doc.Jobs, schema.Job{Call: schema.ID(job.Call), Code: job.Code.String(), State: job.State}), true
	}
	switch {
	case c.Overdue:
		doc.State = schema.CrewOverdue
	case c.Off:
		doc.State = schema.CrewOff
	case has[call.JobWaiting]:
		doc.State = schema.CrewAssigned
	case has[call.JobAccepted] || has[call.JobRecalled]:
		doc.State = schema.CrewBusy
	}
	return doc
}

// Jobs has a crew's calls whole, so that its phone can keep them.
func Jobs(v *index.View, id call.Crew) (doc schema.Jobs) {
	c, signedOn := v.Crew(id, mostOwnJobs)
	if signedOn {
		doc.Crew = new(crewOf(v, c))
	}
	for _, job := range c.Jobs {
		g, held := v.Group(job.Call, mostReplies)
		if !held {
			continue
		}
		got := schema.JobCall{Group: schema.FromGroup(g), Job: job.State}
		if i := slices.IndexFunc(g.Assignments, func(a call.Assignment) bool { return a.Crew == id }); i >= 0 {
			got.JobText = g.Assignments[i].Text
		}
		doc.Calls = append(doc.Calls, got)
	}
	return doc
}
