package schedule

import (
	"time"

	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/radio"
)

const (
	// A frame of fresh messages takes at most this much airtime, since every hop waits for all of it.
	// Backlog is packed tighter: each frame is a chance of a retry, which holds up the frames behind.
	freshPackMicros, backlogPackMicros = 600, 1600
	leastPackBytes                     = 700

	// busyLinks is how many links may have status in a slow radio at once.
	busyLinks = 3
	// stuckAfter is how long a link may keep its frames before a slow radio stops waiting for it.
	stuckAfter = 200 * time.Millisecond
)

// setWindows decides how much of each class may be in the radio, and in one frame.
func (s *Scheduler) setWindows(limits radio.Limits) {
	const most, leastSOS = radio.QueueBytes * 3 / 4, 4096
	narrow := limits.WindowBytes()
	wide := narrow
	if s.fast = narrow > message.MaxBytes; s.fast { // a fast radio can spare the time to keep a few frames in hand
		wide = min(narrow*5/2, most)
	}
	middle := min(wide, 2*narrow)
	s.windows = [classes]int{
		freshSOS: min(max(4*narrow, leastSOS), most+1024), fresh: wide,
		oldSOS: narrow, delayed: middle, wantedBacklog: middle, pushedBacklog: narrow,
	}
	for c := range classes {
		micros := backlogPackMicros
		if c <= fresh {
			micros = freshPackMicros
		}
		s.packs[c] = min(max(s.bytesPerSecond*micros/1e6, leastPackBytes), s.frameBytes)
	}
}

// mayGo reports whether a link takes a message of this class and size now.
func (s *Scheduler) mayGo(now time.Duration, o *outlet, c class, bytes int) bool {
	return o.load() < s.window(o, c) && (c == freshSOS || s.hasAir(now)) && s.inPace(now, o, c, bytes)
}

// window is the bytes under which a link takes another message. A frame needs airtime at one end and
// then at the other, so one at a time is half the rate: too slow for a neighbour that has much to fetch.
func (s *Scheduler) window(o *outlet, c class) int {
	const much = 16
	if !s.fast && o.backlog != nil && o.backlog.wanted >= much && s.waiting.Len() == 1 {
		return s.windows[freshSOS]
	}
	return s.windows[c]
}

// hasAir keeps a slow radio to a few frames at a time over all its links, since SOS queues behind them all.
// A link that has not moved for a while is stuck on its neighbour, and holds up nobody else.
func (s *Scheduler) hasAir(now time.Duration) bool {
	if s.fast {
		return true
	}
	busy := 0
	for _, slot := range s.Order {
		o := &s.outlets[slot]
		if stuckAt := o.sentAt + stuckAfter; o.load() >= s.windows[fresh] && (now < stuckAt || o.unsent() > 0 && o.inRadio < s.windows[fresh]) {
			if busy++; busy == busyLinks {
				s.due = min(s.due, max(stuckAt, now+stuckAfter/4))
				return false
			}
		}
	}
	return true
}
