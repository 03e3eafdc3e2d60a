package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func TestExportGivesCallsAndTheirStates(t *testing.T) {
	u := newUser(t)
	u.startNode()
	closed := u.run("send", "--sos", "never mind")
	u.run("send", "--sos", "=roof")
	u.run("send", "not a call")
	u.run("send", "--sos", "\x1e"+`{"floodlight":1,"act":"cancel","call":"`+closed+`"}`)

	var collection struct {
		Features []struct{ Properties struct{ Text, State string } }
	}
	check(t, json.Unmarshal([]byte(u.run("export")), &collection))
	if f := collection.Features; len(f) != 2 || f[0].Properties.Text != "=roof" || f[1].Properties.State != "cancelled" {
		t.Errorf("the features are %+v", f)
	}
	if rows := strings.Split(u.run("export", "--format", "csv", "--open"), "\n"); len(rows) != 2 || !strings.Contains(rows[1], ",'=roof,") {
		t.Errorf("the open calls are %q", rows)
	}
	u.fails(exitUsage, "geojson or csv, not", "export", "--format", "kml")
}

func TestExportFollowsThroughRestartsAndGoesOnFromACursor(t *testing.T) {
	u := newUser(t)
	node, _ := u.startNode("--data", "one")
	cancel := func(id string) { u.run("send", "--sos", "\x1e"+`{"floodlight":1,"act":"cancel","call":"`+id+`"}`) }
	cancel(u.run("send", "--sos", "never mind"))
	roof := u.run("send", "--sos", "roof")
	followed := u.start("export", "--follow", "--open")
	var feature struct{ Properties struct{ Next string } }
	check(t, json.Unmarshal([]byte(followed.expect(`"text":"roof"`)), &feature))
	node.kill()
	node, _ = u.startNode("--data", "one")
	u.run("send", "not a call")
	cancel(roof)
	followed.expect(`"state":"cancelled"`)
	if got := u.run("export", "--format", "json", "--from", feature.Properties.Next); strings.Contains(got, "\n") || !strings.Contains(got, roof) {
		t.Errorf("from the cursor come %q", got)
	}

	u.fails(exitUsage, "go together", "export", "--format", "cap")
	path := u.run("export", "--format", "cap", "--dir", "alerts", "--search", "roof")
	if alert, err := os.ReadFile(filepath.Join(u.home, path)); !strings.Contains(string(alert), "<msgType>Cancel<") {
		t.Errorf("%q has %s, %v", path, alert, err)
	}

	node.kill()
	u.startNode("--data", "wiped")
	u.run("send", "--sos", "quay")
	followed.expect(`"text":"quay"`)
	followed.stop(os.Interrupt)
}

func TestAFollowedExportRestsAfterTheInboxIsRead(t *testing.T) {
	u := newUser(t)
	_, address := u.startNode("--api", "127.0.0.1:0")
	u.env = append(u.env, "FLOODLIGHT_API="+address)
	u.run("send", "--sos", "roof")
	u.run("inbox")
	var status struct {
		End floodlight.Cursor `json:",string"`
	}
	check(t, json.Unmarshal([]byte(u.run("status", "--json")), &status))

	node, waits := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(address, "http://")}), make(chan string, 1)
	between := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if wait, _ := strconv.ParseFloat(r.URL.Query().Get("wait"), 64); wait == 0 {
			node.ServeHTTP(w, r)
			return
		}
		waits <- r.URL.Query().Get("cursor")
		<-r.Context().Done()
	}))
	defer between.Close()
	followed := u.start("export", "--follow", "--api", between.Listener.Addr().String())
	defer followed.kill()
	followed.expect("roof")
	select {
	case at := <-waits:
		if !strings.HasPrefix(at, fmt.Sprint(status.End.Place(), ".")) {
			t.Errorf("it waits at %s, and history already ends at %d", at, status.End)
		}
	case <-time.After(patience):
		t.Error("it never waits for more")
	}
}

func TestAReaderThatStopsWhileEveryCallIsPrintedAgainIsGivenTheRest(t *testing.T) {
	u := newUser(t)
	u.startNode()
	u.run("send", "--sos", "roof")
	u.reply(u.run("send", "--sos", "attic"), call.Body{Act: call.Cancel})
	u.reply(u.run("send", "--sos", "quay"), call.Body{Act: call.Cancel})
	cursor := "999999999" // of a longer history
	for _, want := range []string{"roof", "attic", "quay"} {
		got := u.calls("--open", "--from", cursor)
		if len(got) == 0 || got[0].Text != want {
			t.Fatalf("from %s come %+v, and not first %q", cursor, got, want)
		}
		cursor = got[0].Cursor
	}
	u.reply(u.run("send", "--sos", "never mind"), call.Body{Act: call.Cancel})
	if got := u.calls("--open", "--from", cursor); len(got) > 0 {
		t.Errorf("once it has them all, the filter lets through %+v", got)
	}
}

func TestExportNumbersADesksNextWordAfterEveryClaim(t *testing.T) {
	u, fast := newCounty(t), time.Now().Add(10*time.Minute).UnixMilli()
	u.reply(u.run("send", "--sos", "roof"), call.Body{Act: call.OnMyWay, Device: "boat", Seq: fast})
	if got := u.calls("--from", "start"); len(got) != 1 || got[0].NextSeq != fast+1 {
		t.Errorf("after a claim numbered %d come %+v", fast, got)
	}
}

func TestExportReplacesItsFileOnlyWithAWholeOne(t *testing.T) {
	u := newUser(t)
	u.startNode()
	u.run("send", "--sos", "niño 屋根")
	printed := u.run("export", "--output", "calls.geojson")
	want := u.run("export") + "\n"
	u.env = append(u.env, "TMPDIR="+filepath.Join(u.home, "missing"))
	u.fails(1, "temporary file", "export", "-o", "calls.geojson")
	got, err := os.ReadFile(filepath.Join(u.home, "calls.geojson"))
	if files, _ := filepath.Glob(filepath.Join(u.home, "calls*")); printed != "" || string(got) != want || len(files) != 1 {
		t.Errorf("it printed %q, and left %q with %s: %v", printed, files, got, err)
	}
}
