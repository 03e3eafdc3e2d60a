package main

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestTheDeskIsToldWhatACallerHasSaidWithoutWords(t *testing.T) {
	u := newCounty(t)
	id := u.run("send", "--sos", "We are fine")
	u.reply(id, call.Body{Act: call.Update, Seq: 1})
	u.prints("We are fine.*still needs help", "dispatch", "triage", id, "caller")
	u.reply(id, call.Body{Act: call.Update, Danger: call.Life, Seq: 2})
	u.prints("We are fine.*a life is in danger", "close", id)
}
