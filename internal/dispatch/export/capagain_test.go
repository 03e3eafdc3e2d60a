package export

import (
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/capxml"
)

func refers(from, to capxml.Alert) bool {
	return slices.Contains(strings.Fields(from.References), nameOf(to))
}

func TestEachChangeOfTrustGivesAnAlertThatNoneHasEnded(t *testing.T) {
	dir, help := t.TempDir(), sos(1, 50, "roof")
	entries := entriesOf([]floodlight.Message{help, say(county, 60, call.Close, help), say(1, 70, call.Cancel, help)})
	var given []capxml.Alert
	for i, keys := range []call.Trust{trust, nil, trust, nil, nil} {
		held := entries[:2+i/4]
		alert := exportCAP(t, dir, held, keys)
		for _, old := range given {
			if !refers(alert, old) || refers(old, alert) {
				t.Errorf("%s does not follow %s", alert.Identifier, old.Identifier)
			}
		}
		if same := exportCAP(t, dir, held, keys); same.Identifier != alert.Identifier || same.References != alert.References {
			t.Errorf("with no change, %s became %s", alert.Identifier, same.Identifier)
		}
		given = append(given, alert)
	}
}

func TestTheCancelOfALongCallRefersToItsEarlyVersions(t *testing.T) {
	help := sos(1, 50, "drifting")
	messages := []floodlight.Message{help}
	for i := range int64(990) {
		messages = append(messages, say(1, 60+i, call.Update, help))
	}
	entries := entriesOf(append(messages, say(1, 2000, call.Cancel, help)))
	cancel := exportCAP(t, t.TempDir(), entries, nil)
	for _, held := range []int{1, 2, 100, 300, 990} {
		if !refers(cancel, exportCAP(t, t.TempDir(), entries[:held], nil)) {
			t.Errorf("it leaves out the version of %d messages", held)
		}
	}
}

func TestACallThatEndsWithAnExerciseIsExportedAsOne(t *testing.T) {
	help := sos(1, 50, "roof")
	for who, want := range map[byte]string{county: "Exercise", 2: "Actual"} {
		ending := sos(who, 60, string(call.Body{Act: call.Close, Call: help.ID, Batch: 7}.Encode()))
		if got := exportCAP(t, t.TempDir(), entriesOf([]floodlight.Message{help, ending}), trust).Status; got != want {
			t.Errorf("ended by key %d, it is %s, want %s", who, got, want)
		}
	}
}

func TestTheCancelOfALongCallRefersToItsLastVersion(t *testing.T) {
	help := sos(1, 50, "drifting")
	messages := []floodlight.Message{help}
	for i := range int64(1005) {
		messages = append(messages, say(1, 60+i, call.Update, help))
	}
	entries := entriesOf(append(messages, say(1, 2000, call.Cancel, help)))
	last, cancel := exportCAP(t, t.TempDir(), entries[:len(messages)], nil), exportCAP(t, t.TempDir(), entries, nil)
	if !refers(cancel, last) {
		t.Error("it leaves that out")
	}
	if last.Identifier = strings.TrimSuffix(last.Identifier, "-1000") + "-200"; !refers(cancel, last) {
		t.Error("it leaves out the name that an earlier release gave that")
	}
}

func TestEachChangeOfTrustInATriageGivesAnAlertOfItsOwn(t *testing.T) {
	dir, help := t.TempDir(), sos(1, 50, "roof")
	lowered := sos(county, 60, string(call.Body{Act: call.Triage, Call: help.ID, Stamp: call.Stamp{Run: call.NewRun(), N: 1}, Danger: call.Minor}.Encode()))
	entries := entriesOf([]floodlight.Message{help, lowered, say(1, 70, call.Cancel, help)})
	var given []capxml.Alert
	for i, keys := range []call.Trust{trust, nil, trust, nil, nil} {
		alert := exportCAP(t, dir, entries[:2+i/4], keys)
		if (alert.Infos[0].Severity == "Moderate") != (keys != nil) {
			t.Fatalf("alert %d is %s", i, alert.Infos[0].Severity)
		}
		for _, old := range given {
			if alert.Identifier == old.Identifier || !refers(alert, old) || refers(old, alert) {
				t.Errorf("%s does not follow %s", alert.Identifier, old.Identifier)
			}
		}
		given = append(given, alert)
	}
}
