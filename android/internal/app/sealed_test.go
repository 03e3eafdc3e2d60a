package app

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/dispatch/trust"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("it never happens that " + what)
		}
	}
}

// The app's folder meets the desk while the app is stopped, so the app itself is always cut off.
func TestTheAppIsEnrolledAndReadsAnswersAndCallsInPrivate(t *testing.T) {
	var air inproc.Air
	air.SetRange(1, 2, true)
	open := func(dir string, addr radio.Addr) *station.Station {
		s := must(station.Open(floodlight.Config{Dir: dir, Radio: air.NewRadio(inproc.DefaultLimits(addr))}, 0))
		t.Cleanup(func() { s.Close() })
		return s
	}
	shows := func(s *station.Station, words string) (found bool) {
		must(0, s.Index.ReadAll(t.Context(), func(v *index.View) {
			found = v.Triage(index.TriageQuery{Filter: index.Filter{Search: words}, Most: 1}).Total > 0
		}))
		return found
	}
	desk, dir := open(t.TempDir(), 1), t.TempDir()
	key := desk.Node.Status().Identity
	must(0, desk.EditTrust(func(keys call.Trust) { keys[trust.Key(key)] = "County" }))
	apk := writeAPK(t, fmt.Sprintf("%x County", key))
	inApp := func(use func(ask func(path, body string) string)) {
		s := startApp(t, dir, apk)
		defer s.stop()
		page := s.await("pages", "/?token")[0]
		use(func(path, body string) string {
			link := strings.Replace(page, "/?", path+"?", 1)
			if body == "" {
				return fetch(link)
			}
			address, token, _ := strings.Cut(link, "?token=")
			request := must(http.NewRequest(http.MethodPost, address, strings.NewReader(body)))
			request.Header.Set("Authorization", "Bearer "+token)
			request.Close = true
			answer := must(http.DefaultClient.Do(request)) //nolint:bodyclose // the next line does
			defer answer.Body.Close()
			return string(must(io.ReadAll(answer.Body)))
		})
	}

	inApp(func(ask func(string, string) string) {
		_, code, _ := strings.Cut(ask("/v1/enrolment", ""), `"code":"`)
		code, _, _ = strings.Cut(code, `"`)
		must(0, desk.Writer.Enrol(t.Context(), act.Enrolment{Code: must(call.ParseHolder(code)), Name: "Boat 7"}))
	})
	eventually(t, "the county has a key", func() bool { return len(desk.Index.County().Keys) > 0 })
	id := must(desk.Writer.Call(t.Context(), call.Speaker{}, call.Intent{Private: "The key is under the heron", ForOther: true}, "")).ID
	phone := open(filepath.Join(dir, "node"), 2)
	eventually(t, "the phone can read the call", func() bool { return shows(phone, "heron") })
	must(0, phone.Close())

	inApp(func(ask func(string, string) string) {
		eventually(t, "the app shows her box", func() bool { return strings.Contains(ask("/page/board", ""), "under the heron") })
		saved := ask("/v1/calls/"+id.String()+"/acts", `{"act":"on_my_way","text":"We know the egret"}`) + ask("/v1/calls", `{"private":"My insulin is in the stork"}`)
		if strings.Count(saved, `"sealed":true`) != 2 {
			t.Fatalf("the app answers %s", saved)
		}
		if raw := ask("/v1/messages", ""); !strings.Contains(raw, "on_my_way") || strings.Contains(raw, "egret") || strings.Contains(raw, "stork") {
			t.Errorf("the mesh gets %s", raw)
		}
	})
	open(filepath.Join(dir, "node"), 2)
	eventually(t, "the desk reads the app's answer and its call", func() bool { return shows(desk, "egret") && shows(desk, "stork") })
}
