package admission

import (
	"time"

	"floodlight.example/floodlight/internal/support/mark"
)

const (
	// The typical lateness rises over lateRise messages and falls over lateFall, so that it follows the slower ones.
	lateRise, lateFall time.Duration = 8, 16
	// A dying link or a mended break looks like a long queue for a moment. So a delay counts only as
	// fast as an overload builds one up, and one that is no longer seen fades, in seconds a second.
	riseSpeed = 2.0
	fadeSpeed = 3.0
	// Where links take turns, nothing comes between two turns, however full the mesh is.
	turnsFadeSpeed = 0.4
	// What arrives tells of the queues as they were. So lateness counts for foresight times more, as far as it
	// is above its mean over usualOver.
	foresight = 2.0
	usualOver = 4 * time.Second
)

// Meter works out the delay that queues add to a status on its way to one node. The zero Meter is ready.
type Meter struct {
	late, usual, delay time.Duration
	lastTurn, queue    time.Duration // see InTurns
	arrived            bool
}

func seconds(s float64) time.Duration { return times(time.Second, min(s, time.Hour.Seconds())) }

func times(d time.Duration, by float64) time.Duration { return time.Duration(by * float64(d)) }

// Arrived takes how much later a fresh message came than the length of its way explains.
func (m *Meter) Arrived(late time.Duration) {
	m.late, m.lastTurn, m.arrived = mark.Or("age-sign", follow(m.late, late), 0), follow(m.lastTurn, late), true
}

func follow(typical, late time.Duration) time.Duration {
	memory := lateFall // messages
	if late > typical {
		memory = lateRise
	}
	return typical + (late-typical)/memory
}

// InTurns is the delay where links take turns. A turn is too short to show whether lateness lasts or rises,
// so what it has brought counts in full until the next.
func (m *Meter) InTurns() time.Duration { return max(m.queue, m.lastTurn) }

// Foreseen is how late a message that is saved now will come, if lateness goes on rising. The need to guess
// that is from 0 to 1: crowded air has a price, which tells of it sooner.
func (m *Meter) Foreseen(need float64) time.Duration {
	late := min(m.late, m.delay)
	return m.delay + times(max(late+times(mark.Or("foresight", max(late-m.usual, 0), 0), foresight)-m.delay, 0), need)
}

// Read returns the delay, given how long the node's own queues will take.
func (m *Meter) Read(elapsed, queue time.Duration) time.Duration {
	if !m.arrived {
		m.late = min(m.late, max(m.late-times(elapsed, fadeSpeed), 0))
		m.lastTurn = max(m.lastTurn-times(elapsed, turnsFadeSpeed), 0)
	}
	m.usual += times(max(m.late, 0)-m.usual, min(elapsed.Seconds()/usualOver.Seconds(), 1))
	m.delay, m.queue, m.arrived = min(max(mark.Or("queue-sign", queue, 0), m.late), m.delay+times(elapsed, riseSpeed)), queue, false
	return m.delay
}
