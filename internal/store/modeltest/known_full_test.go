//go:build full

package modeltest

import (
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// A change to the store's calls on the disk gives a seed another life. If one of these stops showing its fault after
// such a change, the fault may still be there: run fresh lives, and pin one that shows it.

func showsInLife(t *testing.T, seed uint64, fault string) {
	t.Helper()
	l := newLife(seed, false)
	l.knownFault = fault
	knownbug.Shows(t, l.play(t, nil, nil).symptom)
}

func TestKnownBugTinyFolderPassesItsLimitAtAStartAfterFailedSeals(t *testing.T) {
	showsInLife(t, 65001584, "over its limit")
}

func TestKnownBugTinyFolderPassesItsLimitInABurstOfOwnSends(t *testing.T) {
	showsInLife(t, 67000487, "over its limit")
}

// After an unpacking, a start adds a given-up message again and gives it up unseen. The model wants it counted twice.
func TestKnownBugModelAndStoreDisagreeOnAMessageGivenUpTwice(t *testing.T) {
	showsInLife(t, 65001534, "has given_up")
}
