package main

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"slices"

	"floodlight.example/floodlight/internal/mesh/credit"
)

const (
	size     = 500.0     // bytes of a status
	capacity = 75 * size // of the narrowest place
	length   = 90.0      // seconds of traffic
	burst    = 3.0       // seconds of the room
	liar     = 2         // a class of sender, which claims credit as a rare one and never uses it
	step     = 0.1
)

type event struct {
	at float64
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// ground is a tree, and how long word takes on it.
type ground struct {
	name          string
	phones, trunk int     // the trunk's hops to each side of the root
	hop, lag      float64 // seconds for an ask to go one hop, and for word to cross the mesh
}

// world is one narrow place, and origins that hear of it late.
type world struct {
	ground
	*rand.Rand
	parent   []int
	below    []uint32
	children [][]uint32 // their sizes
	now      float64
	due      events
	word     credit.Word // as the origins have it
	queued   float64     // seconds, as the origins have it
	queue    float64     // bytes
	result
}

type result struct {
	offered, saved [3]int // by light senders, heavy ones and liars
	worstQueue     float64
	waits          []float64
	hops           int
}

func (w *world) after(delay float64, do func()) { heap.Push(&w.due, event{w.now + delay, do}) }

// grow hangs a random tree on each phone of a trunk. Phones near in number are near in place.
func (w *world) grow() {
	w.parent, w.below, w.children = make([]int, w.phones), make([]uint32, w.phones), make([][]uint32, w.phones)
	each := w.phones / (2 * w.trunk)
	for i := range w.phones {
		switch head := i - i%each; i {
		case w.trunk * each:
			w.parent[i] = 0
		case head:
			w.parent[i] = max(i-each, -1)
		default:
			w.parent[i] = head + w.IntN(i-head)
		}
	}
	for i := w.phones - 1; i > 0; i-- {
		w.below[i]++
		w.below[w.parent[i]] += w.below[i]
		w.children[w.parent[i]] = append(w.children[w.parent[i]], w.below[i])
	}
	w.below[0]++
}

// run plays a load against a design. A queue costs the place up to a third of its rate, as it does on shared air.
func run(g ground, l load, build func(*world) design, seed uint64) result {
	w := &world{ground: g, Rand: rand.New(rand.NewPCG(seed, 1))}
	w.grow()
	reading := credit.Reading{Guess: l.guess * capacity, Least: capacity / 40, Lag: g.lag}
	w.word = credit.Word{Room: reading.Guess, Lag: g.lag, Burst: burst, Phones: uint32(g.phones)}
	d := build(w)
	var gauge credit.Gauge
	var heard float64
	for t := 0.0; t < length; t += step {
		w.after(t, func() {
			rate := capacity * (1 - min(w.queue/capacity/30, 1.0/3))
			carried, queued := min(w.queue, rate*step), w.queue/rate
			w.queue, w.worstQueue = w.queue-carried, max(w.worstQueue, queued)
			heard += (carried/step - heard) * step / w.word.Memory()
			reading.Carried += (carried/step - reading.Carried) * step / 1.5
			reading.Strain = queued / 2
			word := credit.Word{Room: gauge.Room(step, reading), Heard: heard, Lag: g.lag, Burst: burst, Phones: uint32(g.phones)}
			w.after(g.lag, func() { w.word, w.queued = word, queued; d.tick() })
		})
	}
	l.play(w, func(at float64, origin, class int) {
		w.after(at, func() {
			w.offered[class]++
			d.offer(origin, class == liar, func() {
				if class == liar {
					return
				}
				w.saved[class]++
				w.waits = append(w.waits, w.now-at)
				w.after(g.lag/2, func() { w.queue += size })
			})
		})
	})
	for w.due.Len() > 0 {
		e := heap.Pop(&w.due).(event)
		w.now = e.at
		e.do()
	}
	slices.Sort(w.waits)
	return w.result
}

// load is who sends when. guess is the first word of the room, over the truth.
type load struct {
	name  string
	guess float64
	play  func(w *world, send func(at float64, origin, class int))
}

// steady sends so many times the capacity from 10 s on, from the last phones.
func steady(w *world, times float64, phones, class int, send func(float64, int, int)) {
	for t := 10.0; t < length-10; t += w.ExpFloat64() * size / capacity / times {
		send(t, w.phones-1-w.IntN(phones), class)
	}
}

func even(times float64) func(*world, func(float64, int, int)) {
	return func(w *world, send func(float64, int, int)) { steady(w, times, w.phones, 0, send) }
}

var loads = []load{
	{"0.7 of the room", 1, even(0.7)},
	{"0.5, from a far 2%", 1, func(w *world, send func(float64, int, int)) { steady(w, 0.5, w.phones/50, 0, send) }},
	{"4 times", 1, even(4)},
	{"4 times, guess 2.5 times high", 2.5, even(4)},
	{"0.7, guess half", 0.5, even(0.7)},
	{"30 times", 1, even(30)},
	{"all within a second", 1, func(w *world, send func(float64, int, int)) {
		for i := range w.phones {
			send(10+w.Float64(), i, 0)
		}
	}},
	{"0.5, and 5 runaways at 4", 1, func(w *world, send func(float64, int, int)) {
		steady(w, 0.5, w.phones, 0, send)
		steady(w, 4, 5, 1, func(at float64, i, class int) { send(at, (w.phones-1-i)*(w.phones/5)+w.phones/7, class) })
	}},
	{"0.7, and a liar at the far end", 1, lying(func(w *world) int { return w.phones - 1 })},
	{"0.7, and a liar beside the root", 1, lying(func(*world) int { return 1 })},
}

func lying(where func(*world) int) func(*world, func(float64, int, int)) {
	return func(w *world, send func(float64, int, int)) {
		even(0.7)(w, send)
		steady(w, 10, 1, liar, func(at float64, _, class int) { send(at, where(w), class) })
	}
}

func fade(elapsed, memory float64) float64 { return math.Exp(-elapsed / memory) }
