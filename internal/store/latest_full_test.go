//go:build full

package store

import (
	"fmt"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/support/knownbug"
)

// Release b099ad5 kept all of the latest 1,000, and 3% of the older status.
func TestKnownBugFullFolderKeepsLessStatusThanAnEarlierRelease(t *testing.T) {
	t.Parallel()
	all, limit := flood(20_000, 200, 400), int64(2<<20)
	for _, m := range ownOf(all) {
		limit += retention.MessageBytes(m)
	}
	p := newPhone(t, openLimited(t, flooded(), limit))
	p.endure(all, 20)
	latest, older := heldShare(p.store, all[len(all)-1000:], message.Status), heldShare(p.store, all[len(all)-3700:len(all)-2200], message.Status)
	var symptom error
	if latest < 1 || older < 0.03 {
		symptom = fmt.Errorf("it holds %.2f of the latest status, and %.3f of older", latest, older)
	}
	knownbug.Shows(t, symptom)
}
