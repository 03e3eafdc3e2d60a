package credit

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const messageBytes, capacity = 600.0, 30_000.0

// model is one queue, whose messages and delay every origin hears late. Its origins are dealt evenly to sixteen pools,
// and one that gets no credit is refused.
type model struct {
	carries, guess, lag float64
	shared              bool
}

// outcome is the messages a second of each origin, while they were counted.
type outcome struct {
	offered, saved []float64
	worstDelay     float64
}

func sum(rates []float64) (total float64) {
	for _, rate := range rates {
		total += rate
	}
	return total
}

// run has each origin offer so many messages a second at each time, and counts them from some time on.
func (m model) run(origins int, from, until float64, rate func(origin int, now float64) float64) outcome {
	const step = 0.1
	random := rand.New(rand.NewPCG(1, uint64(origins)))
	purses, senders := make([]Purse, min(origins, fewestPools)), make([]Sender, origins)
	o := outcome{offered: make([]float64, origins), saved: make([]float64, origins)}
	w := Word{Burst: 3, Lag: m.lag, Phones: uint32(origins), Open: !m.shared}
	var g Gauge
	var queue float64
	past := make([]struct{ carried, delay float64 }, int(m.lag/2/step)+1)
	for now := 0.0; now < until; now += step {
		w.Hear(past[0].carried, false)
		g.Hear(past[0].carried)
		w.Age(step)
		w.Room = g.Room(step, Reading{Shared: m.shared, Guess: m.guess, Most: 100 * m.carries, Least: m.guess / 10, Delay: past[0].delay, Lag: m.lag})
		w.Whole, w.Calm = w.Room, g.Untried()
		for i := range purses {
			purses[i].Fill(100+now, &w, 1/float64(len(purses)))
		}
		for _, i := range random.Perm(origins) {
			purse, s, counts := &purses[i%len(purses)], &senders[i], min(max(now-from, 0)/step, 1)/(until-from)
			for due := rate(i, now) * step; random.Float64() < due; due-- {
				if o.offered[i] += counts; !purse.Grant(messageBytes, s.Weight(now)) {
					if !s.Free(now, &w, messageBytes, 0, random.Float64()) {
						continue
					}
					purse.Count(messageBytes)
				}
				s.Saved(now, messageBytes)
				o.saved[i], queue = o.saved[i]+counts, queue+messageBytes
			}
		}
		carried := min(queue, m.carries*step)
		queue -= carried
		past = append(past[1:], struct{ carried, delay float64 }{carried, queue / m.carries})
		o.worstDelay = max(o.worstDelay, queue/m.carries)
	}
	return o
}

func alike(origins int, share float64) func(int, float64) float64 {
	return func(int, float64) float64 { return share * capacity / messageBytes / float64(origins) }
}

func TestOverloadFillsTheRadiosAndStaysInTime(t *testing.T) {
	for _, origins := range []int{1, 10, 300, 3000} {
		for _, guess := range []float64{capacity / 5, capacity / 2, capacity, 5 * capacity} {
			o := model{carries: capacity, guess: guess, lag: 2}.run(origins, 60, 120, alike(origins, 4))
			if used := sum(o.saved) * messageBytes / capacity; o.worstDelay > 20 || used < 0.8 {
				t.Errorf("%d origins, sure of %v: the delay reached %.1f s, and %.2f of the mesh was used", origins, guess, o.worstDelay, used)
			}
		}
	}
}

func TestLoadThatFitsTheRadiosGoesAtOnceThoughTheyWereThoughtSmaller(t *testing.T) {
	o := model{carries: capacity, guess: capacity / 5, lag: 2}.run(3000, 30, 60, alike(3000, 0.7))
	if saved := sum(o.saved) / sum(o.offered); saved < 0.99 {
		t.Errorf("%.3f of it did", saved)
	}
}

func TestRunawaysShareWhatOthersLeave(t *testing.T) {
	for _, test := range []struct{ carries, first, second, modest, period float64 }{
		{capacity, 300, 100, 0.15, 240}, {100_000, 1000, 300, 0.5, 120},
	} {
		rates := append([]float64{test.first, test.second}, slices.Repeat([]float64{test.modest}, 100)...)
		o := model{carries: test.carries, guess: test.carries, lag: 2}.run(len(rates), test.period/2, test.period, func(i int, _ float64) float64 { return rates[i] })
		if others := sum(o.saved[2:]) / sum(o.offered[2:]); others < 0.95 || o.saved[0] > o.saved[1]*5/4 {
			t.Errorf("the runaways saved %.1f a second, and the others %.3f of theirs", o.saved[:2], others)
		}
	}
}

// As when boats return to a valley: the load rises two and a half times, and all that is new comes from a third of the pools.
func TestPursesFollowAStepInALongMesh(t *testing.T) {
	const origins, before = 3200, 42_000.0
	o := model{carries: 4 * before, guess: capacity, lag: 6, shared: true}.run(origins, 46, 56, func(i int, now float64) float64 {
		if now > 40 && i%fewestPools < 5 {
			return (1 + 1.5*fewestPools/5) * before / messageBytes / origins
		}
		return before / messageBytes / origins
	})
	if saved := sum(o.saved) / sum(o.offered); saved < 0.95 || o.worstDelay > 1 {
		t.Errorf("from six seconds after the step %.3f was saved, and the delay reached %.1f s", saved, o.worstDelay)
	}
}
