package main

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/storetest"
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
	u.prints("^"+code+"  .*roof", "exercise", "end", "--unmarked", "--dry-run")
	u.prints("to close: 0", "exercise", "end", "--unmarked", "--dry-run", "--except", code)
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

func TestHistoryLeavesTheRollOutUnlessAsked(t *testing.T) {
	u := newUser(t)
	here := string(call.Body{Act: call.Here, Call: call.NoCall, Name: "School"}.Encode())
	crew := string(call.Body{Act: call.SignOn, Call: call.NoCall, Name: "Boat 7"}.Encode())
	node, err := floodlight.Open(floodlight.Config{Dir: filepath.Join(u.home, "desk")})
	check(t, err)
	held := slices.Concat([]string{"one", "two"}, slices.Repeat([]string{here}, floodlight.MaxPage), []string{"three", crew, "four", here})
	for _, body := range held {
		_, err := node.Send(t.Context(), floodlight.KindSOS, []byte(body), "")
		check(t, err)
	}
	check(t, node.Close())
	u.startNode("--data", "desk")

	for flags, want := range map[string]string{
		"": "one two three four", "--last 1": "four", "--last 2": "three four", "--last 3": "two three four", "--last 1001": "one two three four",
		"--last 2 --all": "four School]",
	} {
		var ends []string
		for line := range strings.Lines(u.run(strings.Fields("history " + flags)...)) {
			ends = append(ends, strings.TrimSpace(line[strings.LastIndex(line, " "):]))
		}
		if got := strings.Join(ends, " "); got != want {
			t.Errorf("history %s shows %.80q, want %q", flags, got, want)
		}
	}
	for _, flag := range []string{"--all", "--json"} {
		if got := 1 + strings.Count(u.run("history", flag), "\n"); got != len(held) {
			t.Errorf("history %s shows %d of %d messages", flag, got, len(held))
		}
	}
	follower := u.start("history", "--last", "1", "--follow")
	follower.expect("four")
	u.run("send", "--file", u.write("crew", crew))
	u.run("send", "five")
	if line := follower.expect(""); !strings.HasSuffix(line, "five") {
		t.Errorf("the follower got %q", line)
	}
}

// A catch-up fetches the oldest last, and the roll has since filled all but two places of the latest page.
func TestHistoryFindsALateJoinersLatestBehindTheRoll(t *testing.T) {
	u, now := newUser(t), uint32(time.Now().Unix())
	s, err := store.Open(filepath.Join(u.home, "desk"), store.Options{})
	check(t, err)
	var newestFirst []string
	for age := range uint32(1500) {
		m := storetest.Unsigned(uint64(age), floodlight.KindSOS, now-60-age, 8)
		check(t, s.AppendLate(m))
		newestFirst = append(newestFirst, m.ID.String()[:8])
	}
	check(t, s.Close())
	node, err := floodlight.Open(floodlight.Config{Dir: filepath.Join(u.home, "desk")})
	check(t, err)
	for range floodlight.MaxPage - 2 {
		_, err := node.Send(t.Context(), floodlight.KindSOS, call.Body{Act: call.Here, Call: call.NoCall, Name: "School"}.Encode(), "")
		check(t, err)
	}
	check(t, node.Close())
	u.startNode("--data", "desk")

	for _, last := range []int{2, 5, 1000} {
		var got []string
		for line := range strings.Lines(u.run("history", "--last", strconv.Itoa(last))) {
			got = append(got, strings.Fields(line)[2])
		}
		if slices.Reverse(got); !slices.Equal(got, newestFirst[:last]) {
			t.Errorf("--last %d shows %d messages, and leaves out %d that are newer", last, len(got), slices.Index(newestFirst, got[0]))
		}
	}
}
