//go:build linux

// Command days puts a real store through days of peak traffic, as fast as it will go, and says what it holds.
//
//	go run ./bench/days -dir DIR [-max-bytes N] [-hours N] [-cold DIR]
//
// With -village it runs seven whole nodes through those days instead, and fails if a newcomer then lacks an open call
// or shows an ended one, or if the last day has cost more than the one before.
//
//	go run ./bench/days -dir DIR -village [-phone-bytes N] [-hours N] [-seed N]
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/storetest"
)

const (
	start            = 1_800_000_000
	perSecond, group = 200, 20
)

var (
	dir      = flag.String("dir", "", "folder in which to keep data for the run (default: the temporary one)")
	maxBytes = flag.Int64("max-bytes", 2e9, "the folder's limit, or 0 for none but the disk")
	hours    = flag.Int("hours", 72, "of traffic, at 200 messages a second")
	cold     = flag.String("cold", "", "folder on a real disk, in which a copy of the data relays for one more minute with nothing cached")

	inVillage  = flag.Bool("village", false, "run a village, with a daily curve of load and boats that come and go")
	phoneBytes = flag.Int64("phone-bytes", 10e6, "the limit of each of its phones")
	seed       = flag.Uint64("seed", 1, "of its traffic")
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

// phone is a store, and the record of what it has been through.
type phone struct {
	*store.Store
	woken   chan struct{}
	random  *rand.Rand
	count   int
	longest time.Duration // that a step of giving up space has taken
	sample  []message.Key // one in a thousand
}

func main() {
	flag.Parse()
	folder := must(os.MkdirTemp(*dir, "days"))
	defer os.RemoveAll(folder)
	if *inVillage {
		liveInVillage(folder)
	}
	p := &phone{woken: make(chan struct{}, 1), random: rand.New(rand.NewPCG(1, 1))}
	p.Store = must(store.Open(folder, store.Options{MaxBytes: *maxBytes, Wake: p.wake}))
	fmt.Println("hours  MB  held  remembered  status h  SOS h  older status  older SOS  forgotten h  µs each  heap MB  longest step ms")
	for hour, every := 0, max(*hours/12, 1); hour < *hours; hour += every {
		before := cpu()
		for p.longest = 0; p.count < (hour+every)*3600*perSecond; {
			p.relayGroup()
		}
		p.report(folder, float64((cpu()-before).Microseconds())/float64(every*3600*perSecond))
	}
	must(0, p.Close())
	began := time.Now()
	again := must(store.Open(folder, store.Options{MaxBytes: *maxBytes}))
	fmt.Printf("it opens again in %v\n", time.Since(began).Round(time.Millisecond))
	must(0, again.Close())
	if *cold != "" {
		p.goOnCold(folder)
	}
}

func (p *phone) wake() {
	select {
	case p.woken <- struct{}{}:
	default:
	}
}

func (p *phone) tidy() {
	began := time.Now()
	p.Tidy()
	p.longest = max(p.longest, time.Since(began))
}

// relayGroup stores and hands over a tenth of a second of messages. Their kinds and sizes are the reference scenarios'.
func (p *phone) relayGroup() {
	for range group {
		size := min(max(int(300*math.Exp(0.8*p.random.NormFloat64())), 20), message.MaxBodyBytes)
		m := storetest.Unsigned(uint64(p.count), message.Kind(p.random.IntN(5)/4), uint32(start+p.count/perSecond), size)
		for !p.Has(m.Key) && p.Append(m) != nil { // time runs a thousand times too fast for the disk
			select {
			case <-p.woken:
				p.tidy()
			case <-time.After(time.Second): // reads that were slow go on after the next upkeep
				p.Maintain()
			}
		}
		if p.count++; p.count%1000 == 0 {
			p.sample = append(p.sample, m.Key)
		}
	}
	_, end := p.Unhanded(inbox.MaxBatch, nil)
	must(0, p.SetMark(inbox.Mark{Receipt: inbox.Receipt{1}, Cursor: end}))
	p.EndSync(p.BeginSync()())
	select {
	case <-p.woken:
		p.tidy()
	default:
	}
}

func (p *phone) report(folder string, micros float64) {
	stats, now := p.Stats(), int64(start+p.count/perSecond)
	var bytes int64
	for _, entry := range must(os.ReadDir(folder)) {
		if info, err := entry.Info(); err == nil { // or it has just been replaced
			bytes += info.Size()
		}
	}
	var back, older, held [2]float64
	for kind, since := range stats.Since {
		back[kind] = float64(now-max(since.Unix(), start)) / 3600
	}
	for _, key := range p.sample {
		if kind := key.Kind(); int64(key.UnixSeconds()) < stats.Since[message.SOS].Unix() {
			if older[kind]++; p.Holds(key) {
				held[kind]++
			}
		}
	}
	forgotten := max(int64(p.Outlook().Forgotten[message.Status].To-keyset.OfKind(message.Status, 0).From)-start, 0)
	fmt.Printf("%d  %d  %d  %d  %.2f  %.2f  %.2f%%  %.1f%%  %.1f  %.1f  %.1f  %.1f\n", (now-start)/3600, bytes/1e6, stats.Messages, stats.GivenUp,
		back[0], back[1], 100*held[0]/max(older[0], 1), 100*held[1]/max(older[1], 1), float64(forgotten)/3600, micros,
		heapMB(), p.longest.Seconds()*1000)
}

func cpu() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
