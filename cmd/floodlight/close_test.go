package main

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestCloseQuotesTheLastThingThatEachCallerWrote(t *testing.T) {
	u := newCounty(t)
	id := u.run("send", "--sos", "Water")
	u.reply(id, call.Body{Act: call.Update, Text: "The boat sank", Seq: 1})
	u.reply(id, call.Body{Act: call.Update, People: 2, Seq: 2})
	u.run("dispatch", "join", u.run("send", "--sos", "My mother"), id)
	u.prints("The boat sank.*My mother", "close", id)
}
