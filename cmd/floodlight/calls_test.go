package main

import (
	"archive/zip"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func (u *user) calls(args ...string) (all []client.Call) {
	u.t.Helper()
	for line := range strings.Lines(u.run(append([]string{"export", "--format", "json"}, args...)...)) {
		all = append(all, client.Call{})
		check(u.t, json.Unmarshal([]byte(line), &all[len(all)-1]))
	}
	return all
}

func (u *user) wantCalls(want ...string) {
	u.t.Helper()
	var got []string
	for _, c := range u.calls() {
		got = append(got, fmt.Sprint(c.Text, ": ", c.State))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		u.t.Errorf("the calls are %q, want %q", got, want)
	}
}

// reply sends what a page would.
func (u *user) reply(id string, body call.Body) {
	u.t.Helper()
	var err error
	body.Call, err = floodlight.ParseID(id)
	check(u.t, err)
	u.run("send", "--sos", string(body.Encode()))
}

func TestUndoReopensWhatThePageClosed(t *testing.T) {
	u := newCounty(t)
	id := u.run("send", "--sos", "--for-other", "--at", "38.3, -76.4", "--people", "2", "--name", "Ann", "roof")
	u.reply(id, call.Body{Act: call.OnMyWay, Device: "crew", Seq: call.MaxSeq / 4})
	u.reply(id, call.Body{Act: call.Close, Device: "desk", Seq: call.MaxSeq/4 + 1})
	u.wantCalls("roof: closed")
	u.run("close", "--undo", id)
	if c := u.calls("--untaken"); len(c) != 1 || !c[0].Reopened || !c[0].ForOther || c[0].At.Lat != 38.3 || c[0].People != 2 || c[0].Name != "Ann" {
		t.Errorf("the calls that are not taken are %+v", c)
	}
	u.fails(exitFailed, "has not closed", "close", "--undo", id)
	u.run("close", id)
	u.wantCalls("roof: closed")

	u.fails(exitUsage, "decimal points", "send", "--sos", "--at", "39,42", "roof")
	u.fails(exitUsage, "from 0 to", "send", "--sos", "--people", "-1", "roof")
	u.fails(exitUsage, "add --sos", "send", "--for-other", "roof")
	u.fails(exitUsage, "has a trailer", "send", "--sos", "--people", "1", "roof\x1e"+`{"floodlight":1}`)
}

func TestAnExerciseIsPreviewedEndedAndUndone(t *testing.T) {
	u := newCounty(t)
	u.run("send", "--sos", "drill \x1b[2J")
	spared := u.run("send", "--sos", "real")
	u.prints("(?s)add --unmarked.*to close: 0", "exercise", "end", "--yes")
	if preview, problem := u.exits(exitFailed, "exercise", "end", "--unmarked"); !strings.Contains(preview, `drill \x1b[2J`) || !strings.Contains(problem, "nothing was sent") {
		t.Errorf("with no answer it printed %q and %q", preview, problem)
	}
	u.fails(exitFailed, "no call is closed", "exercise", "undo")
	u.fails(exitFailed, "has no", "exercise", "end", "--yes", "--except", "00000000")
	_, seen, _ := strings.Cut(u.run("exercise", "end", "--unmarked", "--dry-run"), "--seen ")
	u.run("send", "--sos", "late")
	if got := u.run("exercise", "end", "--except", spared[:8], "--seen", strings.Fields(seen)[0], "Over"); !strings.Contains(got, "closed: 1. Still open: 2.") {
		t.Errorf("it printed %q", got)
	}
	u.wantCalls("drill \x1b[2J: closed", "late: open", "real: open")

	asked := u.command("exercise", "end", "--unmarked", "--search", "late")
	asked.Stdin = strings.NewReader("Y\n")
	check(t, asked.Run())
	u.wantCalls("drill \x1b[2J: closed", "late: closed", "real: open")
	u.run("exercise", "undo")
	u.wantCalls("drill \x1b[2J: closed", "late: open", "real: open")
	u.run("exercise", "undo")
	u.wantCalls("drill \x1b[2J: open", "late: open", "real: open")
}

func TestExportNoticesACursorFromAnotherHistoryOrOtherKeys(t *testing.T) {
	u := newUser(t)
	node, _ := u.startNode()
	u.run("send", "--sos", "roof")
	old := u.calls("--from", "start")[0]
	node.kill()
	u.startNode("--data", "wiped")
	u.reply(u.run("send", "--sos", "quay"), call.Body{Act: call.Cancel})
	from := func(cursor string) {
		t.Helper()
		if out, note := u.exits(0, "export", "--open", "--from", cursor); !strings.Contains(out, `"cancelled"`) || !strings.Contains(note, "every call again") {
			t.Errorf("from %s come %q and %q", cursor, out, note)
		}
	}
	from(old.Cursor)
	from(fmt.Sprint(old.Next + 5))
	cursor := u.calls("--from", "start")[0].Cursor
	if got := u.calls("--from", cursor); len(got) != 0 {
		t.Errorf("with nothing new come %+v", got)
	}
	u.run("trust", "add", "--data", "wiped", "--file", u.write("county.txt", u.run("trust", "key", "County EOC")))
	from(cursor)
}

// The folders were written by those releases' own programs, with the bodies that their pages sent.
func TestCallsOfEarlierReleasesReadRightlyAndACallerKeepsHers(t *testing.T) {
	for release, c := range map[string]struct {
		device string
		want   []string
	}{
		"04a729d": {"", []string{"In the car: resolved", "Never mind: cancelled", "On the roof: open"}},
		"7fbccfa": {"ann", []string{"Closed by mistake: open", "Drowned phone: closed", "In the car: resolved", "Never mind: cancelled", "On the roof: open"}},
	} {
		t.Run(release, func(t *testing.T) {
			u := newUser(t)
			folder, err := zip.OpenReader("testdata/calls-" + release + ".zip")
			check(t, err)
			defer folder.Close()
			check(t, os.CopyFS(filepath.Join(u.home, "old"), folder))
			_, address := u.startNode("--data", "old", "--api", "127.0.0.1:0")
			u.env = append(u.env, "FLOODLIGHT_API="+address)
			u.wantCalls(c.want...)
			hers := u.calls("--search", "roof")[0]
			id := floodlight.ID(hers.ID).String()
			if hers.People != 3 || hers.At.Lat != 38.3 || hers.Name != "Ann" || hers.AtTime.IsZero() {
				t.Errorf("her call is %+v", hers)
			}

			response, err := http.Get(address + "/page/board?device=" + c.device)
			check(t, err)
			defer response.Body.Close()
			var board struct {
				MyCalls []struct {
					ID   string `json:"id"`
					Mine bool   `json:"mine"`
				} `json:"my_calls"`
			}
			if check(t, json.UnmarshalRead(response.Body, &board)); len(board.MyCalls) != 1 || board.MyCalls[0].ID != id || !board.MyCalls[0].Mine {
				t.Errorf("her page has %+v", board)
			}
			u.reply(id, call.Body{Act: call.Update, Device: c.device, People: 4, Seq: hers.Sent.UnixMilli() + 5000})
			u.reply(id, call.Body{Act: call.Resolved, Device: c.device})
			if hers = u.calls("--search", "roof")[0]; hers.People != 4 || hers.State != call.StateResolved {
				t.Errorf("after her news and her word that she is safe, her call is %+v", hers)
			}
		})
	}
}

func TestPeopleAreCountedInDecimal(t *testing.T) {
	u := newUser(t)
	u.startNode()
	u.run("send", "--sos", "--people", "010", "roof")
	if got := u.run("export", "--format", "json"); !strings.Contains(got, `"people":10`) {
		t.Errorf("the call is %s", got)
	}
	u.fails(exitUsage, "people", "send", "--sos", "--people", "ten", "roof")
}
