package index

import (
	"cmp"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
	"floodlight.example/floodlight/internal/dispatch/skew"
)

const leastLag = date(skew.Slack / time.Second)

// reading is how slow a sender's clock was for the messages at some places in history.
type reading struct {
	from, to floodlight.Cursor
	lag      date
	heard    date // when that showed
	table    tables.Table
}

// fileSlow notes a live message about a call, if it shows that its sender's clock is slow.
func fileSlow(tx *tables.Tx, p *call.Post) {
	if e := p.Entry(); skew.Live(e) && skew.Of(e).Behind() {
		key := tables.Key{A: uint64(senderOf(p.Message.Origin)), B: uint64(p.Cursor)}
		tx.Put(slowTable, key, le.AppendUint32(newDated(p.Entry()).encode(), uint32(secondOf(p.Message.Sent))))
	}
}

// began dates a call for its wait. One that came in a catch-up has only its sender's clock. Its next
// message that was heard live shows how slow that was.
func (v *View) began(r *row) date {
	if when := v.bySender(r.made, r.sent, r.is(ownKey)); when != 0 && !r.is(late|standIn) {
		return when
	}
	return v.beganAsOf(r, floodlight.End)
}

// clockWentBack reports whether the node's clock has since gone back past a message's arrival, which then does not date it.
func (v *View) clockWentBack(d dated) bool { return v.progress.Clock.date(d) < d.When-leastLag }

// bySender dates such a message by its sender's clock, if that agrees with the node's as it was before or after. Otherwise it is zero.
func (v *View) bySender(d dated, sent second, own bool) date {
	const daySeconds = 24 * 3600
	when, limit := date(sent), v.progress.Clock.date(d)
	before, after := max(when-d.When, d.When-when) <= leastLag, limit-daySeconds < when && when < limit
	if v.clockWentBack(d) && !own && sent <= v.now && (before || after) {
		return when
	}
	return 0
}

// beganAsOf goes only by the words before a place in history.
func (v *View) beganAsOf(r *row, end floodlight.Cursor) date {
	when := v.progress.Clock.date(r.made)
	if r.is(late) && when > 0 {
		if clock := v.readClock(r.sender, r.made.At); clock.to < end && clock.lag > leastLag && when+clock.lag <= clock.heard+leastLag {
			return when + clock.lag
		}
	}
	return when
}

func (v *View) readClock(of sender, at floodlight.Cursor) reading {
	if v.clocks == nil {
		v.clocks = map[sender]reading{}
		for other := range v.speakers(slowTable) {
			if v.clocks[sender(other)] = (reading{table: slowTable}); len(v.clocks) == MostOnRoll {
				break
			}
		}
		for station := range v.speakers(clockTable) {
			v.clocks[sender(station)] = reading{table: clockTable}
		}
	}
	last, speaks := v.clocks[of]
	if !speaks || last.from <= at && at < last.to {
		return last
	}
	last = reading{from: at, to: floodlight.End, table: last.table}
	for key, value := range v.tx.From(last.table, tables.Key{A: uint64(of), B: uint64(at)}) {
		if key.A == uint64(of) {
			last.to, last.heard = floodlight.Cursor(key.B), v.progress.Clock.date(decodeDated(value))
			last.lag = last.heard - date(le.Uint32(value[datedBytes:]))
		}
		break
	}
	v.clocks[of] = last
	return last
}

func (v *View) wait(r *row) time.Duration { return v.age(r.made.At, v.began(r)) }

// age runs from its arrival for a message that the node cannot date.
func (v *View) age(at floodlight.Cursor, when date) time.Duration {
	if when <= 0 {
		p, _ := v.post(at)
		when = v.progress.Clock.date(dated{at, dateOf(cmp.Or(p.Entry().Arrived, v.now.time()))})
	}
	return max(time.Duration(date(v.now)-when)*time.Second, 0)
}
