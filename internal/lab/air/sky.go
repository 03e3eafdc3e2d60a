package air

import (
	"math"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// rateSteps is 802.11n on 20 MHz with one stream: the dB that a signal must have above that at
// the edge of range, and the multiple of the basic rate that it then carries.
var rateSteps = [...]struct{ dB, times float64 }{{18, 10}, {17, 9}, {16, 8}, {12, 6}, {8, 4}, {5, 3}, {3, 2}}

// sky is the air that phones share. docs/engineer/air.md gives its rules.
type sky struct {
	scenario.Air
	access, longestBurst time.Duration
	stepM                [len(rateSteps)]float64 // how far each of rateSteps reaches

	mu    sync.Mutex
	posts map[scenario.Post][]channel // only those that somebody has sent near
}

// newSky returns nil if the air is not shared.
func newSky(world *scenario.Scenario) *sky {
	a := world.Air
	if !a.Shared() {
		return nil
	}
	s := &sky{
		Air: a, access: seconds(a.AccessUS / 1e6), longestBurst: seconds(a.BurstMS / 1000),
		posts: map[scenario.Post][]channel{},
	}
	for i, step := range rateSteps {
		if s.stepM[i] = world.Radio.RangeM * math.Pow(10, -step.dB/fadeDB); s.stepM[i] < 1 {
			s.stepM[i] = -1 // a signal gets no stronger within a metre
		}
	}
	return s
}

// channelOf takes the number of a link, or of a beacon's phone.
func (s *sky) channelOf(number uint64) int { return int(scramble(number) % uint64(s.Channels)) }

func (s *sky) basicPace() pace { return pace(8000 / s.BasicMbitS) }

func (s *sky) paceOver(distanceM float64) pace {
	for i, reachM := range s.stepM {
		if distanceM <= reachM {
			return pace(8000 / (s.BasicMbitS * rateSteps[i].times))
		}
	}
	return s.basicPace()
}

// airtime is that of a burst whose worst frame takes so many tries. The bytes include headers and tries.
func (s *sky) airtime(tries, bytes int, rate pace) time.Duration {
	return time.Duration(s.Crossings) * (time.Duration(tries)*s.access + rate.airtime(bytes))
}

// appendPosts adds the channels of each post in earshot.
func (s *sky) appendPosts(to [][]channel, earshot scenario.Earshot) [][]channel {
	s.mu.Lock()
	defer s.mu.Unlock()
	for post := range earshot.Posts() {
		if s.posts[post] == nil {
			s.posts[post] = make([]channel, s.Channels)
		}
		to = append(to, s.posts[post])
	}
	return to
}

// channel is the queue of one channel at one post.
//
// Within one lookahead, phones run in no fixed order. So a burst waits only for those that joined in
// earlier windows, and those of the present one are kept as a sum and two bounds, which no order changes.
type channel struct {
	mu     sync.Mutex
	freeAt time.Duration // when it will have served the bursts of earlier windows
	first  time.Duration // when the earliest of the latest window's bursts joined
	last   time.Duration // when the last of them would end, if none waited
	joined time.Duration // the airtime of them all
}

// join queues a burst in the window that began at a time, and returns when its turn comes.
func (c *channel) join(window, now, airtime time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.first < window {
		c.freeAt = min(max(max(c.freeAt, c.first)+c.joined, c.last), never)
		c.first, c.joined = now, 0
	}
	c.first, c.last, c.joined = min(c.first, now), max(c.last, now+airtime), min(c.joined+airtime, never)
	return max(c.freeAt, now)
}
