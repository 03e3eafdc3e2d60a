package index

import (
	"cmp"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// leastLag is longer, in seconds, than a live message is on its way.
const leastLag = 120

// reading is how slow a station's clock was for the messages at some places in history.
type reading struct {
	from, to floodlight.Cursor
	lag      date
	heard    date // when that showed
}

// began dates a call for its wait. One that came in a catch-up has only its sender's clock. If that is a station's, the
// next word that was heard live shows how slow it was.
func (v *View) began(r *row) date { return v.beganAsOf(r, floodlight.End) }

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
		for station := range v.speakers(clockTable) {
			v.clocks[sender(station)] = reading{}
		}
	}
	last, speaks := v.clocks[of]
	if !speaks || last.from <= at && at < last.to {
		return last
	}
	last = reading{from: at, to: floodlight.End}
	for key, value := range v.tx.From(clockTable, tables.Key{A: uint64(of), B: uint64(at)}) {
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
