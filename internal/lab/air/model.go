// Package air is the simulated radio, which the simulator runs in virtual time and a drill in real time.
//
// Each phone's radio is an actor, a Phone, that does no I/O and has its own random source. Phones
// know of each other only through timestamped Signals and through beacons, and their Host carries
// both. docs/engineer/simulator.md lists what is modelled, and where the model approximates.
package air

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/radio"
)

// Bounds of the lookahead. The upper one bounds how late a Drained event can be.
const (
	mostLookahead  = time.Millisecond
	leastLookahead = 50 * time.Microsecond
)

// Model is what the phones of one process share: the scenario, and every phone's beacon.
// Phones may run at the same time as each other, but not at the same time as SetBeacon. On shared air
// they must all be in this process, and finish each whole Lookahead since time 0 before any starts the next.
type Model struct {
	Tap Tap // nil for none; set it before any phone runs

	world   *scenario.Scenario
	radio   *scenario.Radio
	seed    uint64
	outages [][]time.Duration // for each phone, the scheduled faults that break its links
	beacons []byte            // for each phone, a byte of length and room for the longest beacon
	scans   sync.Pool
	sky     *sky // nil unless the air is shared
	idle    scenario.Span

	lookahead, latency, jitter, retry            time.Duration
	dialLeast, dialMost, timeout, meanLife, scan time.Duration
	beaconUpdate, rotation, runEnd               time.Duration
	frameBytes, beaconBytes, overheadBytes       int
	windowBytes                                  int32
	linkSignal                                   bool
}

// NewModel returns the radio of a prepared scenario, with every phone silent. Links break on time
// for the scenario's faults, which the host must still apply to each Phone.
func NewModel(world *scenario.Scenario, seed int64) *Model {
	r := &world.Radio
	m := &Model{
		world: world, radio: r, seed: uint64(seed), runEnd: world.Duration(), sky: newSky(world), idle: world.Idle(),
		outages: make([][]time.Duration, len(world.Phones)),
		scans:   sync.Pool{New: func() any { return new(scanRoom) }},
		latency: seconds(r.LatencyMS / 1000), jitter: seconds(r.JitterMS / 1000), retry: seconds(r.RetryMS / 1000),
		dialLeast: seconds(r.DialS[0]), dialMost: seconds(r.DialS[1]),
		timeout: seconds(r.LinkTimeoutS), meanLife: seconds(r.LinkMeanLifeS), scan: max(seconds(r.ScanS), 1),
		beaconUpdate: seconds(r.BeaconUpdateS), rotation: seconds(r.AddressRotationS), overheadBytes: r.FrameOverheadBytes,
		// A full frame must fit in the queue beside a window of bytes whose Drained event is held back.
		frameBytes: min(r.FrameBytes, radio.QueueBytes/2),
		linkSignal: world.Air.LinkSignal,
	}
	m.beaconBytes = min(r.BeaconBytes, math.MaxUint8)
	m.beacons = make([]byte, len(world.Phones)*(1+m.beaconBytes))
	m.lookahead = min(max(m.latency, leastLookahead), mostLookahead)
	m.windowBytes = int32(m.radioLimits().WindowBytes())
	for _, f := range world.Faults {
		if f.Kind == scenario.Crash || f.Kind == scenario.Pause || f.Kind == scenario.RadioOff {
			m.outages[f.Phone] = append(m.outages[f.Phone], f.At)
		}
	}
	return m
}

func seconds(s float64) time.Duration { return scenario.Seconds(min(s, never.Seconds())) }

// Lookahead is the least time between a phone's posting a signal and another phone's handling it.
// For that long, phones can run without regard to each other.
func (m *Model) Lookahead() time.Duration { return m.lookahead }

// SetBeacon copies what a phone has announced, be it a local phone or a remote one.
func (m *Model) SetBeacon(phone int, beacon []byte) {
	place := m.beaconPlace(phone)
	place[0] = byte(copy(place[1:], beacon))
}

func (m *Model) beacon(phone int) []byte {
	place := m.beaconPlace(phone)
	return place[1:][:place[0]]
}

func (m *Model) beaconPlace(phone int) []byte {
	size := 1 + m.beaconBytes
	return m.beacons[phone*size:][:size:size]
}

// Limits is what a phone's radio tells its node about itself.
func (m *Model) Limits(phone int) radio.Limits {
	limits := m.radioLimits()
	limits.Addr, limits.MaxLinks = AddrOf(phone), m.world.Phones[phone].Cap
	if m.world.LinesOf(phone) != nil {
		limits.Others[lineMedium-1] = radio.Medium{Apart: true}
	}
	return limits
}

func (m *Model) radioLimits() radio.Limits {
	return radio.Limits{
		FrameBytes: m.frameBytes, BeaconBytes: m.beaconBytes,
		BitsPerSecond: int(min(m.radio.DeviceMbitS*1e6, math.MaxInt32)), Battery: m.radio.OnBattery(),
	}
}

// pace is the nanoseconds of a phone's airtime that one byte takes.
type pace float64

func (m *Model) pace(phone int) pace { return pace(8000 / m.world.MbitS(phone)) }

func (p pace) airtime(bytes int) time.Duration {
	return time.Duration(math.Ceil(float64(bytes) * float64(p)))
}

func (m *Model) retryWait(tries int) time.Duration { return time.Duration(tries-1) * m.retry }

// loss is the chance that one try is lost. Ends that have parted keep the chance of the range's edge.
func (m *Model) loss(distanceM float64) float64 { return m.radio.Loss(min(distanceM, m.radio.RangeM)) }

// fadeDB is what a signal loses over ten times the distance.
const fadeDB = 25

// signalDBm is one reading of a signal, with fresh noise.
func (m *Model) signalDBm(distanceM float64, noise *rand.Rand) float32 {
	return float32(-40 - fadeDB*math.Log10(max(distanceM, 1)) + noise.NormFloat64()*m.radio.SignalNoiseDB)
}

// steadyUntil is when a scheduled fault will next come between two phones, if that is before they part.
func (m *Model) steadyUntil(a, b int32, now, partAt time.Duration) time.Duration {
	until := min(partAt, never)
	for _, outages := range [...][]time.Duration{m.outages[a], m.outages[b]} {
		if i, _ := slices.BinarySearch(outages, now+1); i < len(outages) {
			until = min(until, outages[i])
		}
	}
	return until
}
