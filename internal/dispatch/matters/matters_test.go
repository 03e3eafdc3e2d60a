package matters_test

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/matters"
	"floodlight.example/floodlight/internal/dispatch/meanings"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/dispatch/trust"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

const desk, stranger = 1000, 1001

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func keyOf(who int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(who)))
}

var deskKey = [32]byte(keyOf(desk)[32:])

func trusted() call.Trust { return call.Trust{deskKey: "County"} }

// history is a folder that is being filled, a message a second.
type history struct {
	*store.Store
	dir  string
	now  int64
	keys map[int]ed25519.PrivateKey
}

func newHistory(t *testing.T) *history {
	h := &history{dir: t.TempDir(), now: time.Now().Add(-24 * time.Hour).Unix(), keys: map[int]ed25519.PrivateKey{}}
	h.open()
	return h
}

func (h *history) open() {
	h.Store = must(store.Open(h.dir, store.Options{Orders: meanings.Calls(trusted), Clock: func() time.Time { return time.Unix(h.now, 0) }}))
}

func (h *history) say(who int, body call.Body) floodlight.ID {
	if h.now++; h.keys[who] == nil {
		h.keys[who] = keyOf(who)
	}
	draft := message.Draft{Kind: message.SOS, Body: body.Encode(), UnixSeconds: h.now}
	binary.BigEndian.PutUint64(draft.Nonce[:], uint64(h.now))
	m := must(message.Sign(h.keys[who], draft))
	if must(0, h.Append(m)); h.now%500 == 0 {
		h.EndSync(h.BeginSync()())
	}
	return m.ID
}

func (h *history) call(who int, danger call.Danger) floodlight.ID {
	return h.say(who, call.Body{Text: fmt.Sprint("help ", h.now), Danger: danger})
}

func (h *history) act(who int, act call.Act, on floodlight.ID) floodlight.ID {
	return h.say(who, call.Body{Act: act, Call: on})
}

func (h *history) close() {
	h.EndSync(h.BeginSync()())
	must(0, h.SetMark(inbox.Mark{Receipt: inbox.Receipt{1}, Cursor: h.End()}))
	must(0, h.Close())
}

// ranks gives the ids of each matter, by surveys and by the index.
func (h *history) ranks(t *testing.T, lack floodlight.Lack, check func(t *testing.T, ids [][]floodlight.ID, over []bool)) {
	h.close()
	node := must(floodlight.Open(floodlight.Config{Dir: h.dir, Meanings: meanings.Calls(trusted)}))
	defer node.Close()
	x := index.New(node, index.Options{Trust: trusted()})
	defer x.Close()
	ranker := matters.New(node, x, func() bool { return false })
	for _, way := range []string{"survey", "second survey", "index"} {
		if way == "index" {
			must(0, x.ReadAll(t.Context(), func(*index.View) {}))
		}
		t.Run(way, func(t *testing.T) {
			var ids [][]floodlight.ID
			var over []bool
			for _, m := range must(ranker.Rank(t.Context(), lack)).Matters {
				var some []floodlight.ID
				for _, at := range m.Places {
					some = append(some, must(node.History(at, 1)).Entries[0].ID)
				}
				ids, over = append(ids, some), append(over, m.Over)
			}
			if check(t, ids, over); x.InUse() != (way == "index") {
				t.Error("a survey has opened the index")
			}
		})
	}
}

func wantOrder(want ...[]floodlight.ID) func(*testing.T, [][]floodlight.ID, []bool) {
	return func(t *testing.T, got [][]floodlight.ID, _ []bool) {
		if !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("got  %v\nwant %v", got, want)
		}
	}
}

func TestLivesComeFirstAndOnlyABelievedEndLeavesACallOut(t *testing.T) {
	h := newHistory(t)
	old, life, laterLife, raised := h.call(1, ""), h.call(2, call.Life), h.call(3, call.Life), h.call(4, "")
	cancelled, closed, doubted, again := h.call(5, call.Life), h.call(6, call.Life), h.call(7, ""), h.call(8, "")
	h.act(5, call.Cancel, cancelled)
	h.act(desk, call.Close, closed)
	h.ranks(t, floodlight.Lack{}, wantOrder(
		[]floodlight.ID{life, h.act(stranger, call.OnMyWay, life)},
		[]floodlight.ID{laterLife},
		[]floodlight.ID{raised, h.say(4, call.Body{Act: call.Update, Call: raised, Danger: call.Life})},
		[]floodlight.ID{again, h.act(desk, call.Close, again), h.act(desk, call.Withdraw, again)},
		[]floodlight.ID{doubted, h.act(stranger, call.Close, doubted), h.act(stranger, call.Cancel, doubted), h.act(stranger, call.Resolved, doubted)},
		[]floodlight.ID{old},
	))
}

// A guess goes by the clocks, by which the close is the later. But it had not seen her update.
func TestNodeKeepsACallWhoseCloseHadNotSeenAnUpdate(t *testing.T) {
	h := newHistory(t)
	id, closed := h.call(1, ""), h.call(2, "")
	h.act(desk, call.Close, closed)
	update := h.say(1, call.Body{Act: call.Update, Call: id, Text: "worse", Stamp: call.Stamp{Run: "aaaaa", N: 1}})
	end := h.say(desk, call.Body{Act: call.Close, Call: id, Stamp: call.Stamp{Run: "bbbbb", N: 1}})
	h.ranks(t, floodlight.Lack{Own: true, Again: true}, wantOrder([]floodlight.ID{id, update, end}))
}

func TestNodeKeepsACallThatOnlyARevokedStationHasCancelled(t *testing.T) {
	const shelter, stolen, guest = 1, 2, call.GuestMark + "rosa"
	h := newHistory(t)
	cancelled := func(station int) []floodlight.ID {
		id := h.say(station, call.Body{Text: "help", Device: guest})
		return []floodlight.ID{id, h.say(station, call.Body{Act: call.Cancel, Call: id, Device: guest})}
	}
	cancelled(shelter)
	doubted := cancelled(stolen)
	revocation := call.Body{Act: call.Enrol, Call: call.NoCall, Seq: 1}
	revocation.Grant = &call.Grant{Holder: call.HolderOf(keyOf(stolen).Public().(ed25519.PublicKey)), Role: call.RoleRevoked}
	h.say(desk, revocation)
	h.ranks(t, floodlight.Lack{Own: true, Again: true}, wantOrder(doubted))
}

func TestSenderOfManyCallsPushesOutOnlyHerOwn(t *testing.T) {
	h := newHistory(t)
	first, second, third, honest := h.call(stranger, call.Life), h.call(stranger, call.Life), h.call(stranger, call.Life), h.call(1, call.Life)
	h.ranks(t, floodlight.Lack{}, wantOrder([]floodlight.ID{first}, []floodlight.ID{honest}, []floodlight.ID{second}, []floodlight.ID{third}))
}

func TestFloodUnderManyKeysAndASlowClockLeavesRoomForCallsFromBeforeAndAfter(t *testing.T) {
	h := newHistory(t)
	before := h.call(1, call.Life)
	h.now -= 86400
	for i := range 2000 {
		h.call(2000+i, call.Life)
	}
	h.now += 86400
	for range 256 {
		h.act(stranger, call.OnMyWay, floodlight.ID{1})
	}
	after := h.call(2, call.Life)
	h.ranks(t, floodlight.Lack{}, func(t *testing.T, ids [][]floodlight.ID, _ []bool) {
		if head := slices.Concat(ids[:100]...); !slices.Contains(head, before) || !slices.Contains(head, after) {
			t.Errorf("of the first 100, one is from before: %v; and one from after: %v", slices.Contains(head, before), slices.Contains(head, after))
		}
	})
}

func TestPhoneThatReturnsIsToldFirstWhichOfItsCallsHaveEnded(t *testing.T) {
	h := newHistory(t)
	h.call(1, "")
	held, taken := h.call(2, ""), h.call(3, "")
	h.now += 3600
	left := time.Unix(h.now, 0)
	unseen, fresh := h.call(4, ""), h.call(5, "")
	h.act(desk, call.Close, unseen)
	order := wantOrder([]floodlight.ID{held, h.act(desk, call.Close, held)}, []floodlight.ID{fresh}, []floodlight.ID{taken, h.act(stranger, call.OnMyWay, taken)})
	h.ranks(t, floodlight.Lack{Since: left, Until: left}, func(t *testing.T, ids [][]floodlight.ID, over []bool) {
		if order(t, ids, over); !slices.Equal(over, []bool{true, false, false}) {
			t.Errorf("over: %v", over)
		}
	})
}

func TestStrangersWordsCrowdOutNeitherTheCallersNorTheDesks(t *testing.T) {
	h := newHistory(t)
	id := h.call(1, "")
	want := []floodlight.ID{id, h.say(1, call.Body{Act: call.Update, Call: id, Text: "upstairs"}), h.act(desk, call.OnMyWay, id)}
	for range 200 {
		h.act(stranger, call.OnMyWay, id)
	}
	h.ranks(t, floodlight.Lack{}, func(t *testing.T, ids [][]floodlight.ID, _ []bool) {
		if len(ids) != 1 || len(ids[0]) != floodlight.MaxMatter || !slices.Equal(ids[0][:3], want) {
			t.Errorf("got %v", ids)
		}
	})
}

// The holder's calls would fill the newcomer's folder three times over, and the open ones are the oldest.
func TestSmallNewcomerGetsAndKeepsEveryOpenCall(t *testing.T) { synctest.Test(t, smallNewcomer) }

func smallNewcomer(t *testing.T) {
	h := newHistory(t)
	var open []floodlight.ID
	for i := range 40 {
		open = append(open, h.call(i, call.Life))
	}
	for range 6000 {
		h.act(desk, call.Close, h.call(stranger, ""))
	}
	h.close()
	var air inproc.Air
	start := func(dir string, addr radio.Addr, maxBytes int64) *station.Station {
		s := must(station.Open(floodlight.Config{Dir: dir, Radio: air.NewRadio(inproc.DefaultLimits(addr)), MaxBytes: maxBytes}, 0))
		t.Cleanup(func() { _ = s.Close() })
		must(0, s.EditTrust(func(keys call.Trust) { keys[deskKey] = "County" }))
		return s
	}
	holder, newcomer := start(h.dir, 1, 0), start(t.TempDir(), 2, 1<<20)
	air.SetRange(1, 2, true)
	held := func(ids ...floodlight.ID) bool {
		return !slices.ContainsFunc(ids, func(id floodlight.ID) bool { _, _, held := newcomer.Node.Find(id); return !held })
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	await := func(what string, done func() bool) {
		for !done() {
			if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("%s never came: %+v", what, newcomer.Node.Status())
			}
		}
	}
	await("the open calls", func() bool { return held(open...) })
	for i := 0; i == 0 || newcomer.Node.Status().SOSKeptSince.Unix() <= h.now; i++ { // until all of that flood is too old
		body := call.Body{Act: call.Note, Call: floodlight.ID{1, byte(i)}, Text: fmt.Sprintf("%1800d", i)}
		last := must(holder.Node.Send(ctx, floodlight.KindSOS, body.Encode(), ""))
		if i%50 == 49 {
			await("a live SOS", func() bool { return held(last) })
		}
	}
	if !held(open...) {
		t.Error("it has given up an open call")
	}
}

func TestStationThatStartsUnderALowerLimitKeepsEveryOpenCall(t *testing.T) {
	const limit = 1 << 20
	h := newHistory(t)
	var open []floodlight.ID
	for i := range 6000 {
		if h.act(desk, call.Close, h.call(stranger, "")); i%150 == 0 {
			open = append(open, h.call(i, ""))
		}
	}
	h.close()
	must(0, trust.Edit(h.dir, func(keys call.Trust) error { keys[deskKey] = "County"; return nil }))
	s := must(station.Open(floodlight.Config{Dir: h.dir, MaxBytes: limit}, 0))
	defer s.Close()
	open = append(open, must(s.Node.Send(t.Context(), floodlight.KindSOS, []byte("help"), "")))
	for began := time.Now(); s.Node.Status().DiskBytes > limit; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			t.Fatalf("it has not met its limit: %+v", s.Node.Status())
		}
	}
	if lost := slices.DeleteFunc(open, func(id floodlight.ID) bool { _, _, held := s.Node.Find(id); return held }); len(lost) > 0 {
		t.Errorf("it has given up %d open calls", len(lost))
	}
}

// While the phone was away, every other call that it has was taken or closed, under thousands of later messages.
func TestPhoneThatReturnsNeverShowsATakenOrEndedCallAsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, away := newHistory(t), t.TempDir()
		var calls []floodlight.ID
		for i := range 300 {
			calls = append(calls, h.call(i%20, ""))
		}
		h.close()
		must(0, os.CopyFS(away, os.DirFS(h.dir)))
		must(0, os.Remove(filepath.Join(away, "identity")))
		h.open()
		h.now = time.Now().Add(-50 * time.Minute).Unix()
		for i := 0; i < len(calls); i += 2 {
			h.act(desk, []call.Act{call.Close, call.OnMyWay}[i/2%2], calls[i])
		}
		for range 1200 {
			h.act(desk, call.Close, h.call(stranger, ""))
		}
		h.close()
		var air inproc.Air
		start := func(dir string, addr radio.Addr) *station.Station {
			limits := inproc.DefaultLimits(addr)
			limits.BitsPerSecond = 100_000
			s := must(station.Open(floodlight.Config{Dir: dir, Radio: air.NewRadio(limits)}, 0))
			t.Cleanup(func() { _ = s.Close() })
			must(0, s.EditTrust(func(keys call.Trust) { keys[deskKey] = "County" }))
			return s
		}
		start(h.dir, 1)
		phone := start(away, 2)
		air.SetRange(1, 2, true)
		for phone.Node.Status().Alone {
			time.Sleep(time.Millisecond)
		}
		for began, free := time.Now(), 0; free < len(calls)/2; time.Sleep(20 * time.Millisecond) {
			must(0, phone.Index.Read(func(v *index.View) {
				free = 0
				for i, id := range calls {
					if c, _ := v.Call(id, 0); c.State == call.StateOpen && c.Coming == 0 && !c.Checking {
						if free++; i%2 == 0 {
							t.Fatalf("after %v it shows call %d as free", time.Since(began), i)
						}
					}
				}
			}))
			if time.Since(began) > time.Minute {
				t.Fatalf("it shows %d calls as free: %+v", free, phone.Node.Status())
			}
		}
	})
}

// Either flood is five times the folder, and each of its calls has a key of its own.
func TestFloodOfEitherDangerLeavesEarlierCallsOnASmallPhone(t *testing.T) {
	for _, claimed := range []call.Danger{call.Life, call.Usual} {
		t.Run(string(claimed), func(t *testing.T) {
			const limit = 1 << 20
			h := newHistory(t)
			var honest []floodlight.ID
			for i := range 40 {
				honest = append(honest, h.call(i, ""), h.call(100+i, call.Life))
			}
			for i := range 3200 {
				h.say(2000+i, call.Body{Text: fmt.Sprintf("%1500d", i), Danger: claimed})
			}
			h.close()
			s := must(station.Open(floodlight.Config{Dir: h.dir, MaxBytes: limit}, 0))
			defer s.Close()
			must(s.Node.Send(t.Context(), floodlight.KindSOS, []byte("help"), ""))
			for began := time.Now(); s.Node.Status().DiskBytes > limit; time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 5*time.Minute {
					t.Fatalf("it has not met its limit: %+v", s.Node.Status())
				}
			}
			if lost := slices.DeleteFunc(honest, func(id floodlight.ID) bool { _, _, held := s.Node.Find(id); return held }); len(lost) > 0 {
				t.Errorf("it has given up %d of 80 earlier calls", len(lost))
			}
		})
	}
}

func TestEarlierCallsLeaveHalfOfTheTurnsToLives(t *testing.T) {
	h := newHistory(t)
	first, second, third, life, later := h.call(1, ""), h.call(2, ""), h.call(3, ""), h.call(4, call.Life), h.call(5, call.Life)
	h.ranks(t, floodlight.Lack{Own: true, Again: true}, wantOrder([]floodlight.ID{life}, []floodlight.ID{first}, []floodlight.ID{later}, []floodlight.ID{second}, []floodlight.ID{third}))
}
