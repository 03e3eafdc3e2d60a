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

// The SOS is only in the page's storage, so only a page can send it. Each step lists the pages that run off the screen.
func TestAPageRunsOffTheScreenUntilItsSOSIsSaved(t *testing.T) {
	t.Parallel()
	const want = `locked with nothing to send: []
in front with an SOS unsaved: []
locked: [http://node/?token=4]
the pages take themselves for off the screen: [false, true]
the node dies: []
the app is closed, and a node starts: [http://node/?token=5]
the phone restarts with a full disk: []
there is room again: [http://node/?token=6]
kept awake: true
a load fails, and an alarm comes: [http://node/?token=6]
the renderer dies: []
two alarms, the first with no WebView: [http://node/?token=6]
left to work: true
replaced if it lacks a file: true
loads in an hour in which each renderer dies: at most 20
the SOS is saved: []
`
	ownerSees(t, want)
}

// The type 0x10 is connectedDevice, and 0x8 is location.
func TestTheServiceMayLocateWhereAndroidAllowsAndStartsWhereNot(t *testing.T) {
	t.Parallel()
	ownerSees(t, `API 29: 0x18 at boot, 0x18 once opened, 0x18 with location refused
API 31: 0x10 at boot, 0x18 once opened, 0x18 with location refused
API 34: 0x10 at boot, 0x18 once opened, 0x10 with location refused
`)
}

func TestEachNoticeSoundsBesideOthersAndAfterABoot(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"on an ordinary day", "after a boot"} {
		t.Run(when, func(t *testing.T) {
			ownerSees(t, strings.ReplaceAll(`left WHEN: [name, crew]
with no news WHEN: 1
heard WHEN: [order, crew, job 1, note 1, job 2, note 2]
`, "WHEN", when))
		})
	}
}

func TestKnownBugTheServiceMayNotLocateAfterAReboot(t *testing.T) {
	t.Parallel()
	var symptom error
	if strings.Contains(owner(), "\nAPI 34: 0x10 at boot") {
		symptom = errors.New("the service lacks the type location until the app is opened")
	}
	knownbug.Shows(t, symptom)
}

// ownerSees lets the app's log come between the lines.
func ownerSees(t *testing.T, want string) {
	t.Helper()
	got := owner()
	for line := range strings.Lines(want) {
		if !strings.Contains(got, "\n"+line) {
			t.Fatalf("got:\n%swant:\n%s", got, line)
		}
	}
}
