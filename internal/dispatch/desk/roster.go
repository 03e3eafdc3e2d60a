package desk

import (
	"cmp"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// The desk is alarmed when a volunteer has taken more open calls than this by itself, or all the crews of one sheet have.
const volunteersRation, sheetsRation = 3, 20

// mostReturned bounds the calls that a screen names for having lost a revoked crew.
const mostReturned = 100

// Enrolment is the node's own.
func Enrolment(v *index.View) schema.Enrolment {
	r := v.Reader()
	return schema.Enrolment{Code: call.HolderOf(r.Identity), Standing: r.Roster.Of(r.Identity, false), MayEnrol: r.MayEnrol()}
}

// Roster has those who are enrolled, by name, and then those who are revoked.
func Roster(v *index.View) (doc schema.Roster) {
	for _, m := range v.Reader().Roster.Members() {
		doc.Members = append(doc.Members, Member(v, m.Holder))
	}
	order := func(m schema.Member) int { return slices.Index([]call.Role{call.RoleRevoked}, m.Role) }
	slices.SortStableFunc(doc.Members, func(a, b schema.Member) int { return cmp.Or(order(a)-order(b), strings.Compare(a.As, b.As)) })
	return doc
}

// Member is one row of that.
func Member(v *index.View, holder call.Holder) schema.Member {
	m := cmp.Or(v.Reader().Roster.Member(holder), &call.Member{})
	return schema.Member{Code: holder, Standing: m.Standing, Enrols: m.Enrols && m.Role == call.RoleStation, Taken: v.TakenUnasked(holder), Keyed: v.KeyedUnasked(holder)}
}

// overRation has the volunteers and the sheets that keep suspiciously many calls from the other crews.
func overRation(v *index.View) (over []schema.Member) {
	r := v.Reader()
	var all []schema.Member
	for key, office := range r.Trust {
		desk := call.HolderOf(key[:])
		all = append(all, schema.Member{Code: desk, Standing: call.Standing{Role: call.RoleDesk, As: office}, Taken: v.TakenUnasked(desk), Keyed: v.KeyedUnasked(desk)})
	}
	slices.SortFunc(all, func(a, b schema.Member) int { return cmp.Compare(a.Code.Tag(), b.Code.Tag()) })
	for _, m := range r.Roster.Members() {
		all = append(all, Member(v, m.Holder))
	}
	for _, m := range all {
		if m.Taken > sheetsRation || m.Taken > volunteersRation && m.Role == call.RoleVolunteer || m.Role != call.RoleRevoked && m.Keyed >= r.Roster.KeysRation(m.Code) {
			over = append(over, m)
		}
	}
	return over
}

func returned(v *index.View) (all []schema.Returned) {
	for _, m := range v.Reader().Roster.Members() {
		if m.Role != call.RoleRevoked {
			continue
		}
		for _, job := range v.Returned(m.Holder, mostReturned-len(all)) {
			all = append(all, schema.Returned{Call: schema.ID(job.Call), Code: job.Code.String(), From: m.As})
		}
	}
	return all
}
