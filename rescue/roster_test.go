package rescue_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

// parish is some nodes that all hear each other, and that trust two desks.
type parish struct {
	t           *testing.T
	air         inproc.Air
	nodes       []*member
	desk, spare *member
}

type member struct {
	*station.Station
	p    *parish
	addr radio.Addr
	dir  string
	// maxBytes limits its folder from its next start on.
	maxBytes int64

	mu      sync.Mutex
	streams []map[radio.Link][]byte // all that it has sent, in each run
}

type tapped struct {
	radio.Radio
	m    *member
	sent map[radio.Link][]byte
}

func (r tapped) Send(link radio.Link, frame []byte) {
	r.m.mu.Lock()
	r.sent[link] = append(r.sent[link], frame...)
	r.m.mu.Unlock()
	r.Radio.Send(link, frame)
}

func inParish(t *testing.T, story func(*parish)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := &parish{t: t}
		p.desk, p.spare = p.stranger(), p.stranger()
		p.desk.trustDesks()
		p.spare.trustDesks()
		story(p)
	})
}

func (p *parish) check(err error) {
	if p.t.Helper(); err != nil {
		p.t.Fatal(err)
	}
}

// stranger trusts no key.
func (p *parish) stranger() *member {
	m := &member{p: p, addr: radio.Addr(1 + len(p.nodes)), dir: p.t.TempDir()}
	p.nodes = append(p.nodes, m)
	m.start()
	m.reach(true)
	p.t.Cleanup(func() { m.Close() })
	return m
}

func (p *parish) add() *member {
	m := p.stranger()
	m.trustDesks()
	return m
}

func (m *member) start() {
	r := tapped{m.p.air.NewRadio(inproc.DefaultLimits(m.addr)), m, map[radio.Link][]byte{}}
	m.streams = append(m.streams, r.sent)
	m.Station = must(station.Open(floodlight.Config{Dir: m.dir, Radio: r, MaxBytes: m.maxBytes}, 0))
}

func (m *member) restart(meanwhile func() error) {
	m.p.check(m.Close())
	m.p.check(meanwhile())
	m.start()
}

func (m *member) reach(others bool) {
	for _, other := range m.p.nodes {
		m.p.air.SetRange(m.addr, other.addr, others && other != m)
	}
}

func (m *member) trustDesks() {
	m.p.check(m.EditTrust(func(keys call.Trust) {
		keys[[32]byte(m.p.desk.Node.Status().Identity)], keys[[32]byte(m.p.spare.Node.Status().Identity)] = "County", "County"
	}))
}

// settle is well within the 30 s in which a revocation must have counted.
func (p *parish) settle() { time.Sleep(8 * time.Second) }

func (m *member) code() call.Holder { return call.HolderOf(m.Node.Status().Identity) }

func (m *member) enrol(other *member, e act.Enrolment) *member {
	m.p.t.Helper()
	e.Code = other.code()
	m.p.check(m.Writer.Enrol(m.p.t.Context(), e))
	m.p.settle()
	return other
}

func (m *member) revoke(other *member, doubt bool) {
	m.p.t.Helper()
	m.p.check(m.Writer.Revoke(m.p.t.Context(), other.code(), doubt))
	m.p.settle()
}

func speaker(device string) call.Speaker {
	return call.Speaker{Devices: []string{device}, Secret: "the secret of " + device + "'s phone"}
}

func (m *member) sos(device string) floodlight.ID {
	saved := must(m.Writer.Call(m.p.t.Context(), speaker(device).Salted("", call.Intent{}), call.Intent{Text: "Help"}, ""))
	m.p.settle()
	return saved.Call
}

func (m *member) say(device string, id floodlight.ID, in call.Intent) {
	m.p.t.Helper()
	_, err := m.Writer.Act(m.p.t.Context(), id, speaker(device), in, "")
	m.p.check(err)
	m.p.settle()
}

func (m *member) signOn(device, name string) call.Crew {
	crew := must(m.Writer.SignOn(m.p.t.Context(), speaker(device), name, nil, false))
	m.p.settle()
	return crew
}

func (m *member) read(f func(*index.View)) { m.p.check(m.Index.ReadAll(m.p.t.Context(), f)) }

func (m *member) screen(stage index.Stage) (s schema.Desk) {
	notices := must(m.Index.NoticeList(m.p.t.Context()))
	m.read(func(v *index.View) {
		s = desk.Screen(v, notices, m.Herald.Setting(), index.TriageQuery{Stage: stage, Most: 999})
	})
	return s
}

func (m *member) row(id floodlight.ID) schema.Case {
	rows := slices.Concat(m.screen("").Calls, m.screen(index.Ended).Calls)
	return rows[slices.IndexFunc(rows, func(c schema.Case) bool { return c.ID == schema.ID(id) })]
}

// expect asks every node that knows the county.
func (p *parish) expect(why string, id floodlight.ID, stage index.Stage) {
	p.t.Helper()
	for i, m := range p.nodes {
		if got := m.row(id); got.Stage != stage && len(m.Trusted.Keys()) > 0 {
			p.t.Fatalf("%s, node %d has it as %s, and not %s: %v", why, i, got.Stage, stage, got.ReplyLines())
		}
	}
}

var going, resolved = call.Intent{Act: call.OnMyWay, Name: "Boat 7"}, call.Intent{Act: call.Resolved}

func TestAFalseCrewMovesNothingAndTheRealOneDoes(t *testing.T) {
	inParish(t, func(p *parish) {
		caller, false7, boat := p.add(), p.stranger(), p.add()
		id := caller.sos("")
		// It makes itself a desk, and enrols itself and a crew there.
		p.check(false7.EditTrust(func(keys call.Trust) { keys[[32]byte(false7.Node.Status().Identity)] = "County" }))
		false7.enrol(boat, act.Enrolment{Name: "Boat 7"})
		p.check(false7.EditTrust(func(keys call.Trust) { clear(keys) }))
		for _, in := range []call.Intent{resolved, {Act: call.Close}, going} {
			false7.say("", id, in)
			false7.say("~guest", id, in)
			p.expect("after a stranger's "+string(in.Act), id, index.Waiting)
		}
		if c := p.desk.row(id); c.Neighbours != 2 || c.Coming != 0 || c.Replies[0].Role != call.RoleNeighbour || !c.Replies[0].Unheeded {
			t.Errorf("the desk sees %+v", c)
		}
		if c := false7.row(id); c.Stage != index.Taken || c.Replies[0].Role != "" {
			t.Errorf("a node that trusts no key sees %+v", c)
		}
		boat.say("", id, going)
		p.expect("before the boat is enrolled", id, index.Waiting)
		p.desk.reach(false)
		p.desk.enrol(boat, act.Enrolment{Name: "Fire boat"})
		if r := p.desk.row(id); r.Stage != index.Taken || r.Replies[0].Standing != (call.Standing{Role: call.RoleCrew, As: "Fire boat", By: "County"}) {
			t.Errorf("a desk with no network sees %+v", r)
		}
		p.desk.reach(true)
		p.settle()
		p.expect("once it is", id, index.Taken)
		caller.say("", id, call.Intent{Act: call.Cancel})
		p.expect("after her cancel", id, index.Ended)
	})
}

func TestAFollowerOfUntakenCallsHearsWhenAGrantMakesAClaimCount(t *testing.T) {
	inParish(t, func(p *parish) {
		caller, boat := p.add(), p.add()
		id := caller.sos("")
		boat.say("", id, going)
		var feed index.Feed
		follow := func() (given int) {
			p.desk.read(func(v *index.View) {
				feed = v.Feed(index.Follower{At: feed.Next, Filter: index.Filter{Untaken: true}, Most: 9, Take: func(*index.Call) bool { given++; return true }})
			})
			return given
		}
		if follow() != 1 || len(feed.Left) != 0 {
			p.t.Fatalf("a neighbour has taken the call: %+v", feed)
		}
		p.desk.enrol(boat, act.Enrolment{Name: "Boat 7"})
		if follow(); !slices.Contains(feed.Left, id) {
			p.t.Errorf("the follower still has the call as not taken: %+v", feed)
		}
	})
}

func TestAFollowerHearsThatACrewWhichIsEnrolledAgainHasItsJobBack(t *testing.T) {
	inParish(t, func(p *parish) {
		boat := p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 7"})
		p.desk.say("", p.spare.sos(""), call.Intent{Act: call.Assign, Crew: boat.signOn("", "Boat 7")})
		var at index.Cursor
		jobs := -1
		follow := func() int {
			p.desk.read(func(v *index.View) {
				at = v.Feed(index.Follower{At: at, Most: 9, Take: func(c *index.Call) bool { jobs = len(c.Assignments); return true }}).Next
			})
			return jobs
		}
		if p.desk.revoke(boat, false); follow() != 0 {
			p.t.Fatalf("a revoked crew has %d jobs", jobs)
		}
		if p.desk.enrol(boat, act.Enrolment{Name: "Boat 7", Again: true}); follow() != 1 {
			p.t.Errorf("the follower has the call with %d jobs", jobs)
		}
	})
}

func TestADesksAssignmentVouchesForANeighbourOnThatCallAlone(t *testing.T) {
	inParish(t, func(p *parish) {
		caller, neighbour := p.add(), p.add()
		given, other, crew := caller.sos("a"), caller.sos("b"), neighbour.signOn("", "Joe")
		p.desk.say("", given, call.Intent{Act: call.Assign, Crew: crew})
		neighbour.say("", given, going)
		neighbour.say("", other, going)
		p.expect("where he was sent", given, index.Taken)
		p.expect("elsewhere", other, index.Waiting)
		p.desk.say("", given, call.Intent{Act: call.Unassign, Crew: crew})
		neighbour.say("", given, going)
		p.expect("once he is recalled", given, index.Waiting)
	})
}

func TestARevocationReturnsOpenJobsAndReopensNoRescue(t *testing.T) {
	inParish(t, func(p *parish) {
		caller, boat := p.add(), p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 7"})
		crew := boat.signOn("phone", "whatever")
		var ids []floodlight.ID
		for i := range 6 {
			ids = append(ids, caller.sos(fmt.Sprint(i)))
		}
		taken, accepted, asked, done, closed, later := ids[0], ids[1], ids[2], ids[3], ids[4], ids[5]
		for _, id := range []floodlight.ID{accepted, done, asked} {
			p.desk.say("", id, call.Intent{Act: call.Assign, Crew: crew})
		}
		for _, id := range []floodlight.ID{taken, accepted, done, closed} {
			boat.say("phone", id, going)
		}
		boat.say("phone", done, resolved)
		p.desk.say("", closed, call.Intent{Act: call.Close})
		p.spare.revoke(boat, false)
		boat.say("phone", later, resolved)
		boat.say("another", taken, resolved)
		boat.say("phone", accepted, going)
		for again := range 2 {
			for _, id := range []floodlight.ID{taken, accepted, asked, later} {
				p.expect("once it is revoked", id, index.Waiting)
			}
			p.expect("a rescue that it had reported", done, index.Taken)
			p.expect("a call that the desk had closed", closed, index.Ended)
			if got := p.desk.screen("").Returned; len(got) != 3 || got[0].From != "Boat 7" {
				t.Errorf("after %d restarts the alarm is for %+v", again, got)
			}
			p.desk.restart(func() error { return nil })
		}
		_, err := p.desk.Writer.Act(p.t.Context(), taken, call.Speaker{}, call.Intent{Act: call.Assign, Crew: crew}, "")
		if enrolling := p.desk.Writer.Enrol(p.t.Context(), act.Enrolment{Code: boat.code(), Name: "Boat 7"}); !errors.Is(err, act.ErrRevoked) || !errors.Is(enrolling, act.ErrRevoked) {
			t.Errorf("to assign it gives %v, and to enrol it %v", err, enrolling)
		}
		p.spare.say("", taken, going)
		if got := p.desk.screen("").Returned; len(got) != 2 {
			t.Errorf("once one has a crew the alarm is for %+v", got)
		}
		p.desk.enrol(boat, act.Enrolment{Name: "Boat 7", Again: true})
		p.expect("once it is enrolled again", accepted, index.Taken)
		p.desk.revoke(boat, true)
		p.expect("once its reports are doubted", done, index.Waiting)
	})
}

func TestADeskThatIsCutOffUndoesNoRevocation(t *testing.T) {
	inParish(t, func(p *parish) {
		boat := p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 7"})
		id := p.desk.sos("telephone")
		boat.say("", id, going)
		p.spare.reach(false)
		p.desk.revoke(boat, false)
		p.spare.enrol(boat, act.Enrolment{Name: "Boat 8"})
		p.spare.reach(true)
		p.settle()
		p.expect("when they meet", id, index.Waiting)
	})
}

func TestAStationVouchesForItsSheetAndItsVolunteersUntilItIsRevoked(t *testing.T) {
	inParish(t, func(p *parish) {
		school, church := p.desk.enrol(p.add(), act.Enrolment{Name: "School", Role: call.RoleStation, Enrols: true}), p.add()
		p.desk.enrol(church, act.Enrolment{Name: "Church", Role: call.RoleStation})
		boat, volunteer := p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 7"}), school.enrol(p.add(), act.Enrolment{Name: "Joe"})
		for what, err := range map[string]error{
			"a station with no leave enrols": church.Writer.Enrol(p.t.Context(), act.Enrolment{Code: call.Holder{1}, Name: "X"}),
			"a station enrols a crew":        school.Writer.Enrol(p.t.Context(), act.Enrolment{Code: call.Holder{1}, Name: "X", Role: call.RoleCrew}),
			"a station revokes a crew":       school.Writer.Revoke(p.t.Context(), boat.code(), false),
			"a desk revokes a desk":          p.desk.Writer.Revoke(p.t.Context(), p.spare.code(), false),
		} {
			if err == nil {
				t.Error(what)
			}
		}
		// A thief would write those by hand.
		for _, g := range []call.Grant{{Holder: boat.code(), Role: call.RoleRevoked, Round: 9}, {Holder: church.code(), Role: call.RoleRevoked}} {
			must(school.Node.Send(p.t.Context(), floodlight.KindSOS, call.Body{Act: call.Enrol, Call: call.NoCall, Grant: &g}.Encode(), ""))
		}
		bySheet, byVolunteer, byBoat, byBoatsGuest := church.sos("~a"), church.sos("~b"), church.sos("~c"), church.sos("~d")
		ended, forged, hers := school.sos("~ended"), school.sos("~forged"), school.sos("~hers")
		school.say("~crew", bySheet, going)
		volunteer.say("", byVolunteer, going)
		boat.say("", byBoat, going)
		boat.say("~guest", byBoatsGuest, going)
		school.say("~ended", ended, call.Intent{Act: call.Cancel})
		for _, id := range []floodlight.ID{bySheet, byVolunteer, byBoat} {
			p.expect("while the station is enrolled", id, index.Taken)
		}
		p.expect("a crew's guest", byBoatsGuest, index.Waiting)

		p.desk.revoke(school, false)
		for _, device := range []string{"~forged", ""} {
			must(school.Writer.Act(p.t.Context(), forged, call.Speaker{Devices: []string{device}}, call.Intent{Act: call.Cancel}, ""))
		}
		school.say("~hers", hers, call.Intent{Act: call.Cancel})
		for id, stage := range map[floodlight.ID]index.Stage{
			bySheet: index.Waiting, byVolunteer: index.Waiting, byBoat: index.Taken, ended: index.Ended, forged: index.Waiting, hers: index.Ended, school.sos("~new"): index.Waiting,
		} {
			p.expect("once it is revoked", id, stage)
		}
	})
}

func TestAVolunteerWhoTakesManyCallsRaisesAnAlarm(t *testing.T) {
	inParish(t, func(p *parish) {
		volunteer := p.desk.enrol(p.add(), act.Enrolment{Name: "Joe", Role: call.RoleVolunteer})
		for i := range 4 {
			if over := p.desk.screen("").OverRation; over != nil {
				t.Fatalf("with %d calls the alarm is for %+v", i, over)
			}
			volunteer.say("", p.desk.sos(fmt.Sprint(i)), going)
		}
		if over := p.desk.screen("").OverRation; len(over) != 1 || over[0].As != "Joe" || over[0].Taken != 4 {
			t.Errorf("the alarm is for %+v", over)
		}
	})
}

func TestClaimsFromBeforeTheUpgradeKeepTheirState(t *testing.T) {
	inParish(t, func(p *parish) {
		boat := p.add()
		before, after := p.spare.sos("a"), p.spare.sos("b")
		boat.say("", before, going)
		p.desk.restart(func() error { return os.Remove(filepath.Join(p.desk.dir, "trust", "upgraded.txt")) })
		p.settle()
		boat.say("", after, going)
		for range 2 {
			if old, fresh := p.desk.row(before).Stage, p.desk.row(after).Stage; old != index.Taken || fresh != index.Waiting {
				t.Errorf("the claim from before leaves its call %s, and the one from after %s", old, fresh)
			}
			p.desk.restart(func() error { return nil })
		}
	})
}

func TestARevocationOfABusyStationReopensNoneOfItsGuestsEnds(t *testing.T) {
	inParish(t, func(p *parish) {
		const guests = 320
		school := p.desk.enrol(p.add(), act.Enrolment{Name: "School", Role: call.RoleStation})
		for i := range guests {
			who := speaker(fmt.Sprint("~", i))
			saved := must(school.Writer.Call(p.t.Context(), who, call.Intent{Text: "Help"}, ""))
			must(school.Writer.Act(p.t.Context(), saved.Call, who, call.Intent{Act: call.Cancel}, ""))
		}
		p.settle()
		p.desk.revoke(school, false)
		if counts := p.spare.screen("").Counts; counts.Ended != guests {
			t.Errorf("the spare counts %+v", counts)
		}
	})
}
