//go:build full

package page_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/browsertest"
)

func TestAnOrderThatMayStillStandIsNotCalledExpired(t *testing.T) {
	desk := newPhone(t, newMesh(t), "desk", "")
	trustAll([]*phone{desk}, desk)
	tab := desk.open(browsertest.Phone, `const json = Response.prototype.json;
		Response.prototype.json = async function () {
			const board = await json.call(this), late = board.notices?.find(({ topic, same }) => !same && topic.endsWith("mill-lane"));
			if (late) late.end_unsure = true;
			return board;
		}`)
	tab.See("#links", "No phone in reach")
	for _, topic := range []string{"mill-lane", "storm"} {
		desk.say(call.Body{Act: call.Announce, Topic: topic, Text: "About the " + topic, UntilS: time.Now().Add(-time.Hour).Unix()})
	}
	tab.See(`#notices [data-key$="mill-lane"]`, "may still be in force")
	tab.See(`#notices [data-key$="storm"]`, "Expired")
	tab.See("#alerts", "may still be in force")
}
