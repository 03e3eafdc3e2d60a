package act

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
)

// An exercise is declared by an official notice, so it reaches every phone, is kept by full ones,
// expires, and is shown by earlier releases.
const (
	// ExerciseTopic begins that notice's topic.
	ExerciseTopic = "exercise/"
	// The page translates this very text.
	exerciseText = "EXERCISE. This is practice. If you really need help, send a real SOS."
	// ExerciseTime is how long an exercise lasts, unless it is given an end.
	ExerciseTime = 4 * time.Hour
)

// Reasons why an exercise cannot be started or ended.
var (
	ErrRunning = errors.New("this office has an exercise running; end that first")
	ErrNotSeen = errors.New("the preview is from another history or other trusted keys, or picked other calls; look again")
)

// Exercise is one that a trusted key has declared.
type Exercise struct {
	ID    string    `json:"id"`
	Text  string    `json:"text"`
	By    string    `json:"by"` // the name under which that key is trusted
	Until time.Time `json:"until"`

	running bool
	lastSeq int64
}

// exercises picks them from the notices, in their order.
func exercises(notices []notice.Notice, now time.Time) (all []Exercise) {
	for _, n := range notices {
		if id, ok := strings.CutPrefix(n.Topic, ExerciseTopic); ok && call.IsExerciseID(id) {
			// An exercise that never ended would make practice of every later call.
			until := time.Unix(cmp.Or(n.EndS(), n.Message.Sent.Add(ExerciseTime).Unix()), 0).UTC()
			all = append(all, Exercise{id, n.Text, n.Verified, until, n.Withdrawal == nil && now.Before(until), n.LastSeq})
		}
	}
	return all
}

// Running returns the exercise that some notices declare, if there is one now.
func Running(notices []notice.Notice, now time.Time) (Exercise, bool) {
	for _, e := range exercises(notices, now) {
		if e.running {
			return e, true
		}
	}
	return Exercise{}, false
}

// office is what the node knows of exercises.
type office struct {
	name    string // under which it trusts its own key, if it does
	now     time.Time
	running []Exercise    // by this office
	unended []Exercise    // those, and any since ended that have only run out, as they may not have by other clocks
	others  []Exercise    // running, by other offices
	ended   notice.Notice // declared the latest that this office has ended
}

func (w *Writer) office(ctx context.Context) (o office, err error) {
	board, err := w.index.Notices(ctx)
	if err != nil {
		return o, err
	}
	o.name, o.now = board.Office(w.node.Status().Identity), w.index.Now()
	notices, err := board.On(w.node.Status(), o.now, func(topic string) bool { return strings.HasPrefix(topic, ExerciseTopic) })
	for _, e := range exercises(notices, o.now) {
		switch {
		case e.running && e.By == o.name:
			o.running = append(o.running, e)
		case e.running:
			o.others = append(o.others, e)
		}
	}
	for _, n := range notices {
		if n.Verified == o.name && n.Withdrawal != nil && n.Act == call.Announce && n.Edition > o.ended.Edition {
			o.ended = n
		}
	}
	// The earliest is withdrawn first, so that a retry finds the rest.
	slices.SortStableFunc(notices, func(a, b notice.Notice) int { return cmp.Compare(a.Edition, b.Edition) })
	for _, n := range notices {
		for _, e := range exercises([]notice.Notice{n}, o.now) {
			if e.By == o.name && (e.running || n.Withdrawal == nil && n.Edition > o.ended.Edition) {
				o.unended = append(o.unended, e)
			}
		}
	}
	return o, err
}

// exercise is one that is running, and the office's own if it has one.
func (o office) exercise() *Exercise {
	if all := slices.Concat(o.running, o.others); len(all) > 0 {
		return &all[0]
	}
	return nil
}

// Exercise returns the one that is running, if there is one.
func (w *Writer) Exercise(ctx context.Context) (*Exercise, error) {
	o, err := w.office(ctx)
	if err != nil {
		return nil, err
	}
	return o.exercise(), nil
}

// StartExercise declares one. The text and the end may be left out.
func (w *Writer) StartExercise(ctx context.Context, text string, until time.Time) (Exercise, error) {
	w.ending.Lock()
	defer w.ending.Unlock()
	o, err := w.office(ctx)
	if until.IsZero() {
		until = o.now.Add(ExerciseTime)
	}
	switch {
	case err != nil:
		return Exercise{}, err
	case o.name == "":
		return Exercise{}, call.ErrNotTrusted
	case len(o.running) > 0:
		return Exercise{}, ErrRunning
	case until.Unix() <= o.now.Unix() || until.Unix() >= 1<<32:
		return Exercise{}, fmt.Errorf("%w: an exercise ends in the future, and before 2106", call.ErrMalformed)
	}
	e := Exercise{ID: call.NewExerciseID(), Text: strings.TrimSpace(exerciseText + "\n" + text), By: o.name, Until: time.Unix(until.Unix(), 0).UTC()}
	body := call.Body{
		Act: call.Announce, Text: e.Text, Topic: ExerciseTopic + e.ID, UntilS: until.Unix(),
		Seq:        min(max(o.now.UnixMilli(), o.ended.Edition+1), call.MaxSeq-1),
		NoticeKeys: call.NoticeKeys{Priority: call.Low},
	}
	if err = body.Fit(); err == nil {
		_, err = w.send(ctx, body, "")
	}
	return e, err
}

func (w *Writer) withdraw(ctx context.Context, o office, reason string) error {
	for _, e := range o.unended {
		body := call.Body{Act: call.Withdraw, Text: reason, Topic: ExerciseTopic + e.ID, Seq: min(max(o.now.UnixMilli(), e.lastSeq+1), call.MaxSeq)}
		if _, err := w.send(ctx, body, ""); err != nil {
			return err
		}
	}
	return nil
}
