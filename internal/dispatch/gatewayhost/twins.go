package gatewayhost

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/gateway"
)

// twins keeps a handheld's text to all from crossing once for each gateway that heard it. Each saves its own call
// at once, for its island. But it waits a little before it offers that, and does not if another's has come.
type twins struct {
	others map[string][]time.Time // when each was sent
	held   []heldBack
}

// twinsWithin tells a twin from the same words on another day.
const twinsWithin = 5 * time.Minute

type heldBack struct {
	reading
	age, until time.Duration
}

// twinName is empty for a message that is not a handheld's text to all.
func twinName(r reading) string {
	if !strings.HasPrefix(r.body.Device, handheldMark) || !strings.HasSuffix(r.body.Text, toAll+")") {
		return ""
	}
	return r.body.Device + r.body.Text[:max(strings.LastIndex(r.body.Text, unsigned), 0)] // not all know its name
}

// note reports whether a message is this node's own twin.
func (t *twins) note(r reading, node *floodlight.Node) (own bool) {
	name := twinName(r)
	if own = name != "" && r.Origin.Equal(node.Status().Identity); name != "" && !own {
		t.others[name] = append(t.others[name], r.Sent)
	}
	return own
}

func (t *twins) forgetOld() {
	maps.DeleteFunc(t.others, func(_ string, sent []time.Time) bool { return time.Since(sent[len(sent)-1]).Abs() > time.Hour })
}

func (s *session) holdBack(r reading, age time.Duration) bool {
	const mostRivals, turnsEach = 6, 4
	if !s.twins.note(r, s.Node) {
		return false
	}
	now := s.now()
	report := s.gateway.Report(now)
	if age < gateway.History {
		now += report.Turn * time.Duration(turnsEach*rand.IntN(1+min(len(report.Neighbours), mostRivals)))
	}
	s.twins.held = append(s.twins.held, heldBack{r, age, now})
	return true
}

func (s *session) offerTwins(now time.Duration) {
	s.twins.held = slices.DeleteFunc(s.twins.held, func(h heldBack) bool {
		same := func(sent time.Time) bool { return sent.Sub(h.Sent).Abs() < twinsWithin }
		if h.until <= now && !slices.ContainsFunc(s.twins.others[twinName(h.reading)], same) {
			s.offer(h.reading, h.age)
		}
		return h.until <= now
	})
}
