package main

import (
	"strings"
	"testing"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestStatusNamesALinkAsItsOtherEndNamesItself(t *testing.T) {
	county, phone, _ := newPair(t)
	county.start("export", "--follow").expect(phone.run("send", "--sos", "roof"))
	for one, other := range map[*user]*user{county: phone, phone: county} {
		if radio, status := one.prints(`\nradio +(\w{16})`, "status"), other.run("status"); !strings.Contains(status, radio) {
			t.Errorf("no link is to %s:\n%s", radio, status)
		}
	}
}

func TestCloseAndExerciseEndNameCallsByTheirCodes(t *testing.T) {
	u := newCounty(t)
	id, err := floodlight.ParseID(u.run("send", "--sos", "roof"))
	check(t, err)
	code := call.CodeOf(id).String()
	u.prints("^"+code+"  .*roof", "exercise", "end", "--dry-run")
	u.prints("to close: 0", "exercise", "end", "--dry-run", "--except", code)
	u.prints("^"+code+" is closed", "close", id.String())
	u.prints("^"+code+" is open", "close", "--undo", code)
}

func TestTrustRemoveSaysWhichKeysWent(t *testing.T) {
	u := newCounty(t)
	u.run("trust", "add", countyKey, "County EOC")
	u.run("trust", "add", strings.Repeat("cd", 32), "Fire")
	own := u.prints(`^node +([\w-]+)`, "status")
	out, notes := u.exits(0, "trust", "remove", "County EOC")
	if out != "" || strings.Count(notes, "no longer trusts") != 2 || !strings.Contains(notes, own+" as County EOC.") {
		t.Errorf("it printed %q and %q", out, notes)
	}
}
