package meanings_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/meanings"
	"floodlight.example/floodlight/internal/store/segment"
)

type word struct {
	by   byte
	body call.Body
}

const caller, desk, stranger = 1, 2, 3

func keyOf(by byte) ed25519.PublicKey { return slices.Repeat([]byte{by}, ed25519.PublicKeySize) }

// A full node gives up a call whose words have an end and nothing that may undo it. The real rules must then have ended it.
func TestEffectsEndNoCallThatIsOpen(t *testing.T) {
	id, reader := floodlight.ID{1}, call.Reader{Trust: call.Trust{[ed25519.PublicKeySize]byte(keyOf(desk)): "County"}}
	stamp := call.Stamp{Run: call.NewRun(), N: 1}
	var all []word
	for _, by := range []byte{caller, desk, stranger} {
		for _, body := range []call.Body{
			{Act: call.Cancel}, {Act: call.Resolved}, {Act: call.Close}, {Act: call.Update, Text: "rising"}, {Act: call.OnMyWay},
			{Act: call.Withdraw}, {Act: call.Withdraw, Reopen: true}, {Act: call.Note, Text: "wait"}, {Act: call.Triage, Danger: call.Life},
			{Act: call.Close, Stamp: stamp}, {Act: call.Close, Stamp: stamp, Saw: "-:1"},
		} {
			for _, device := range []string{"", "phone", call.GuestMark + "phone"} {
				body.Call, body.Device = id, device
				all = append(all, word{by, body})
			}
		}
	}
	endedCalls := 0
	for _, a := range all {
		for _, b := range all {
			var posts []call.Post
			ended, undone := false, false
			for i, w := range []word{{caller, call.Body{Text: "help", Device: "phone"}}, a, b} {
				m := floodlight.Message{ID: floodlight.ID{byte(1 + i)}, Kind: floodlight.KindSOS, Origin: keyOf(w.by), Sent: time.Unix(int64(1e9+i), 0), Body: w.body.Encode()}
				posts = append(posts, reader.Post(floodlight.Entry{Message: m}))
				effect, device := meanings.Calls(nil).Effect(m.Body)
				ended = ended || effect == segment.Cancels && w.by == caller && device == "phone" || effect == segment.Closes && w.by == desk
				undone = undone || effect == segment.Revives || effect == segment.Retracts && w.by == desk
			}
			if c, _ := call.Fold(id, posts, reader); ended && !undone {
				if endedCalls++; c.State == call.StateOpen {
					t.Fatalf("it is open after %+v and %+v", a, b)
				}
			}
		}
	}
	if endedCalls < len(all) {
		t.Errorf("only %d have ended", endedCalls)
	}
}
