// Package judge decides whether a run kept each promise, at every phone, and measures it.
// docs/engineer/scenarios.md gives the rules.
package judge

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// The numbers in the rules.
const (
	Deadline = 30 * time.Second // for a saved message to get round a steady component
	Steady   = 60 * time.Second // for which a component must have held

	settled        = 10 * time.Second // before a send, for a phone to count in its spread time
	sosPatience    = 5 * time.Second
	statusPatience = 30 * time.Second
	faultLag       = 2 * time.Second // a real process may be struck this late
	heldPerCrash   = 256
)

// saved is a message that the promises cover.
type saved struct {
	scenario.Send
	Copy
	row    int // of the scenario's Sends
	done   time.Duration
	column int
	x, y   float64 // where it was sent
}

// court holds a run in the shape that the rules need.
type court struct {
	*Run
	end          time.Duration
	messages     []saved // by the time they were saved
	columnOf     map[message.ID]int
	rightful     map[message.ID]owner
	wrongColumns []int // those of Run.Columns that no send accounts for
	phones       []phone
	charges      charges // that belong to no phone
	tested       map[Rule]bool
}

// Judge applies every rule. It uses all cores, and does not change the run.
func Judge(run *Run) *Result {
	c := &court{Run: run, end: run.World.Duration(), phones: make([]phone, len(run.Phones)), tested: map[Rule]bool{}}
	result := &Result{Run: run, court: c}
	for i, line := range timelines(run.World) {
		c.phones[i] = phone{number: i, timeline: line, log: run.Phones[i]}
	}
	c.judgeSaves(result)
	c.assignColumns()
	inParallel(len(c.phones), func(i int) {
		p := &c.phones[i]
		if c.World.Phones[i].Honest() {
			c.judgeLinks(p)
		}
		c.sortIntoLives(p)
		c.judgeHandOvers(p)
		c.judgeAirtime(p)
	})
	c.judgeTotalAirtime()
	g := newGraph(c.World, c.reachWindow())
	c.judgeDelivery(g, result)

	var all []charges
	slots := 0
	for i := range c.phones {
		p := &c.phones[i]
		all, slots, result.HandOvers = append(all, p.charges), slots+p.slots, result.HandOvers+p.handOvers
	}
	result.SOS, result.County = c.followCalls(g), c.measureCounty(g)
	c.tested[AtMostOnce], c.tested[Links], c.tested[Refusals] = result.HandOvers > 0, slots > 0, result.SOS.Sent > result.SOS.NotSaved
	result.sentence(append(all, c.charges), c.tested)
	result.SlotsPerPhone = float64(slots) / float64(len(c.phones))
	result.Air, result.Idle = c.measureAir(), run.Idle
	result.Figures = c.figures(result, 1, func(s Spread) Arrival { return s.All })
	result.Watched = c.figures(result, run.Watch, func(s Spread) Arrival { return s.Watched })
	return result
}

func (c *court) judgeSaves(result *Result) {
	var waits []time.Duration
	for row, save := range c.Saves {
		send, answered := c.World.Sends[row], save.Done
		switch save.Outcome {
		case Saved:
			x, y := c.World.Position(send.Phone, send.At)
			c.messages = append(c.messages, saved{Send: send, Copy: Copy{save.ID, save.Digest}, row: row, done: save.Done, x: x, y: y})
			waits = append(waits, save.Done-send.At)
		case Unknown:
			result.Unknown++
			answered = c.end
		case Refused:
		}
		if save.Outcome != Refused && !c.keptWaiting(send, answered) {
			continue
		}
		if result.Refused++; send.Kind == message.SOS {
			c.phones[send.Phone].charges.add(Refusals, func() Violation {
				return c.violation(send.At, send.Phone, nil, "refused an SOS or took over %v to answer (%v after %.3f s)",
					sosPatience, save.Outcome, seconds(answered-send.At))
			})
		}
	}
	result.Saved, result.SaveP99S = len(waits), percentile(waits, 0.99)
	slices.SortStableFunc(c.messages, func(a, b saved) int { return cmp.Compare(a.done, b.done) })
}

// keptWaiting spares a phone that had only just started, or that went down before its time was up.
func (c *court) keptWaiting(send scenario.Send, answered time.Duration) bool {
	limit := send.At + statusPatience
	if send.Kind == message.SOS {
		limit = send.At + sosPatience
	}
	return answered > limit && c.phones[send.Phone].running(send.At-sosPatience, limit)
}

// savedBy returns the messages that were saved at or before t.
func (c *court) savedBy(t time.Duration) []saved {
	n, _ := slices.BinarySearchFunc(c.messages, t+1, func(m saved, t time.Duration) int { return cmp.Compare(m.done, t) })
	return c.messages[:n]
}

// figures looks at the phones whose number is a multiple of every.
func (c *court) figures(result *Result, every int, arrival func(Spread) Arrival) Figures {
	var f Figures
	var spreads, sos, floors, heals, sosHeals []time.Duration
	for _, s := range result.Spreads {
		a := arrival(s)
		if spreads = append(spreads, a.Took); c.World.Sends[s.Send].Kind == message.SOS {
			sos = append(sos, a.Took)
		}
		if a.FloorHops >= 0 {
			floors = append(floors, scenario.Seconds(float64(a.FloorHops)*c.World.Radio.HopS()))
		}
	}
	for _, h := range result.Heals {
		if h.Phone%every == 0 {
			heals, sosHeals = append(heals, h.Took), append(sosHeals, h.SOSTook)
		}
	}
	f.SpreadMessages, f.SOSMessages, f.HealReturns = len(spreads), len(sos), len(heals)
	f.SpreadP50S, f.SpreadP99S, f.SpreadMaxS = percentile(spreads, 0.5), percentile(spreads, 0.99), percentile(spreads, 1)
	f.SOSSpreadP99S, f.FloorP99S, f.HealP99S = percentile(sos, 0.99), percentile(floors, 0.99), percentile(heals, 0.99)
	f.SOSHealP99S = percentile(sosHeals, 0.99)

	var honest, looked, pairs, delivered, sent, useful int64
	for i := range c.phones {
		p := &c.phones[i]
		if !c.World.Phones[i].Honest() {
			continue
		}
		honest++
		if sent += p.log.SentBytes + p.log.OtherSentBytes; i%every == 0 {
			looked, pairs, delivered, useful = looked+1, pairs+p.coverable, delivered+p.covered, useful+p.usefulBytes
			f.HeldNotHanded += p.heldSaved
		}
	}
	f.Coverage, f.CoveragePairs = float64(delivered)/float64(max(pairs, 1)), pairs
	if useful > 0 {
		f.AirtimeRatio = float64(sent) / float64(honest) / (float64(useful) / float64(looked))
	}
	return f
}

// inParallel calls work for each number below n, on all cores.
func inParallel(n int, work func(i int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				work(i)
			}
		})
	}
	workers.Wait()
}
