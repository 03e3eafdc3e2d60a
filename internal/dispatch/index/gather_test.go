package index

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// newSlowRig takes in a few hundred messages at each read, so that a short history keeps it busy for many.
func newSlowRig(t *testing.T) *rig {
	r := newRig(t)
	r.index = New(r.History, Options{Trust: trust, MaxBytes: 2_000_000, Now: func() time.Time { return r.now }})
	return r
}

func (r *rig) fill(count int, late bool) {
	filler := sos(3, 1000, "all well")
	filler.Kind = floodlight.KindStatus
	for range count {
		r.Arrive(filler, r.now, late)
	}
}

func TestALiveCallIsFiledAheadOfALongCatchUp(t *testing.T) {
	r := newSlowRig(t)
	r.view(sos(1, 0, "before"))
	old, live := sos(1, 1, "old"), sos(2, 2990, "live")
	order := send(county, 5, call.Body{Act: call.Announce, Topic: "river", Text: "Leave"})
	check(t, r.index.Read(func(*View) {}))
	noticesOf(t, r.index)
	r.fill(farBehind, true)
	r.Arrive(old, r.now, true)
	r.Arrive(live, r.now, false)
	r.Arrive(order, r.now, true)
	r.fill(3000, true)
	r.Arrive(say(county, 2995, call.Close, live), r.now, false)

	check(t, r.index.Read(func(v *View) {
		if _, held := v.Call(old.ID, 0); held || !v.Reading() || v.Unread() < farBehind {
			t.Errorf("the first read came as far as the old call, and leaves %d", v.Unread())
		}
		if c, held := v.Call(live.ID, 0); !held || c.State != call.StateClosed || !slices.Contains(v.List(Query{Most: 9}).IDs, live.ID) {
			t.Errorf("the live call is %s", summary(c, held))
		}
	}))
	board, reading, err := r.index.NoticesSoFar()
	check(t, err)
	if list, _ := board.List(r.Status(), r.now); !reading || len(list.First(0)) != 1 {
		t.Errorf("the first read has the notices %v", list.First(0))
	}
	r.GiveUp(time.Unix(1, 0), func(e floodlight.Entry) bool { return e.ID == live.ID })
	if got, want := answers(t, r.index, 0), answers(t, New(r.History, r.index.options), 0); !slices.Equal(got, want) {
		t.Errorf("in the end:\n got %s\nwant %s", got, want)
	}
}

func TestALiveActOnTheNextPageOfALongCatchUpLeavesItsCallListed(t *testing.T) {
	r := newSlowRig(t)
	roof := sos(1, 0, "roof")
	r.view(roof)
	r.Arrive(say(county, 5, call.OnMyWay, roof), r.now, false)
	r.fill(2*farBehind, true)
	check(t, r.index.ReadAll(t.Context(), func(v *View) {
		if listed := v.List(Query{Most: 9}).IDs; !slices.Equal(listed, idsOf(roof)) {
			t.Errorf("the list has %v, and the call is %s", listed, inShort(v, roof))
		}
	}))
}

// entangle adds some calls, and acts on them and on earlier ones.
func (r *rig) entangle(dice *rand.Rand, calls []floodlight.Message) []floodlight.Message {
	acts := []call.Act{call.Join, call.Join, call.Join, call.Split, call.Update, call.OnMyWay, call.Close, call.SignOn}

	for range 25 {
		sent := int64(len(r.Entries))
		r.fill(dice.IntN(400), true)
		calls = append(calls, sos(1, sent, "roof"))
		r.Arrive(calls[len(calls)-1], r.now, dice.IntN(2) == 0)
		body := call.Body{Act: acts[dice.IntN(len(acts))], Call: calls[dice.IntN(len(calls))].ID, Stamp: call.Stamp{Run: call.NewRun(), N: 1}, Seq: sent + 1}
		by := byte(county)
		switch body.Act {
		case call.Join:
			body.Into = calls[dice.IntN(len(calls))].ID
		case call.Update:
			by = 1
		case call.SignOn:
			body.Call, body.Device, body.Name = call.NoCall, fmt.Sprint("boat", dice.IntN(3)), fmt.Sprint(sent)
		}
		r.Arrive(send(by, sent, body), r.now, dice.IntN(2) == 0)
	}
	return calls
}

func describe(v *View, id floodlight.ID) string {
	g, _ := v.Group(id, 99)
	var crews []string
	for _, c := range v.Crews(0) {
		crews = append(crews, c.Name)
	}
	slices.Sort(crews)
	return fmt.Sprint(g.State, g.Version, len(g.Posts), len(g.Duplicates), g.Main != nil, len(g.StillOpen), v.Branch(id), crews)
}

func TestGroupsAndCrewsAreWholeBeforeHistoryIsRead(t *testing.T) {
	for seed := range uint64(3) {
		dice, r := rand.New(rand.NewPCG(seed, 2)), newSlowRig(t)
		var calls []floodlight.Message
		early, joined := 0, 0
		for turn := range 4 {
			if calls = r.entangle(dice, calls); turn == 1 {
				r.fill(farBehind, true)
			}
			whole, id := newRig(t), calls[dice.IntN(len(calls))].ID
			whole.Entries = r.Entries
			want := whole.view()
			for range 20 {
				if len(want.kin([]floodlight.ID{id})) == 1 {
					id = calls[dice.IntN(len(calls))].ID
				}
			}
			check(t, r.index.ReadGroups(t.Context(), []floodlight.ID{id, Crews}, func(v *View) {
				if got := describe(v, id); got != describe(want, id) {
					t.Errorf("seed %d, turn %d:\n got %s\nwant %s", seed, turn, got, describe(want, id))
				}
				if joined += len(v.kin([]floodlight.ID{id})) - 1; v.Reading() {
					early++
				}
			}))
		}
		if early < 3 || joined == 0 {
			t.Errorf("seed %d: %d answers came early, with %d joined calls", seed, early, joined)
		}
		if got, want := answers(t, r.index, 0), answers(t, New(r.History, Options{Trust: trust, Now: r.index.options.Now}), 0); !slices.Equal(got, want) {
			t.Errorf("seed %d, in the end:\n got %s\nwant %s", seed, got, want)
		}
	}
}

// ordered is a node that knows where its orders are.
type ordered struct {
	Source
	places []floodlight.Cursor
}

func (o ordered) Orders() []floodlight.Cursor { return o.places }

func TestOrdersAreFoundWithoutReadingHistory(t *testing.T) {
	r := newRig(t, send(county, 5, call.Body{Act: call.Announce, Topic: "river", Text: "Leave"}))
	r.fill(3*farBehind, false)
	board, reading, err := New(ordered{r.History, []floodlight.Cursor{0}}, r.index.options).NoticesSoFar()
	check(t, err)
	if list, _ := board.List(r.Status(), r.now); !reading || len(list.First(0)) != 1 {
		t.Errorf("the first read has the notices %v", list.First(0))
	}
}

func TestANewKeysClockIsSoughtOnlyOnceItHasANotice(t *testing.T) {
	const newDesk, slowS = 11, 1000
	r := newRig(t)
	r.Arrive(sos(newDesk, 3000-slowS, "by a slow clock"), r.now, false)
	r.fill(2000, false)
	read := r.meter()
	noticesOf(t, r.index)
	keys := maps.Clone(trust)
	keys[[32]byte(keyOf(newDesk))] = "Town"
	r.index.SetTrust(keys)
	read.messages.Store(0)
	if noticesOf(t, r.index); read.messages.Load() > 0 {
		t.Errorf("one more key had %d messages read", read.messages.Load())
	}
	r.Arrive(send(newDesk, 3000-slowS-500, call.Body{Act: call.Announce, Topic: "river", Text: "Leave", UntilS: 2500}), r.now, true)
	if got := noticesOf(t, r.index); got != "Leave;" {
		t.Errorf("the notices in force are %q", got)
	}
}

func TestAnActDoesNotFileACatchUpThatIsNearlyRead(t *testing.T) {
	r := newRig(t)
	old, live := sos(1, 1, "old"), sos(2, 2990, "live")
	r.view(sos(1, 0, "before"))
	r.fill(farBehind/2, true)
	r.Arrive(old, r.now, true)
	r.Arrive(say(county, 2995, call.Close, live), r.now, true)
	r.Arrive(live, r.now, false)
	check(t, r.index.ReadGroups(t.Context(), idsOf(live), func(*View) {}))
	check(t, r.index.ReadGathered(func(v *View) {
		if _, held := v.Call(old.ID, 0); held || !v.Reading() {
			t.Error("it has filed the rest")
		}
		if c, held := v.Call(live.ID, 0); !held || c.State != call.StateClosed {
			t.Errorf("its call is %s", summary(c, held))
		}
	}))
}

func TestAScreenShowsALiveCallWithoutFilingACatchUp(t *testing.T) {
	for _, catchingUp := range []bool{true, false} {
		r, live := newRig(t), sos(2, 2990, "live")
		r.view(sos(1, 0, "before"))
		r.Node.CatchingUp = catchingUp
		r.fill(screenPages*floodlight.MaxPage, true)
		r.Arrive(live, r.now, false)
		check(t, r.index.ReadLatest(func(v *View) {
			if _, held := v.Call(live.ID, 0); !held || v.Reading() != catchingUp {
				t.Errorf("catching up: %v; it has the live call: %v, and leaves %d messages", catchingUp, held, v.Unread())
			}
		}))
	}
}

func TestAReaderThatGivesWayToActsStillGetsAllOfAShortHistory(t *testing.T) {
	r := newRig(t)
	r.view(sos(1, 0, "before"))
	r.fill(farBehind-1, true)
	r.index.calls.hurried.Add(1) // as if one were always on its way
	read := 0
	check(t, r.index.Read(func(v *View) {
		if read++; v.Reading() || read > 1 {
			t.Errorf("answer %d leaves %d messages", read, v.Unread())
		}
	}))
}

func TestReadersOfEveryNeedLeaveTheAnswersOfAFreshIndex(t *testing.T) {
	for seed := range uint64(4) {
		dice, r := rand.New(rand.NewPCG(seed, 3)), newSlowRig(t)
		var calls []floodlight.Message
		for range 4 {
			calls = r.entangle(dice, calls)
			r.fill(dice.IntN(2)*screenPages*floodlight.MaxPage, true)
			r.Node.CatchingUp = dice.IntN(2) == 0
			r.index.readingAll.Store(dice.Int32N(2))
			r.index.calls.hurried.Store(dice.Int32N(2))
			for range 6 {
				if need := need(dice.IntN(4)); need == needOwn {
					check(t, r.index.ReadGroups(t.Context(), idsOf(calls[dice.IntN(len(calls))]), func(*View) {}))
				} else {
					check(t, r.index.readSome(t.Context(), need, func(*View) {}))
				}
			}
		}
		r.index.readingAll.Store(0)
		if got, want := answers(t, r.index, 0), answers(t, New(r.History, Options{Trust: trust, Now: r.index.options.Now}), 0); !slices.Equal(got, want) {
			t.Errorf("seed %d:\n got %s\nwant %s", seed, got, want)
		}
	}
}
