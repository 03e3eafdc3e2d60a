package live

import "time"

const (
	latenessStep  = 250 * time.Microsecond
	latenessSteps = 8192
)

// Lateness counts how long after their time things were done. The zero Lateness is empty.
type Lateness struct {
	Worst  time.Duration
	total  uint64
	counts [latenessSteps]uint64
}

// Add counts one thing.
func (l *Lateness) Add(late time.Duration) {
	l.Worst = max(l.Worst, late)
	l.total++
	l.counts[min(max(late/latenessStep, 0), latenessSteps-1)]++
}

// Quantile is a lateness that this share of things did not exceed.
func (l *Lateness) Quantile(share float64) time.Duration {
	var seen uint64
	for step, count := range l.counts[:latenessSteps-1] {
		if seen += count; float64(seen) >= share*float64(l.total) {
			return min(time.Duration(step+1)*latenessStep, l.Worst)
		}
	}
	return l.Worst
}
