package admission

import "time"

const (
	// The typical lateness rises over lateRise messages and falls over lateFall, so that it follows the slower ones.
	lateRise, lateFall time.Duration = 8, 16
	// A dying link or a mended break looks like a long queue for a moment. So a delay counts only as
	// fast as an overload builds one up, and one that is no longer seen fades, in seconds a second.
	riseSpeed = 2.0
	fadeSpeed = 3.0
	// What arrives tells of the queues as they were. So lateness counts for foresight times more, as far as it
	// is above its mean over usualOver.
	foresight = 2.0
	usualOver = 4 * time.Second
)

// Meter works out the delay that queues add to a status on its way to one node. The zero Meter is ready.
type Meter struct {
	late, usual, delay time.Duration
	arrived, bursty            bool
}

func times(d time.Duration, by float64) time.Duration { return time.Duration(by * float64(d)) }

// Arrived takes how much later a fresh message came than the length of its way explains.
func (m *Meter) Arrived(late time.Duration) {
	memory := lateFall // messages
	if late > m.late {
		memory = lateRise
	}
	m.late, m.arrived = m.late+(late-m.late)/memory, true
}

// Foreseen is how late a message that is saved now will come, if lateness goes on rising. The need to guess
// that is from 0 to 1: crowded air has a price, which tells of it sooner.
func (m *Meter) Foreseen(need float64) time.Duration {
	if m.bursty && xNoFore {
		return m.delay
	}
	late := min(m.late, m.delay)
	return m.delay + times(max(late+times(max(late-m.usual, 0), xFore)-m.delay, 0), need)
}

// Read returns the delay, given how long the node's own queues will take.
func (m *Meter) Read(elapsed, queue time.Duration) time.Duration {
	fadeSpeed, riseSpeed := fadeSpeed, riseSpeed
	if m.bursty {
		fadeSpeed, riseSpeed = xFade, xRise
	}
	if !m.arrived {
		m.late = min(m.late, max(m.late-times(elapsed, fadeSpeed), 0))
	}
	m.usual += times(max(m.late, 0)-m.usual, min(elapsed.Seconds()/usualOver.Seconds(), 1))
	m.delay, m.arrived = min(max(queue, m.late), m.delay+times(elapsed, riseSpeed)), false
	return m.delay
}
