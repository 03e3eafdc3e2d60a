//go:build full

package main

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugACrowdBehindOneRouterIsRefusedWhileThereIsRoom(t *testing.T) {
	u := newUser(t)
	_, link := u.startShelter("--max-bytes", "1MB")
	router := newPhone(strings.Trim(strings.TrimPrefix(link, "https:"), "/"), net.IPv4(127, 66, 0, 1))
	for device := 0; ; device++ {
		if status, answer := router.send(t.Context(), "sos", call.Body{Text: strings.Repeat("x", 1900), Device: fmt.Sprint(device)}); status != http.StatusCreated {
			var symptom error
			if strings.Contains(answer, "last room is kept") {
				symptom = fmt.Errorf("the first SOS of phone %d got %s", device, answer)
			}
			knownbug.Shows(t, symptom)
			return
		}
	}
}
