package sim

import (
	"cmp"
	"context"
	"reflect"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/simdisk"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/support/mark"
)

// regionsPerWorker trades even shares of each window against signals that cross between regions.
const regionsPerWorker = 8

// world is one run.
type world struct {
	scenario *scenario.Scenario
	seed     int64
	factory  Factory
	air      *air.Model
	library  *simdisk.Library
	channel  *channel // nil without packet radio
	recorder *record.Recorder

	strangers bool // some phone is not honest

	width, end, syncTakes time.Duration
	idle                  scenario.Span

	phones  []phone // by seat, so that neighbours lie together
	homes   []home  // by phone number
	regions []region
	workers []worker
	failed  atomic.Bool
}

type home struct{ seat, region int32 }

func (w *world) phone(number int) *phone { return &w.phones[w.homes[number].seat] }

func newWorld(s *scenario.Scenario, options *Options) *world {
	regions := 1
	if options.Cores > 1 {
		regions = options.Cores * min(regionsPerWorker, len(s.Phones)/options.Cores)
	}
	w := &world{
		scenario: s, seed: s.Seed + mark.Shift, factory: options.Factory,
		air: air.NewModel(s, s.Seed+mark.Shift), library: simdisk.NewLibrary(len(s.Sends)),
		recorder: record.New(s, record.Options{Harness: "sim", Protocol: options.Protocol, Watch: options.Watch}),
		end:      s.Duration(), syncTakes: scenario.Seconds(s.Disk.SyncMS / 1000), idle: s.Idle(),
		phones: make([]phone, len(s.Phones)), homes: make([]home, len(s.Phones)),
		regions: make([]region, regions), workers: make([]worker, options.Cores),
	}
	w.width, w.air.Tap = w.air.Lookahead(), options.Tap
	for i := range w.workers {
		w.workers[i].world, w.workers[i].outboxes = w, make([][]air.Signal, regions)
	}
	for seat, number := range byPlace(s, regions) {
		w.homes[number] = home{int32(seat), int32(((seat+1)*regions - 1) / len(s.Phones))}
		p := &w.phones[seat]
		p.world, p.number, p.armedAt = w, number, inbox.Never
		p.radio.Init(w.air, int(number), p)
		p.disk.Init(w.library)
		w.strangers = w.strangers || !s.Phones[number].Honest()
	}
	w.schedule()
	w.channel = newChannel(w)
	return w
}

// schedule files the whole scenario in the calendars.
func (w *world) schedule() {
	file := func(phone int, s air.Signal) {
		s.To = int32(phone)
		w.regions[w.homes[phone].region].file(&s, 0, w.width)
	}
	startsOff := make([]bool, len(w.phones))
	for row, fault := range w.scenario.Faults {
		file(fault.Phone, air.Signal{Kind: kindFault, At: fault.At, From: fromFaults, Seq: uint32(row)})
		if fault.Kind == scenario.Crash {
			w.phone(fault.Phone).app.got = new(simdisk.Tally)
			startsOff[fault.Phone] = startsOff[fault.Phone] || fault.At == 0
		}
	}
	for phone, off := range startsOff {
		if !off {
			file(phone, air.Signal{Kind: kindBoot, From: fromBoot})
		}
	}
	for row, send := range w.scenario.Sends {
		file(send.Phone, air.Signal{Kind: kindSend, At: send.At, From: fromSends, Seq: uint32(row)})
	}
}

func (w *world) run(ctx context.Context, options *Options) error {
	every := cmp.Or(options.ObserveEvery, time.Second)
	observeAt := every
	c := crew{
		lanes: make([]lane, len(w.workers)), laneJobs: int64(len(w.regions) / len(w.workers)),
		job: func(worker, region int, window int64) { w.workers[worker].run(region, window) },
		between: func(window int64) bool {
			if w.failed.Load() || ctx.Err() != nil {
				return false
			}
			for i := range w.workers {
				w.workers[i].publish()
			}
			now := min(time.Duration(window+1)*w.width, w.end)
			w.channel.runAhead(window + 1)
			if options.Observe != nil && (now >= observeAt || now == w.end) {
				observeAt = now.Truncate(every) + every
				options.Observe(View{now, w})
			}
			return now < w.end
		},
	}
	c.run()
	for i := range w.workers {
		if err := w.workers[i].err; err != nil {
			return err
		}
	}
	return ctx.Err()
}

// finish reports what is known only at the end, and lets go of the phones, whose memory the judge can then use.
func (w *world) finish() *record.Recorder {
	diagnostics := Diagnostics{About: "The nodes' own counters, summed. No verdict or figure rests on them."}
	var wakeUps, frameBytes, beaconBytes int64
	for i := range w.phones {
		p := &w.phones[i]
		sent, received := p.radio.Airtime()
		w.recorder.Airtime(int(p.number), sent, received)
		sent, received = p.radio.LineBytes()
		w.recorder.OtherBytes(int(p.number), sent, received)
		w.recorder.AirUsed(int(p.number), p.radio.AirUsed())
		frames, beacons := p.radio.SentIdle()
		wakeUps, frameBytes, beaconBytes = wakeUps+p.idleWakeUps, frameBytes+frames, beaconBytes+beacons
		if p.app.got != nil {
			for _, id := range p.disk.Skipped(p.app.got) {
				w.recorder.Held(int(p.number), id)
			}
		}
		addCounters(&diagnostics.Counters, p.counters)
		if p.node != nil {
			addCounters(&diagnostics.Counters, p.node.Status(w.end+p.clockShift).Counters)
		}
	}
	w.channel.record()
	w.recorder.Idle(wakeUps, frameBytes, beaconBytes)
	w.recorder.Diagnostics(diagnostics)
	w.phones, w.regions, w.workers = nil, nil, nil
	return w.recorder
}

// addCounters goes by reflection, so that a new counter in the core needs no change here.
func addCounters(to *node.Counters, more node.Counters) {
	to.Reasons.Add(&more.Reasons)
	sum, addend := reflect.ValueOf(to).Elem(), reflect.ValueOf(more)
	for i := range sum.NumField() {
		if field := sum.Field(i); field.CanUint() {
			field.SetUint(field.Uint() + addend.Field(i).Uint())
		}
	}
}
