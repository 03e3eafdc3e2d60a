//go:build full

package floodlight_test

import (
	"errors"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func TestKnownBugACursorIntoAnEarlierReleasesHistoryIsNotChecked(t *testing.T) {
	_, given, _ := upgraded(t, t.TempDir(), func(*floodlight.Node) {})
	var symptom error
	runOnce(t, t.TempDir(), "mill", func(node *floodlight.Node) {
		if _, err := node.Locate(given); err == nil {
			symptom = errors.New("another folder takes it as good")
		}
	})
	knownbug.Shows(t, symptom)
}
