package sim

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/radio"
)

// startStalls gives a phone's stalls a phase of their own. They go on through crashes.
func (p *phone) startStalls() {
	chance := newEntropy(p.world.seed, streamStall, int(p.number), 0)
	phase := chance.source.Uint64() % uint64(scenario.Seconds(p.world.scenario.Processor.StallEveryS))
	p.turnStallAfter(time.Duration(phase))
}

func (p *phone) turnStallAfter(wait time.Duration) {
	p.worker.post(&air.Signal{Kind: kindStall, At: p.now + wait, To: p.number, From: fromStalls})
}

// turnStall begins or ends a stall, in which the phone's program does not run, and its radio and disk do.
func (p *phone) turnStall() {
	processor := &p.world.scenario.Processor
	lasts := scenario.Seconds(processor.StallS)
	if p.stalled = !p.stalled; !p.stalled {
		lasts = scenario.Seconds(processor.StallEveryS) - lasts
		p.carryOn()
	}
	p.turnStallAfter(lasts)
}

// carryOn gives a program that can run again all that has waited for it, in order.
func (p *phone) carryOn() {
	if !p.running() {
		return
	}
	p.stirred = true
	for _, call := range p.waiting {
		call()
	}
	p.waiting = nil
	p.reportSync()
}

func (p *phone) deliverLater(event radio.Event) {
	event = keep(event)
	p.waiting = append(p.waiting, func() { p.Deliver(&event) })
}

// keep copies an event, whose slices are the radio's.
func keep(event radio.Event) radio.Event {
	event.Frame, event.Beacon, event.Sightings = slices.Clone(event.Frame), slices.Clone(event.Beacon), slices.Clone(event.Sightings)
	for i, s := range event.Sightings {
		event.Sightings[i].Beacon = slices.Clone(s.Beacon)
	}
	return event
}
