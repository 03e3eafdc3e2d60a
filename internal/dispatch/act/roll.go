package act

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// A crew's word goes out again after signOnTime, or after moveTime if it has gone further than moveM.
const (
	signOnTime, moveTime = 10 * time.Minute, 3 * time.Minute
	moveM                = 100
)

// mostGivenUp bounds the messages of one signing off. Any other job goes overdue in its time.
const mostGivenUp = 200

// SignOn says that a crew is on duty, or off. It may be repeated at will, and sends only what is worth the radio.
func (w *Writer) SignOn(ctx context.Context, who call.Speaker, name string, at *call.Position, off bool) (call.Crew, error) {
	body, err := call.ComposeSignOn(who, name, at, off)
	if err != nil {
		return 0, err
	}
	wasBusy := false
	if off {
		if wasBusy, err = w.turnBack(ctx, who, body.Name); err != nil {
			return 0, err
		}
	}
	defer w.turnOf(uint64(call.CrewOf(nil, body.Device)))()
	var last index.Crew
	if err := w.index.ReadCrews(ctx, func(v *index.View) {
		last, _ = v.Crew(v.OwnCrew(body.Device), 0)
		if body.After = (floodlight.ID{}); last.ID != call.CrewOf(v.Reader().Identity, body.Device) {
			body.After = last.Message.ID
		}
	}); err != nil {
		return 0, err
	}
	id := last.ID
	now, rest := w.index.Now(), signOnTime
	switch {
	case last.Cursor < w.index.Began(), last.Late: // the folder may be a backup, which lacks a later word
		rest = 0
	case !off && last.Struck, at != nil && last.At == nil || last.Name != body.Name || last.Off != off:
		rest = 0
	case off && (wasBusy || last.Heard.After(last.SignedOn)): // it has answered calls since it last signed off
		rest = 0
	case off:
		return id, nil
	case at != nil:
		if metres, _ := last.At.Toward(*at); metres > moveM {
			rest = moveTime
		}
	}
	if now.Sub(last.SignedOn).Abs() >= rest {
		body.Seq = min(max(now.UnixMilli(), last.Seq+1), call.MaxSeq)
		if _, err = w.send(ctx, body, ""); err == nil && off {
			w.noteLeaver(body.Device)
		}
	}
	return id, err
}

// duty is a call that counts on a crew, or would if it opened again.
type duty struct {
	crew  call.Crew
	call  floodlight.ID
	ended bool
}

// turnBack gives up the jobs that a crew has not finished, so that nobody waits for one that has gone home.
func (w *Writer) turnBack(ctx context.Context, who call.Speaker, name string) (hadSome bool, err error) {
	var all []duty
	err = w.index.ReadAll(ctx, func(v *index.View) { all = duties(v, who) })
	for i := 0; i < len(all) && err == nil; i++ {
		err = w.giveUp(ctx, who, name, all[i])
	}
	return len(all) > 0, err
}

func (w *Writer) giveUp(ctx context.Context, who call.Speaker, name string, d duty) error {
	who.AfterEnd, who.Crew = d.ended, d.crew
	_, err := w.Act(ctx, d.call, who, call.Intent{Act: call.Withdraw, Side: call.AsHelper, Name: name}, "")
	if errors.Is(err, call.ErrEnded) {
		return nil
	}
	return err
}

// duties are those of a phone under each of the node's keys, the most pressing last.
func duties(v *index.View, who call.Speaker) (all []duty) {
	device := who.All()[0]
	for i, key := range v.Reader().Keys() {
		crew, _ := v.Crew(call.CrewOf(key, device), mostGivenUp)
		signedOn := signedOnAs(v, device, crew.ID)
		hers := func(c *index.Call) bool { // a former key may be in use at a copy of the folder
			return i == 0 || signedOn || slices.ContainsFunc(c.Said, func(said call.Reply) bool { return said.Speaker() == crew.ID })
		}
		for _, id := range crew.Dormant { // a withdrawal would take back its own close
			c, _ := v.Call(id, 0)
			if hers(&c) && !slices.ContainsFunc(c.Said, func(said call.Reply) bool { return said.Act == call.Close && slices.Contains(who.All(), said.Device) }) {
				all = append(all, duty{crew.ID, id, true})
			}
		}
		for _, job := range crew.Jobs {
			if job.Answer == call.JobDeclined {
				continue
			}
			c, _ := v.Call(job.Call, 0)
			undone := job.State == call.JobOverdue && c.SaidResolved > 0 // by the plea of a joined call
			if hers(&c) && (job.Answer != call.JobDone || undone) {
				all = append(all, duty{crew.ID, job.Call, false})
			}
		}
	}
	slices.Reverse(all)
	return all
}

func signedOnAs(v *index.View, device string, crew call.Crew) bool {
	return slices.ContainsFunc(v.SignOns(device), func(p call.Post) bool { return p.Speaker() == crew })
}

// crewOn is the crew that one of the node's phones is on a call, where it may have had a former key.
func crewOn(v *index.View, c *index.Call, device string) call.Crew {
	r := v.Reader()
	for _, key := range r.Keys() {
		crew := call.CrewOf(key, device)
		if slices.ContainsFunc(c.Said, func(said call.Reply) bool { return said.Speaker() == crew }) ||
			slices.ContainsFunc(c.Assignments, func(a call.Assignment) bool { return a.Crew == crew }) && (call.IsGuest(device) || signedOnAs(v, device, crew)) {
			return crew
		}
	}
	return call.CrewOf(r.Identity, device)
}

// ForgetStation takes the one with a fingerprint off every node's list, until it speaks again.
func (w *Writer) ForgetStation(ctx context.Context, fingerprint string) error {
	return w.strike(ctx, call.Speaker{}, call.ErrNotTrusted, func(v *index.View) (call.Post, error) {
		for _, s := range v.Stations() {
			if floodlight.Fingerprint(s.Message.Origin) == fingerprint {
				return s.Post, nil
			}
		}
		return call.Post{}, unknown("the node lists no station with the fingerprint %.40q", fingerprint)
	})
}

// ForgetCrew is like ForgetStation. A crew stays listed while it has jobs.
func (w *Writer) ForgetCrew(ctx context.Context, id call.Crew) error {
	return w.strike(ctx, call.Speaker{}, call.ErrNotTrusted, func(v *index.View) (call.Post, error) {
		if c, held := v.Crew(id, 0); held {
			return c.Post, nil
		}
		return call.Post{}, unknown("the node lists no crew %v", id)
	})
}

// WithdrawCheckIn takes one back, for the phone that sent it or for a desk.
func (w *Writer) WithdrawCheckIn(ctx context.Context, who call.Speaker, id floodlight.ID) error {
	return w.strike(ctx, who, reworded{call.ErrNotYours, "the check-in was not made by this phone, at this node"}, func(v *index.View) (call.Post, error) {
		if p, held := v.CheckIn(id); held {
			return p, nil
		}
		return call.Post{}, unknown("the node has no check-in %v", id)
	})
}

// strikeFormerCheckIns takes back those that a guest who calls for help has made under a former key, since no reader can tell that both are hers.
func (w *Writer) strikeFormerCheckIns(ctx context.Context, who call.Speaker, first call.Body) {
	const mostTried = 1000
	status := w.node.Status()
	var found []index.CheckIn
	_ = w.index.ReadAll(ctx, func(v *index.View) { found, _ = v.CheckIns(first.Name, mostTried) })
	for _, c := range found {
		if c.Own && c.Device == first.Device && !c.Message.Origin.Equal(status.Identity) {
			_ = w.WithdrawCheckIn(ctx, who, c.Message.ID) // her call stands whatever becomes of this
		}
	}
}

// strike fails with the refusal unless readers would count it.
func (w *Writer) strike(ctx context.Context, who call.Speaker, refusal error, find func(*index.View) (call.Post, error)) (err error) {
	var target call.Post
	var reader call.Reader
	readErr := w.index.ReadAll(ctx, func(v *index.View) {
		target, err = find(v)
		reader = v.Reader()
	})
	if err = cmp.Or(readErr, err); err != nil {
		return err
	}
	body, signer := call.ComposeStrike(&target), reader.Identity
	if body.Device = who.All()[0]; target.Own && slices.Contains(who.All(), target.Device) {
		body.Device, signer = target.Device, target.Message.Origin // which may be a former key
	}
	if p := reader.Post(floodlight.Entry{Message: floodlight.Message{Origin: signer, Body: body.Encode()}}); !p.Strikes(&target) {
		return refusal
	}
	_, err = w.send(ctx, body, string(call.Strike))
	return err
}
