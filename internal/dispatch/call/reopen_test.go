package call_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/call/calltest"
)

func TestACloseDoesNotStandOverAReopeningThatItCrossed(t *testing.T) {
	_, _, desk := called(t, call.Intent{Text: "On the roof"})
	spare := desk.node(calltest.SpareDesk).catchUp()
	desk.say(call.Close, "No answer")
	spare.say(call.Close, "")
	spare.say(call.Reopen, "Wrong house")
	desk.everywhere("open")

	desk.catchUp().say(call.Close, "Fetched")
	desk.everywhere("closed")
	spare.catchUp().say(call.Reopen, "Not the children")
	desk.say(call.Reopen, "")
	desk.say(call.Close, "A slip")
	desk.everywhere("open")

	stale := desk.call().Version
	desk.catchUp().do(call.Intent{Act: call.Close, Version: stale})
	desk.everywhere("open")
	desk.say(call.Close, "")
	desk.everywhere("closed")
}

func TestACloseOfAnEarlierReleaseAnswersTheReopeningsOfTheClosesThatItSaw(t *testing.T) {
	_, _, desk := called(t, call.Intent{Text: "On the roof"})
	spare := desk.node(calltest.SpareDesk).catchUp()
	first := call.Parse(spare.say(call.Close, "").Body)
	spare.say(call.Reopen, "Wrong house")
	desk.byHand(call.Body{Act: call.Close, Stamp: call.Stamp{Run: "aaaaa", N: 1}, Saw: "#1"})
	desk.everywhere("open")
	desk.byHand(call.Body{Act: call.Close, Stamp: call.Stamp{Run: "bbbbb", N: 1}, Saw: strings.Join([]string{"#1", first.Stamp.String()}, " ")})
	desk.everywhere("closed")
}

func TestOnlyAPleaUndoesACrewsResolved(t *testing.T) {
	passed := call.Intent{Act: call.Update, Danger: call.Usual}
	for want, more := range map[string][]call.Intent{
		"open, 1 say resolved": {passed},
		"open": {
			{Act: call.Update}, {Act: call.Update, Danger: call.Life}, {Act: call.Update, Danger: call.Usual, Text: "We are still here"},
			{Act: call.Update, Danger: call.Usual, People: 3}, {Act: call.Update, Danger: call.Usual, Moved: true},
		},
	} {
		for _, in := range more {
			her, crew, _ := called(t, call.Intent{Text: "On the roof", Danger: call.Life, People: 2})
			her.say(call.Update, "Hurry")
			crew.catchUp().say(call.Resolved, "")
			her.do(in)
			her.everywhere(want)
			her.say(call.Update, "")
			her.everywhere("open")
			her.do(passed)
			her.everywhere("open")
			crew.catchUp().say(call.Resolved, "")
			her.everywhere("open, 1 say resolved")
		}
	}
}

func TestWordThatTheDangerHasPassedHidesNoPleaThatIsMissing(t *testing.T) {
	her, crew, _ := called(t, call.Intent{Text: "On the roof", Danger: call.Life})
	crew.say(call.Resolved, "")
	her.say(call.Update, "Wrong house")
	if c := crew.hear(her.do(call.Intent{Act: call.Update, Danger: call.Usual})).call(); c.SaidResolved != 0 {
		t.Errorf("the call is %s", summary(c))
	}
}
