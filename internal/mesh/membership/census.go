package membership

import (
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
	"floodlight.example/floodlight/radio"
)

// A scan shows only some of the phones in range, drawn at random. The fewer of them were in the scan before, the more there are.

// censusKept is the part of the census that each scan keeps.
const censusKept = 0.96

// census counts the phones in range.
type census struct{ pairs, matches float64 }

// count takes the phones in two open scans running, and those that were in both.
func (c *census) count(before, now, both int) {
	c.pairs, c.matches = censusKept*c.pairs+float64(before*now), censusKept*c.matches+float64(both)
}

// Census is about how many phones are in range. Until scans have shown otherwise, it is ten for each in the fullest.
func (v *Views) Census() float64 { return (v.pairs + 10*float64(v.mostSeen)) / (v.matches + 1) }

// SaidShared reports whether the beacons of a scan say that the air is shared. A phone that has been away would otherwise
// find that out only after it had made long links. A few liars are not enough.
func SaidShared(sightings []radio.Sighting) bool {
	const least, part = 3, 4
	count := 0
	for _, seen := range sightings {
		if b, ok := wire.ParseBeacon(seen.Beacon); ok && b.Flags&wire.Shared != 0 {
			count++
		}
	}
	return count >= max(least, len(sightings)/part) && mark.On("shared-word")
}
