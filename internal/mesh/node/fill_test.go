package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/draws"
)

var sosFrom = message.NewKey(message.SOS, 0, 0)

// progress is how far the filling of a phone has got with one kind.
type progress struct{ held, newest, total int }

// progressOf counts as newest the messages held from the top down to the first that is not.
func progressOf(full, filling message.Set, lo, hi message.Key) progress {
	p := progress{held: filling.Below(hi).Minus(filling.Below(lo)).Count, total: full.Below(hi).Minus(full.Below(lo)).Count}
	for _, key := range full.KeysBelow(hi, p.held, nil) {
		if !filling.Has(key) {
			break
		}
		p.newest++
	}
	return p
}

// The times are the simulator's, so they do not depend on the machine. With -v this prints the figures.
func TestFillingAnEmptyNode(t *testing.T) {
	radios := map[string]func(*scenario.Radio){
		"default":   func(*scenario.Radio) {},
		"bluetooth": func(r *scenario.Radio) { r.DeviceMbitS, r.LatencyMS, r.JitterMS, r.RetryMS = 1.4, 30, 15, 30 },
	}
	type fill struct {
		radio     string
		bodyBytes int
	}
	fills := slices.Repeat([]fill{{"default", 2048}, {"bluetooth", 2048}}, 4) // few messages, so much chance
	if t.Parallel(); !testing.Short() {
		fills = append([]fill{{"default", 30}, {"bluetooth", 30}, {"default", 400}, {"bluetooth", 400}}, fills...)
	}
	over, twice := 0, make([]error, len(fills))
	for _, status := range draws.Each(t, len(fills), func(t *testing.T, draw int64) int {
		f, s, fillS, leastShare := fills[draw], row(2, 45), 4.0, 0.8
		t.Log(f)
		s.Seed += draw
		if radios[f.radio](&s.Radio); f.radio == "bluetooth" {
			fillS = 15
		}
		if f.bodyBytes == 30 { // listing and asking take 18 bytes a message, which is an eighth of these
			leastShare = 0.72
		}
		over, duplicates := checkFill(t, s, f.bodyBytes, int(fillS*s.Radio.DeviceMbitS*1e6/8)/(message.OverheadBytes+f.bodyBytes), leastShare)
		if duplicates > 0 {
			twice[draw] = errors.New("a message came twice")
		}
		return over
	}) {
		over += status
	}
	draws.Few(t, 2, twice)
	if t.Logf("%+d status against their share", over); over > 0 {
		t.Error("in all, more than one status came for every four SOS")
	}
}

// checkFill returns how many more status came before the last SOS than one for every four SOS.
func checkFill(t *testing.T, s *scenario.Scenario, bodyBytes, count int, leastShare float64) (over int, duplicates uint64) {
	for i := range count {
		s.Sends = append(s.Sends, scenario.Send{At: time.Duration(i) * 10 * time.Second / time.Duration(count), Kind: message.Kind(i % 5 / 4), Bytes: bodyBytes})
	}
	strike(s, 0, 1, scenario.Crash)
	strike(s, 15, 1, scenario.Start)
	var linked, full time.Duration
	statusBeforeSOS := 0
	simulate(t, s, sim.Options{ObserveEvery: 50 * time.Millisecond, Observe: func(view sim.View) {
		node, now := view.Node(1)
		if node == nil || full > 0 {
			return
		}
		status := node.Status(now)
		if duplicates = status.Duplicates; linked == 0 && len(status.Links) > 0 {
			linked = view.Now - status.Links[0].Age
		}
		sos, rest := progressOf(view.Store(0), view.Store(1), sosFrom, message.EndKey), progressOf(view.Store(0), view.Store(1), message.Key{}, sosFrom)
		if sos.held < sos.total {
			statusBeforeSOS = rest.held
		}
		switch {
		case sos.newest < sos.held || rest.newest < rest.held:
			t.Fatalf("at %v the phone has skipped newer messages: SOS %+v, status %+v", view.Now, sos, rest)
		case sos.held+rest.held == count:
			full = view.Now
		case !status.CatchingUp:
			t.Fatalf("at %v the phone claims to be current: SOS %+v, status %+v", view.Now, sos, rest)
		}
	}})
	share := float64(count*(message.OverheadBytes+bodyBytes)*8) / (full - linked).Seconds() / (s.Radio.DeviceMbitS * 1e6)
	t.Logf("%d messages in %v: %.0f%% of the rate; %d status came before the last of %d SOS", count, full-linked, 100*share, statusBeforeSOS, count/5)
	const byChance = 30 // in one run, beside a twentieth
	over = statusBeforeSOS - count/5/4
	if full == 0 || share < leastShare || duplicates > 1 || over > count/5/4/20+byChance {
		t.Errorf("too slow, or out of order, or with %d duplicates", duplicates)
	}
	return over, duplicates
}
