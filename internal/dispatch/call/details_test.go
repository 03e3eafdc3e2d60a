package call_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestARepeatIsNoNewsAndTwoValuesAreBothShown(t *testing.T) {
	her, crew, _ := called(t, call.Intent{At: at(1), People: 2})
	her.do(call.Intent{Act: call.Update, At: at(2), People: 5})
	her.restore(crew.log...)
	her.Now = noon.Add(time.Hour)
	her.say(call.Update, "Still here")
	if c := her.everywhere("open"); c.At.Lon != 2 || c.People != 5 || len(c.Rivals) > 0 || !c.Stale {
		t.Errorf("after words alone, the call is %+v", c)
	}
	her.do(call.Intent{Act: call.Update, At: at(3)})
	her.catchUp().say(call.Update, "")
	if c := her.everywhere("open"); c.At.Lon != 3 || c.People != 5 || len(c.Rivals) != 1 || c.Rivals[0].At.Lon != 2 {
		t.Errorf("after another position, the call is %+v", c)
	}
	her.do(call.Intent{Act: call.Update, At: at(2)})
	if c := her.everywhere("open"); c.At.Lon != 2 || len(c.Rivals) > 0 || c.Stale {
		t.Errorf("she has chosen, and the call is %+v", c)
	}
}

func TestAPhoneThatHasOnlyHeardOfARivalDoesNotDecideAgainstIt(t *testing.T) {
	her, crew, _ := called(t, call.Intent{At: at(1)})
	lost := her.do(call.Intent{Act: call.Update, At: at(2)})
	her.restore(crew.log...)
	kept := her.do(call.Intent{Act: call.Update, At: at(3)})
	her.restore(crew.log[0], kept, her.hear(lost).say(call.Update, ""))
	her.say(call.Update, "")
	if c := her.everywhere("open"); len(c.Rivals) != 1 {
		t.Errorf("the call is only at %v", c.At)
	}
}

func TestAMoveCountsWithoutCoordinates(t *testing.T) {
	her, _, _ := called(t, call.Intent{Text: "Help", Place: " 12 Elm\nSt "})
	her.say(call.Update, "")
	if c := her.call(); c.Place != "12 Elm St" || c.Moved || c.First.Text != "Help\n12 Elm St" || c.Updates[0].Placed {
		t.Errorf("at first the call is %+v", c)
	}
	her.do(call.Intent{Act: call.Update, Place: "Lincoln School"})
	last := her.say(call.Update, "We need insulin")
	if c := her.call(); c.Place != "Lincoln School" || !c.Moved || c.Updates[0].Placed || !c.Updates[1].Placed {
		t.Errorf("after her move the call is %+v", c)
	}
	if c := her.node(9, last).call(); c.Place != "Lincoln School" || !c.Moved {
		t.Errorf("by her last message alone, the call is %+v", c)
	}

	her, _, _ = called(t, call.Intent{Text: "12 Elm St"})
	if her.byHand(call.Body{Act: call.Update, Text: "Lincoln School", Moved: true}); !her.call().Moved {
		t.Error("an earlier release's move has no mark")
	}
}

func TestANewCallTakesOverOnlyWhatIsStillTrue(t *testing.T) {
	for _, story := range []struct {
		exercise, news string
		want           string
	}{
		{"", "", `"12 Elm St\nAgain" 2 at &{1 7}, was <nil>`},
		{"", "We left the house", `"12 Elm St\nWe left the house\nAgain" 2 at &{1 7}, was <nil>`},
		{call.NewExerciseID(), "", `"Again" 0 at <nil>, was <nil>`},
	} {
		her, _, _ := called(t, call.Intent{Text: "12 Elm St", At: at(7), People: 2, Exercise: story.exercise})
		her.say(call.Update, story.news)
		her.say(call.Cancel, "")
		old := her.call()
		body, err := call.ComposeCall(&old, call.Speaker{}, call.Intent{Text: "Again"})
		her.send(body)
		her.say(call.Update, "")
		c := her.call()
		got := fmt.Sprintf("%q %d at %v, was %v", c.First.Text, c.People, c.At, c.WasAt)
		if got != story.want || err != nil || c.Moved || c.Stale != (story.news != "") || c.Exercise != "" || c.First.Continues != old.First.Message.ID {
			t.Errorf("%v: the new call is %s, want %s", err, got, story.want)
		}
	}
}

func TestANewCallMarksEachAddressThatSheHasLeft(t *testing.T) {
	for _, story := range []struct {
		moved, again call.Intent
		want         string
	}{
		{call.Intent{}, call.Intent{}, "Help\n12 Elm St"},
		{call.Intent{At: at(7)}, call.Intent{}, "Help\n(Was at: 12 Elm St)"},
		{call.Intent{At: at(7), Place: "12 Elm St"}, call.Intent{}, "Help\n12 Elm St"},
		{call.Intent{Place: "The school"}, call.Intent{}, "Help\n(Was at: 12 Elm St)\nThe school"},
		{call.Intent{}, call.Intent{Place: "The school"}, "Help\n(Was at: 12 Elm St)\nThe school"},
		{call.Intent{At: at(7)}, call.Intent{Place: "12 Elm St"}, "Help\n12 Elm St"},
	} {
		her, _, _ := called(t, call.Intent{Text: "Help", Place: "12 Elm St"})
		story.moved.Act = call.Update
		her.do(story.moved)
		old := her.call()
		if body, err := call.ComposeCall(&old, call.Speaker{}, story.again); err != nil || body.Text != story.want {
			t.Errorf("%v: the new call says %q, want %q", err, body.Text, story.want)
		}
	}
}

func TestOnlyItsCallerMakesACallPractice(t *testing.T) {
	her, stranger, _ := called(t, call.Intent{})
	lie := stranger.byHand(call.Body{Act: call.Update, Seq: 1, Exercise: call.NewExerciseID()})
	if her.node(9, lie, her.say(call.Update, "")).call().Exercise != "" || her.catchUp().call().Exercise != "" {
		t.Error("a stranger has made her call practice")
	}
	if got := call.Parse([]byte("help\x1e" + `{"floodlight":1,"exercise":"no"}`)); got.Exercise != "" {
		t.Errorf("a program's own key reads as %+v", got)
	}
	her, _, _ = called(t, call.Intent{Exercise: call.NewExerciseID()})
	if her.node(9, her.say(call.Update, "")).call().Exercise == "" {
		t.Error("by its update alone, a practice call is real")
	}
}

func TestSearchHasEveryWordThatSheEverWrote(t *testing.T) {
	her, _, _ := called(t, call.Intent{})
	her.say(call.Update, "needs insulin")
	for i := range 2 * call.MostUpdates {
		her.say(call.Update, fmt.Sprint("battery ", i))
	}
	if c := her.call(); !slices.Contains(c.Words, "needs insulin") || len(c.Updates) != call.MostUpdates {
		t.Errorf("it has %d updates, and the words %q", len(c.Updates), c.Words)
	}
}

func TestTheDocumentedRoomFitsInEveryAct(t *testing.T) {
	long := strings.Repeat("x", 1500)
	her, crew, desk := called(t, call.Intent{Text: long, At: at(1), People: 2, Exercise: call.NewExerciseID()})
	for range 15 {
		her.restore(her.log...)
		her.do(call.Intent{Act: call.Update, Text: long, At: at(-176.123456789012), AtS: noon.Unix(), WithinM: 30, People: 99})
	}
	crew.catchUp().say(call.Resolved, long)
	desk.catchUp().say(call.Close, long)
	her.everywhere("closed, 1 say resolved")
}

func BenchmarkFold(b *testing.B) {
	for _, updates := range []int{0, 3, 100, 6400} {
		her, _, _ := called(b, call.Intent{Text: "Two on the roof", At: at(1), People: 2})
		for i := range uint32(updates) {
			stamp := call.Stamp{Run: "aaaaa", N: i + 1}
			her.byHand(call.Body{Act: call.Update, Text: fmt.Sprint(i), At: at(float64(i) / 1e3), Seq: int64(i + 1), Stamp: stamp, Since: [4]call.Stamp{stamp}})
		}
		posts := her.posts()
		b.Run(fmt.Sprint(updates, " updates"), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				call.Fold(her.id, posts, her.Reader)
			}
		})
	}
}
