package roll

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/support/power"
)

func TestAStationLacksTheOrdersThatItHasLost(t *testing.T) {
	for _, orders := range []int{1, 250} {
		w := newTown(t)
		for i := range orders {
			w.say(call.Announce, fmt.Sprint(i), 0)
		}
		for word := range 2 * index.StationWords {
			if w.talk(Period); word >= 2 {
				w.wantLacks("")
			}
		}
		w.shelter.index.SetTrust(nil)
		w.talk(newsTime)
		if s := w.desk.stations()[0]; len(s.Lacks)+s.MoreLacks != orders {
			t.Errorf("it lacks %d of %d", len(s.Lacks)+s.MoreLacks, orders)
		}
	}
}

func TestAFullDeskNeedsOnlyAStationsLatestWord(t *testing.T) {
	w := newTown(t)
	w.say(call.Announce, "dam", 0)
	w.talk(time.Second)
	w.desk.GiveUp(time.Time{}, func(e floodlight.Entry) bool { return e.Kind == floodlight.KindStatus })
	w.talk(2 * Period)
	w.wantLacks("")
}

func TestAFullShelterGivesItsReceipt(t *testing.T) {
	w := newTown(t)
	w.shelter.full = true
	w.say(call.Announce, "dam", 0)
	w.talk(time.Second)
	w.wantLacks("")
}

func TestAStationThatHasLostItsSettingCanStandDown(t *testing.T) {
	w := newTown(t)
	w.herald = NewHerald(w.shelter, w.shelter.index, t.TempDir())
	for range 2 {
		w.check(w.herald.Set(t.Context(), Setting{}))
	}
	if w.talk(0); len(w.desk.stations()) != 0 || len(w.desk.Entries) != 2 {
		t.Errorf("after %d words the desk lists %v", len(w.desk.Entries), w.desk.stations())
	}
}

func TestAStationLacksTheEndOfAnUpdateThatItMissed(t *testing.T) {
	w := newTown(t)
	w.say(call.Announce, "dam", 0)
	w.say(call.Announce, "mill", time.Minute)
	w.talk(time.Second)
	w.say(call.Announce, "dam", time.Minute)
	w.now = w.now.Add(time.Hour)
	w.wantLacks("-dam")
	w.talk(time.Second)
	w.wantLacks("")
}

func TestAStationLacksAWithdrawalUntilItSpeaksAgain(t *testing.T) {
	w := newTown(t)
	for i := range fewWords + 1 { // the last gets no receipt yet
		w.say(call.Announce, fmt.Sprint(i), 0)
		w.talk(time.Second)
	}
	w.say(call.Withdraw, "3", 0)
	w.wantLacks("-3")
	for _, after := range []time.Duration{time.Second, 2 * Period} {
		w.talk(after)
		w.wantLacks("")
	}
}

func TestAWithdrawalAfterQuickEditsGetsItsReceiptAtOnce(t *testing.T) {
	w := newTown(t)
	for range 2 * fewWords {
		w.say(call.Announce, "dam", 0)
		w.talk(time.Second)
	}
	w.say(call.Withdraw, "dam", 0)
	w.talk(time.Second)
	w.wantLacks("")
}

func TestAFastClockGivesAndWantsReceiptsForWhatItShows(t *testing.T) {
	w := newTown(t)
	w.shelter.ahead = 5 * time.Hour
	w.say(call.Announce, "dam", 2*time.Hour)
	if w.shelter.hear(w.desk, false); len(w.shelter.stations()[0].Lacks) != 1 {
		t.Error("it wants no receipt")
	}
	w.talk(time.Second)
	w.wantLacks("")
}

func TestALateWordFromASlowClockIsNotSilence(t *testing.T) {
	w := newTown(t)
	w.shelter.ahead = -time.Hour
	w.talk(Period)
	w.now = w.now.Add(3 * Period)
	w.check(w.herald.speak(t.Context()))
	w.now = w.now.Add(time.Minute)
	w.desk.hear(w.shelter, true)
	if s := w.desk.stations()[0]; s.Silent || s.QuietS != 60 {
		t.Errorf("it has been quiet for %d s", s.QuietS)
	}
}

func TestTheLongestWordFits(t *testing.T) {
	s := Setting{strings.Repeat("𠀀", call.MaxNameRunes), Shelter, strings.Repeat(`"`, call.MaxPlaceBytes), &call.Position{Lat: -38.123456, Lon: -176.123456}}
	b := word{Body: s.body()}
	b.Vitals = vitals{power.Supply{Battery: true}, new(call.MaxPeople), math.MaxInt64, 64, 1, math.MaxUint16, slices.Repeat([]peer{{1, Gateway, true, math.MaxInt64}}, 2*mostPeers)}.encode()
	marks := make([]call.Mark, b.roomForMarks())
	b.Seq, b.EveryS, b.First, b.Afresh, b.Holds, b.Got = call.MaxSeq, 1800, true, true, call.MarksOf(marks[:1]), call.MarksOf(marks[1:])
	if err := s.Check(); err != nil || len(b.Encode()) > floodlight.MaxBodyBytes {
		t.Errorf("it has %d bytes: %v", len(b.Encode()), err)
	}
}

func TestALateWordFromAFastClockIsNotSilence(t *testing.T) {
	w := newTown(t)
	w.shelter.ahead = 5 * time.Hour
	w.check(w.herald.speak(t.Context()))
	w.desk.hear(w.shelter, true)
	w.now = w.now.Add(time.Minute)
	if s := w.desk.stations()[0]; s.Silent || s.QuietS != 60 {
		t.Errorf("it has been quiet for %d s", s.QuietS)
	}
}

func TestAStationsWordCrossesAThinLine(t *testing.T) {
	w := newTown(t)
	for beyond, want := range []floodlight.Kind{floodlight.KindStatus, floodlight.KindSOS} {
		w.shelter.Node.BeyondThinLines, w.shelter.Node.Links = beyond, make([]floodlight.Link, 1)
		before := len(w.desk.Entries)
		if w.talk(2 * Period); len(w.desk.Entries) != before+1 || w.desk.Entries[before].Kind != want {
			t.Errorf("with %d nodes beyond a thin line, the desk has heard %v", beyond, w.desk.Entries[before:])
		}
	}
}
