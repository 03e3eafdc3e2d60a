package export

import (
	"bytes"
	"encoding/xml"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/capxml"
)

func exportCAP(t rapid.TB, dir string, entries []floodlight.Entry, trust call.Trust) (alert capxml.Alert) {
	var path bytes.Buffer
	writeAll(t, CAP(&path, dir), entries, trust)
	doc, err := os.ReadFile(strings.TrimSpace(path.String()))
	check(t, err)
	check(t, xml.Unmarshal(doc, &alert))
	return alert
}

// The reader is given the call now and then, while people speak, claims lapse, crews are enrolled and revoked, and the county's key comes to be trusted.
func TestEachCAPMessageEndsAllBeforeIt(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		help := sos(1, 50, "roof")
		messages, aged := []floodlight.Message{help}, 0
		var keys call.Trust
		given := map[string]capxml.Alert{}
		for i := range rapid.IntRange(1, 40).Draw(t, "steps") {
			switch rapid.IntRange(0, 9).Draw(t, "step") {
			case 0:
				aged = rapid.IntRange(aged, len(messages)).Draw(t, "aged")
			case 1:
				keys = trust
			case 5:
				g := call.Grant{Holder: call.HolderOf(bytes.Repeat([]byte{rapid.ByteRange(2, 3).Draw(t, "holder")}, 32)), Round: uint32(i)}
				g.Role = rapid.SampledFrom([]call.Role{call.RoleCrew, call.RoleRevoked}).Draw(t, "role")
				messages = append(messages, sos(county, 60, string(call.Body{Act: call.Enrol, Call: call.NoCall, Grant: &g}.Encode())))
			case 2, 3, 4:
				entries := entriesOf(messages)
				for i := range aged {
					entries[i].Arrived = began.Add(-2 * time.Hour)
				}
				alert := exportCAP(t, dir, entries, keys)
				name := nameOf(alert)
				for earlier, old := range given {
					if earlier != name && !slices.Contains(strings.Fields(alert.References), earlier) {
						t.Fatalf("%s leaves out %s: %s", name, earlier, alert.References)
					} else if earlier == name && (old.MsgType != alert.MsgType || !slices.Equal(old.Infos[0].Parameters, alert.Infos[0].Parameters)) {
						t.Fatalf("%s was %+v, and is %+v", name, old, alert)
					}
				}
				given[name] = alert
			default:
				act := rapid.SampledFrom([]call.Act{call.Update, call.OnMyWay, call.Withdraw, call.Resolved, call.Close}).Draw(t, "act")
				messages = append(messages, say(rapid.ByteRange(1, county).Draw(t, "who"), 100*rapid.Int64Range(0, 9).Draw(t, "sent")+int64(i), act, help))
			}
		}
	})
}

func nameOf(alert capxml.Alert) string {
	return alert.Sender + "," + alert.Identifier + "," + alert.Sent
}

func TestAStandInRefersToTheAlertOfItsCall(t *testing.T) {
	dir, help := t.TempDir(), sos(1, 50, "roof")
	messages := []floodlight.Message{help, say(2, 60, call.OnMyWay, help), sos(1, 70, string(call.Body{Act: call.Update, Call: help.ID, CallS: 50}.Encode()))}
	references := strings.Fields(exportCAP(t, dir, entriesOf(messages[1:]), nil).References)
	for n := range 2 {
		if given := nameOf(exportCAP(t, dir, entriesOf(messages[:n+1]), nil)); !slices.Contains(references, given) {
			t.Errorf("%s is not among %q", given, references)
		}
	}
}

func TestOneFastClockDoesNotDateLaterVersions(t *testing.T) {
	for _, desk := range []time.Duration{0, -3 * time.Hour} { // by which its own clock is wrong
		dir, help := t.TempDir(), sos(1, began.Unix(), "roof")
		entries := entriesOf([]floodlight.Message{help, say(2, began.Unix()+3600, call.OnMyWay, help), say(1, began.Unix()+60, call.Update, help)})
		for i := range entries {
			entries[i].Arrived = began.Add(desk)
		}
		var before capxml.Alert
		for i, want := range []time.Time{began, began, began.Add(time.Minute)} {
			alert := exportCAP(t, dir, entries[:i+1], nil)
			if sent, _ := time.Parse(time.RFC3339, alert.Sent); !sent.Equal(want) || i > 0 && !strings.Contains(alert.References, nameOf(before)) {
				t.Errorf("version %d is dated %v, want %v, and refers to %s", i, sent, want, alert.References)
			}
			before = alert
		}
	}
}

func TestABusyCallsCAPMessageEndsItsFirstVersions(t *testing.T) {
	dir, help := t.TempDir(), sos(1, 50, "roof")
	messages := []floodlight.Message{help, say(1, 60, call.Update, help)}
	first := nameOf(exportCAP(t, dir, entriesOf(messages), nil))
	for i, act := range slices.Concat([]call.Act{call.Close, call.Close}, slices.Repeat([]call.Act{call.OnMyWay}, 36)) {
		messages = append(messages, say(byte(2+i%3), int64(70+i), act, help))
	}
	entries := entriesOf(messages)
	for i := range entries {
		entries[i].Arrived = began.Add(-2 * time.Hour)
	}
	if references := strings.Fields(exportCAP(t, dir, entries, trust).References); !slices.Contains(references, first) {
		t.Errorf("%s is not among its %d references", first, len(references))
	}
}
