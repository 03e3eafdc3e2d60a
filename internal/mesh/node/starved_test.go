package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/lab/sim"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/support/knownbug"
)

const slowPhone = 4

// busyRow is nine phones in a row, which send 200 messages a second from 15 s to 40 s. The middle one has a share of a core.
func busyRow(share float64) *scenario.Scenario {
	s, random := scenario.New(), rand.New(rand.NewPCG(1, 2))
	s.DurationS, s.Radio.LinkMeanLifeS = 75, 0
	for i := range 9 {
		s.Phones = append(s.Phones, scenario.Phone{X: 25 * float64(i), Cap: 5, Role: scenario.Resident})
	}
	s.Phones[slowPhone].CPU = share
	for i := range 5000 {
		s.Sends = append(s.Sends, scenario.Send{
			At: 15*time.Second + time.Duration(i)*5*time.Millisecond, Phone: (slowPhone + 1 + random.IntN(8)) % 9,
			Kind: message.Kind(random.IntN(5) / 4), Bytes: 60 + random.IntN(700),
		})
	}
	return s
}

func TestKnownBugStarvedPhoneGetsSOSLate(t *testing.T) {
	t.Parallel()
	s := busyRow(0.005)
	must(t, s.Prepare())
	r, err := sim.Run(t.Context(), s, sim.Options{})
	must(t, err)
	var symptom error
	if r.SOSSpreadP99S > 5 || r.SaveP99S > 1 {
		symptom = fmt.Errorf("at p99 an SOS takes %.1f s, and a save at the others %.1f s", r.SOSSpreadP99S, r.SaveP99S)
	}
	knownbug.Shows(t, symptom)
}
