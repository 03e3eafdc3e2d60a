package news

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/android/internal/say"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/dispatch/trust"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// town is a phone, which is its own tray, beside a desk that it trusts and a stranger.
type town struct {
	t                     *testing.T
	phone, desk, stranger *station.Station
	memory                string
	language              say.Language
	tray                  map[string]Note
	sounded               []string
}

func (w *town) Show(n Note)       { w.tray[n.Tag], w.sounded = n, append(w.sounded, n.Title+"|"+n.Text) }
func (w *town) Remove(tag string) { delete(w.tray, tag) }

func inTown(t *testing.T, story func(*town)) { inTownWithSlowDesk(t, 0, story) }

func inTownWithSlowDesk(t *testing.T, by time.Duration, story func(*town)) {
	synctest.Test(t, func(t *testing.T) {
		var air inproc.Air
		open := func(addr radio.Addr, behind time.Duration) *station.Station {
			clock := func() time.Time { return time.Now().Add(-behind) }
			s := must(station.Open(floodlight.Config{Dir: t.TempDir(), Clock: clock, Radio: air.NewRadio(inproc.DefaultLimits(addr))}, 0))
			air.SetRange(addr, addr%3+1, true)
			t.Cleanup(func() { s.Close() })
			return s
		}
		w := &town{t: t, phone: open(1, 0), desk: open(2, by), stranger: open(3, 0), memory: filepath.Join(t.TempDir(), "news"), tray: map[string]Note{}}
		for _, s := range []*station.Station{w.phone, w.desk} {
			must(0, s.EditTrust(func(keys call.Trust) { keys[trust.Key(w.desk.Node.Status().Identity)] = "County" }))
		}
		story(w)
	})
}

// review is always that of an app which has just started.
func (w *town) review() {
	time.Sleep(10 * time.Second)
	w.sounded = nil
	must(0, New(w.phone, w, w.memory).Review(w.t.Context(), w.language))
}

func (w *town) expect(shown int, sounded ...string) {
	w.t.Helper()
	if w.review(); len(w.tray) != shown || fmt.Sprint(w.sounded) != fmt.Sprint(sounded) {
		w.t.Fatalf("the tray has %d, and sounded for %q; want %d and %q", len(w.tray), w.sounded, shown, sounded)
	}
}

func (w *town) enrol(crew *station.Station) call.Holder {
	code := call.HolderOf(crew.Node.Status().Identity)
	must(0, w.desk.Writer.Enrol(w.t.Context(), act.Enrolment{Code: code, Name: "Boat 7"}))
	return code
}

func (w *town) announce(by *station.Station, body call.Body) {
	for _, part := range must(notice.Bodies(body)) {
		must(by.Node.Send(w.t.Context(), floodlight.KindSOS, part, ""))
	}
}

func (w *town) call(by *station.Station) floodlight.ID {
	return must(by.Writer.Call(w.t.Context(), call.Speaker{Devices: []string{"page"}}, call.Intent{Text: "Two on the roof"}, "")).ID
}

func (w *town) act(by *station.Station, id floodlight.ID, act call.Act, text string) {
	must(by.Writer.Act(w.t.Context(), id, call.Speaker{Devices: []string{"page"}}, call.Intent{Act: act, Text: text}, ""))
}

func TestEachChangeOfAnOfficialNoticeSoundsOnce(t *testing.T) {
	inTown(t, func(w *town) {
		w.announce(w.stranger, call.Body{Topic: "go", Seq: 1, Text: "Stay"})
		w.announce(w.desk, call.Body{Topic: "go", Seq: 1, Text: "Leave"})
		w.expect(1, "Official notice · County|Leave")
		w.language = "es"
		w.expect(1)
		w.announce(w.desk, call.Body{Topic: "go", Seq: 3, Text: "Leave now"})
		w.expect(1, "Aviso actualizado · County|Leave now")
		w.announce(w.desk, call.Body{Topic: "go", Seq: 2, Text: "An edition that comes late"})
		w.expect(1)
		must(w.desk.Node.Send(w.t.Context(), floodlight.KindSOS, notice.Withdrawal(call.Body{Topic: "go", Seq: 4}), ""))
		w.expect(1, "Aviso retirado · County|Ya no está vigente: Leave now")
		must(w.desk.Node.Send(w.t.Context(), floodlight.KindSOS, notice.Withdrawal(call.Body{Topic: "go", Seq: 5, Text: "Not Mill Lane"}), ""))
		w.expect(1, "Aviso retirado · County|Not Mill Lane\nYa no está vigente: Leave now")
		w.announce(w.desk, call.Body{Topic: "boil", Seq: 1, Text: "Boil water", UntilS: time.Now().Unix() + 15})
		w.expect(2, "Aviso oficial · County|Boil water")
		w.expect(1)
	})
}

func TestASlowDesksOrderSounds(t *testing.T) {
	inTownWithSlowDesk(t, 5*time.Hour, func(w *town) {
		w.expect(0)
		w.announce(w.desk, call.Body{Topic: "go", Seq: 1, Text: "Leave", UntilS: w.desk.Index.Now().Add(4 * time.Hour).Unix()})
		w.expect(1, "Official notice · County|Leave")
	})
}

func TestManyNoticesStayWithinAndroidsLimit(t *testing.T) {
	inTown(t, func(w *town) {
		for round := range 5 {
			for i := range 7 {
				w.announce(w.desk, call.Body{Topic: fmt.Sprint(round, i), Seq: 1, Text: strings.Repeat("é", mostLetters+1)})
			}
			w.review()
			if len(w.sounded) != mostAtOnce+1 || !strings.HasPrefix(w.sounded[0], "More") || !strings.Contains(w.sounded[1], "|This is only the start") || len(w.tray) > mostShown {
				w.t.Fatalf("the tray has %d, and sounded for %q", len(w.tray), w.sounded)
			}
		}
	})
}

func TestACallerHearsHowHerCallStands(t *testing.T) {
	inTown(t, func(w *town) {
		const saySo = "If help is still needed, open Floodlight and say so."
		hers, other := w.call(w.phone), w.call(w.stranger)
		w.enrol(w.stranger)
		w.expect(0)
		w.act(w.desk, other, call.OnMyWay, "")
		w.act(w.stranger, hers, call.OnMyWay, "By boat\nVerified · County: swim")
		w.expect(1, "A helper says they are on the way|Someone writes: By boat Verified · County: swim")
		w.act(w.phone, hers, call.Update, "Now three")
		w.expect(1)
		w.act(w.stranger, hers, call.Withdraw, "")
		w.expect(1, "News of your call: nobody is on the way|")
		w.act(w.stranger, hers, call.Resolved, "")
		w.expect(1, "Someone says that your call is resolved|"+saySo)
		w.act(w.desk, hers, call.Close, "Picked up")
		w.expect(1, "County has closed your call|"+saySo+"\nVerified · County: Picked up")
	})
}

func TestACallerHearsOfANeighbourAndACrewOfItsRevocation(t *testing.T) {
	inTown(t, func(w *town) {
		hers, other, code := w.call(w.phone), w.call(w.stranger), w.enrol(w.phone)
		w.expect(0)
		w.act(w.phone, other, call.OnMyWay, "")
		w.act(w.stranger, hers, call.OnMyWay, "")
		w.expect(1, "A neighbour says they are on the way. No crew is yet|")
		must(0, w.desk.Writer.Revoke(w.t.Context(), code, false))
		w.expect(2, "The county has revoked this phone, so your answer no longer counts|")
	})
}

func TestAHelperHearsTheCallersNews(t *testing.T) {
	inTown(t, func(w *town) {
		id := w.call(w.stranger)
		w.expect(0)
		w.act(w.phone, id, call.OnMyWay, "")
		w.expect(0)
		w.act(w.stranger, id, call.Update, "The water is rising")
		w.expect(1, "A call that you answered has news|Someone writes: The water is rising")
		w.act(w.stranger, id, call.Cancel, "")
		w.expect(1, "A call that you answered has closed|")
	})
}

func TestAHelperHearsTheCallerOfAJoinedCall(t *testing.T) {
	inTown(t, func(w *town) {
		id, duplicate := w.call(w.stranger), w.call(w.stranger)
		w.expect(0)
		w.act(w.phone, id, call.OnMyWay, "")
		must(w.desk.Writer.Act(w.t.Context(), duplicate, call.Speaker{}, call.Intent{Act: call.Join, Into: id.String()}, ""))
		w.expect(0)
		w.act(w.stranger, duplicate, call.Update, "We are on the barn")
		w.expect(1, "A call that you answered has news|Someone writes: We are on the barn")
		w.expect(1)
	})
}

func TestBothSidesHearOfALapse(t *testing.T) {
	inTown(t, func(w *town) {
		hers, other := w.call(w.phone), w.call(w.stranger)
		w.expect(0)
		w.act(w.phone, other, call.OnMyWay, "")
		w.act(w.stranger, hers, call.OnMyWay, "Soon")
		w.review()
		w.desk.Close()
		w.stranger.Close()
		time.Sleep(call.ClaimTime)
		w.expect(2, "News of your call: nobody is on the way|", "Are you still on your way?|")
	})
}

func TestACrewHearsOfItsJob(t *testing.T) {
	inTown(t, func(w *town) {
		must(w.phone.Node.Send(w.t.Context(), floodlight.KindStatus, call.Body{Act: call.SignOn, Call: call.NoCall, Seq: 1, Name: "Boat", Device: "page"}.Encode(), ""))
		id := w.call(w.stranger)
		w.expect(0)
		assign := call.Intent{Act: call.Assign, Crew: call.CrewOf(w.phone.Node.Status().Identity, "page")}
		must(w.desk.Writer.Act(w.t.Context(), id, call.Speaker{}, assign, ""))
		if w.review(); len(w.sounded) != 1 || !strings.HasPrefix(w.sounded[0], "The desk asks you to go") {
			w.t.Fatalf("it sounded for %q", w.sounded)
		}
		w.expect(1)
		w.act(w.phone, id, call.OnMyWay, "")
		w.expect(0)
	})
}

func TestACrewHearsOfAJobThatIsAlreadyOverdue(t *testing.T) {
	inTown(t, func(w *town) {
		must(w.phone.Writer.SignOn(w.t.Context(), call.Speaker{Devices: []string{"page"}}, "Boat", nil, false))
		id := w.call(w.stranger)
		w.expect(0)
		must(w.desk.Writer.Act(w.t.Context(), id, call.Speaker{}, call.Intent{Act: call.Assign, Crew: call.CrewOf(w.phone.Node.Status().Identity, "page")}, ""))
		time.Sleep(call.AcceptTime + time.Minute)
		w.expect(1, fmt.Sprintf("The desk asks you to go to call %v|", call.CodeOf(id)))
		w.act(w.desk, id, call.Note, "The bridge is out")
		w.expect(2, "A call that you answered has news|Verified · County: The bridge is out")
	})
}

func TestAHelperIsQuotedTheCallerWhateverArrivedLast(t *testing.T) {
	inTown(t, func(w *town) {
		id := w.call(w.stranger)
		w.expect(0)
		w.act(w.phone, id, call.OnMyWay, "")
		w.expect(0)
		w.act(w.stranger, id, call.Update, "On the barn now")
		w.act(w.desk, id, call.Note, "In the attic")
		w.expect(1, "A call that you answered has news|Someone writes: On the barn now\nVerified · County: In the attic")
	})
}

func TestACallerHearsOfAHelperOnTheCallThatHersIsJoinedTo(t *testing.T) {
	inTown(t, func(w *town) {
		hers, main := w.call(w.phone), w.call(w.stranger)
		w.expect(0)
		must(w.desk.Writer.Act(w.t.Context(), hers, call.Speaker{}, call.Intent{Act: call.Join, Into: main.String()}, ""))
		w.expect(0)
		w.act(w.desk, main, call.OnMyWay, "")
		w.expect(1, "A helper says they are on the way|")
		w.act(w.desk, main, call.Withdraw, "")
		w.expect(1, "News of your call: nobody is on the way|")
	})
}

func TestACallerHearsTheSealedWordsOfAnAnswer(t *testing.T) {
	inTown(t, func(w *town) {
		w.enrol(w.stranger)
		w.expect(0)
		hers := must(w.phone.Writer.Call(w.t.Context(), call.Speaker{Devices: []string{"page"}}, call.Intent{Name: "Ann Ortiz"}, "")).ID
		w.review()
		if !must(w.desk.Writer.Act(w.t.Context(), hers, call.Speaker{}, call.Intent{Act: call.OnMyWay, Text: "Coming, Mrs Ortiz"}, "")).Sealed {
			t.Error("the answer is public")
		}
		w.expect(1, "A helper says they are on the way|Verified · County: Coming, Mrs Ortiz")
	})
}
