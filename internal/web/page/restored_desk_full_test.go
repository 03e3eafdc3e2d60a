//go:build full

package page_test

import (
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

func TestARestoredDeskAlertsOnlyToWhatNobodyHasAcknowledged(t *testing.T) {
	mesh, home, far := newPair(t)
	restore := home.backUp(mesh, "home")
	desk := home.openDesk(laptop)
	old := far.say(call.Body{Text: "On the roof", Device: "hers"})
	desk.See("#alerts", "On the roof")
	acknowledgeNewCalls(desk)

	home.restart(mesh, "home", func(dir string) error {
		far.say(call.Body{Text: "In a tree", Device: "his"})
		return restore(dir)
	})
	home.await(func(v *index.View) bool { _, held := v.Call(old, 0); return held })
	desk.Until(`document.querySelector("#rows").innerText.includes("On the roof") && !document.body.matches(".away")`)
	far.say(call.Body{Text: "In a car", Device: "theirs"})
	desk.See("#alerts", "In a tree")
	desk.See("#alerts", "In a car")
	if got := textOf(desk, "#alerts"); strings.Contains(got, "On the roof") {
		t.Errorf("the alerts are %q", got)
	}
}
