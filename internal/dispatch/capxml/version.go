package capxml

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// mostVersions bounds the references of one message, but for those that this desk may itself have given.
const mostVersions, mostOwnVersions = 1000, 4000

// mostUnheeded is where a name stops counting those who are not believed, since there may be any number of them.
const mostUnheeded = 9

// version names one CAP message about a call. Nothing records which of them a reader was given, so the name is one that
// any desk can work out again, in whatever order the messages came: the latest of them by a clock that is not plainly
// fast, how many there were, whether the first was missing, and the things that change a call with no message.
type version struct {
	last  floodlight.ID // zero for the first, or if every clock was fast
	count int
	sent  time.Time
	marks
}

type marks struct {
	lapsed   int // how many claims had
	unheeded int // how many speakers were not believed
	trust    trust
	danger   danger
	standIn  bool
}

// trust is what the trusted keys make of a call's closes. It ends the version's name.
type trust string

const (
	noneTrusted trust = ""
	trusted     trust = "-verified"
	// Where only some who have closed or reopened it are trusted, or they are of several offices, the same messages can leave it either way.
	partlyOpen   trust = "-partly-open"
	partlyClosed trust = "-partly-closed"
)

// danger names a call's, if some triage of it is from a key that is not trusted. It follows the trust in the version's name.
type danger string

// dangers begins with the one for any other call, and goes on as call.Dangers.
var dangers = []danger{"", "-danger-life", "-danger-normal", "-danger-low"}

func triages(step index.Step) bool { return step.Act == call.Triage }

func dangerOf(c schema.Call) danger {
	if slices.ContainsFunc(c.Trail, func(step index.Step) bool { return triages(step) && !step.Verified }) {
		return dangers[1+c.Danger.Rank()]
	}
	return ""
}

func official(step index.Step) bool { return step.Act == call.Close || step.Reopen }

func trustOf(c schema.Call) trust {
	partly := slices.ContainsFunc(c.Trail, func(step index.Step) bool {
		return official(step) && !step.Verified ||
			step.Reopen && slices.ContainsFunc(c.Trail, func(other index.Step) bool { return other.Act == call.Close && other.Office != step.Office })
	})
	switch {
	case !slices.ContainsFunc(c.Trail, func(step index.Step) bool { return step.Act == call.Close && step.Verified }):
		return noneTrusted
	case partly && c.State == call.StateOpen:
		return partlyOpen
	case partly && c.State == call.StateClosed:
		return partlyClosed
	}
	return trusted
}

func (v version) identifier(call schema.ID) string {
	name := floodlight.ID(call).String()
	if v.count > 0 {
		name += fmt.Sprintf("-%.16s-%d", v.last, v.count)
	}
	if v.lapsed > 0 {
		name += fmt.Sprint("-lapsed-", v.lapsed)
	}
	if v.unheeded > 0 {
		name += fmt.Sprint("-unheeded-", v.unheeded)
	}
	if v.standIn {
		name += "-part"
	}
	return name + string(v.trust) + string(v.danger)
}

// UnderOtherTrust has the identifiers that a call's present messages could have with other trusted keys, or other grants.
func UnderOtherTrust(c schema.Call) (identifiers []string) {
	trusts, others := []trust{noneTrusted}, dangers[:1]
	if slices.ContainsFunc(c.Trail, official) {
		trusts = append(trusts, trusted, partlyOpen, partlyClosed)
	}
	if slices.ContainsFunc(c.Trail, triages) {
		others = dangers
	}
	judged := len(slices.DeleteFunc(slices.Clone(c.Trail), func(step index.Step) bool { return !step.Judged }))
	if len(trusts)*len(others) == 1 && judged == 0 {
		return nil
	}
	now, _ := versions(c)
	other := now
	for _, other.trust = range trusts {
		for _, other.danger = range others {
			for other.unheeded = 0; other.unheeded <= min(judged, mostUnheeded); other.unheeded++ {
				if other != now {
					identifiers = append(identifiers, other.identifier(c.ID))
				}
			}
		}
	}
	return identifiers
}

// Outline is the alert without its caller's words.
func (a Alert) Outline() Alert {
	a.Infos, a.Note = blocks{{Severity: a.severity(), Parameters: a.claims()}}, ""
	return a
}

// Agrees reports whether two alerts of one call say the same of all that the trusted keys decide.
func (a *Alert) Agrees(other Alert) bool {
	// An earlier release's note has no severity.
	return a.MsgType == other.MsgType && a.Sent == other.Sent && (a.severity() == other.severity() || other.severity() == "") &&
		(other.claims() == nil || slices.Equal(a.claims(), other.claims()))
}

func (a *Alert) claims() (all []parameter) {
	for _, in := range a.Infos {
		for _, p := range in.Parameters {
			if p.Name == "on_the_way" || p.Name == "said_resolved" {
				all = append(all, p)
			}
		}
	}
	return all
}

func (a *Alert) severity() string {
	if len(a.Infos) == 0 {
		return ""
	}
	return a.Infos[0].Severity
}

// Reference is how later alerts refer to this one.
func (a *Alert) Reference() string { return a.Sender + "," + a.Identifier + "," + a.Sent }

// stage is some of a call's messages, and what they allow its version to be.
type stage struct {
	version
	mostLapsed, officials, judged, doubted int
	closed, updated, triaged               bool
	rival                                  bool // it is how a desk that took other clocks for fast names them
}

// began is when a call was sent, as far as the node knows.
func began(c schema.Call) time.Time { return cmp.Or(c.Began, c.Sent) }

func bySenders(a, b index.Step) int {
	return cmp.Or(a.Sent.Compare(b.Sent), bytes.Compare(a.ID[:], b.ID[:]))
}

// stages returns one after each step.
func stages(c schema.Call, steps []index.Step) (all []stage) {
	var s stage
	var latest index.Step
	for i, step := range steps {
		if !step.Fast && (latest == index.Step{} || bySenders(step, latest) > 0) {
			latest = step
		}
		s.count, s.closed, s.updated = i+1, s.closed || step.Act == call.Close, s.updated || step.Act == call.Update
		if s.triaged = s.triaged || triages(step); official(step) {
			s.officials++
		}
		if step.Lapsed {
			s.mostLapsed++
		}
		if step.Judged {
			s.judged++
		}
		if step.Unheeded {
			s.doubted++
		}
		all = append(all, s.after(c, latest))
	}
	return all
}

func (s stage) after(c schema.Call, last index.Step) stage {
	if s.last, s.sent = last.ID, last.Sent; began(c).After(s.sent) {
		s.sent = began(c)
	}
	return s
}

// given has the stages that this desk may itself have named, the latest first.
func given(c schema.Call, own []stage) (all []stage) {
	const formerSteps = 200 // where the count stopped in the alerts that readers have from earlier releases
	var former []stage
	full := len(own) == index.MostSteps
	for i, s := range slices.Backward(own) {
		stopped := own[len(own)-1].after(c, c.Trail[i])
		if all = append(all, s); full {
			all = append(all, stopped)
		}
		if stopped.count = formerSteps; full || s.count >= formerSteps && len(own) > formerSteps {
			former = append(former, stopped)
		}
	}
	return append(all, former...)
}

// candidates yields the stages that a desk may have had, the likeliest first: this one's own, and then those that lack fewest messages.
func candidates(c schema.Call, own []stage) iter.Seq[stage] {
	return func(yield func(stage) bool) {
		for _, s := range given(c, own) {
			if !yield(s) {
				return
			}
		}
		steps, all := slices.SortedFunc(slices.Values(c.Trail), bySenders), own[len(own)-1]
		sorted := stages(c, steps)
		for lacking := range sorted {
			for _, s := range slices.Backward(sorted[lacking:]) {
				if s.count -= lacking; !yield(s) {
					return
				}
			}
		}
		// Whether a clock was fast depends on when its message arrived, so any message may have been taken for the latest.
		for _, s := range slices.Backward(own) {
			s.closed, s.updated, s.mostLapsed, s.officials, s.rival = all.closed, all.updated, all.mostLapsed, all.officials, true
			s.triaged, s.judged = all.triaged, all.judged
			for _, last := range append(slices.Clone(steps), index.Step{}) {
				if !yield(s.after(c, last)) {
					return
				}
			}
		}
	}
}

// versions returns the one that a call has now, and all that it may have had before.
func versions(c schema.Call) (now version, earlier []version) {
	first, own := version{sent: began(c)}, stages(c, c.Trail)
	if len(own) == 0 {
		return first, nil
	}
	current := own[len(own)-1]
	if len(own) == index.MostSteps { // the count has stopped, so only the last to arrive can tell this from the one before
		current = current.after(c, c.Trail[len(own)-1])
	}
	now = current.version
	now.marks = marks{c.Lapsed, min(current.doubted, mostUnheeded), trustOf(c), dangerOf(c), c.StandIn}

	listed, due := map[version]bool{}, map[version]bool{}
	for _, likely := range []bool{true, false} { // it is likeliest that no grant has changed
		for _, s := range given(c, own) {
			if !likely && s.judged == 0 {
				continue
			}
			for _, v := range s.before(now) {
				if v.standIn == now.standIn && (v.unheeded == min(s.doubted, mostUnheeded)) == likely && len(due) < mostOwnVersions-1 {
					due[v] = true
				}
			}
		}
	}
	for s := range candidates(c, own) {
		for _, v := range s.before(now) {
			if !listed[v] && (due[v] || len(earlier)+len(due) < mostVersions-1) {
				listed[v], earlier = true, append(earlier, v)
				delete(due, v)
			}
		}
		if len(due) == 0 && len(earlier) >= mostVersions-1 {
			break
		}
	}
	slices.SortStableFunc(earlier, func(a, b version) int { return a.count - b.count })
	return now, append([]version{first}, earlier...)
}

// before is those of its versions that may have come before one. Those with a part of the call come before those with
// all of it. The trust that holds now comes last, as it may have followed any other.
func (s stage) before(now version) (all []version) {
	trusts := []trust{noneTrusted}
	if s.closed {
		trusts = append(trusts, trusted)
	}
	if s.closed && s.officials > 1 {
		trusts = append(trusts, partlyOpen, partlyClosed)
	}
	others := dangers[:1]
	if s.triaged {
		others = dangers
	}
	trusts, others = endingIn(trusts, now.trust), endingIn(others, now.danger)
	var doubts []int
	for n := range min(s.judged, mostUnheeded) + 1 {
		doubts = append(doubts, n)
	}
	doubts = endingIn(doubts, now.unheeded)
	for _, s.standIn = range []bool{true, false} {
		for i := range len(doubts) * len(trusts) * len(others) {
			s.unheeded, s.trust, s.danger = doubts[i/len(others)/len(trusts)], trusts[i/len(others)%len(trusts)], others[i%len(others)]
			for s.lapsed = 0; s.lapsed <= s.mostLapsed && (s.updated || !s.standIn); s.lapsed++ {
				if s.version == now || s.rival && s.count == now.count && s.marks == now.marks {
					return all
				} else if !s.standIn || s.last != (floodlight.ID{}) { // the update that stands in is never fast
					all = append(all, s.version)
				}
			}
		}
	}
	return all
}

func endingIn[T comparable](all []T, last T) []T {
	if i := slices.Index(all, last); i >= 0 {
		return slices.Concat(all[:i], all[i+1:], []T{last})
	}
	return all
}
