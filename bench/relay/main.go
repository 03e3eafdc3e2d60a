//go:build linux

// Command relay measures what a real `floodlight node` process costs. Everything runs on loopback.
// Name the measurements to make, or none for all but "big" and "flood":
//
//	go run ./bench/relay [flags] [load] [save] [sends] [idle] [fill] [calls] [big] [flood]
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"floodlight.example/floodlight/bench/meter"
	"floodlight.example/floodlight/radio/lan"
)

var (
	rate      = flag.Int("rate", 200, "messages a second")
	bodyBytes = flag.Int("bytes", 300, "size of each body")
	bodyStyle = flag.String("body", "english", "what the bodies hold: english, chinese, controls, binary or call")
	held      = flag.Int("held", 200_000, "messages that the nodes of \"calls\" hold")
	period    = flag.Duration("for", 30*time.Second, "length of each measurement")
	stored    = flag.Int("stored", 5_000_000, "messages that the node of \"big\" holds")
	origins   = flag.Int("origins", 1, "senders of a stored history")
	bounded   = flag.Bool("bounded", false, "hold the node of \"load\" to -max-bytes too, so that it gives up old messages")
	linkMbit  = flag.Float64("mbit", lan.DefaultBitsPerSecond/1e6, "rate that the nodes of \"fill\" are told their link has")
	program   = flag.String("binary", "", "the floodlight program to measure (default: build this checkout's)")
	dir       = flag.String("dir", "", "folder in which to keep data for the run (default: the temporary one)")
	bareCalls = flag.String("bare", "", "set when the program starts itself as a bare relay: \"plain\" or \"raw\"")
)

var measurements = map[string]func(){
	"load": measureLoad, "save": measureSave, "idle": measureIdle, "fill": measureFill, "calls": measureCalls, "big": measureBig,
	"flood": measureFlood, "sends": measureSends,
}

// settle lets links form and the tree take shape before a measurement.
const settle = 8 * time.Second

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

func main() {
	flag.Parse()
	if *bareCalls != "" {
		runBare(*bareCalls == "raw")
	}
	names := flag.Args()
	if len(names) == 0 {
		names = []string{"load", "save", "idle", "fill", "calls"}
	}
	for _, name := range names {
		if measurements[name] == nil {
			log.Fatalf("there is no measurement named %q", name)
		}
	}
	if styles[*bodyStyle] == "" {
		log.Fatalf("there is no style of body named %q", *bodyStyle)
	}
	*dir = must(os.MkdirTemp(*dir, "relay"))
	defer os.RemoveAll(*dir)
	if *program == "" {
		*program = must(meter.Build(*dir))
	}
	for _, name := range names {
		measurements[name]()
	}
}

func newFolder() string { return must(os.MkdirTemp(*dir, "node")) }

const english = "Two on the roof at Mill Lane, water rising. "

// styles are what a body may repeat. They differ in what JSON and a terminal need escaped.
var styles = map[string]string{"english": english, "call": english, "chinese": "两人在屋顶，水位上涨。", "controls": "\x01\n\"\x1b", "binary": "\xff\x01\x80"}

// text is a body of the style that was asked for.
func text(size int) []byte {
	words, trailer := styles[*bodyStyle], ""
	if *bodyStyle == "call" && size > 100 {
		trailer = "\x1e" + `{"floodlight":1,"people":2,"at":[38.31,-76.42],"name":"Ann"}`
	}
	room := size - len(trailer)
	return []byte(strings.Repeat(words, room/len(words)) + english[:room%len(words)] + trailer)
}

func pacedCount() int { return int(period.Seconds() * float64(*rate)) }

// paced calls send on a fixed schedule, however long each call takes, and returns how long each took.
func paced(send func()) times {
	took := make(times, pacedCount())
	var sends sync.WaitGroup
	began := time.Now()
	for i := range took {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(*rate))))
		sends.Go(func() { took[i] = timed(send) })
	}
	sends.Wait()
	return took
}

func timed(work func()) time.Duration {
	began := time.Now()
	work()
	return time.Since(began)
}

func repeat(count int, work func()) times {
	took := make(times, count)
	for i := range took {
		took[i] = timed(work)
	}
	return took
}

type times []time.Duration

func (t times) percentileMs(percent int) float64 {
	return 1000 * slices.Sorted(slices.Values(t))[len(t)*percent/100].Seconds()
}

func (t times) String() string {
	return fmt.Sprintf("p50 %.2f, p99 %.2f ms", t.percentileMs(50), t.percentileMs(99))
}
