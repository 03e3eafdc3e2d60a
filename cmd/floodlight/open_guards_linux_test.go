//go:build full

package main

import (
	"errors"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugAnotherUserUpdatesACallUnderItsPlainDevice(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0")
	anns := address + "/v1/calls/" + u.run("send", "--api", address, "--sos", string(call.Body{Text: "Help", Device: "ann"}.Encode()))
	u.curlAsNobody(anns+"/acts", "-d", `{"act": "update", "device": "ann", "people": 77}`)
	var symptom error
	if strings.Contains(u.curlAsNobody(anns), `"people":77`) {
		symptom = errors.New("she has changed a call that root made")
	}
	knownbug.Shows(t, symptom)
}
