package catchup

import (
	"math"
	"testing"
)

func TestTallyStaysSmallAndCloseWhateverTheClocks(t *testing.T) {
	const start, count = 1_800_000_000, 100_000
	var all tally
	all.add(0, 1)
	all.add(math.MaxUint32, 1)
	for i := range uint32(count) {
		all.add(start+count-1-i, 1)
	}
	if len(all.periods) > mostPeriods {
		t.Errorf("it has %d periods", len(all.periods))
	}
	for at := int64(0); at < count; at += 997 {
		if older, others := all.around(start + uint32(at)); older > 1+at || older < at-count/25 || older+others != count+2 {
			t.Fatalf("%d are older, and it says %d, with %d others", 1+at, older, others)
		}
	}
}
