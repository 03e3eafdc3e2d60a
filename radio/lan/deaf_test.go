package lan

import "testing"

func TestOnlyADeafRadioAsksForAnswersAndLessOftenInACrowd(t *testing.T) {
	const ticks = 120
	for _, c := range []struct {
		name                      string
		groupEvery, answers, asks int
	}{
		{name: "beside one that dozes", groupEvery: 4, answers: 1},
		{name: "alone", asks: ticks},
		{name: "deaf beside a few", answers: 8, asks: ticks},
		{name: "deaf in a crowd", answers: 40, asks: ticks / 5},
		{name: "deaf in a flood of answers", answers: 5000, asks: ticks / 12},
	} {
		var d deafness
		asks := 0
		for tick := 1; tick < deafTicks+ticks; tick++ {
			if c.groupEvery != 0 && tick%c.groupEvery == 0 {
				d.heard(true)
			}
			if d.tick() {
				asks++
				for range c.answers {
					d.heard(false)
				}
			}
		}
		if asks != c.asks {
			t.Errorf("%s, it asked %d times, not %d", c.name, asks, c.asks)
		}
	}
}
