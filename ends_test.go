package floodlight_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/meshtest"
)

func TestFullPhoneKeepsTheEndOfEachCallThatItKeeps(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		town, desk := must(mesh.Add("town")), must(mesh.Add("desk"))
		trust := call.Trust{[ed25519.PublicKeySize]byte(desk.Status().Identity): "County"}
		must(mesh.Add("phone", limited(1e6), withCalls(trust)))
		mesh.Connect("desk", "town", "phone")
		time.Sleep(10 * time.Second)
		ids := burst(t, town, floodlight.KindSOS, 200, 100)
		for i, id := range ids {
			from, body := town, call.Body{Act: call.Cancel, Call: id}
			if i%2 == 0 {
				from, body.Act = desk, call.Close
			}
			must(from.Send(t.Context(), floodlight.KindSOS, body.Encode(), fmt.Sprint(i)))
		}
		burst(t, town, floodlight.KindSOS, 600, 2000)
		phone, kept := must(mesh.Restart("phone")), 0
		wantError(t, index.New(phone, index.Options{Trust: trust}).ReadAll(t.Context(), func(v *index.View) {
			for _, id := range ids {
				if help, held := v.Call(id, 1); held {
					if kept++; help.State == call.StateOpen {
						t.Errorf("%v is open again", id)
					}
				}
			}
		}), nil)
		if kept == 0 || kept == len(ids) || folderBytes(mesh.Dir("phone")) > 1e6 {
			t.Errorf("it has kept %d of %d calls, in %d bytes", kept, len(ids), folderBytes(mesh.Dir("phone")))
		}
	})
}

// A catch-up goes backwards, and within a second in any order, so an end can be in an earlier file than its call.
func TestCallThatCameByCatchUpDoesNotReopenOnceItsEndIsGivenUp(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		town, desk := must(mesh.Add("town")), must(mesh.Add("desk"))
		trust := call.Trust{[ed25519.PublicKeySize]byte(desk.Status().Identity): "County"}
		mesh.Connect("desk", "town")
		time.Sleep(10 * time.Second)
		ids := burst(t, town, floodlight.KindSOS, 150, 100)
		for i, id := range ids {
			from, body := town, call.Body{Act: []call.Act{call.Cancel, call.Resolved, call.Close}[i%3], Call: id, Seq: 2}
			if i%2 == 0 {
				body.Seen = must(town.Send(t.Context(), floodlight.KindSOS, call.Body{Text: "Rising", Act: call.Update, Call: id, Seq: 1}.Encode(), ""))
			}
			if body.Act == call.Close {
				from = desk
			}
			must(from.Send(t.Context(), floodlight.KindSOS, body.Encode(), fmt.Sprint(i)))
		}
		time.Sleep(10 * time.Second)
		phone := must(mesh.Add("phone", limited(4e5), withCalls(trust)))
		mesh.Connect("town", "phone")
		eventually(t, "the catch-up", func() bool { return hasAll(phone, history(town)...) })
		var shown []int
		for range 12 {
			burst(t, town, floodlight.KindSOS, 50, 300)
			time.Sleep(10 * time.Second)
			phone, shown = must(mesh.Restart("phone")), append(shown, 0)
			wantError(t, index.New(phone, index.Options{Trust: trust}).ReadAll(t.Context(), func(v *index.View) {
				for _, id := range ids {
					if help, held := v.Call(id, 1); held {
						if shown[len(shown)-1]++; help.State == call.StateOpen {
							t.Errorf("%v is open again", id)
						}
					}
				}
			}), nil)
		}
		if shown[0] != len(ids) || slices.Min(shown) > len(ids)/2 {
			t.Errorf("it never had all the calls, or never gave most of them up: %v", shown)
		}
	})
}

// A call whose first message has gone stands by any update that is left.
func TestFullDeskKeepsTheLatestUpdateOfEachCallThatItShows(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		town := must(mesh.Add("town"))
		must(mesh.Add("desk", limited(1e6), withCalls(nil)))
		mesh.Connect("town", "desk")
		time.Sleep(10 * time.Second)
		ids, latest := burst(t, town, floodlight.KindSOS, 200, 100), map[floodlight.ID]floodlight.ID{}
		for seq, news := range []string{"Rising", "On the roof"} {
			for _, id := range ids {
				body := call.Body{Text: news, Act: call.Update, Call: id, Seq: int64(1 + seq)}
				latest[id] = must(town.Send(t.Context(), floodlight.KindSOS, body.Encode(), ""))
			}
		}
		burst(t, town, floodlight.KindSOS, 600, 2000)
		desk, shown := must(mesh.Restart("desk")), 0
		wantError(t, index.New(desk, index.Options{}).ReadAll(t.Context(), func(v *index.View) {
			for _, id := range ids {
				if help, held := v.Call(id, 0); held {
					if shown++; help.Seen != latest[id] {
						t.Errorf("its close of %v would not count in the town", id)
					}
				}
			}
		}), nil)
		if shown == 0 || shown == len(ids) {
			t.Errorf("it shows %d of %d calls", shown, len(ids))
		}
	})
}

// Keeping them all would have the phone rewrite them for ever.
func TestFloodOfWordsOnOneCallLeavesRoomForOthers(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		desk := must(mesh.Add("desk"))
		trust := call.Trust{[ed25519.PublicKeySize]byte(desk.Status().Identity): "County"}
		phone := must(mesh.Add("phone", limited(4e5), withCalls(trust)))
		mesh.Connect("desk", "phone")
		time.Sleep(10 * time.Second)
		help := burst(t, phone, floodlight.KindSOS, 1, 100)[0] // which it never gives up
		for i := range 220 {
			body := call.Body{Act: call.OnMyWay, Call: help, Text: strings.Repeat("x", 1800)}
			must(desk.Send(t.Context(), floodlight.KindSOS, body.Encode(), fmt.Sprint(i)))
			time.Sleep(20 * time.Millisecond)
		}
		last := burst(t, desk, floodlight.KindSOS, 1, 100)[0]
		time.Sleep(30 * time.Second)
		if s := phone.Status(); !hasAll(phone, last) || s.GivenUp == 0 || folderBytes(mesh.Dir("phone")) > 4e5 {
			t.Errorf("it lacks the last call, or has given up nothing, in %d bytes: %+v", folderBytes(mesh.Dir("phone")), s)
		}
	})
}
