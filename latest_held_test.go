package floodlight

import (
	"errors"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// These entries are also those of a sender whose clock is an hour slow, and whose message must come first.
func TestKnownBugLatestRanksAnSOSThatARelayHeldByItsArrival(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	fresh := Entry{Message: Message{ID: ID{1}, Origin: []byte{1}, Sent: now}, At: 1, Arrived: now}
	held := Entry{Message: Message{ID: ID{2}, Origin: []byte{2}, Sent: now.Add(-time.Hour)}, At: 2, Arrived: now}
	var symptom error
	if latestOf([]Entry{fresh, held}, []byte{3}, 1)[0].ID == held.ID {
		symptom = errors.New("an SOS that is an hour old passes for the latest")
	}
	knownbug.Shows(t, symptom)
}
