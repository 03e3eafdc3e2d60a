//go:build linux

// Command desk times a desk with a long flood's history, and a shelter with a crowd. It runs real nodes on loopback,
// and fails if an answer is wrong. Name the measurements to make, or none for all:
//
//	go run ./bench/desk [flags] [catchup] [rebuild] [crowd]
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/bench/meter"
	"floodlight.example/floodlight/client"
)

var (
	count   = flag.Int("messages", 1_000_000, "the length of history, of which a tenth are calls")
	pages   = flag.Int("pages", 10_000, "residents' pages that \"crowd\" opens")
	seed    = flag.Uint64("seed", 1, "of the history and the crowd")
	limit   = flag.Duration("limit", time.Hour, "after which \"catchup\" stops, and tells how far it came")
	program = flag.String("binary", "", "the floodlight program to measure (default: build this checkout's)")
	kept    = flag.String("history", "", "a folder in which to keep the history for later runs")
	dir     = flag.String("dir", "", "folder in which to keep data for the run (default: the temporary one)")
)

var measurements = map[string]func(){"history": func() { history() }, "catchup": catchUp, "rebuild": rebuild, "crowd": crowd}

var ctx = context.Background()

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func main() {
	flag.Parse()
	names := flag.Args()
	if len(names) == 0 {
		names = []string{"catchup", "rebuild", "crowd"}
	}
	if i := slices.IndexFunc(names, func(name string) bool { return measurements[name] == nil }); i >= 0 {
		log.Fatalf("there is no measurement named %q", names[i])
	}
	*dir = must(os.MkdirTemp(*dir, "desk"))
	defer os.RemoveAll(*dir)
	if *program == "" {
		*program = must(meter.Build(*dir))
	}
	for _, name := range names {
		measurements[name]()
	}
}

func newFolder() string { return must(os.MkdirTemp(*dir, "node")) }

type node struct {
	meter.Node
	*client.Client
	folder string
}

func start(folder string, flags ...string) node {
	n := must(meter.StartNode(*program, folder, flags...))
	return node{n, must(client.New(n.API, "")), folder}
}

// trust adds a key to the node's list, as an operator would.
func (n node) trust(key string) {
	command := exec.Command(*program, "trust", "add", "--data", n.folder, key, "County EOC")
	if said, err := command.CombinedOutput(); err != nil {
		log.Panicf("%v: %s", err, said)
	}
}

func (n node) key() string { return must(n.Status(ctx)).Identity }

func (n node) cost() string {
	u := must(n.Usage())
	return fmt.Sprintf("%.0f s of CPU, peak %.0f MB", u.CPU.Seconds(), u.PeakMB)
}

// board is the part of a page's answer that is checked.
type board struct {
	Shown   []struct{ ID string }
	MyCalls []struct{ ID string } `json:"my_calls"`
	Notices []struct{ Text string }
	Digest  string `json:"notices_digest"`
	News    string
}

func (n node) board(query string) (b board) {
	must(0, ask(ctx, http.DefaultClient, n.API+"/page/board?lists=none&"+query, nil, &b))
	return b
}

func (n node) shows(id string) bool {
	b := n.board("shown=" + id)
	return slices.Contains(slices.Concat(b.Shown, b.MyCalls), struct{ ID string }{id})
}

// ask posts a body, unless that is nil.
func ask(ctx context.Context, by *http.Client, url string, body, answer any) error {
	method, content := http.MethodGet, []byte(nil)
	if body != nil {
		method, content = http.MethodPost, must(json.Marshal(body))
	}
	response, err := by.Do(must(http.NewRequestWithContext(ctx, method, url, bytes.NewReader(content))))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if content, err = io.ReadAll(response.Body); response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s: %s", response.Status, content)
	} else if err != nil || answer == nil {
		return err
	}
	return json.Unmarshal(content, answer)
}

func await(done func() bool) {
	for !done() {
		time.Sleep(50 * time.Millisecond)
	}
}

// times may be added to from any goroutine.
type times struct {
	sync.Mutex
	all []time.Duration
}

func (t *times) since(began time.Time) {
	t.Lock()
	defer t.Unlock()
	t.all = append(t.all, time.Since(began))
}

func (t *times) of(work func()) {
	defer t.since(time.Now())
	work()
}

func (t *times) String() string {
	t.Lock()
	defer t.Unlock()
	if slices.Sort(t.all); len(t.all) == 0 {
		return "none"
	}
	at := func(percent int) float64 { return t.all[(len(t.all)-1)*percent/100].Seconds() }
	return fmt.Sprintf("%d, p50 %.2f p99 %.2f max %.2f s", len(t.all), at(50), at(99), at(100))
}

// repeat does some work again and again, with a pause after each time, until ctx ends.
func repeat(ctx context.Context, running *sync.WaitGroup, pause time.Duration, work func()) {
	running.Go(func() {
		for ctx.Err() == nil {
			work()
			sleep(ctx, pause)
		}
	})
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

func copyOf(folder string) string {
	to := newFolder()
	must(0, os.CopyFS(filepath.Join(to, "data"), os.DirFS(folder)))
	return filepath.Join(to, "data")
}
