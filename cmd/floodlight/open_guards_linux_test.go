//go:build full

package main

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugOneAddressFillsASmallShelter(t *testing.T) {
	u := newUser(t)
	_, link := u.startShelter("--max-bytes", "1MB")
	door := strings.Trim(strings.TrimPrefix(link, "https:"), "/")
	hog, long := newPhone(door, net.IPv4(127, 66, 0, 1)), strings.Repeat("x", 1900)
	var symptom error
	// A full node may find a little more room after a refusal. The hog then takes that too, and the next resident calls.
	for device, resident := 0, 0; symptom == nil && resident < 20; resident++ {
		for status := http.StatusCreated; status == http.StatusCreated; device++ {
			status, _ = hog.send(t.Context(), "sos", call.Body{Text: long, Device: fmt.Sprint(device)})
		}
		hers := call.Body{Text: long, Device: fmt.Sprint("resident", resident)}
		if status, answer := newPhone(door, net.IPv4(127, 2, 0, 1)).send(t.Context(), "sos", hers); status == http.StatusInsufficientStorage {
			symptom = fmt.Errorf("another resident's SOS got %s", answer)
		}
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugAnotherUserEmptiesTheInbox(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0")
	u.run("send", "--api", address, "--sos", "Two on the roof")
	var err error
	if strings.Contains(u.curlAsNobody("-X", "POST", address+"/v1/inbox"), "Two on the roof") {
		err = errors.New("she was handed the application's batch")
	}
	knownbug.Shows(t, err)
}

func TestKnownBugEndingClosesARealCallWhereNoExerciseIsKnown(t *testing.T) {
	u := newCounty(t)
	u.run("send", "--sos", "Two on the roof")
	var symptom error
	if strings.Contains(u.run("exercise", "end", "--yes"), "Calls closed: 1") {
		symptom = errors.New("a call that is not marked as practice was closed without --unmarked")
	}
	knownbug.Shows(t, symptom)
}

func TestKnownBugAnotherUserCancelsACallUnderItsPlainDevice(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0")
	u.env = append(u.env, "FLOODLIGHT_API="+address)
	u.run("trust", "add", "--file", u.write("county.txt", u.run("trust", "key", "County EOC")))
	anns := address + "/v1/calls/" + u.run("send", "--sos", string(call.Body{Text: "Help", Device: "ann"}.Encode()))
	u.curlAsNobody(anns+"/acts", "-d", `{"act": "cancel", "device": "ann"}`)
	var symptom error
	if strings.Contains(u.curlAsNobody(anns), `"state":"cancelled"`) {
		symptom = errors.New("she has cancelled a call that root made")
	}
	knownbug.Shows(t, symptom)
}
