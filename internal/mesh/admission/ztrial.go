package admission

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

func knob(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return usual
}

var traceFile, _ = os.Create(os.Getenv("GATES"))

func (a *Admission) trace(elapsed time.Duration) {
	g := &a.gate
	if traceFile == nil || a.Now/(2*time.Second) == (a.Now-elapsed)/(2*time.Second) || g.restedAt == 0 && a.waiting.Len() == 0 || a.presence.Alone() {
		return
	}
	m := &g.mesh
	fmt.Fprintf(traceFile, "%d %p %d %.0f %.0f %.0f %.0f %.0f %.0f %.0f %.0f %.1f %.2f %.2f %.2f %.2f %.2f %.2f %.2f %.0f %.0f %.0f %.1f %d %.2f %.0f\n", a.Now/(2*time.Second)*2, a, a.waiting.Len(),
		g.allowed, g.status, g.shown, g.sos, m.Sure, g.origins.count(), g.starting, g.waiting, g.rate, m.Delay.Seconds(), a.meter.delay.Seconds(), a.Tree.MeshPressure().Seconds(), m.Price.Seconds(), m.ByPrice, g.wary, m.Lag.Seconds(), m.Heard, m.Unheard, g.inHand, g.own, a.Counters.Refused, a.Medium.Crowding(), m.Most)
}

var kRISE = knob("RISE", 0.5)
var kPOW, kUNUSED, kLOAN, kLAST = knob("POW", 1), knob("UNUSED", 0), knob("LOAN", 0), knob("LAST", 0)

func (a *Admission) roomy() bool {
	return a.gate.mesh.Delay < seconds(calmDelay) && a.gate.status < a.gate.allowed
}

var kLEAP = knob("LEAP", 0)
