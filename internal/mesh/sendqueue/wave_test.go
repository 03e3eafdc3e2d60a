package sendqueue_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/medium"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// onFullAir is a rig in a crowd whose frames wait so long. Its first link has some role.
func onFullAir(t *testing.T, wait time.Duration, role sendqueue.Role) *rig {
	r := newRig(t, wifi)
	for frame := range time.Duration(50) {
		timing := wire.AppendTiming(nil, wire.Timing{Wait: wait, LinkWait: wait})
		if err := r.air.OnTiming(r.now+min(frame, 1)*wait, 0, timing[1:]); err != nil {
			t.Fatal(err)
		}
	}
	r.air.Review(time.Second, r.Rate(), 60)
	r.SetRole(0, role)
	return r
}

// sentIn runs for a time, and counts the messages that the first link has had by then.
func (r *rig) sentIn(period time.Duration) (count int) {
	for end := r.now + period; r.now < end; {
		if !r.step() {
			break
		}
	}
	for _, got := range r.ends[0].got {
		if got.Message != nil {
			count++
		}
	}
	return count
}

func TestOnFullAirOnlySOSNeverYieldsAndTheRestGainWithAge(t *testing.T) {
	const messages, wait = 1000, 250 * time.Millisecond
	sent := func(kind message.Kind, age time.Duration) int {
		r := onFullAir(t, wait, sendqueue.Exit)
		r.push(messages, kind, age, 1, 1)
		return r.sentIn(4 * time.Second)
	}
	sos, young, held := sent(message.SOS, fresh), sent(message.Status, fresh), sent(message.Status, 20*time.Second)
	backlog, due := sent(message.Status, wire.FreshFor), sent(message.Status, old-5*time.Second)
	if sos < messages || young > messages/4 || held < 4*young || backlog == 0 || backlog > young || due < 2*backlog {
		t.Errorf("it sent %d SOS; %d young status and %d held up; %d old ones and %d nearly due", sos, young, held, backlog, due)
	}
}

func TestBacklogCrossesFullAirOnATrunk(t *testing.T) {
	const messages = 1000
	for role, all := range map[sendqueue.Role]bool{sendqueue.Backbone: true, sendqueue.Exit: false, sendqueue.Below: false} {
		r := onFullAir(t, 40*time.Millisecond, role)
		r.push(messages, message.Status, wire.FreshFor, 1, 1)
		if sent := r.sentIn(4 * time.Second); sent == 0 || all && sent < messages || !all && sent > messages/20 {
			t.Errorf("a link of role %d sent %d", role, sent)
		}
	}
}

// However late it came to a link, so that the waits of many cannot add up.
func TestBacklogLeavesFullAirWellBeforeItsDeadline(t *testing.T) {
	const messages, spare = 500, 9 * time.Second
	for _, age := range []time.Duration{wire.FreshFor, wire.FreshFor + 45*time.Second} {
		r := onFullAir(t, 250*time.Millisecond, sendqueue.Below)
		r.push(messages, message.Status, age, 1, 1)
		r.push(messages, message.Status, age, 1, 2)
		if sent := r.sentIn(wire.MaxAge - age - spare + 3*time.Second); sent != 2*messages {
			t.Errorf("of those that came at an age of %v, %d went in time", age, sent)
		}
	}
}

func TestWhatANeighbourMissedGoesAsFastAsFreshTraffic(t *testing.T) {
	const perSecond = 30
	r := onFullAir(t, 100*time.Millisecond, sendqueue.Other)
	r.SetTraffic(perSecond * 500)
	for range 1000 {
		r.Serve(r.now, 0, r.message(message.Status, 1, 400).Key, sendqueue.Stamp{Born: r.now - wire.MaxAge})
	}
	if sent := r.sentIn(4 * time.Second); sent < 3*perSecond || sent > 6*perSecond {
		t.Errorf("it sent %d in 4 s", sent)
	}
}

func TestLinkWaitsOutItsGapOnlyToFillABurst(t *testing.T) {
	for name, c := range map[string]struct {
		role     sendqueue.Role
		messages int
		wave     bool
		after    time.Duration
	}{
		"a few at an exit":             {sendqueue.Exit, 3, false, medium.WavePeriod},
		"a burst at an exit":           {sendqueue.Exit, 30, false, 0},
		"a few on the backbone":        {sendqueue.Backbone, 3, false, 0},
		"a few on the way up":          {sendqueue.Other, 3, false, 0},
		"a wave, below an exit":        {sendqueue.Below, 3, true, 0},
		"no wave, below an exit":       {sendqueue.Below, 3, false, sendqueue.Below.Silence()},
		"a wave that is not an exit's": {sendqueue.Exit, 3, true, medium.WavePeriod},
	} {
		r := onFullAir(t, 25*time.Millisecond, c.role)
		r.now += time.Second
		r.push(3, message.Status, fresh, 1, 1)
		r.finish()
		from := r.now
		r.push(c.messages, message.Status, fresh, 1, 1)
		if r.push(1, message.SOS, fresh, 1, 1); c.wave {
			r.PassWave()
		}
		for len(r.ends[0].frames) == 0 && r.SentAt(0) == from && r.Queued(0) > c.messages {
			if !r.step() {
				break
			}
		}
		if took := r.SentAt(0) - from; took != c.after || r.Queued(0) > c.messages {
			t.Errorf("%s: it went after %v, and %d wait", name, took, r.Queued(0))
		}
	}
}

func TestLinkWithNoWaveToPassKeepsItsPromise(t *testing.T) {
	r, silence := onFullAir(t, 25*time.Millisecond, sendqueue.Below), sendqueue.Below.Silence()
	r.SetPromise(0, silence)
	if r.sentIn(10*silence + silence/2); len(r.ends[0].got) != 10 {
		t.Errorf("it sent %d pulses in the time of 10", len(r.ends[0].got))
	}
	if r.SetPromise(0, link.Unwatched); r.Flush(r.now+time.Second) != link.Never {
		t.Error("it still wakes to send them")
	}
}
