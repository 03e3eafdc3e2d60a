//go:build full

package main

import (
	"context"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"
)

// browserConnections is how many a browser opens to one host.
const browserConnections = 6

// resident does what the page does.
type resident struct {
	*phone
	t       testing.TB
	device  string
	digest  string
	dropped *atomic.Int64 // requests that got no answer, and were repeated
}

func (r *resident) must(ctx context.Context, method, path, body string) (answer string) {
	status, answer := r.ask(ctx, method, path, body)
	for ; status == 0 && ctx.Err() == nil; status, answer = r.ask(ctx, method, path, body) {
		r.dropped.Add(1)
		time.Sleep(time.Second)
	}
	if status/100 != 2 && ctx.Err() == nil {
		r.t.Errorf("%s %s got %d: %.200s", method, path, status, answer)
	}
	return answer
}

func (r *resident) load(ctx context.Context, files []string) {
	r.must(ctx, http.MethodGet, "/", "")
	var loading errgroup.Group
	loading.SetLimit(browserConnections)
	for _, file := range files {
		loading.Go(func() error {
			r.must(ctx, http.MethodGet, "/assets/"+file, "")
			return nil
		})
	}
	_ = loading.Wait() // must has told of any failure
}

func (r *resident) poll(ctx context.Context) {
	board := r.must(ctx, http.MethodGet, "/page/board?device="+r.device+"&notices="+r.digest, "")
	_, digest, _ := strings.Cut(board, `"notices_digest":"`)
	r.digest, _, _ = strings.Cut(digest, `"`)
}

// say returns the call, and how long the saving took.
func (r *resident) say(ctx context.Context, path, keys string) (call string, took time.Duration) {
	began := time.Now()
	var saved struct {
		Call string `json:"call"`
	}
	answer := r.must(ctx, http.MethodPost, path, fmt.Sprintf(`{"device": %q, %s}`, r.device, keys))
	_ = json.Unmarshal([]byte(answer), &saved) // must has told of any failure
	return saved.Call, time.Since(began)
}

// behindOneRouter has 500 residents at one address open the page within two seconds, with 300 notices in force.
// Each calls, and then adds news. A runaway browser there calls and polls without a pause. It returns the
// longest that each step took, and how many requests were dropped.
func behindOneRouter(u *user) map[string]float64 {
	const residents, notices = 500, 300
	_, link := u.startShelter()
	door, router := strings.Trim(strings.TrimPrefix(link, "https:"), "/"), net.IPv4(127, 5, 0, 1)
	u.run(append([]string{"trust", "add"}, strings.Fields(u.run("trust", "key", "County"))...)...)
	for i := range notices {
		u.run("notice", "send", fmt.Sprint(i, strings.Repeat(" Move to higher ground at once.", 48)))
	}
	assets := os.DirFS("../../internal/web/page/assets")
	files, _ := fs.Glob(assets, "*.*")
	ofMap, _ := fs.Glob(assets, "map/*") // but not its library, which comes only when she asks
	if files = append(files, ofMap...); len(files) == 0 {
		u.t.Fatal("the page has no files")
	}

	ctx, stop := context.WithTimeout(u.t.Context(), 5*time.Minute)
	var polls, callers sync.WaitGroup
	defer polls.Wait()
	defer stop()
	var ranAway, dropped atomic.Int64
	runaway, began := newPhone(door, router), time.Now()
	for range browserConnections {
		polls.Go(func() {
			for ctx.Err() == nil {
				if status, _ := runaway.ask(ctx, http.MethodPost, "/v1/calls", `{"device": "runaway", "text": "again"}`); status == http.StatusCreated {
					ranAway.Add(1)
				}
				runaway.ask(ctx, http.MethodGet, "/page/board?device=runaway", "")
			}
		})
	}
	var loads, boards, calls, updates [residents]time.Duration
	for i := range residents {
		r := &resident{phone: newPhone(door, router), t: u.t, device: fmt.Sprint("phone", i), dropped: &dropped}
		r.Transport.(*http.Transport).MaxConnsPerHost = browserConnections
		callers.Go(func() {
			time.Sleep(time.Duration(i) * 2 * time.Second / residents)
			scanned := time.Now()
			r.load(ctx, files)
			loads[i] = time.Since(scanned)
			callers.Go(func() {
				r.poll(ctx)
				boards[i] = time.Since(scanned) - loads[i]
				polls.Go(func() {
					for ; ctx.Err() == nil; r.poll(ctx) {
						time.Sleep(time.Second)
					}
				})
			})
			var call string
			call, calls[i] = r.say(ctx, "/v1/calls", fmt.Sprintf(`"text": "honest call %d"`, i))
			_, updates[i] = r.say(ctx, "/v1/calls/"+call+"/acts", `"act": "update", "text": "honest news"`)
		})
	}
	if callers.Wait(); ctx.Err() != nil {
		u.t.Fatalf("the crowd was not served in time, and %d of its requests got no answer", dropped.Load())
	}
	stop()
	if allowed := 6 + int64(time.Since(began)/(18*time.Second)); ranAway.Load() > allowed {
		u.t.Errorf("the runaway browser has made %d calls, and may make %d", ranAway.Load(), allowed)
	}
	saved, honest := map[string]bool{}, regexp.MustCompile(`honest call \d+`)
	for line := range strings.Lines(u.run("export", "--format", "json")) {
		if strings.Contains(line, "honest news") {
			saved[honest.FindString(line)] = true
		}
	}
	if len(saved) != residents {
		u.t.Errorf("%d of %d calls are saved with their news", len(saved), residents)
	}
	return map[string]float64{
		"page-s": slices.Max(loads[:]).Seconds(), "notices-s": slices.Max(boards[:]).Seconds(),
		"sos-s": slices.Max(calls[:]).Seconds(), "update-s": slices.Max(updates[:]).Seconds(), "dropped": float64(dropped.Load()),
	}
}

func TestNoResidentBehindOneRouterIsRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("the crowd takes many seconds")
	}
	behindOneRouter(newUserAlone(t))
}

func BenchmarkRouter(b *testing.B) {
	for unit, figure := range behindOneRouter(newUserAlone(b)) {
		b.ReportMetric(figure, unit)
	}
	b.ReportMetric(0, "ns/op")
}
