package air

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/radio"
)

// wired gives phones 0 and 1 a line of 10,000 bytes a second and 100 ms, on a radio that could hardly be worse.
func wired(apartM float64, from, to time.Duration) *scenario.Scenario {
	s := row(0, apartM)
	s.Radio.DeviceMbitS, s.Radio.JitterMS, s.Radio.LossNear, s.Radio.LossEdge = 0.002, 500, 0.9, 0.9
	s.Radio.DialFailure, s.Radio.LinkMeanLifeS, s.Radio.ScanBeacons = 1, 0.1, 1
	s.LongLinks = []scenario.LongLink{{Contact: scenario.Contact{Span: scenario.Span{From: from, To: to}, A: 1, B: 0}, MbitS: 0.08, LatencyMS: 100}}
	return s
}

func TestLineCarriesItsRateEachWayWhateverTheRadio(t *testing.T) {
	for _, apartM := range []float64{10, 5000} {
		b := newBench(t, wired(apartM, 0, time.Minute))
		link := b.phones[0].Dial(AddrOf(1))
		b.run(time.Second)
		for _, p := range b.phones {
			p.Send(link, make([]byte, 960))
			p.Send(link, make([]byte, 960))
		}
		b.run(time.Second)
		for _, p := range b.phones {
			p.expect(radio.Up, 600*ms)
			p.expect(radio.Received, 1200*ms, 1300*ms)
			sent, received := p.LineBytes()
			onAir, _ := p.Airtime()
			if sent != 2000 || received != 2000 || onAir != 0 || p.of(radio.Up)[0].Medium != lineMedium {
				t.Errorf("the line has %d and %d bytes, and the radio %d, after %+v", sent, received, onAir, p.of(radio.Up))
			}
			if told := p.Limits().Medium(lineMedium); !told.Apart || told.BitsPerSecond != 0 {
				t.Errorf("the node is told %+v", told)
			}
		}
	}
}

func TestLinesEndsHearEachOtherOnceInEveryScan(t *testing.T) {
	b := newBench(t, wired(10, 0, time.Minute))
	b.phones[1].SetBeacon([]byte{1})
	b.run(20 * time.Second)
	for _, scan := range b.phones[0].of(radio.Scanned) {
		if len(scan.Sightings) != 1 || scan.Sightings[0].Medium != lineMedium {
			t.Fatalf("a scan shows %+v", scan.Sightings)
		}
	}
}

func TestLinkBreaksWithItsLineEvenInRange(t *testing.T) {
	b := newBench(t, wired(10, 0, 10*time.Second))
	b.link(0, 1)
	b.run(time.Minute)
	b.phones[0].expect(radio.Down, 15*time.Second)
	b.phones[1].expect(radio.Down, 15*time.Second)
}

func TestRadioOffCutsALine(t *testing.T) {
	b := newBench(t, wired(5000, 0, time.Minute))
	b.link(0, 1)
	b.phones[1].SetRadio(b.now, false)
	b.run(10 * time.Second)
	b.phones[0].expect(radio.Down, 8*time.Second)
}

func TestLineDoesNotLengthenALinkOnTheRadio(t *testing.T) {
	s := row(0, 0)
	s.Moves = []scenario.Move{{At: 20 * time.Second, Phone: 1, X: 240}}
	s.LongLinks = wired(0, 5*time.Second, time.Minute).LongLinks
	b := newBench(t, s)
	b.link(0, 1)
	b.run(time.Minute)
	b.phones[0].expect(radio.Down, 15*time.Second)
}
