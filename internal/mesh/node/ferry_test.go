package node_test

import "testing"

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
