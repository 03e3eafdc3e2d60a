package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// The hub is never linked to both, and its disk holds a tenth of what the boat has.
func TestFullHubWithOneLinkFerriesWhatItCannotHold(t *testing.T) {
	onSeeds(t, func(t *testing.T, seed int64) {
		for _, last := range []int{deskAtHub, boatAtHub} {
			if lacks, wrongFor := deskLacks(t, forgetfulHub(seed, 1, 2, last)); lacks > 0 || wrongFor > 0 && last == deskAtHub { // or it cannot know
				t.Errorf("when phone %d comes last, the desk lacks %d, and has wrongly said that it is current for %d s", last, lacks, wrongFor)
			}
		}
	})
}

func TestFerryGoesRoundAgainForADeskThatIsWiped(t *testing.T) {
	t.Parallel()
	s := ferried(2, 180)
	s.Faults = []scenario.Fault{
		{At: 330_200 * time.Millisecond, Phone: deskAtHub, Kind: scenario.Crash},
		{At: 330_400 * time.Millisecond, Phone: deskAtHub, Kind: scenario.Wipe},
		{At: 330_600 * time.Millisecond, Phone: deskAtHub, Kind: scenario.Start},
	}
	if lacks, _ := deskLacks(t, s); lacks > 0 {
		t.Errorf("it lacks %d", lacks)
	}
}

// ferried is a hub with one slot, whose desk comes last, for some more seconds.
func ferried(dependants int, moreS float64) *scenario.Scenario {
	return lengthened(forgetfulHub(1, 1, dependants, deskAtHub), moreS)
}

// lengthened draws a world out, and all of its contacts.
func lengthened(s *scenario.Scenario, moreS float64) *scenario.Scenario {
	s.DurationS += moreS
	for i := range s.Contacts {
		s.Contacts[i].To = scenario.Seconds(s.DurationS)
	}
	return s
}
