package worlds

import (
	"slices"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// drawFaults gives some phones a run of bad luck, and in some worlds strikes many at once.
func (b *builder) drawFaults(pivots []int) {
	victimShare := pick(b, 0, 0.05, 0.15, 0.15, 0.4)
	blackoutShare, blackoutS := pick(b, 0, 0, 0, b.uniform(0.3, 1)), b.earlyS()
	blackoutEndS, blackout := blackoutS+b.scale(0.1, 25), pick(b, outages()...)
	chosen := []int{pick(b, pivots...), pick(b, pivots...)}
	for phone := range b.Phones {
		if b.chance(victimShare) {
			const yearS = 365 * 24 * 3600
			for range b.count(1, 3) {
				b.clock(pick(b, 0, b.uniform(0, b.DurationS)), phone, pick(b, -1.0, 1.0)*b.scale(1, 80*yearS))
			}
		}
		switch {
		case b.chance(blackoutShare):
			b.fault(blackoutS, phone, blackout[0])
			b.fault(blackoutEndS, phone, blackout[1])
		case b.chance(victimShare), victimShare > 0 && slices.Contains(chosen, phone):
			t := pick(b, 0, b.earlyS(), b.earlyS(), b.earlyS(), b.uniform(0, b.DurationS))
			for range pick(b, 1, 1, 2, 5) {
				t = b.strike(phone, t) + b.scale(0.05, 15)
			}
		}
	}
}

// outages pairs each way of going away with its way back.
func outages() [][2]scenario.FaultKind {
	return [][2]scenario.FaultKind{
		{scenario.Crash, scenario.Start}, {scenario.Pause, scenario.Resume}, {scenario.RadioOff, scenario.RadioOn},
	}
}

// strike starts one mishap at about t, and returns when it is over.
func (b *builder) strike(phone int, t float64) float64 {
	if t > 0 && b.chance(0.4) {
		t = b.duringSend(phone, t)
	}
	lengthS := b.scale(0.05, 25)
	middle, end := t+lengthS/2, t+lengthS
	switch b.rng.IntN(10) {
	case 0, 1:
		b.fault(t, phone, scenario.Crash)
		b.fault(middle, phone, scenario.Wipe)
		b.fault(end, phone, scenario.Start)
	case 2, 3:
		b.fault(t, phone, scenario.Backup)
		lost := t + b.scale(0.05, 25)
		end = lost + lengthS
		b.fault(lost, phone, scenario.Crash)
		b.fault(lost+lengthS/2, phone, scenario.Restore)
		b.fault(end, phone, scenario.Start)
	case 4: // two causes that overlap
		inner := pick(b, outages()[:2]...)
		b.fault(t, phone, scenario.RadioOff)
		b.fault(t+lengthS/4, phone, inner[0])
		b.fault(pick(b, middle, end), phone, inner[1])
		b.fault(pick(b, middle, end), phone, scenario.RadioOn)
	case 5:
		b.fault(t, phone, pick(b, scenario.Pause, scenario.Crash))
		b.fault(middle, phone, scenario.Crash)
		if b.chance(0.5) {
			return b.DurationS + end // gone for good
		}
		b.fault(end, phone, scenario.Start)
	default:
		outage := pick(b, outages()...)
		b.fault(t, phone, outage[0])
		b.fault(end, phone, outage[1])
	}
	return end
}

// duringSend returns a moment when the phone's next send, if one comes soon, is on its way to the
// disk, the air or the application.
func (b *builder) duringSend(phone int, t float64) float64 {
	for _, send := range b.Sends {
		if due := send.At.Seconds(); send.Phone == phone && due >= t && due < t+15 {
			return due + b.uniform(0, 3*b.Disk.SyncMS/1000)
		}
	}
	return t
}
