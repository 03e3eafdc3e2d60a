package act_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// Four callers, two crews and a clerk share a node. Their requests have keys, and some fail half way and are retried.
func TestRandomActsOnJoinedCalls(t *testing.T) {
	acts := []call.Act{
		call.Update, call.Update, call.Cancel, call.OnMyWay, call.Resolved, call.Resolved, call.Withdraw, call.SignOn, call.Assign, call.Assign,
		call.Unassign, call.Join, call.Join, call.Join, call.Split, call.Close, call.Reopen, call.Note, call.Triage,
	}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n, random := newNode(t, 1), rand.New(rand.NewPCG(seed, 0))
			var calls []floodlight.ID
			lowered := loweredBy{}
			for i := range 4 {
				calls = append(calls, n.sos(fmt.Sprint("caller ", i), call.Intent{Danger: call.Life}))
			}
			for step := range 40 {
				i, boat := random.IntN(len(calls)), fmt.Sprint("boat ", random.IntN(2))
				in, device := call.Intent{Act: acts[random.IntN(len(acts))], Text: fmt.Sprint("step ", step), Version: n.group(calls[i]).Version}, "clerk"
				switch in.Act {
				case call.SignOn:
					n.checkGone(n.signOn(boat, true), calls...)
					continue
				case call.Update, call.Cancel:
					device = fmt.Sprint("caller ", i)
				case call.OnMyWay, call.Resolved, call.Withdraw:
					device = boat
				case call.Assign, call.Unassign:
					in.Crew = n.signOn(boat, false)
				case call.Triage:
					in.Danger = call.Minor
				case call.Join:
					in.Into = calls[random.IntN(len(calls))].String()
				}
				row := n.group(calls[i])
				if n.tryTwice(calls[i], device, in, 1+random.IntN(4)) {
					n.checkRows(calls, calls[i], in)
					lowered.check(n, &row, in)
				}
			}
		})
	}
}

// loweredBy has, for each call, those on which a desk has lowered the danger of its row.
type loweredBy map[floodlight.ID][]floodlight.ID

// check wants an act on a row to reach all of it, and no call to stay lowered by a row from which it has been parted.
func (l loweredBy) check(n *node, before *index.Group, in call.Intent) {
	id := before.First.Message.ID
	for _, c := range append(before.Others(), before.Call) {
		member := c.First.Message.ID
		now := n.group(member)
		if in.Act == call.Triage && (before.Main == nil || member == id) {
			l[member] = append(l[member], id)
		}
		if in.Act == call.Close && before.Main == nil && now.State == call.StateOpen {
			n.t.Fatal("a close of a row has left one of its calls open")
		}
		var b index.Branch
		n.read(func(v *index.View) { b = v.Branch(member) })
		joined := slices.Concat(b.Above, b.Below, []floodlight.ID{member})
		if now.Danger == call.Minor && !now.Over() && !slices.ContainsFunc(l[member], func(by floodlight.ID) bool { return slices.Contains(joined, by) }) {
			n.t.Fatalf("after a %s, a call is lowered by a row that it is not in", in.Act)
		}
	}
}

// tryTwice reports whether the act was saved.
func (n *node) tryTwice(id floodlight.ID, device string, in call.Intent, failsIn int) bool {
	try := func() (act.Saved, error) { return n.Act(n.t.Context(), id, phone(device), in, in.Text) }
	before := len(n.Entries)
	n.failsIn = failsIn
	saved, err := try()
	if n.failsIn = 0; errors.Is(err, floodlight.ErrDiskFull) || errors.Is(err, act.ErrPartlySaved) {
		saved, err = try()
	}
	if errors.Is(err, call.ErrEnded) || errors.Is(err, call.ErrNotClosed) || in.Act == call.Join && errors.Is(err, call.ErrMalformed) {
		return false
	}
	if again, _ := try(); err != nil || again != saved {
		n.t.Fatalf("%s gave %v and %v, and then %v", in.Act, saved, err, again)
	}
	told := map[floodlight.ID]bool{}
	for _, e := range n.Entries[before:] {
		body := call.Parse(e.Body)
		if body.Device != device || told[body.Call] || e.ID == saved.ID && body.Act != in.Act && !body.Reopen {
			n.t.Fatalf("%s by %s was saved twice, or as %s", in.Act, device, e.Body)
		}
		told[body.Call] = true
	}
	return true
}

// checkGone wants nobody to wait for a crew at some calls.
func (n *node) checkGone(crew call.Crew, calls ...floodlight.ID) {
	n.read(func(v *index.View) {
		c, _ := v.Crew(crew, 99)
		for _, job := range c.Jobs {
			if (job.State == call.JobAccepted || job.State == call.JobWaiting) && slices.Contains(calls, job.Call) {
				n.t.Errorf("the job of a crew that has gone is %s", job.State)
			}
		}
	})
}

// checkRows judges the desk's list just after an act on a call.
func (n *node) checkRows(calls []floodlight.ID, id floodlight.ID, in call.Intent) {
	rows, untaken := map[floodlight.ID]int{}, 0
	for _, row := range slices.Concat(n.rows("").Cases, n.rows(index.Ended).Cases) {
		g := n.group(row.ID)
		var members []floodlight.ID
		for _, c := range append(g.Duplicates, g.Call) {
			members = append(members, c.First.Message.ID)
			if rows[c.First.Message.ID]++; c.State != g.State && !c.Over() {
				n.t.Fatalf("a call that is %s has only the row of one that is %s", c.State, g.State)
			}
			if c.State == call.StateOpen && row.Stage != index.Taken {
				untaken++
			}
		}
		switch coming, _ := g.Help(); {
		case !slices.Contains(members, id):
		case in.Act == call.Update && row.Stage == index.Taken && coming == 0:
			n.t.Fatal("her plea leaves the row taken, and nobody is coming")
		case in.Act == call.Resolved && row.Stage == index.Waiting && n.group(id).State == call.StateOpen:
			n.t.Fatal("a crew's resolved leaves the row waiting")
		case in.Act == call.Unassign && id == row.ID:
			n.checkGone(in.Crew, members...)
		}
	}
	if slices.ContainsFunc(calls, func(id floodlight.ID) bool { return rows[id] != 1 }) {
		n.t.Fatalf("the calls have these numbers of rows: %v", rows)
	}
	n.read(func(v *index.View) {
		if got := v.Tally().Untaken; got > untaken {
			n.t.Errorf("the metrics have %d calls untaken, and the rows at most %d", got, untaken)
		}
	})
}

func joinedPair(t *testing.T) (n *node, main, duplicate floodlight.ID) {
	n = newNode(t, 1)
	main, duplicate = n.sos("ann", call.Intent{}), n.sos("bob", call.Intent{})
	n.join(duplicate, main)
	return n, main, duplicate
}

func TestADuplicatesPleaUndoesAJobThatWasDone(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	n.do("clerk", main, call.Intent{Act: call.Assign, Crew: n.signOn("boat", false)})
	n.say("boat", main, call.Resolved)
	for _, want := range []string{"taken done", "overdue overdue"} {
		if got := fmt.Sprint(n.rows("").Cases[0].Stage, " ", n.group(main).Assignments[0].State); got != want {
			t.Errorf("the row and the job are %s, want %s", got, want)
		}
		n.say("bob", duplicate, call.Update)
	}
}

func TestACloseDoesNotReachACallThatAnotherDeskSplitOff(t *testing.T) {
	for knew, want := range map[bool]call.State{false: call.StateOpen, true: call.StateClosed} {
		n, main, duplicate := joinedPair(t)
		spare := newNode(t, 2).hear(n)
		if spare.say("clerk", main, call.Close); knew {
			n.hear(spare)
		}
		n.say("clerk", duplicate, call.Split)
		if got := n.hear(spare).group(duplicate).State; got != want {
			t.Errorf("when it is %v that the split knew of the close, the call is %s", knew, got)
		}
		if spare.hear(n).say("clerk", duplicate, call.Close); spare.group(duplicate).State != call.StateClosed {
			t.Error("it cannot be closed by itself")
		}
	}
}

func TestALargeGroupsVersionFitsARequestAndCoversWhatWasSeen(t *testing.T) {
	n, main, last := joinedPair(t)
	for i := range 130 {
		id := n.sos(fmt.Sprint(i), call.Intent{})
		n.do(fmt.Sprint(i), id, call.Intent{Act: call.Update})
		if n.join(id, main); id.String() > last.String() {
			last = id
		}
	}
	version, late := n.group(main).Version, n.sos("late", call.Intent{})
	n.join(late, main)
	n.say(n.group(last).First.Device, last, call.Update)
	n.do("clerk", main, call.Intent{Act: call.Close, Version: version})
	if open := n.rows("").Total; len(version) > 5000 || open != 2 || n.group(last).State != call.StateOpen || n.group(late).State != call.StateOpen {
		t.Errorf("a version of %d bytes left %d calls open", len(version), open)
	}
}

func TestACloseReachesADuplicateThatTheIndexHasYetToRead(t *testing.T) {
	n := newNode(t, 1)
	duplicate := n.sos("bob", call.Intent{})
	n.flood(20_000)
	main := n.sos("ann", call.Intent{})
	n.join(duplicate, main)
	version := n.group(main).Version
	n.start(n.History)
	if n.do("clerk", main, call.Intent{Act: call.Close, Version: version}); n.group(duplicate).State != call.StateClosed {
		t.Error("the duplicate is open")
	}
}

func TestAMadeUpIDTakesNeitherDuplicatesNorACode(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	code, bogus := n.group(main).Code, main
	bogus[len(bogus)-1]++
	n.Add(floodlight.Message{ID: floodlight.ID{9}, Kind: floodlight.KindSOS, Origin: make([]byte, 32), Body: call.Body{Act: call.Update, Call: bogus}.Encode()})
	if g := n.group(main); g.Code != code || len(n.group(bogus).Duplicates) > 0 || n.group(duplicate).Main == nil {
		t.Errorf("the join has changed, or the code %v has become %v", code, g.Code)
	}
	for _, id := range []floodlight.ID{main, bogus} {
		if got, err := n.Find(t.Context(), n.group(id).Code.String()); got != id {
			t.Errorf("the code of %v gives %v, %v", id, got, err)
		}
	}
}

func TestEndedCallsAreTheLatestFirstAfterACatchUp(t *testing.T) {
	n := newNode(t, 1)
	calls := []floodlight.ID{n.sos("ann", call.Intent{}), n.sos("bob", call.Intent{})}
	for i, id := range calls {
		sent, body := noon.Add(-time.Duration(1+i)*time.Minute), call.Body{Act: call.Close, Call: id}.Encode()
		n.Arrive(floodlight.Message{ID: floodlight.ID{byte(1 + i)}, Kind: floodlight.KindSOS, Origin: n.Node.Identity, Sent: sent, Body: body}, noon, true)
	}
	if n.rows(index.Ended).Cases[0].ID != calls[0] {
		t.Error("the call that ended first heads the list")
	}
}

func TestAnEndingSparesAnotherOfficesCallsThoughItsExerciseHasEnded(t *testing.T) {
	n, guard := newNode(t, 1), newNode(t, 3)
	theirs, err := guard.StartExercise(t.Context(), "", time.Time{})
	check(t, err)
	spared := guard.sos("ann", call.Intent{Exercise: theirs.ID})
	seenAt := func(n *node) string {
		p, err := n.PreviewEnding(t.Context(), act.Ending{}, 0, func(int, index.Call) {})
		check(t, err)
		return p.Seen
	}
	seen := seenAt(n.hear(guard))
	_, err = guard.EndExercise(t.Context(), act.Ending{Except: []floodlight.ID{spared}}, seenAt(guard), "")
	check(t, err)
	if closed, err := n.hear(guard).EndExercise(t.Context(), act.Ending{}, seen, ""); closed != 0 || err != nil {
		t.Errorf("it closed %d calls that were not in its preview: %v", closed, err)
	}
}

func TestAnEndedCallShowsTheJoinedCallsThatAreStillOpen(t *testing.T) {
	n, main, duplicate := joinedPair(t)
	n.say("ann", main, call.Cancel)
	if open := n.group(main).StillOpen; len(open) != 1 || open[0].First.Message.ID != duplicate {
		t.Errorf("it shows %d", len(open))
	}
}
