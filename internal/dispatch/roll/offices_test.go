package roll

import (
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestAnotherOfficesOrderOnTheSameTopicIsNoLack(t *testing.T) {
	for name, end := range map[string]func(*town){
		"expired":                func(w *town) { w.talk(time.Hour) },
		"withdrawn":              func(w *town) { w.say(call.Withdraw, "evac", 0) },
		"updated, and expired":   func(w *town) { w.say(call.Announce, "evac", time.Hour); w.talk(time.Hour) },
		"updated, and withdrawn": func(w *town) { w.say(call.Announce, "evac", 0); w.say(call.Withdraw, "evac", 0) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTown(t)
			w.shelter.index.SetTrust(call.Trust{{1}: "County", {7}: "City"})
			city := call.Body{Act: call.Announce, Topic: "evac", Seq: 5, Text: "Leave the harbour"}
			w.shelter.Arrive(floodlight.Message{ID: floodlight.ID{7}, Origin: append([]byte{7}, make([]byte, 31)...), Sent: w.now, Body: city.Encode()}, w.now, false)
			w.say(call.Announce, "evac", time.Hour)
			w.talk(Period)
			end(w)
			for range 3 {
				w.talk(Period)
			}
			w.wantLacks("")
		})
	}
}
