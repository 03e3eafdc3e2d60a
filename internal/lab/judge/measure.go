package judge

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
)

// floorsPerSecond is the size of the floor's sample. Each one is a search of the whole graph.
const floorsPerSecond = 8

// measureSpreads covers the messages whose deadline falls in the second up to now.
func (c *court) measureSpreads(g *graph, now time.Duration) []Spread {
	tooEarly := len(c.savedBy(max(now-Deadline-time.Second, Deadline-1)))
	measured := slices.Clone(c.savedBy(now - Deadline)[tooEarly:])
	if len(measured) == 0 {
		return nil
	}
	w := c.steadyOver(g, now-shortestWindow, now)
	measured = slices.DeleteFunc(measured, func(m saved) bool { return w.component[m.Phone] != w.largest })
	slices.SortFunc(measured, func(a, b saved) int { return cmp.Compare(a.row, b.row) })
	spreads := make([]Spread, len(measured))
	for i, m := range measured {
		none := Arrival{LastPhone: -1, FloorHops: -1}
		if spreads[i] = (Spread{m.row, len(w.members[w.largest]), none, none}); i < floorsPerSecond {
			spreads[i].All.FloorHops, spreads[i].Watched.FloorHops = w.farthest(m.Phone, c.Watch)
		}
	}
	for phone, component := range w.component {
		if component != w.largest {
			continue
		}
		app, watched := c.phones[phone].lifeAt(now), phone%c.Watch == 0
		for i := range measured {
			took := c.wait(measured[i].At, app.handed(measured[i].column))
			if spreads[i].All.include(phone, took); watched {
				spreads[i].Watched.include(phone, took)
			}
		}
	}
	return spreads
}

// wait counts what never came as the whole run's length.
func (c *court) wait(since, got time.Duration) time.Duration { return min(max(got-since, 0), c.end) }

func (a *Arrival) include(phone int, took time.Duration) {
	if took > a.Took || a.LastPhone < 0 {
		a.Took, a.LastPhone = took, phone
	}
}

// measureHeals covers the phones that came back in the second up to the start of the window.
func (c *court) measureHeals(w *window) []Heal {
	var heals []Heal
	for number, component := range w.component {
		for _, away := range c.phones[number].absent {
			if component == w.largest && away.To <= w.from && away.To > w.from-time.Second {
				heals = append(heals, Heal{Phone: number, Away: away})
			}
		}
	}
	inParallel(len(heals), func(n int) {
		h := &heals[n]
		p := &c.phones[h.Phone]
		app, before := p.lifeAt(w.to), c.savedBy(h.Away.To-1)
		for i := range before {
			m := &before[i]
			took := c.wait(h.Away.To, app.handed(m.column))
			if took == 0 || w.component[m.Phone] != w.largest || c.phones[m.Phone].lostDisk(m.done, w.to) || p.mayHaveSkipped(app, m, w.to) {
				continue
			}
			if h.Missed++; took > h.Took {
				h.Took, h.LastSend = took, m.row
			}
			if c.World.Sends[m.row].Kind == message.SOS {
				h.SOSTook = max(h.SOSTook, took)
			}
		}
	})
	return heals
}
