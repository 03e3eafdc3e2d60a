package call_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestACrewThatDidNotKnowOfACloseIsUnconfirmed(t *testing.T) {
	for _, byHand := range []bool{false, true} {
		her, crew, desk := called(t, call.Intent{})
		if byHand {
			desk.byHand(call.Body{Act: call.Close})
		} else {
			desk.say(call.Close, "")
		}
		crew.Now = noon.Add(time.Minute)
		crew.say(call.OnMyWay, "")
		her.say(call.Update, "Still here")
		if c := her.everywhere("open, 1 unconfirmed"); call.Pending(c.TakenUntil, noon) {
			t.Error("it is kept from the other crews")
		}
		crew.Now = noon.Add(-time.Hour)
		crew.catchUp().say(call.OnMyWay, "")
		her.everywhere("open, 1 coming")
	}
}

func TestNoFastScriptsClaimCountsAfterAClose(t *testing.T) {
	for _, byHand := range []bool{false, true} {
		her, crew, desk := called(t, call.Intent{})
		for i := range 13 {
			script := her.node(20 + i)
			script.Now = noon.Add(time.Duration(10+i) * time.Minute)
			script.byHand(call.Body{Act: call.OnMyWay})
		}
		if desk.catchUp(); byHand {
			desk.byHand(call.Body{Act: call.Close, Seq: desk.call().NextSeq})
		} else {
			desk.say(call.Close, "")
		}
		her.say(call.Update, "")
		her.everywhere("open, 13 unconfirmed")
		crew.byHand(call.Body{Act: call.OnMyWay, Seq: crew.catchUp().call().NextSeq})
		her.everywhere("open, 1 coming, 13 unconfirmed")
	}
}

// Nothing tells such a claim from that of a clock which is fast, but less so than another.
func TestAScriptNeedsASeqToTakeACallThatWasClosedAfterAFastClocksClaim(t *testing.T) {
	her, crew, desk := called(t, call.Intent{})
	fast := her.node(20)
	fast.Now = noon.Add(20 * time.Minute)
	fast.byHand(call.Body{Act: call.OnMyWay})
	desk.byHand(call.Body{Act: call.Close, Seq: desk.catchUp().call().NextSeq})
	desk.byHand(call.Body{Act: call.Withdraw, Reopen: true, Seq: desk.call().NextSeq})
	crew.Now = noon.Add(time.Minute)
	crew.catchUp().byHand(call.Body{Act: call.OnMyWay})
	her.everywhere("open, 2 unconfirmed")
	crew.byHand(call.Body{Act: call.OnMyWay, Seq: crew.call().NextSeq})
	her.everywhere("open, 1 coming, 1 unconfirmed")
}

func TestACrewStillCountsWhenAnEarlierReleaseClosesItsCallAgain(t *testing.T) {
	her, crew, desk := called(t, call.Intent{})
	desk.byHand(call.Body{Act: call.Close})
	desk.Now = noon.Add(time.Minute)
	desk.byHand(call.Body{Act: call.Withdraw, Reopen: true})
	crew.Now, desk.Now = noon.Add(2*time.Minute), noon.Add(3*time.Minute)
	crew.catchUp().say(call.OnMyWay, "")
	her.everywhere("open, 1 coming")
	desk.byHand(call.Body{Act: call.Close})
	her.everywhere("closed, 1 coming")
}

func TestANoteIsRefusedRatherThanLoseADetail(t *testing.T) {
	her, _, _ := called(t, call.Intent{})
	for _, in := range []call.Intent{{People: 5}, {At: at(2)}, {Place: "The attic"}, {Moved: true}, {Uncounted: true}} {
		in.Act = call.Note
		if _, err := her.try(in, ""); !errors.Is(err, call.ErrMalformed) {
			t.Errorf("%+v gave %v", in, err)
		}
	}
}

func TestARestoredCrewIsUnconfirmedUntilItSpeaksAgain(t *testing.T) {
	her, crew, _ := called(t, call.Intent{})
	going := call.Intent{Act: call.OnMyWay}
	_, _ = crew.try(going, "key")
	crew.say(call.Withdraw, "")
	crew.restore(her.log...)
	crew.Now = noon.Add(time.Minute)
	_, _ = crew.try(going, "key")
	her.everywhere("open") // that was only a retry
	crew.say(call.OnMyWay, "")
	her.everywhere("open, 1 unconfirmed")
	crew.catchUp().say(call.OnMyWay, "")
	her.everywhere("open, 1 coming")
}

func TestAWithdrawIsNeverSentAsAClaim(t *testing.T) {
	her, crew, _ := called(t, call.Intent{})
	for _, step := range []struct {
		act  call.Act
		want string
	}{
		{call.Resolved, "open, 1 say resolved"}, {call.Withdraw, "open"},
		{call.OnMyWay, "open, 1 coming"}, {call.Resolved, "open, 1 say resolved"},
		{call.Withdraw, "open"}, {call.Resolved, "open, 1 say resolved"}, {call.OnMyWay, "open, 1 coming"}, {call.Withdraw, "open"},
	} {
		crew.say(step.act, "")
		her.everywhere(step.want)
	}
}

func TestAClaimFromBeforeTheClockWasSetBackHidesNoOther(t *testing.T) {
	her, crew, desk := called(t, call.Intent{})
	posts := her.hear(crew.say(call.OnMyWay, ""), desk.say(call.OnMyWay, "")).posts()
	posts[1].Arrived = noon.Add(100 * time.Hour)
	if c, _ := call.Fold(her.id, posts, her.Reader); c.Coming != 1 || !call.Pending(c.TakenUntil, noon) {
		t.Errorf("%d are coming, and it is taken until %v", c.Coming, c.TakenUntil)
	}
}

func TestAStrangersFastClockDoesNotNumberACallersNews(t *testing.T) {
	her, crew, desk := called(t, call.Intent{})
	crew.Now, desk.Now = noon.Add(time.Hour), noon.Add(time.Hour)
	her.hear(crew.say(call.OnMyWay, ""), desk.say(call.Close, "")).say(call.Update, "")
	if got := call.Parse(her.say(call.Update, "").Body).Seq; got != noon.UnixMilli()+1 {
		t.Errorf("her second update has the seq %d", got)
	}
}

func TestANoteChangesNothing(t *testing.T) {
	her, crew, desk := called(t, call.Intent{})
	question := crew.say(call.Note, "Which floor?")
	her.everywhere("open")
	crew.say(call.OnMyWay, "")
	crew.say(call.Note, "Any pets?")
	desk.say(call.Close, "")
	desk.say(call.Note, "Safe?")
	her.catchUp().say(call.Note, "Thanks")
	notes := map[bool]int{}
	for _, r := range her.everywhere("closed, 1 coming").Replies {
		if r.Act == call.Note && !r.Outdated {
			notes[r.ByCaller]++
		}
	}
	// An earlier release would take an act that it does not know for a new call.
	if notes[true] != 1 || notes[false] != 3 || !bytes.Contains(question.Body, []byte(`"act":"withdraw"`)) || call.Parse(question.Body).Seq != 1 {
		t.Errorf("the notes are %v, and the first is %s", notes, question.Body)
	}
}

func TestAnActOfALaterVersionIsIgnored(t *testing.T) {
	her, crew, _ := called(t, call.Intent{})
	crew.say(call.OnMyWay, "")
	crew.byHand(call.Body{Act: "dance", Seq: call.MaxSeq})
	if c := her.everywhere("open, 1 coming"); len(c.Replies) != 1 {
		t.Errorf("the replies are %+v", c.Replies)
	}
}

func TestAHelperWithTheCallersKeyDoesNotEndHerCall(t *testing.T) {
	her, _, _ := called(t, call.Intent{})
	her.do(call.Intent{Act: call.Resolved, Side: call.AsHelper})
	her.everywhere("open, 1 say resolved")
	her.say(call.Withdraw, "")
	her.everywhere("open")
}

func BenchmarkFoldUnderAFlood(b *testing.B) {
	her, stranger, _ := called(b, call.Intent{})
	const each = 5000
	var last floodlight.Message
	for i := range uint32(each) {
		last = her.byHand(call.Body{Act: call.Update, Seq: int64(1 + i), People: 1, Stamp: call.Stamp{Run: "aaaaa", N: 1 + i}})
	}
	for i := range each {
		stamp := call.Stamp{Run: fmt.Sprintf("%05d", i), N: 1}
		stranger.byHand(call.Body{Act: call.Resolved, Device: stamp.Run, Seen: last.ID, Stamp: stamp, Saw: "aaaaa:9999"})
		stranger.byHand(call.Body{Act: call.OnMyWay, Stamp: stamp})
	}
	posts := her.node(9, her.sent...).posts()
	for b.Loop() {
		call.Fold(her.id, posts, her.Reader)
	}
}
