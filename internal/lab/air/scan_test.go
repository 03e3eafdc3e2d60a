package air

import (
	"math"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/radio"
)

// crowd is a listener, and a hundred beacons 100 m away that hold their phones' numbers.
func crowd(t *testing.T, loss, noiseDB float64) *bench {
	s := row(append([]float64{0}, slices.Repeat([]float64{100}, 100)...)...)
	s.Radio.LossNear, s.Radio.LossEdge, s.Radio.SignalNoiseDB = loss, loss, noiseDB
	s.DurationS = 201
	b := newBench(t, s)
	for number, p := range b.phones {
		p.SetBeacon([]byte{byte(number)})
	}
	return b
}

func TestScansDrawThenLose(t *testing.T) {
	b := crowd(t, 0.25, 6)
	b.run(200 * time.Second)
	scans := b.phones[0].of(radio.Scanned)
	var count, sum, squares float64
	peers := map[radio.Addr]bool{}
	for _, scan := range scans {
		for _, s := range scan.Sightings {
			if s.Peer != AddrOf(int(s.Beacon[0])) {
				t.Fatalf("beacon %v came from the wrong address", s.Beacon)
			}
			peers[s.Peer] = true
			off := float64(s.SignalDBm) + 90
			count, sum, squares = count+1, sum+off, squares+off*off
		}
	}
	near(t, "the count of scans", float64(len(scans)), 200, 0)
	near(t, "the count of peers heard", float64(len(peers)), 100, 0)
	near(t, "the beacons in a scan", count/200, 18, 0.5)
	near(t, "the mean signal, above -90 dBm,", sum/count, 0, 0.3)
	near(t, "the noise", math.Sqrt(squares/count), 6, 0.3)
	if sent, _ := b.phones[0].Airtime(); sent != 200*41 {
		t.Errorf("beacons cost %d bytes", sent)
	}
}

func TestWhoIsHeard(t *testing.T) {
	b := crowd(t, 0, 0)
	heard := func(want ...byte) {
		t.Helper()
		b.phones[0].events = nil
		b.run(time.Second)
		var got []byte
		for _, s := range b.phones[0].of(radio.Scanned)[0].Sightings {
			got = append(got, s.Beacon[0])
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("heard %v, want %v", got, want)
		}
	}
	b.phones[0].SetFilter(radio.Filter{Value: []byte{77}, Mask: []byte{0xff}})
	heard(77)
	b.phones[0].SetFilter(radio.Filter{Value: []byte{0}, Mask: []byte{0xfc}})
	heard(1, 2, 3)
	b.phones[1].Crash(b.now)
	b.phones[2].Pause(b.now)
	b.phones[3].SetRadio(b.now, false)
	heard()
	b.phones[1].Start(b.now) // and its new node has set no beacon
	b.phones[2].Resume(b.now)
	b.phones[3].SetRadio(b.now, true)
	heard(2, 3)
	b.phones[0].SetRadio(b.now, false)
	heard()
}
