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
	id := call.CrewOf(w.node.Status().Identity, body.Device)
	if off {
		if err := w.turnBack(ctx, who, id, body.Name); err != nil {
			return 0, err
		}
	}
	defer w.turnOf(uint64(id))()
	var last index.Crew
	if err := w.index.ReadAll(ctx, func(v *index.View) { last, _ = v.Crew(id, 0) }); err != nil {
		return 0, err
	}
	now, rest := w.index.Now(), signOnTime
	switch {
	case last.Cursor < w.index.Began(): // the folder may be a backup, which lacks a later word
		rest = 0
	case !off && last.Struck, at != nil && last.At == nil || last.Name != body.Name || last.Off != off:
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
		_, err = w.send(ctx, body, "")
	}
	return id, err
}

// turnBack gives up the jobs that a crew has not finished, so that nobody waits for one that has gone home.
func (w *Writer) turnBack(ctx context.Context, who call.Speaker, id call.Crew, name string) error {
	var crew index.Crew
	if err := w.index.ReadAll(ctx, func(v *index.View) {
		crew, _ = v.Crew(id, mostGivenUp)
		crew.Jobs = slices.DeleteFunc(crew.Jobs, func(job index.Job) bool {
			c, _ := v.Call(job.Call, 0)
			undone := job.State == call.JobOverdue && c.SaidResolved > 0 // by the plea of a joined call
			return job.Answer == call.JobDeclined || job.Answer == call.JobDone && !undone
		})
		crew.Dormant = slices.DeleteFunc(crew.Dormant, func(job floodlight.ID) bool { // a withdrawal would take back its own close
			c, _ := v.Call(job, 0)
			return slices.ContainsFunc(c.Said, func(said call.Reply) bool { return said.Act == call.Close && slices.Contains(who.All(), said.Device) })
		})
	}); err != nil {
		return err
	}
	calls := crew.Dormant
	for _, job := range crew.Jobs {
		calls = append(calls, job.Call)
	}
	for i, job := range slices.Backward(calls) {
		who.AfterEnd = i < len(crew.Dormant)
		_, err := w.Act(ctx, job, who, call.Intent{Act: call.Withdraw, Side: call.AsHelper, Name: name}, "")
		if err != nil && !errors.Is(err, call.ErrEnded) {
			return err
		}
	}
	return nil
}

// ForgetStation takes the one with a fingerprint off every node's list, until it speaks again.
func (w *Writer) ForgetStation(ctx context.Context, fingerprint string) error {
	return w.strike(ctx, call.Speaker{}, call.ErrNotTrusted, func(v *index.View) (call.Post, error) {
		for _, s := range v.Stations() {
			if floodlight.Fingerprint(s.Message.Origin) == fingerprint {
				return s.Post, nil
			}
		}
		return call.Post{}, unknown("the node lists no station %.40q", fingerprint)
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
