//go:build full

package main

import (
	"errors"
	"os"
	"testing"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugAStandInThatTakesItsKeyBackGoesBackToItsOldLedger(t *testing.T) {
	dir := t.TempDir()
	ledgerOf := func(key string, earlier ...string) string {
		path, err := usualLedger(dir, "", "", client.Status{Identity: key, Earlier: earlier}, nil)
		check(t, err)
		return path
	}
	check(t, os.WriteFile(ledgerOf("01"), []byte("first"), 0o600))
	check(t, os.WriteFile(ledgerOf("02", "01"), []byte("first, second"), 0o600))
	has, err := os.ReadFile(ledgerOf("01", "02"))
	check(t, err)
	var symptom error
	if string(has) == "first" {
		symptom = errors.New("it lacks what was printed under the other key")
	}
	knownbug.Shows(t, symptom)
}
