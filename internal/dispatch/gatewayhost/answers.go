package gatewayhost

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/modem"
)

const (
	// answerGap leaves a device time to send one text, and to hear that it arrived.
	answerGap = 4 * time.Second
	// An answer that is not acknowledged goes again after firstRepeat, and then twice as late each time, up to lastRepeat.
	firstRepeat, lastRepeat = time.Minute, 30 * time.Minute
	// A handheld's call is followed for followFor after its last text.
	followFor = 72 * time.Hour
)

// told is what a handheld has been told of its call.
type told struct {
	modem.Handheld
	Wrote time.Time `json:"wrote"`
	Lines []string  `json:"lines,omitempty"` // by their names
}

// line is one thing to tell.
type line struct{ name, text string }

type answer struct {
	line
	call   string
	to     modem.Handheld
	number uint32
	due    time.Time
	wait   time.Duration
}

// listen starts to follow a call. A handheld that has just written is in range, so what it has missed goes at once.
func (h *handhelds) listen(id floodlight.ID, from modem.Handheld) {
	h.memory.edit(func(s *state) {
		maps.DeleteFunc(s.Calls, func(_ string, t *told) bool { return time.Since(t.Wrote) > followFor })
		t := cmp.Or(s.Calls[id.String()], &told{})
		t.Handheld, t.Wrote, s.Calls[id.String()] = from, time.Now(), t
	})
	h.mu.Lock()
	for _, a := range h.answers {
		if a.to.Node == from.Node {
			a.due, a.wait = time.Time{}, 0
		}
	}
	h.mu.Unlock()
	h.wake()
}

func (h *handhelds) wake() {
	select {
	case h.stirred <- struct{}{}:
	default:
	}
}

// stir notes a message that may be an answer.
func (h *handhelds) stir(r reading) {
	if r.body.Act != "" {
		h.wake()
	}
}

// crossing notes a message that the gateway has been offered.
func (h *handhelds) crossing(r reading) {
	if id, about := call.About(r.Message, r.body); about && strings.HasPrefix(r.body.Device, handheldMark) {
		h.mu.Lock()
		h.carried[id.String()] = true
		h.mu.Unlock()
		h.wake()
	}
}

func (h *handhelds) watchAnswers(ctx context.Context) {
	for h.wake(); pause(ctx, lookEvery); {
		select {
		case <-ctx.Done():
			return
		case <-h.stirred:
		}
		var names []string
		h.memory.view(func(s *state) { names = slices.Sorted(maps.Keys(s.Calls)) })
		for _, name := range names {
			id, _ := floodlight.ParseID(name) // or there is no such call
			var group index.Group
			var held bool
			if h.Index.ReadAll(ctx, func(v *index.View) { group, held = v.Group(id, 50) }) != nil {
				h.wake()
			} else if held {
				h.plan(name, linesOf(&group))
			}
		}
	}
}

// plan replaces what waits for a call's handheld with those of some lines that it has not been told.
func (h *handhelds) plan(name string, lines []line) {
	var t told
	h.memory.view(func(s *state) { t = *cmp.Or(s.Calls[name], &t) })
	h.mu.Lock()
	defer h.mu.Unlock()
	lines = slices.DeleteFunc(lines, func(l line) bool {
		return slices.Contains(t.Lines, l.name) || l.name == savedLine && !h.carried[name] || time.Since(t.Wrote) > followFor
	})
	h.answers = slices.DeleteFunc(h.answers, func(a *answer) bool { return a.call == name && !slices.Contains(lines, a.line) })
	for _, l := range lines {
		if !slices.ContainsFunc(h.answers, func(a *answer) bool { return a.call == name && a.line == l }) {
			h.numbers++
			h.answers = append(h.answers, &answer{line: l, call: name, to: t.Handheld, number: h.numbers})
		}
	}
}

// next returns an answer to send now.
func (h *handhelds) next() (answer, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	at := slices.IndexFunc(h.answers, func(a *answer) bool { return a.due.Before(now) })
	if at < 0 || now.Sub(h.sentAt) < answerGap {
		return answer{}, false
	}
	a := h.answers[at]
	if a.wait = min(max(2*a.wait, firstRepeat), lastRepeat); a.wait == lastRepeat {
		h.wake() // the call may be too old by now
	}
	a.due, h.sentAt = now.Add(a.wait), now
	return *a, true
}

func (h *handhelds) delivered(number uint32) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if at := slices.IndexFunc(h.answers, func(a *answer) bool { return a.number == number }); at >= 0 {
		a := h.answers[at]
		h.memory.edit(func(s *state) {
			if t := s.Calls[a.call]; t != nil {
				t.Lines = append(t.Lines, a.name)
			}
		})
		h.answers = slices.Delete(h.answers, at, at+1)
	}
}

const savedLine = "saved"

// openWords keeps off the air those that were sealed to a main call.
func openWords(p call.Post, own bool) string {
	if p.Boxes != "" && !own || p.Text == call.SealedWords {
		return ""
	}
	return p.Text
}

// linesOf is all that a handheld should know of its call, earliest first: what desks have said, and the last word of anyone else.
func linesOf(group *index.Group) (lines []line) {
	add := func(name, start, words string) {
		for _, part := range inParts(strings.TrimSpace(start + " " + words)) {
			lines, name = append(lines, line{name, part}), name+"+"
		}
	}
	calls := []*index.Call{&group.Call}
	if group.Main != nil {
		calls = append(calls, group.Main)
	}
	for _, c := range calls {
		stranger := slices.IndexFunc(c.Replies, func(r call.Reply) bool {
			return r.Verified == "" && !r.ByCaller && !r.Outdated && (r.Act == call.OnMyWay || r.Act == call.Note)
		})
		for _, a := range c.Assignments {
			if a.State != call.JobEnded && a.State != call.JobDeclined {
				add(a.Message.ID.String(), a.Verified+" has asked "+cmp.Or(a.CrewName, "a crew")+" to go to you.", openWords(a.Post, false))
			}
		}
		for i, r := range slices.Backward(c.Replies) {
			who := cmp.Or(r.Verified, cmp.Or(r.Name, "Someone")+" (not verified)")
			switch name := r.Message.ID.String(); {
			case r.ByCaller || r.Outdated || r.Verified == "" && i != stranger:
			case r.Act == call.Note && c == &group.Call: // those to a main call are for its own caller
				add(name, who+":", r.Text)
			case r.Act == call.OnMyWay:
				add(name, who+" is on the way.", openWords(r.Post, c == &group.Call))
			case r.Act == call.Close && c == &group.Call:
				add(name, who+" has closed your call. Send SOS again if you still need help.", r.Text)
			}
		}
	}
	switch {
	case len(lines) > 0 || group.State != call.StateOpen:
	case group.Reached != "":
		add("reached", group.Reached+" has your SOS.", "")
	default:
		add(savedLine, "Your SOS is saved and is being passed on. No rescuer has seen it yet. Reply with where you are, and how many.", "")
	}
	return lines
}

// inParts cuts a text between its characters.
func inParts(text string) (parts []string) {
	for text = strings.ToValidUTF8(text, ""); text != ""; {
		part := strings.ToValidUTF8(text[:min(len(text), modem.MaxAnswerBytes)], "")
		parts, text = append(parts, part), text[len(part):]
	}
	return parts
}
