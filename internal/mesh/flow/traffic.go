package flow

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
)

// traffic measures the messages that reach the node. A share is the part of the radio that one copy of them takes.
type traffic struct {
	tally // since the last tick

	rate, statusRate, oldRate float64 // messages a second
	meanBytes                 float64
	freshShare                float64
	steadyShare               float64       // of fresh traffic, over a longer time
	peakShare                 float64       // of that, fading slowly
	busyAt                    time.Duration // when a message a second last came
}

type tally struct{ arrivals, freshStatus, old, freshBytes int }

// NoteTraffic counts a new message. One that was fetched to catch up is no load on the mesh.
func (f *Flow) NoteTraffic(m *message.Message, fresh, searchedFor bool) {
	bytes := f.AirBytes(m)
	if f.arrivals++; f.arrivals == 1 {
		f.TickSoon()
	}
	f.meanBytes += (float64(bytes) - f.meanBytes) / 32
	if fresh && m.Kind() == message.Status {
		f.freshStatus++
	}
	if !fresh {
		f.old, f.waveAt = f.old+1, f.Now
	}
	if !searchedFor && fresh {
		f.freshBytes += bytes
	}
}

func (f *Flow) measureTraffic(elapsed float64) {
	part.Smooth(&f.rate, float64(f.arrivals)/elapsed, elapsed, 1)
	part.Smooth(&f.statusRate, float64(f.freshStatus)/elapsed, elapsed, 1)
	part.Smooth(&f.oldRate, float64(f.old)/elapsed, elapsed, 3)
	part.Smooth(&f.freshShare, f.Queue.Airtime(f.freshBytes).Seconds()/elapsed, elapsed, 0.5)
	part.Smooth(&f.steadyShare, f.freshShare, elapsed, 1)
	part.Smooth(&f.peakShare, f.steadyShare, elapsed, 10)
	f.peakShare = max(f.peakShare, f.steadyShare)
	if f.tally = (tally{}); f.rate >= 1 {
		f.busyAt = f.Now
	}
}
