package index

import (
	"bytes"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

const (
	digestBytes = 200 // beside its words
	// A call that was given up holds its place in earlier lists for an hour, unless very many follow it.
	departureSeconds, mostDepartures = 3600, 20_000
)

// pastKey names the first few messages of a call.
type pastKey struct {
	last  floodlight.Cursor
	count int
}

var noCall digest

// asOf folds a call from the messages that history had before a cursor.
func (v *View) asOf(r *row, at floodlight.Cursor) *digest {
	if r.began >= at {
		return &noCall
	}
	places := r.places()
	count, _ := slices.BinarySearch(places, at)
	key := pastKey{places[count-1], count}
	if known := v.folder.past.get(key); known != nil {
		return known
	}
	d, err := v.folder.digest(r.id, places[:count], nil, &v.progress.Clock)
	if v.fail(err); err == nil {
		v.folder.past.put(key, &d, digestBytes+len(d.words))
	}
	return &d
}

// departure is a call that history has lost. Without it, the later pages of a list that was made
// before would move up, and skip calls.
type departure struct {
	digest
	at     floodlight.Cursor // where history ended then
	number uint64            // among the departures at that place, from 1
	when   second
}

// Moment is the AsOf of a new list: the End, and how many calls have been given up since history last grew.
func (v *View) Moment() floodlight.Cursor {
	if n := len(v.departed); n > 0 && v.departed[n-1].at == v.End() {
		return v.departed[n-1].moment()
	}
	return v.End()
}

func (v *View) momentOr(asOf floodlight.Cursor) floodlight.Cursor {
	if asOf == 0 || asOf.Place() > v.End() {
		return v.Moment()
	}
	return asOf
}

func (d *departure) moment() floodlight.Cursor { return d.at.Checked(d.number) }

func (d *departure) wasListed(moment floodlight.Cursor) bool {
	end := moment.Place()
	return d.made.At < end && (end < d.at || end == d.at && moment < d.moment())
}

func (c *callTables) depart(tx *tables.Tx, p *progress, r *row) {
	d := departure{digest{row: *r, words: bytes.Clone(r.wordsIn(tx))}, p.end(), 1, secondOf(c.folder.reader.Now)}
	d.earlier = nil // those messages are gone
	if n := len(c.departed); n > 0 && c.departed[n-1].at == d.at {
		d.number += c.departed[n-1].number
	}
	for len(c.departed) >= mostDepartures || len(c.departed) > 0 && d.when-c.departed[0].when > departureSeconds {
		c.departed = c.departed[1:]
	}
	c.departed = append(c.departed, d)
}
