package judge

import (
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// phone is the judge's file on one phone. One goroutine at a time writes to it.
type phone struct {
	timeline
	number  int
	log     *PhoneLog
	lives   []life // one for each application; a wipe starts the next
	charges charges
	late    bitset // by message: already charged under the reach rule
	excused map[skip]bool

	firstLinked                     time.Duration
	slots, handOvers, heldSaved     int
	usefulBytes, coverable, covered int64
}

// skip is a hand-over that an application may have lost to a crash.
type skip struct {
	app    *life
	column int
}

// life is what one application was handed.
type life struct {
	clock Clock
	ticks []Tick       // by column; may be short
	held  map[int]bool // by column
}

func (l *life) handed(column int) time.Duration {
	if column >= len(l.ticks) {
		return scenario.Never
	}
	return l.clock.Time(l.ticks[column])
}

func (p *phone) lifeAt(t time.Duration) *life {
	n := 0
	for n < len(p.wipes) && p.wipes[n] <= t {
		n++
	}
	return &p.lives[n]
}

// assignColumns gives a column to every id that was sent or handed over.
func (c *court) assignColumns() {
	c.columnOf = make(map[message.ID]int, len(c.Columns))
	for _, got := range c.Columns {
		c.column(got.ID)
	}
	c.rightful = make(map[message.ID]owner, len(c.messages))
	for i := range c.messages {
		m := &c.messages[i]
		if _, taken := c.rightful[m.ID]; taken {
			c.phones[m.Phone].charges.add(AtMostOnce, func() Violation {
				return c.violation(m.done, m.Phone, m.ID, "was given the id %v, which another send already had", m.ID)
			})
		}
		m.column, c.rightful[m.ID] = c.column(m.ID), owner{m.Digest, true}
	}
	c.adoptStrays()
	for column, got := range c.Columns {
		if send, sent := c.rightful[got.ID]; !sent || send.digest != got.Digest {
			c.wrongColumns = append(c.wrongColumns, column)
		}
	}
}

func (c *court) column(id message.ID) int {
	if _, known := c.columnOf[id]; !known {
		c.columnOf[id] = len(c.columnOf)
	}
	return c.columnOf[id]
}

// adoptStrays lets each send that got no answer account for one id with its body, since the message
// may have left the phone all the same.
func (c *court) adoptStrays() {
	unanswered := map[Digest]int{}
	for _, save := range c.Saves {
		if save.Outcome == Unknown {
			unanswered[save.Digest]++
		}
	}
	strays := map[Copy]bool{}
	consider := func(got Copy) {
		if unanswered[got.Digest] > 0 {
			strays[got] = true
		}
	}
	for _, got := range c.Columns {
		consider(got)
	}
	for _, log := range c.Phones {
		for _, got := range log.Others {
			consider(got.Copy)
		}
	}
	for _, got := range slices.SortedFunc(maps.Keys(strays), Copy.compare) {
		if _, taken := c.rightful[got.ID]; !taken && unanswered[got.Digest] > 0 {
			unanswered[got.Digest]--
			c.rightful[got.ID] = owner{digest: got.Digest}
			c.column(got.ID)
		}
	}
}

// owner is the send that an id stands for.
type owner struct {
	digest Digest
	saved  bool // or else it got no answer
}

// sortIntoLives fills in the phone's lives. Most phones have one, which is their log's table as it is.
func (c *court) sortIntoLives(p *phone) {
	p.lives = make([]life, len(p.wipes)+1)
	if len(p.wipes)+len(p.log.Others) == 0 && !c.anyWrongColumn(p) {
		p.lives[0] = life{clock: c.Clock, ticks: p.log.First}
	} else {
		c.replayHandOvers(p)
	}
	last := p.lifeAt(scenario.Never)
	for _, id := range p.log.Held {
		if !c.rightful[id].saved {
			continue
		}
		if last.held == nil {
			last.held = map[int]bool{}
		}
		if p.heldSaved++; len(last.held) < heldPerCrash*len(p.crashes) {
			last.held[c.columnOf[id]] = true
		}
	}
}

func (c *court) anyWrongColumn(p *phone) bool {
	return p.log.First != nil && slices.ContainsFunc(c.wrongColumns, func(column int) bool { return p.log.First[column] != 0 })
}

// replayHandOvers takes the phone's hand-overs one by one, under the at-most-once rule.
func (c *court) replayHandOvers(p *phone) {
	for i := range p.lives {
		p.lives[i] = life{clock: c.Clock, ticks: make([]Tick, len(c.columnOf))}
	}
	for _, got := range slices.SortedFunc(p.log.HandOvers(c.Columns), HandOver.Compare) {
		at, column := c.Clock.Time(got.At), c.columnOf[got.ID]
		app := p.lifeAt(at)
		charge := func(what string) {
			p.charges.add(AtMostOnce, func() Violation { return c.violation(at, p.number, got.ID, "was handed %v%s", got.ID, what) })
		}
		switch send, sent := c.rightful[got.ID]; {
		case !sent:
			charge(", which nobody sent")
		case app.ticks[column] != 0:
			charge(" again")
		default:
			if app.ticks[column] = got.At; send.digest != got.Digest {
				charge(" with a wrong body")
			}
		}
	}
}

// judgeHandOvers counts what the phone got, and checks that the radio could have brought it.
func (c *court) judgeHandOvers(p *phone) {
	p.handOvers = len(p.log.Others)
	for _, at := range p.log.First {
		if at != 0 {
			p.handOvers++
		}
	}
	for n := range p.lives {
		for i := range c.messages {
			m := &c.messages[i]
			at := p.lives[n].handed(m.column)
			if at == scenario.Never {
				continue
			}
			if m.Phone != p.number {
				p.usefulBytes += int64(m.Bytes)
			}
			if why := c.impossible(p, m, at); why != "" {
				p.charges.add(Plausible, func() Violation { return c.violation(at, p.number, m.ID, "was handed %v %s", m.ID, why) })
			}
		}
	}
	if !p.running(c.end-Deadline, c.end) {
		return
	}
	app, due := p.lifeAt(c.end), c.savedBy(c.end-Deadline)
	p.coverable = int64(len(due))
	for i := range due {
		if app.handed(due[i].column) != scenario.Never || app.held[due[i].column] {
			p.covered++
		}
	}
}

// impossible says why a hand-over cannot have happened, or returns "".
func (c *court) impossible(p *phone, m *saved, at time.Duration) string {
	const clockSlack = 100 * time.Millisecond // between the machines of a drill
	travel := at + clockSlack - m.At
	switch {
	case travel < 0:
		return "before it was sent"
	case !p.running(at, at) && !p.running(at-faultLag, at-faultLag):
		return "while it was down"
	case m.Phone == p.number:
		return ""
	case at+clockSlack < p.firstLinked && p.log.OtherReceivedBytes == 0:
		return "before it ever had a link"
	case c.World.Contacts != nil || c.World.LongLinks != nil || c.World.PacketLinks != nil || c.World.Radio.LatencyMS == 0:
		return ""
	}
	// Twice the radio's own speed leaves room for phones that carry a message.
	reachM := 2 * c.World.Radio.RangeM * float64(travel) / (c.World.Radio.LatencyMS * 1e6)
	x, y := c.World.Position(p.number, m.At)
	if dx, dy := x-m.x, y-m.y; dx*dx+dy*dy > reachM*reachM {
		return "sooner than the radio could bring it"
	}
	return ""
}
