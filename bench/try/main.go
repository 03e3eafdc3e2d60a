// Command try runs worlds: family:seed[:draw] or dir[:draw].
package main

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/lab/worlds"
)

func main() {
	debug.SetGCPercent(300)
	for _, a := range os.Args[1:] {
		p := strings.Split(a, ":")
		var w *scenario.Scenario
		if strings.Contains(p[0], "/") {
			var err error
			if w, err = scenario.Read(p[0]); err != nil {
				panic(err)
			}
			p = p[1:]
		} else {
			s, _ := strconv.ParseInt(p[1], 10, 64)
			w, p = worlds.Random(worlds.Family(p[0]), s), p[2:]
			least := 9
			for _, ph := range w.Phones {
				least = min(least, ph.Cap)
			}
			if least < 4 {
				continue
			}
		}
		if len(p) > 0 {
			d, _ := strconv.ParseInt(p[0], 10, 64)
			w.Seed += d * 1000003
		}
		o := sim.Options{Cores: 1}
		if c, _ := strconv.Atoi(os.Getenv("CORES")); c > 0 {
			o.Cores = c
		}
		if t := os.Getenv("TRACE"); t != "" {
			o.ObserveEvery = 2 * time.Second
			o.Observe = func(v sim.View) { observe(v, t) }
		}
		t0 := time.Now()
		r, err := sim.Run(context.Background(), w, o)
		if err != nil {
			panic(err)
		}
		broken, status := 0, 0
		for _, n := range r.Broken {
			broken += n
		}
		for _, s := range w.Sends {
			if fmt.Sprint(s.Kind) == "status" {
				status++
			}
		}
		fmt.Printf("%s %s X=%s n=%d mbit=%g broken=%d saved=%d refused=%d pct=%.1f p50=%.1f p99=%.1f max=%.1f sos=%.1f heal=%.1f air=%.2f slots=%.1f cpu=%.1f\n", a, w.Name, os.Getenv("X")+os.Getenv("ABLATE"), len(w.Phones), w.Radio.DeviceMbitS,
			broken, r.Saved, r.Refused, 100-100*float64(r.Refused)/float64(max(status, 1)), r.SpreadP50S, r.SpreadP99S, r.SpreadMaxS, r.SOSSpreadP99S, r.HealP99S, r.AirtimeRatio, r.SlotsPerPhone, time.Since(t0).Seconds())
		if os.Getenv("WHY") != "" && broken > 0 {
			for _, p := range r.Promises {
				for i, b := range p.Breaches {
					if i < 6 {
						fmt.Println("  ", len(p.Breaches), b.Violations, w.Phones[b.Phone].MbitS, b.First.TimeS, b.First.Text)
					}
				}
			}
		}
	}
}
