package judge

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// judgeLinks replays the phone's slots.
func (c *court) judgeLinks(p *phone) {
	var held []LinkEvent // the last event of each link that has a slot
	p.firstLinked = scenario.Never
	for _, e := range p.log.Links {
		charge := func(rule Rule, format string, args ...any) {
			p.charges.add(rule, func() Violation { return c.violation(e.At, p.number, nil, format, args...) })
		}
		twin := slices.ContainsFunc(held, func(h LinkEvent) bool { return h.Change == Up && h.Peer == e.Peer })
		before := len(held)
		held = slices.DeleteFunc(held, func(h LinkEvent) bool { return h.Link == e.Link })
		hadSlot := len(held) < before
		if e.Change == Free {
			continue
		}
		if held = append(held, e); e.Change == Slot {
			if p.slots++; len(held) > c.World.Phones[p.number].Cap {
				charge(Links, "held %d slots, over its cap of %d", len(held), c.World.Phones[p.number].Cap)
			}
			continue
		}
		p.firstLinked = min(p.firstLinked, e.At)
		if twin {
			charge(Links, "had two links up to phone %d", c.World.Number(int(e.Peer)))
		}
		if !hadSlot {
			charge(Plausible, "had link %d come up without a slot", e.Link)
		}
		// News that a link is up takes a moment to reach each end.
		if span, ok := c.World.NextInRange(p.number, int(e.Peer), max(e.At-time.Second, 0)); !ok || span.From > e.At {
			charge(Plausible, "linked to phone %d, which was out of range", c.World.Number(int(e.Peer)))
		}
	}
}

func (c *court) judgeAirtime(p *phone) {
	budget := c.World.MbitS(p.number) * 1e6 / 8 * c.World.DurationS
	if used := p.log.SentBytes + p.log.ReceivedBytes; float64(used) > budget {
		p.charges.add(Plausible, func() Violation {
			return c.violation(c.end, p.number, nil, "had used %d bytes of airtime, and its radio has only %.0f", used, budget)
		})
	}
	if received := p.log.ReceivedBytes + p.log.OtherReceivedBytes; received < p.usefulBytes {
		p.charges.add(Plausible, func() Violation {
			return c.violation(c.end, p.number, nil, "had been handed %d bytes, and received only %d", p.usefulBytes, received)
		})
	}
}

func (c *court) judgeTotalAirtime() {
	const slack = 0.99 // the machines of a drill do not all stop counting in one instant
	var sent, received, otherReceived, useful int64
	for i, log := range c.Phones {
		sent, received, useful = sent+log.SentBytes, received+log.ReceivedBytes, useful+c.phones[i].usefulBytes
		otherReceived += log.OtherReceivedBytes
	}
	if float64(sent) < slack*float64(received) || sent+otherReceived < useful {
		c.charges.add(Plausible, func() Violation {
			return Violation{TimeS: seconds(c.end), Phone: -1, Text: "the phones received or were handed more bytes than were sent"}
		})
	}
}
