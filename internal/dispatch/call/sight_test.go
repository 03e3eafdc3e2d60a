package call_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// closeAsShown closes a call with the version that the node gives.
func (n *node) closeAsShown() { n.do(call.Intent{Act: call.Close, Version: n.call().Version}) }

// Her node has long runs, starts often, is restored, and then gets retries. The desk holds all of that, or all but some.
func TestACloseCoversJustThePleasThatItsDeskHeld(t *testing.T) {
	outcomes := map[bool]int{}
	for seed := range *histories {
		random := rand.New(rand.NewPCG(seed, 1))
		her, _, desk := called(t, call.Intent{})
		starts, words := []int{0, 5, 60}[seed%3], []int{10, 100}[seed%2]
		var texts []string
		for i := range 2 + random.IntN(60) {
			text, roll := "", random.IntN(100)
			if random.IntN(100) < words {
				text = fmt.Sprint("words ", i)
				texts = append(texts, text)
			}
			if roll < starts {
				her.restore(her.log...)
			} else if roll > 96 && texts != nil {
				her.restore(her.log[:1+random.IntN(len(her.log))]...)
				text = texts[random.IntN(len(texts))]
			}
			if _, err := her.try(call.Intent{Act: call.Update, Text: text}, text); err != nil {
				t.Fatal(err)
			}
		}
		held := slices.Clone(her.sent[1:])
		for range min(random.IntN(3), len(held)-1) {
			i := random.IntN(len(held))
			held = slices.Delete(held, i, i+1)
		}
		read := map[string]bool{"": true}
		for _, m := range held {
			read[call.Parse(m.Body).Text] = true
		}
		unread := slices.ContainsFunc(her.sent[1:], func(m floodlight.Message) bool { return !read[call.Parse(m.Body).Text] })
		heldAll := len(held) == len(her.sent)-1
		if desk.hear(held...).closeAsShown(); desk.call().State != call.StateClosed {
			t.Fatalf("seed %d: the desk's close does not count at the desk", seed)
		}
		if open := desk.catchUp().call().State == call.StateOpen; unread && !open || heldAll && open {
			t.Fatalf("seed %d: open is %v, and that some words were unread is %v", seed, open, unread)
		}
		outcomes[unread]++
	}
	if len(outcomes) != 2 {
		t.Errorf("the outcomes were %v", outcomes)
	}
}

func TestAnUpdateFarBackIsCountedAsMissing(t *testing.T) {
	her, _, desk := called(t, call.Intent{})
	her.say(call.Update, "Sinking")
	for range 40 {
		desk.hear(her.say(call.Update, ""))
	}
	if got := summary(desk.call()); got != "open, 1 missing" {
		t.Errorf("the call is %s", got)
	}
}

func TestADeskClosesWhateverACallerWritesByHand(t *testing.T) {
	runs := []string{"abcde", "ab+de", "ab/de", "ab\tde", "ab,de", "a\u00a0de", "ab\"de", "\x01\x02\x03\x04\x05", "-", "_", "0123abcd"}
	for seed := range *histories {
		random := rand.New(rand.NewPCG(seed, 2))
		her, _, desk := called(t, call.Intent{})
		stamp := func() call.Stamp {
			run := append(runs, fmt.Sprintf("r%04d", random.IntN(1000)))[min(random.IntN(3*len(runs)), len(runs))]
			return call.Stamp{Run: run, N: random.Uint32N(1<<random.IntN(32)) + 1}
		}
		updates := 1 + random.IntN([]int{4, 60}[seed%2])
		for range updates {
			body := call.Body{Act: call.Update, Text: "Still here", Stamp: stamp(), Seq: random.Int64N(9)}
			for range random.IntN(4) {
				body.Saw += stamp().String() + []string{" ", "/f ", "/1-9 ", "/ "}[random.IntN(4)]
			}
			desk.hear(her.byHand(body))
		}
		for range 1 + updates/12 { // as many as one message has room to name
			desk.closeAsShown()
		}
		if c := her.catchUp().call(); c.State != call.StateClosed {
			t.Fatalf("seed %d: the call is %s, at version %s", seed, c.State, c.Version)
		}
	}
}

func TestNoCallHasAReservedID(t *testing.T) {
	for _, id := range []floodlight.ID{{}, call.NoCall} {
		if _, err := call.Compose(id, nil, call.Reader{}, call.Speaker{}, call.Intent{Act: call.Cancel}); !errors.Is(err, call.ErrNotFound) {
			t.Errorf("a cancel of %v gives %v", id, err)
		}
	}
	m := floodlight.Message{ID: floodlight.ID{1}, Kind: floodlight.KindSOS}
	for act, isCall := range map[call.Act]bool{call.Update: true, call.Cancel: false} {
		body := call.Parse(fmt.Appendf(nil, "Rising\x1e"+`{"floodlight":1,"act":%q,"call":"%v"}`, act, floodlight.ID{}))
		if id, ok := call.About(m, body); ok != isCall || ok && id != m.ID {
			t.Errorf("with no id, %s is about %v, %v", act, id, ok)
		}
	}
}

func TestAFullDeskDoesNotTakeARecentFirstMessageForGivenUp(t *testing.T) {
	her, _, desk := called(t, call.Intent{Text: "Sinking"})
	desk.restore(her.say(call.Update, ""))
	desk.GaveUp, desk.KeptSince = true, noon.Add(-time.Hour)
	desk.closeAsShown()
	her.everywhere("open")
}

func TestAClaimOutweighsEveryRecallBeforeTheOneThatItSaw(t *testing.T) {
	her, crew, desk := called(t, call.Intent{})
	for range 10 {
		for _, act := range []call.Act{call.Assign, call.Unassign} {
			desk.do(call.Intent{Act: act, Crew: call.CrewOf(crew.Identity, "")})
		}
	}
	crew.catchUp().say(call.OnMyWay, "")
	her.everywhere("open, 1 coming")
}
