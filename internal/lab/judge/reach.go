package judge

import (
	"cmp"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// secondsAtOnce bounds the memory that a long run's windows take.
const secondsAtOnce = 128

// hearing is the reach rule at one whole second, and what is measured along with it.
type hearing struct {
	*window
	due   int      // this many of the court's messages are past their deadline
	owed  []bitset // by component, then message
	pairs int
	// Whether anything is owed between two phones, and whether in spite of a crash or an absent origin.
	shared, survived bool
	spreads          []Spread
	heals            []Heal
}

// judgeDelivery works out by the second what each component is owed, and then takes each phone
// through those seconds. So a hand-over that came in time is looked at once, not once a second.
func (c *court) judgeDelivery(g *graph, result *Result) {
	for first := Steady; first <= c.end; first += secondsAtOnce * time.Second {
		hearings := make([]hearing, min(secondsAtOnce, (c.end-first)/time.Second+1))
		inParallel(2*len(hearings), func(i int) {
			h, now := &hearings[i/2], first+time.Duration(i/2)*time.Second
			if i%2 == 0 {
				h.spreads = c.measureSpreads(g, now)
				return
			}
			h.window, h.due = c.steadyOver(g, now-Steady, now), len(c.savedBy(now-Deadline))
			c.findOwed(h)
			h.heals = c.measureHeals(h.window)
		})
		inParallel(len(c.phones), func(i int) { c.judgeReach(&c.phones[i], hearings) })
		for _, h := range hearings {
			result.MostOwed = max(result.MostOwed, h.pairs)
			c.tested[Reach], c.tested[NeverLost] = c.tested[Reach] || h.shared, c.tested[NeverLost] || h.survived
			result.Spreads, result.Heals = append(result.Spreads, h.spreads...), append(result.Heals, h.heals...)
		}
	}
	slices.SortFunc(result.Spreads, func(a, b Spread) int { return cmp.Compare(a.Send, b.Send) })
	for _, s := range result.Spreads {
		result.SpreadPhones = [2]int{min(cmp.Or(result.SpreadPhones[0], s.Phones), s.Phones), max(result.SpreadPhones[1], s.Phones)}
	}
}

// owedByOrigin reports whether a due message's origin is in the component, and must still have it.
func (c *court) owedByOrigin(m *saved, w *window, component int32) bool {
	return w.component[m.Phone] == component && !c.phones[m.Phone].lostDisk(m.At, w.to)
}

func (c *court) findOwed(h *hearing) {
	h.owed = make([]bitset, len(h.members))
	old := len(c.savedBy(h.from))
	var unowed []int
	for component, members := range h.members {
		oldest, orphan := scenario.Never, false
		owe := func(i int) {
			oldest = min(oldest, c.messages[i].At)
			if h.owed[component] == nil {
				h.owed[component] = newBitset(h.due)
			}
			h.owed[component].add(i)
			h.pairs += len(members)
		}
		unowed = unowed[:0]
		for i := range h.due {
			if c.owedByOrigin(&c.messages[i], h.window, int32(component)) {
				owe(i)
			} else if i < old {
				unowed = append(unowed, i)
			}
		}
		// Whatever any member had when the window began is owed as well.
		for _, member := range members {
			p := &c.phones[member]
			app := p.lifeAt(h.to)
			unowed = slices.DeleteFunc(unowed, func(i int) bool {
				got := app.handed(c.messages[i].column)
				had := got <= h.from && !p.lostDisk(got-faultLag, h.to)
				if had {
					owe(i)
				}
				orphan = orphan || had
				return had
			})
		}
		if len(members) > 1 && h.owed[component] != nil {
			crashed := func(member int32) bool { return c.phones[member].crashed(oldest, h.to) }
			h.shared, h.survived = true, h.survived || orphan || slices.ContainsFunc(members, crashed)
		}
	}
}

// judgeReach keeps a list of the due messages that the phone lacks, which is short in a sound run.
func (c *court) judgeReach(p *phone, hearings []hearing) {
	var app *life
	var lacking []int
	next := 0
	for n := range hearings {
		h := &hearings[n]
		component := h.component[p.number]
		if component == absent {
			continue
		}
		if current := p.lifeAt(h.to); current != app {
			app, lacking, next = current, nil, 0
		}
		lacks := func(i int) bool { return app.handed(c.messages[i].column) > h.to && !p.late.holds(i) }
		for ; next < h.due; next++ {
			if lacks(next) {
				lacking = append(lacking, next)
			}
		}
		lacking = slices.DeleteFunc(lacking, func(i int) bool { return !lacks(i) })
		for _, i := range lacking {
			if h.owed[component].holds(i) && !p.excuse(app, &c.messages[i], h.to) {
				c.chargeLate(p, i, h.window, app)
			}
		}
	}
}

// excuse reports whether the phone may lack a message, which each crash so far allows for one batch.
func (p *phone) excuse(app *life, m *saved, now time.Duration) bool {
	if !p.mayHaveSkipped(app, m, now) {
		return false
	}
	crashes, _ := slices.BinarySearch(p.crashes, now+1)
	if key := (skip{app, m.column}); !p.excused[key] && len(p.excused) < heldPerCrash*crashes {
		if p.excused == nil {
			p.excused = map[skip]bool{}
		}
		p.excused[key] = true
	}
	return p.excused[skip{app, m.column}]
}

// mayHaveSkipped reports whether a crash may have struck in the middle of the message's hand-over.
// A disk that was wiped or restored afterwards can no longer show that, and gets the benefit of the doubt.
func (p *phone) mayHaveSkipped(app *life, m *saved, now time.Duration) bool {
	if !p.crashed(m.At-faultLag, now) {
		return false
	}
	got := app.handed(m.column)
	return got == scenario.Never && app.held[m.column] || p.lostDisk(now, got)
}

// chargeLate counts a phone and a message once. It is a loss if a crash or a departed origin had a part.
func (c *court) chargeLate(p *phone, i int, w *window, app *life) {
	if p.late == nil {
		p.late = newBitset(len(c.messages))
	}
	p.late.add(i)
	m, rule := &c.messages[i], Reach
	if p.crashed(m.At, w.to) || c.phones[m.Phone].crashed(m.At, w.to) || !c.owedByOrigin(m, w, w.component[p.number]) {
		rule = NeverLost
	}
	got := app.handed(m.column)
	p.charges.add(rule, func() Violation {
		fate := "never came"
		if got != scenario.Never {
			fate = "came at " + scenario.FormatSeconds(got.Truncate(time.Millisecond)) + " s"
		}
		return c.violation(w.to, p.number, m.ID, "lacked %v %v, which phone %d saved at %.3f s; it %s",
			m.Kind, m.ID, c.World.Number(m.Phone), seconds(m.done), fate)
	})
	if got == scenario.Never {
		p.charges[rule].NeverCame++
	}
}
