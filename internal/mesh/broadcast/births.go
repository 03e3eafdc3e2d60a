package broadcast

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// A node remembers each message's age until its deadline, so that one that is asked for goes on with the time
// that it really has left.

const (
	// mostPages bounds each ledger: 30 s at over 1,000 a second.
	pageBirths, mostPages = 256, 128
	// birthUnit lets 16 bits cover the longest life of a page.
	birthUnit = 4 * time.Millisecond
)

// page holds births in order of arrival.
type page struct {
	count            int
	earliest, latest uint32             // of the keys' clocks, so that a search passes over most pages
	opened, due      time.Duration      // due is the last of their deadlines
	tags             [pageBirths]uint32 // the lowest bit is the mark of a flood
	born             [pageBirths]uint16
}

// births has a ledger for fresh status, one for fresh SOS and one for old messages, so that none crowds out another.
type births [3][]*page

func (b *births) note(now time.Duration, key message.Key, stamp sendqueue.Stamp) {
	ledger, due := &b[key.Kind()], stamp.Born+wire.FreshFor
	if now >= due {
		ledger, due = &b[len(b)-1], stamp.Born+wire.MaxAge
	}
	if last := len(*ledger) - 1; last < 0 || (*ledger)[last].count == pageBirths ||
		now > (*ledger)[last].opened+wire.BacklogFor {
		if len(*ledger) == mostPages {
			*ledger = slices.Delete(*ledger, 0, 1)
		}
		*ledger = append(*ledger, &page{earliest: key.UnixSeconds(), opened: now, due: due})
	}
	p := (*ledger)[len(*ledger)-1]
	p.earliest, p.latest, p.due = min(p.earliest, key.UnixSeconds()), max(p.latest, key.UnixSeconds()), max(p.due, due)
	p.tags[p.count], p.born[p.count] = uint32(key.Tag)&^1, uint16((stamp.Born-p.opened+wire.MaxAge)/birthUnit)
	if stamp.Flood {
		p.tags[p.count]++
	}
	p.count++
}

// find gives wire.MaxAge to a message that the node does not remember, or whose deadline has passed.
func (b *births) find(now time.Duration, key message.Key) sendqueue.Stamp {
	for _, ledger := range [...]struct {
		pages []*page
		limit time.Duration
	}{{b[key.Kind()], wire.FreshFor}, {b[len(b)-1], wire.MaxAge}} {
		for _, p := range slices.Backward(ledger.pages) {
			if key.UnixSeconds() < p.earliest || key.UnixSeconds() > p.latest {
				continue
			}
			for i, tag := range p.tags[:p.count] {
				if tag^uint32(key.Tag) > 1 {
					continue
				}
				if born := p.opened - wire.MaxAge + time.Duration(p.born[i])*birthUnit; mark.Or("backlog-clock", now-born < ledger.limit, now-born < wire.FreshFor) {
					return sendqueue.Stamp{Born: born, Flood: tag&1 != 0}
				}
			}
		}
	}
	return sendqueue.Stamp{Born: now - wire.MaxAge}
}

// unmark takes the mark of a flood off a fresh SOS.
func (b *births) unmark(key message.Key) {
	for _, p := range b[message.SOS] {
		if at := slices.Index(p.tags[:p.count], uint32(key.Tag)|1); at >= 0 {
			p.tags[at]--
		}
	}
}

func (b *births) forget(now time.Duration) {
	for i := range b {
		for len(b[i]) > 0 && b[i][0].due <= now {
			b[i] = slices.Delete(b[i], 0, 1)
		}
	}
}

// ForgetBirths lets go of the ages that no longer matter.
func (b *Broadcast) ForgetBirths() {
	if b.births.forget(b.Now); b.presence.OutOfRange() && mark.On("history-out-of-range") { // what waits on it is its history, not traffic that was held up
		for i := range b.births {
			b.births[i] = slices.DeleteFunc(b.births[i], func(p *page) bool { return b.Now >= p.opened+2*time.Second })
		}
	}
}
