package call

import (
	"cmp"
	"fmt"
	"slices"

	"floodlight.example/floodlight"
)

// Compose writes the body for an act on a call, given the messages that the node has about it.
// Send it as an SOS.
func Compose(id floodlight.ID, posts []Post, r Reader, who Speaker, in Intent) (Body, error) {
	rule, known := rules[in.Act]
	switch {
	case !known, in.Act == Parted && !who.Along:
		return Body{}, fmt.Errorf("%w: there is no act %.40q", ErrMalformed, in.Act)
	case reserved(id):
		return Body{}, ErrNotFound
	case in.Side != "" && in.Side != AsCaller && in.Side != AsHelper:
		return Body{}, fmt.Errorf("%w: the side is %s or %s", ErrMalformed, AsCaller, AsHelper)
	}
	body, err := in.body(who)
	if err != nil {
		return Body{}, err
	}
	if in.Act == Update && who.Ended {
		return Body{}, ErrEnded
	}
	t, held := newThread(id, posts, r)
	d := draft{thread: t, who: who, body: body, seen: t.version()}
	d.body.Act, d.body.Call, d.body.Once, d.body.AfterEnd = in.Act, id, who.Once, who.AfterEnd
	if in.Version != "" {
		if d.seen, err = parseVersion(in.Version); err != nil {
			return Body{}, err
		}
	}
	side := cmp.Or(rule.side, in.Side)
	if side == "" && d.voices[author{string(d.helpersKey()), helperDevice(who.devices()[0])}] != nil {
		side = AsHelper // as it has been on this call
	}
	switch device, hers := d.callersDevice(in.Act); {
	case side == AsCaller && (!held || t.standIn && !hers) && (in.Act == Cancel || in.Act == Resolved):
		d.cancelLost()
	case !held && (in.Act != Withdraw || !d.hasAnswered()):
		return Body{}, ErrNotFound
	case side == AsCaller && !hers && (in.Act == Cancel || in.Act == Resolved) && d.first.ProofBy(who.Secret) != "":
		d.body.Device, d.body.Proof = d.caller.device, d.first.ProofBy(who.Secret)
		err = d.asCaller(in)
	case side == AsCaller && !hers:
		return Body{}, ErrNotYours
	case side != AsHelper && hers:
		d.body.Device = device
		err = d.asCaller(in)
	default:
		err = d.asHelper()
	}
	if err != nil {
		return Body{}, err
	}
	return d.body, d.body.Fit()
}

// IsHers reports whether readers will take a body from Compose for the caller's own, or for no call's.
func IsHers(id floodlight.ID, posts []Post, r Reader, body Body) bool {
	if rules[body.Act].side != "" {
		return rules[body.Act].side == AsCaller
	}
	t, _ := newThread(id, posts, r)
	return body.Proof != "" || r.signsAs(t.first.Message.Origin) && body.Device == t.caller.device
}

// draft is a body on its way to being written.
type draft struct {
	*thread
	who  Speaker
	seen version
	body Body
}

// callersDevice returns the device under which readers will take the speaker for the caller.
func (d *draft) callersDevice(act Act) (device string, ok bool) {
	// A restored node gets its own call back over a link, so that need not be Own.
	if origin := d.first.Message.Origin; origin == nil || !d.first.Own && !slices.Equal(origin, d.Identity) {
		return "", false
	}
	if slices.Contains(d.who.All(), d.caller.device) {
		return d.caller.device, true
	}
	return "", d.who.devices()[0] == "" && (act == Update || act == Cancel)
}

// hasAnswered reports whether the speaker has said something as a helper. A full node keeps that longer than the call.
func (d *draft) hasAnswered() bool {
	return slices.ContainsFunc(d.who.devices(), func(device string) bool { return d.voices[author{string(d.helpersKey()), device}] != nil })
}

// cancelLost ends a call that the node cannot show to be hers. Unlike Resolved, a Cancel does
// nothing to anybody else's.
func (d *draft) cancelLost() {
	d.body.Act, d.body.Device = Cancel, d.who.devices()[0]
	if d.who.As != nil && slices.Contains(d.who.All(), *d.who.As) {
		d.body.Device = *d.who.As
	}
	d.stamp(nil, d.seen.pleas)
}

func (d *draft) asCaller(in Intent) error {
	state := d.verdict().state
	// Her next SOS after an exercise may be real, and must not be taken for practice.
	if slices.Contains(rules[in.Act].refused, state) || in.Act == Update && state != StateOpen && d.first.Exercise != "" {
		return fmt.Errorf("%w: it is %s", ErrEnded, state)
	}
	if in.Act == Note && d.notePleads(in.Side) {
		d.body.Act, d.body.Noted, d.body.Name = Update, true, ""
	}
	switch d.body.Act {
	case Note:
		d.body.Aside = true
		d.note()
	case Update:
		// It saw only the updates whose values it carries, or it would replace one that it never had.
		d.stamp(d.updates, listed(stamped(d.updates), true))
		d.update(in, state == StateClosed || d.closedElsewhere())
	default:
		if d.Roster.Revoked(d.Identity) != nil { // or readers will not take it for hers
			d.body.Proof = d.first.ProofBy(d.who.Secret)
		}
		saw := []knowledge{d.seen.pleas}
		if d.body.Device == d.caller.device { // she wrote them all, but the node knows only what its user read
			saw = append(saw, d.pleasHeld())
		}
		if d.stamp(nil, saw...); in.Act == Resolved && !d.first.Own {
			d.body.Seen, d.body.Hers = d.seen.latest, in.Side == AsCaller // or a copy of her folder signs it as a helper's claim
		}
	}
	return nil
}

// notePleads reports whether a caller's note must be read before her call can end. One that answers an end may be her thanks.
func (d *draft) notePleads(side Side) bool {
	v := d.verdict()
	switch {
	case d.body.Text == "", d.who.Ended, v.state.Over(), IsDesksNote(d.Reader, d.body, side):
		return false
	case v.state == StateClosed:
		return d.first.Exercise == "" && !slices.ContainsFunc(v.standing, func(end *word) bool { return end.in(d.seen.closes) })
	}
	var c Call
	d.tally(&c, v)
	return c.SaidResolved == 0
}

// IsDesksNote reports whether a body is an office's note. A desk that took a call by telephone still writes its notes as the desk.
func IsDesksNote(r Reader, body Body, side Side) bool {
	return body.Act == Note && side != AsCaller && r.Trust.Of(r.Identity, body) != ""
}

func (d *draft) asHelper() error {
	v := d.verdict()
	if slices.Contains(rules[d.body.Act].refused, v.state) {
		return fmt.Errorf("%w: it is %s", ErrEnded, v.state)
	}
	if d.body.Act.Directs() {
		return d.direct()
	}
	if past := d.helpersPast(); past != nil {
		d.Identity, d.body.After = past.Message.Origin, past.Message.ID
	}
	stances := d.stances(v)
	d.body.Device = d.helpersDevice(stances)
	me := author{string(d.Identity), d.body.Device}
	switch office := d.Trust.Of(d.Identity, d.body); {
	case d.body.Act == Note:
		d.note()
		return nil
	case d.body.Act == Reopen && !slices.ContainsFunc(v.standing, func(w *word) bool { return w.Verified == office }):
		return fmt.Errorf("%w, which is %s", ErrNotClosed, v.state)
	}
	rule, own := rules[d.body.Act], d.voices[me]
	saw := []knowledge{listed(stamped(own), false)}
	if rule.closes {
		saw = append(saw, d.seen.closes)
	}
	if rule.closes && rule.answers { // a claim must count too where more keys are trusted
		saw = append(saw, listed(where(d.words, func(w *word) bool { return w.Act == Close && w.Verified == "" }), false).allRead())
	}
	if rule.answers && d.directions != nil {
		saw = append(saw, d.seenOn(topicOf(Assign, CrewOf(d.Identity, d.body.Device))))
	}
	if d.who.Along && (d.body.Act == Close || d.body.Act == Resolved) {
		saw = append(saw, d.seenOn(topicOf(Join, 0)), d.seenOn(topicOf(Parted, 0)))
	}
	if d.who.Upward && d.body.Act == Resolved {
		saw = append(saw, knowledge{fromDuplicate.Run: wholeTo(1)})
	}
	if d.body.Act == Close {
		saw = append(saw, knowledge{listsReopenings.Run: wholeTo(listsReopenings.N)},
			listed(where(d.unanswered(), func(w *word) bool { return w.in(d.seen.directions) }), false).allRead())
	}
	if rule.pleas {
		saw, d.body.Seen, d.body.Heard = append(saw, d.seen.pleas), d.seen.latest, d.seen.heard
	}
	if d.stamp(own, saw...); d.body.Act == Reopen {
		d.body.Act, d.body.Reopen = Withdraw, true
	}
	return nil
}

// helperDevice is for a phone that answers a call which readers would take for its own.
func helperDevice(device string) string { return device + "+" }

// helpersDevice goes on with a claim under the device that began it.
func (d *draft) helpersDevice(stances map[author]stance) string {
	devices := slices.Clone(d.who.devices())
	if d.body.Act == Close || d.body.Act == Reopen {
		return devices[0]
	}
	mine := func(device string) author { return author{string(d.Identity), device} }
	if mine(devices[0]) == d.caller {
		devices = slices.Insert(devices, 0, helperDevice(devices[0]))
	}
	for _, device := range devices {
		if s, spoke := stances[mine(device)]; spoke && s.Act.Claims() && (mine(device) != d.caller || d.body.Act == Withdraw) {
			return device
		}
	}
	return devices[0]
}

// note needs no stamp, since nothing depends on who saw it. Its Seq only counts the notes.
func (d *draft) note() {
	d.body.Seq = 1 + int64(len(where(d.words, func(w *word) bool {
		return w.Act.later() && w.by == author{string(d.Identity), d.body.Device}
	})))
}

// stamp says what the body saw. It goes on with a run of the speaker's earlier words if the node has
// all of that, and else begins one.
func (d *draft) stamp(earlier []*word, saw ...knowledge) {
	all := knowledge{}
	for _, k := range saw {
		all.add(k)
	}
	d.body.Stamp = Stamp{d.who.Run, 1}
	for _, w := range stamped(earlier) {
		if s := w.Stamp; w.Device == d.body.Device && all[s.Run].n == s.N && all[s.Run].whole() && d.who.Resumes != nil && d.who.Resumes(s) {
			d.body.Stamp = Stamp{s.Run, s.N + 1}
			delete(all, s.Run)
			break
		}
	}
	if d.body.Act == Update || d.body.Act == Cancel { // of which readers ask only what they knew of
		all = all.allRead()
	}
	d.body.Saw = all.String()
	d.body.Seq = max(d.Now.UnixMilli(), d.nextSeq(d.body.Device))
}
