package main

import (
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestSendKeepsTheSizeOfAGridSquare(t *testing.T) {
	body, err := (&sendFlags{at: "18S UH 75 41"}).withDetails("On a roof")
	if got := call.Parse(body).WithinM; err != nil || got < 500 {
		t.Errorf("a square of 1 km is within %d m: %v", got, err)
	}
}
