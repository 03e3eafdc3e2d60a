//go:build full

package main

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestOneAddressLeavesRoomInASmallShelter(t *testing.T) {
	u := newUser(t)
	_, link := u.startShelter("--max-bytes", "1MB")
	door := strings.Trim(strings.TrimPrefix(link, "https:"), "/")
	hog, long, saved := newPhone(door, net.IPv4(127, 66, 0, 1)), strings.Repeat("x", 1900), 0
	for resident := range 20 {
		for _, text := range []string{long, "x"} {
			for status := http.StatusCreated; status == http.StatusCreated; saved++ {
				status, _ = hog.send(t.Context(), "sos", call.Body{Text: text, Device: fmt.Sprint(saved)})
			}
		}
		hers := call.Body{Text: long, Device: fmt.Sprint("resident", resident)}
		if status, answer := newPhone(door, net.IPv4(127, 2, 0, 1)).send(t.Context(), "sos", hers); status != http.StatusCreated {
			t.Fatalf("the SOS of resident %d got %s", resident, answer)
		}
	}
	if saved < 300 {
		t.Errorf("a crowd behind a router would have had room for only %d calls", saved)
	}
}
