package index

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/indextest"
)

func stagesIn(v *View) map[floodlight.ID]Stage {
	all := map[floodlight.ID]Stage{}
	for _, stage := range Stages {
		for _, c := range v.Triage(TriageQuery{Stage: stage, Most: 99}).Cases {
			all[c.ID] = c.Stage
		}
	}
	return all
}

func drawGrant(t *rapid.T, holder byte, messages []floodlight.Message) call.Grant {
	g := call.Grant{Holder: call.HolderOf(keyOf(holder)), Round: rapid.Uint32Range(0, 1).Draw(t, "round"), Enrols: true}
	if g.Role = rapid.SampledFrom([]call.Role{call.RoleCrew, call.RoleStation, call.RoleVolunteer, call.RoleRevoked}).Draw(t, "role"); g.Role == call.RoleRevoked {
		g.Stands = []uint64{rapid.SampledFrom(messages).Draw(t, "stands").ID.Tag()}
	}
	return g
}

// An index that is read now and then, restarted and given other keys must agree with one that reads the same messages
// once in another order, and its follower with both.
func TestWhomANodeBelievesDependsOnlyOnItsKeysAndItsMessages(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		calls := []floodlight.Message{sos(1, 1, "roof"), send(2, 2, call.Body{Text: "attic", Device: "~ann"})}
		r, keys, cursor := &rig{t: t, History: indextest.Of(), now: time.Unix(3000, 0)}, trust, "start"
		open := func(h *indextest.History) *Index {
			return New(h, Options{Trust: keys, Now: func() time.Time { return r.now }})
		}
		r.index = open(r.History)
		messages, followed := slices.Clone(calls), map[floodlight.ID]string{}
		standing := func(c *Call) string {
			return fmt.Sprint(c.State, c.Coming, c.SaidResolved, c.Neighbours, len(c.Assignments))
		}
		node := rapid.ByteRange(2, 4)
		for i := range int64(rapid.IntRange(1, 30).Draw(t, "steps")) {
			about := rapid.SampledFrom(calls).Draw(t, "call")
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 0:
				r.index = open(r.History)
			case 1:
				keys = rapid.SampledFrom([]call.Trust{nil, trust, {[32]byte(keyOf(spareDesk)): "County EOC"}}).Draw(t, "keys")
				r.index.SetTrust(keys)
			case 2, 3, 4:
				g := drawGrant(t, node.Draw(t, "holder"), messages)
				issuer := rapid.SampledFrom([]byte{2, 3, county, county, spareDesk}).Draw(t, "issuer")
				messages = append(messages, send(issuer, 10+i, call.Body{Act: call.Enrol, Call: call.NoCall, Seq: 1 + i, Grant: &g}))
			case 5:
				assign := call.Body{Act: call.Assign, Call: about.ID, Stamp: call.Stamp{Run: fmt.Sprintf("%05d", i), N: 1}}
				assign.Crew = call.CrewOf(keyOf(node.Draw(t, "crew")), "")
				messages = append(messages, send(county, 10+i, assign))
			default:
				body := call.Body{Act: rapid.SampledFrom([]call.Act{call.OnMyWay, call.OnMyWay, call.Resolved, call.Cancel}).Draw(t, "act"), Call: about.ID}
				body.Device = rapid.SampledFrom([]string{"", "~ann", "~crew"}).Draw(t, "device")
				messages = append(messages, send(node.Draw(t, "speaker"), 10+i, body))
			}
			for _, m := range messages[len(r.Entries):] {
				r.Arrive(m, r.now, false)
			}
			if r.now = r.now.Add(2 * time.Second); rapid.Bool().Draw(t, "unread") {
				continue
			}
			for range 2 { // a follower hears of a change with no message in the next second
				got := feedOf(t, r.view(), cursor, Filter{}, 99)
				for j := range got.calls {
					followed[got.ids[j]] = standing(&got.calls[j])
				}
				cursor, r.now = got.Next.String(), r.now.Add(time.Second)
			}
			other := &rig{t: t, History: indextest.Of()}
			for _, m := range rapid.Permutation(messages).Draw(t, "order") {
				other.Arrive(m, r.now, false)
			}
			other.index = open(other.History)
			if got, want := stagesIn(r.view()), stagesIn(other.view()); !maps.Equal(got, want) && r.now.Unix() < 3000+int64(call.AcceptTime.Seconds()) {
				t.Fatalf("the stages are %v, want %v", got, want)
			}
			for _, m := range calls {
				if c, _ := other.view().Call(m.ID, 0); followed[m.ID] != standing(&c) {
					t.Fatalf("the follower holds %s, want %s", followed[m.ID], standing(&c))
				}
			}
		}
	})
}
