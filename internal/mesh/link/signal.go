package link

import "math"

// A weak signal means a slow rate: at the edge of range a byte takes ten times the air that it does
// nearby. Few drivers can read a link's signal, but scans can, with about 6 dB of noise.
const (
	// At edgeDBm a radio is down to its slowest rate. Each foldDB more divides the excess air by e.
	edgeDBm, foldDB = -89, 4.2
	// A link may work for beyondDB less, with many retries.
	beyondDB = 3
	// Most phones in range are far, so one strong reading is probably luck, by about luckDB.
	luckDB = 10
)

// Signal is the mean of some readings of a phone's signal. The zero Signal has none.
type Signal struct{ DBm, Readings float32 }

// With pools two sets of readings.
func (g Signal) With(other Signal) Signal {
	if g.Readings += other.Readings; g.Readings > 0 {
		g.DBm += (other.DBm - g.DBm) * other.Readings / g.Readings
	}
	return g
}

// Length is the air that a byte can be expected to take beyond the least: 0 nearby, 1 at the slowest
// rate, and a third more at the edge of range or with no readings.
func (g Signal) Length() float64 {
	margin := max(g.DBm-luckDB/g.Readings-edgeDBm, -beyondDB)
	return 2 / (1 + math.Exp(float64(margin)/foldDB))
}
