//go:build full

package android_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// owner runs testdata/fake/example/floodlight/Owner.java.
func owner() string {
	return run("java -XX:-UsePerfData -cp", filepath.Join(work, "classes"), "example.floodlight.Owner")
}

func TestTheActivityFollowsItsNode(t *testing.T) {
	t.Parallel()
	const want = `a full phone's button opens [storage]
the same link in the page opens []
after a failed load: http://node/?token=1
a new node with the screen off: http://node/?token=2 []
unlocking opens [permissions]
a new node with an SOS unsaved: http://node/?token=3
`
	if got := owner(); !strings.Contains(got, want) {
		t.Errorf("got:\n%swant:\n%s", got, want)
	}
}

// ownerSees is the symptom if the owner's steps print a line.
func ownerSees(line string) error {
	if !strings.Contains(owner(), line+"\n") {
		return nil
	}
	return errors.New(line)
}

func TestTheAppCanBeTurnedOffWhileItsNodeIsDead(t *testing.T) {
	t.Parallel()
	const want = `buttons beside the self-check: 0
with a dead node the banner says: dead tap
after turn_off, on: false, closed: true
`
	if got := owner(); !strings.Contains(got, want) {
		t.Errorf("got:\n%swant:\n%s", got, want)
	}
}

// The SOS is only in the page's storage, so only a page can send it.
func TestKnownBugUnsavedSOSWaitsWhileTheAppIsClosed(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, ownerSees("a new node, once the app is closed with an SOS unsaved, loads []"))
}
