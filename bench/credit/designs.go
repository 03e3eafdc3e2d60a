package main

import "floodlight.example/floodlight/internal/mesh/credit"

// design is one way to turn word of the room into saves.
type design interface {
	offer(origin int, lies bool, save func())
	tick() // new word has come
}

var designs = []struct {
	name  string
	build func(*world) design
}{
	{"balance", func(w *world) design { return &balance{w, map[int]float64{}} }},
	{"lot", func(w *world) design { return &lot{world: w, chance: 1, rest: 1} }},
	{"wary lot", func(w *world) design { return &lot{world: w, chance: wary(w), rest: wary(w)} }},
	{"purses", func(w *world) design {
		return &purses{w, make([]credit.Purse, w.phones), make([]credit.Sender, w.phones), make([]dry, w.phones)}
	}},
}

// balance gives each phone an equal share, and lets it save up for one message. Each begins at a random point of that.
type balance struct {
	*world
	fullAt map[int]float64
}

func (b *balance) tick() {}

func (b *balance) offer(origin int, _ bool, save func()) {
	period := size * float64(b.phones) / b.word.Room
	if _, known := b.fullAt[origin]; !known {
		b.fullAt[origin] = b.Float64()*period - burst
	}
	if b.now >= b.fullAt[origin] {
		b.fullAt[origin] = b.now + period
		save()
	}
}

// lot saves each status by a chance that all share. It divides what it hears by the chance that was then in force,
// to find what is offered. When nothing is, the chance goes back to rest.
type lot struct {
	*world
	chance, rest float64
	past         []float64
	then         float64
}

// wary is the chance at which all phones at once would fill 15 s.
func wary(w *world) float64 { return min(15*capacity/size/float64(w.phones), 1) }

func (l *lot) tick() {
	l.past = append(l.past, l.chance)
	l.then += (l.past[max(len(l.past)-1-int(1.5*l.lag/step), 0)] - l.then) * (1 - fade(step, l.word.Memory()))
	offered := (l.word.Heard + l.queued*capacity/l.word.Memory()) / l.then
	if l.chance = min(l.word.Room/(offered+1), 1); l.word.Heard < 1 {
		l.chance = l.rest
	}
}

func (l *lot) offer(_ int, _ bool, save func()) {
	if l.Float64() < l.chance {
		save()
	}
}

// purses is package credit, with asks that go up the tree for as long as an answer can be back in a second.
type purses struct {
	*world
	purse  []credit.Purse
	sender []credit.Sender
	dry    []dry
}

// dry is a refusal that has lately come down through a node.
type dry struct{ until, weight float64 }

func (p *purses) tick() {}

func (p *purses) filled(node int) *credit.Purse {
	p.purse[node].Fill(p.now, p.word, p.word.Part(p.below[node], p.children[node], node == 0))
	return &p.purse[node]
}

func (p *purses) offer(origin int, lies bool, save func()) {
	p.ask([]int{origin}, p.sender[origin].Weight(p.now), func() {
		save()
		if !lies {
			p.sender[origin].Saved(p.now, size)
		}
	})
}

func (p *purses) ask(way []int, weight float64, granted func()) {
	node, back := way[len(way)-1], float64(len(way)-1)*p.hop
	switch d := p.dry[node]; {
	case p.filled(node).Grant(size, weight):
		p.after(back, granted)
	case p.parent[node] < 0 || 2*(back+p.hop) > 1 || p.now < d.until && weight >= d.weight:
		for i, on := range way[:len(way)-1] {
			p.after(back-float64(i)*p.hop, func() { p.dry[on] = dry{p.now + 0.5, weight} })
		}
	default:
		p.hops += 2
		p.after(p.hop, func() { p.ask(append(way, p.parent[node]), weight, granted) })
	}
}
