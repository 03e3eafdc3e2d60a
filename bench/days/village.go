//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

// The village is whole stations with real folders, on a made-up radio and in virtual time. Phone 0 is the desk.
const (
	homes, boats = 5, 2
	// Messages a second, at three in the morning and at three in the afternoon.
	nightRate, dayRate = 0.1, 1.0
	// mostGrowth is what the last day may cost beyond the one before. The first has room on its disks.
	mostGrowth = 1.15
)

type village struct {
	*rand.Rand
	dir    string
	air    inproc.Air
	phones []*station.Station
	office ed25519.PublicKey
	moveAt [boats]time.Time
	away   [boats]bool
	later  []deed
	open   map[floodlight.ID]bool // of every call
	sent   int
}

// deed is a word on a call that is yet to be said.
type deed struct {
	at   time.Time
	by   int
	body call.Body
}

// liveInVillage ends the program. Virtual time is to be had only inside a test.
func liveInVillage(dir string) {
	testing.Main(func(_, _ string) (bool, error) { return true, nil }, []testing.InternalTest{{Name: "village", F: func(t *testing.T) {
		defer os.RemoveAll(dir)
		synctest.Test(t, func(t *testing.T) {
			v := &village{Rand: rand.New(rand.NewPCG(*seed, 1)), dir: dir, open: map[floodlight.ID]bool{}}
			defer v.close()
			v.live(t)
		})
	}}}, nil, nil)
}

func (v *village) add() *station.Station {
	number := len(v.phones)
	s := must(station.Open(floodlight.Config{
		Dir: filepath.Join(v.dir, fmt.Sprint(number)), MaxBytes: *phoneBytes,
		Radio: v.air.NewRadio(inproc.DefaultLimits(radio.Addr(1 + number))),
	}, 0))
	if v.phones = append(v.phones, s); number == 0 {
		v.office = s.Node.Status().Identity
	}
	must(0, s.EditTrust(func(keys call.Trust) { keys[[ed25519.PublicKeySize]byte(v.office)] = "County" }))
	return s
}

func (v *village) close() {
	for _, s := range v.phones {
		must(0, s.Close())
	}
	time.Sleep(time.Hour) // for their last timers
}

func (v *village) setRange(a, b int, inRange bool) {
	v.air.SetRange(radio.Addr(1+a), radio.Addr(1+b), inRange)
}

func (v *village) live(t *testing.T) {
	for i := range homes + boats {
		if v.add(); i < homes {
			v.setRange(i, (i+1)%homes, true)
		}
	}
	fmt.Println("hours  messages  open calls  MB on a phone  given up  µs for each message and phone  heap MB")
	var costs, heaps []float64
	for hour := 24; hour <= *hours; hour += 24 {
		before, sent, heap := cpu(), v.sent, 0.0
		for range 24 {
			v.pass(time.Hour)
			heap += heapMB() / 24
		}
		cost, status := float64((cpu()-before).Microseconds())/float64((v.sent-sent)*len(v.phones)), v.phones[1].Node.Status()
		costs, heaps = append(costs, cost), append(heaps, heap)
		fmt.Printf("%d  %d  %d  %.1f  %d  %.0f  %.1f\n", hour, v.sent, len(v.calls(true)), float64(status.DiskBytes)/1e6, status.GivenUp, cost, heap)
	}
	if last := len(costs) - 1; last >= 2 && (costs[last] > mostGrowth*costs[last-1] || heaps[last] > mostGrowth*heaps[last-1]) {
		t.Error("the cost of a message, or the memory, has grown")
	}
	v.welcome(t)
}

// heapMB is that of all the phones, and of the village's own records.
func heapMB() float64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc) / 1e6
}

func (v *village) pass(period time.Duration) {
	for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(time.Second) {
		now := time.Now()
		v.moveBoats(now)
		v.later = slices.DeleteFunc(v.later, func(d deed) bool { return !d.at.After(now) && v.do(d) })
		noon := (1 - math.Cos(2*math.Pi*float64(now.Unix()-3*3600)/86400)) / 2
		switch by := 1 + v.IntN(homes+boats-1); {
		case v.Float64() >= nightRate+noon*(dayRate-nightRate):
		case v.IntN(6) == 0:
			v.call(by, now)
		default:
			v.send(by, floodlight.KindStatus, call.Body{Text: fmt.Sprintf("Dropped five at the fairground from %d Tanner St", v.IntN(900))})
		}
	}
}

// moveBoats keeps each away for up to four hours, and then beside some home for up to one.
func (v *village) moveBoats(now time.Time) {
	for boat := range boats {
		if now.Before(v.moveAt[boat]) {
			continue
		}
		for home := range homes {
			v.setRange(homes+boat, home, false)
		}
		stay := 4 * time.Hour
		if v.away[boat] = !v.away[boat]; !v.away[boat] {
			stay = time.Hour
			v.setRange(homes+boat, 1+v.IntN(homes-1), true)
		}
		v.moveAt[boat] = now.Add(v.upTo(stay))
	}
}

func (v *village) upTo(most time.Duration) time.Duration {
	return most/10 + time.Duration(v.Int64N(int64(most/10*9)))
}

func (v *village) send(by int, kind floodlight.Kind, body call.Body) floodlight.ID {
	v.sent++
	return must(v.phones[by].Node.Send(context.Background(), kind, body.Encode(), ""))
}

// call has one in 200 stay open, and one in 50 end after up to a day. The others end within the hour.
func (v *village) call(by int, now time.Time) {
	body := call.Body{Text: fmt.Sprintf("Three of us upstairs, battery low, %d Orchard Ln", v.IntN(900)), People: 3}
	if v.IntN(10) == 0 {
		body.Danger = call.Life
	}
	id, fate := v.send(by, floodlight.KindSOS, body), v.IntN(200)
	if v.open[id] = true; v.IntN(2) == 0 {
		v.later = append(v.later, deed{now.Add(v.upTo(5 * time.Minute)), homes + v.IntN(boats), call.Body{Act: call.OnMyWay, Call: id, Device: "crew"}})
	}
	end := deed{now.Add(v.upTo(time.Hour)), by, call.Body{Act: call.Cancel, Call: id}}
	if fate <= 4 {
		end.at = now.Add(v.upTo(24 * time.Hour))
	}
	if v.IntN(2) == 0 {
		end.by, end.body.Act = 0, call.Close
	}
	if fate > 0 {
		v.later = append(v.later, end)
	}
}

// do reports false if the desk has yet to get the call that it is to close.
func (v *village) do(d deed) bool {
	if _, _, held := v.phones[d.by].Node.Find(d.body.Call); !held {
		return d.by != 0
	}
	if v.send(d.by, floodlight.KindSOS, d.body); d.body.Act != call.OnMyWay {
		v.open[d.body.Call] = false
	}
	return true
}

func (v *village) calls(open bool) (ids []floodlight.ID) {
	for id, is := range v.open {
		if is == open {
			ids = append(ids, id)
		}
	}
	return ids
}

// welcome brings the boats home, takes the desk away, and has a newcomer meet one full phone.
func (v *village) welcome(t *testing.T) {
	for boat := range boats {
		v.setRange(homes+boat, 1+boat, true)
	}
	time.Sleep(5 * time.Minute)
	for other := range v.phones {
		v.setRange(0, other, false)
	}
	newcomer := v.add()
	v.setRange(len(v.phones)-1, homes/2, true)
	for _, wait := range []time.Duration{30 * time.Second, time.Hour} {
		time.Sleep(wait)
		var shown, ghosts int
		must(0, newcomer.Index.ReadAll(context.Background(), func(view *index.View) {
			shown, ghosts = 0, 0
			for b := range view.InForce(time.Time{}, time.Time{}) {
				if v.open[b.ID] {
					shown++
				} else {
					ghosts++
				}
			}
		}))
		open := len(v.calls(true))
		fmt.Printf("after %v more, a newcomer shows %d of the %d open calls, and as open %d of the %d that have ended\n", wait, shown, open, ghosts, len(v.calls(false)))
		if shown < open {
			t.Error("it lacks open calls")
		}
		if ghosts > 0 {
			t.Error("it shows ended calls as open")
		}
	}
}
