package matters_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

const phoneBytes = 1 << 19

// hamlet is a desk with room for everything, and a small phone beside it.
type hamlet struct {
	t           *testing.T
	air         inproc.Air
	desk, phone *station.Station
	said        int
}

func newHamlet(t *testing.T) *hamlet {
	h := &hamlet{t: t}
	h.desk = h.start(t.TempDir(), 1, 0)
	h.phone = h.start(t.TempDir(), 2, phoneBytes)
	h.air.SetRange(1, 2, true)
	time.Sleep(10 * time.Second)
	return h
}

func (h *hamlet) start(dir string, addr radio.Addr, maxBytes int64) *station.Station {
	s := must(station.Open(floodlight.Config{Dir: dir, Radio: h.air.NewRadio(inproc.DefaultLimits(addr)), MaxBytes: maxBytes}, 0))
	h.t.Cleanup(func() { _ = s.Close() })
	return s
}

// say has the desk send an SOS, and waits until the phone has it.
func (h *hamlet) say(body call.Body) floodlight.ID {
	id := send(h.desk, body)
	for began := time.Now(); !holds(h.phone, id); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 10*time.Minute {
			h.t.Fatalf("an SOS never came: %+v", h.phone.Node.Status())
		}
	}
	return id
}

func holds(s *station.Station, id floodlight.ID) bool {
	_, _, held := s.Node.Find(id)
	return held
}

// pass brings so many bytes of calls that end at once.
func (h *hamlet) pass(bytes int) {
	for range bytes / 2000 {
		h.said++
		h.say(call.Body{Act: call.Cancel, Call: send(h.desk, call.Body{Text: fmt.Sprintf("%1600d", h.said)})})
	}
}

// shownToANewcomer takes the desk away, and lists the calls that a node with room then takes for open.
func (h *hamlet) shownToANewcomer() []floodlight.ID {
	h.air.SetRange(1, 2, false)
	newcomer := h.start(h.t.TempDir(), 3, 0)
	h.air.SetRange(2, 3, true)
	time.Sleep(2 * time.Minute)
	return openAt(h.t, newcomer)
}

func openAt(t *testing.T, s *station.Station) (open []floodlight.ID) {
	must(0, s.Index.ReadAll(t.Context(), func(v *index.View) {
		open = nil
		for b := range v.InForce(time.Time{}, time.Time{}) {
			open = append(open, b.ID)
		}
	}))
	return open
}

// lostOf has a phone hear 60 calls that stay open, which would take 3% of its folder, among others that fill that twice over.
func lostOf(t *testing.T, between int) (lost error) {
	const calls = 60
	synctest.Test(t, func(t *testing.T) {
		h := newHamlet(t)
		var open []floodlight.ID
		for i := range calls {
			open = append(open, h.say(call.Body{Text: fmt.Sprint("Three of us upstairs ", i)}))
			h.pass(between)
		}
		h.pass(2*phoneBytes - calls*between)
		shown := h.shownToANewcomer()
		if lacks := slices.DeleteFunc(open, func(id floodlight.ID) bool { return slices.Contains(shown, id) }); len(lacks) > 0 {
			lost = fmt.Errorf("a newcomer lacks %d of %d open calls", len(lacks), calls)
		}
	})
	return lost
}

func TestFullPhoneGivesANewcomerOpenCallsThatCameTogether(t *testing.T) {
	if err := lostOf(t, 0); err != nil {
		t.Error(err)
	}
}

// Each is alone in its segment, so its piece takes a block.
func TestFullPhoneGivesANewcomerOpenCallsThatCameFarApart(t *testing.T) {
	if err := lostOf(t, 8000); err != nil {
		t.Error(err)
	}
}

// ghostsAt has a newcomer meet three holders in turn. Each has another caller's calls of the same hour, all of them ended.
func ghostsAt(t *testing.T, maxBytes int64) (ghosts error) {
	const holders, calls, lasting = 3, 700, 40
	synctest.Test(t, func(t *testing.T) {
		h := &hamlet{t: t}
		newcomer := h.start(t.TempDir(), 1, maxBytes)
		for who := range holders {
			past, addr := newHistory(t), radio.Addr(2+who)
			var ids []floodlight.ID
			for i := range calls + lasting {
				if i < calls {
					ids = append(ids, past.call(who, ""))
				}
				if i >= lasting {
					past.act(who, call.Cancel, ids[i-lasting])
				}
			}
			past.close()
			h.start(past.dir, addr, 0)
			h.air.SetRange(1, addr, true)
			time.Sleep(20 * time.Second)
			h.air.SetRange(1, addr, false)
		}
		if open := openAt(t, newcomer); len(open) > 0 {
			ghosts = fmt.Errorf("it shows %d ended calls as open", len(open))
		}
	})
	return ghosts
}

func TestNewcomerWithRoomShowsNoEndedCallOfSeveralHolders(t *testing.T) {
	if err := ghostsAt(t, 0); err != nil {
		t.Error(err)
	}
}

func TestNewcomerThatFillsUpFromSeveralHoldersShowsNoEndedCall(t *testing.T) {
	if err := ghostsAt(t, phoneBytes); err != nil {
		t.Error(err)
	}
}

// The ends are the oldest of what it has missed, which is more than it can keep. Its neighbour has given them up, and cannot name them.
func TestFullPhoneThatReturnsLearnsWhichCallsHaveEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHamlet(t)
		var ended, open []floodlight.ID
		for i := range 10 {
			ended = append(ended, h.say(call.Body{Text: fmt.Sprint("Three of us upstairs ", i)}))
		}
		h.pass(phoneBytes)
		h.air.SetRange(1, 2, false)
		h.start(t.TempDir(), 4, phoneBytes)
		h.air.SetRange(1, 4, true)
		time.Sleep(time.Minute)
		for i, id := range ended {
			send(h.desk, call.Body{Act: call.Cancel, Call: id})
			open = append(open, send(h.desk, call.Body{Text: fmt.Sprint("Two of us on the roof ", i)}))
		}
		for i := range 2 * phoneBytes / 2000 {
			time.Sleep(time.Second)
			send(h.desk, call.Body{Act: call.Cancel, Call: send(h.desk, call.Body{Text: fmt.Sprintf("%1600d", i)})})
		}
		time.Sleep(2 * time.Minute)
		h.air.SetRange(2, 4, true)
		time.Sleep(3 * time.Minute)
		h.air.SetRange(2, 4, false)
		shown := h.shownToANewcomer()
		if len(shown) != len(open) || slices.ContainsFunc(open, func(id floodlight.ID) bool { return !slices.Contains(shown, id) }) {
			t.Errorf("it passes on %d calls as open, which are not the %d that are", len(shown), len(open))
		}
	})
}

func send(by *station.Station, body call.Body) floodlight.ID {
	return must(by.Node.Send(context.Background(), floodlight.KindSOS, body.Encode(), ""))
}
