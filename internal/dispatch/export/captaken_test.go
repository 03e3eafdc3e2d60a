package export

import (
	"bytes"
	"encoding/xml"
	"os"
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/capxml"
)

// taker returns a reader that removes each file that is listed.
func taker(t *testing.T) func(call.Trust, ...floodlight.Message) []capxml.Alert {
	dir, notes := t.TempDir(), t.TempDir()
	return func(keys call.Trust, messages ...floodlight.Message) (all []capxml.Alert) {
		var paths bytes.Buffer
		writeAll(t, CAPChanges(&paths, dir, notes), entriesOf(messages), keys)
		for path := range strings.Lines(paths.String()) {
			doc, err := os.ReadFile(strings.TrimSpace(path))
			check(t, err)
			all = append(all, capxml.Alert{})
			check(t, xml.Unmarshal(doc, &all[len(all)-1]))
			check(t, os.Remove(strings.TrimSpace(path)))
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("%v is left in the folder", left)
		}
		return all
	}
}

func TestAReaderThatTakesTheFilesGetsNoIdentifierThatHasEnded(t *testing.T) {
	take, help := taker(t), sos(1, 50, "roof")
	var given []capxml.Alert
	for _, keys := range []call.Trust{trust, nil, trust, nil} {
		alert := take(keys, help, say(county, 60, call.Close, help))[0]
		for _, old := range given {
			if !refers(alert, old) || refers(old, alert) {
				t.Errorf("%s does not follow %s", alert.Identifier, old.Identifier)
			}
		}
		given = append(given, alert)
	}
}

func TestAReaderThatDropsExercisesHearsTheEndOfAnUnmarkedCall(t *testing.T) {
	take, help := taker(t), sos(1, 50, "roof")
	first := take(trust, help)[0]
	ends := take(trust, help, sos(county, 60, string(call.Body{Act: call.Close, Call: help.ID, Batch: 7}.Encode())))
	if !slices.ContainsFunc(ends, func(a capxml.Alert) bool { return a.Status == "Actual" && a.MsgType == "Cancel" && refers(a, first) }) {
		t.Error("no actual Cancel ends it")
	}
	if last := ends[len(ends)-1]; last.Status != "Exercise" || !refers(last, first) || !refers(last, ends[0]) {
		t.Errorf("its last alert is %s, and refers to %s", last.Status, last.References)
	}
}
