package index

import (
	"iter"
	"math"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
	"floodlight.example/floodlight/internal/dispatch/skew"
)

// MostOnRoll bounds a list of stations, and one of crews.
const MostOnRoll = 2000

// rollTables hold what is about no call, beside the stations' words. Each value begins with its message's dated.
var rollTables = [...]tables.Table{
	receiptTable, signOnTable, checkInTable, strikeTable, clockTable, slowTable,
	threadTable, threadFactTable, threadKeyTable, partyTable, lateTextTable, groundTable,
}

const datedBytes = 16

func fileRoll(tx *tables.Tx, p *call.Post) {
	if p.Call != call.NoCall && !p.Safe {
		return
	}
	d, at := newDated(p.Entry()).encode(), uint64(p.Cursor)
	from := uint64(p.Speaker())
	// One sender's words go by their Seq, the latest first, whatever order they came in.
	inTurn := func(table tables.Table, value []byte) {
		key := tables.Key{A: from, B: ^(uint64(p.Order())<<11 | p.Message.ID.Tag()>>53)}
		if had := tx.Get(table, key); had == nil || decodeDated(had).At < p.Cursor {
			tx.Put(table, key, value)
		}
	}
	switch {
	case p.Act == call.Here && p.Device == "":
		inTurn(stationTable, stationWord{dated: decodeDated(d), afresh: p.Afresh, late: p.Late, everyS: p.EveryS, holds: p.Holds}.encode())
		if !p.Late {
			tx.Put(clockTable, tables.Key{A: from, B: at}, le.AppendUint32(d[:datedBytes:datedBytes], uint32(secondOf(p.Message.Sent))))
		}
		for mark := range p.Got.All() {
			tx.Put(receiptTable, tables.Key{A: uint64(mark), B: at}, le.AppendUint64(d, from))
		}
	case p.Act == call.SignOn:
		inTurn(signOnTable, d)
	case p.Act == call.Say:
		fileSay(tx, p, d)
	case p.Act == call.Strike:
		tx.Put(strikeTable, tables.Key{A: p.Seen.Tag(), B: at}, d)
		if p.Crew != 0 {
			tx.Put(strikeTable, tables.Key{A: uint64(p.Crew), B: at}, d)
		}
	case p.ChecksIn():
		tx.Put(checkInTable, tables.Key{A: p.Message.ID.Tag(), B: at}, append(d, plainName(p.Name)...))
	}
}

func forgetRoll(tx *tables.Tx, lost func(floodlight.Cursor) bool) {
	forgetWords(tx, lost)
	for _, table := range rollTables {
		tx.DeleteFunc(table, func(_ tables.Key, value []byte) bool { return lost(decodeDated(value).At) })
	}
}

// speakers yields each sender in a table that is filed by them.
func (v *View) speakers(table tables.Table) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for from, more := uint64(0), true; more; from++ {
			more = false
			for key := range v.tx.From(table, tables.Key{A: from}) {
				from, more = key.A, true
				break
			}
			more = more && yield(from) && from < math.MaxUint64
		}
	}
}

// Struck reports whether a message's sender, or a trusted key, has taken it off its list.
func (v *View) Struck(p *call.Post) bool {
	for _, name := range [...]uint64{p.Message.ID.Tag(), uint64(p.Speaker())} {
		for key := range v.tx.Under(strikeTable, name) {
			if strike, held := v.post(floodlight.Cursor(key.B)); held && strike.Strikes(p) {
				return true
			}
		}
	}
	return false
}

// heard is when a message was sent, by the node's clock. One that it cannot date goes by its arrival.
func (v *View) heard(d dated) time.Time {
	if d.When < 0 {
		p, _ := v.post(d.At)
		d.When = dateOf(p.Arrived)
	}
	return time.Unix(int64(max(v.progress.Clock.date(d), 0)), 0).UTC()
}

// StationWords is how many of a station's latest words say which orders it holds, unless one of them begins afresh.
const StationWords = 40

// Station is what a node has said of itself.
type Station struct {
	call.Post                   // the latest word that history has
	Last      floodlight.Cursor // where its latest word is or was
	Heard     time.Time         // by this node's clock
	Holding   []call.Marks      // in its latest words, the latest first
	// Unsure says that the node may have given up later words, and does not know what they said.
	Unsure bool
	Since  time.Time // no word has come since this, which is Heard unless it is Unsure
}

// Stations returns those that have neither stood down nor been struck off. Past MostOnRoll it adds only trusted ones.
func (v *View) Stations() (all []Station) {
	for from := range v.speakers(stationTable) {
		if len(all) >= MostOnRoll && v.offices()[sender(from)] == "" {
			continue
		}
		if s, listed := v.listed(from); listed {
			all = append(all, s)
		}
	}
	return all
}

// TrustedStations are those of the Stations whose keys the node trusts.
func (v *View) TrustedStations() (all []Station) {
	for from := range v.offices() {
		if s, listed := v.listed(uint64(from)); listed {
			all = append(all, s)
		}
	}
	return all
}

// FormerStations returns the latest word of each of the Stations that was this very node, under a key that it no longer
// uses. One that has also spoken elsewhere is left out, since that is a copy of the folder, which may be running.
func (v *View) FormerStations() (words []call.Post) {
	for _, key := range v.status.Former {
		from := uint64(senderOf(key))
		s, listed := v.listed(from)
		listed = listed && !key.Equal(v.status.Identity)
		for _, value := range v.tx.Under(stationTable, from) {
			if listed = listed && !decodeWord(value).late; !listed {
				break
			}
		}
		if listed {
			words = append(words, s.Post)
		}
	}
	return words
}

func (v *View) listed(from uint64) (Station, bool) {
	s, held := v.station(from)
	return s, held && !s.Off && !v.Struck(&s.Post)
}

// OwnStation reports false if the node has never spoken as one.
func (v *View) OwnStation() (Station, bool) { return v.station(uint64(senderOf(v.status.Identity))) }

func (v *View) station(from uint64) (s Station, held bool) {
	var latest, earliest stationWord // of those that say what it holds
	whole, doubt := false, date(0)
	for _, value := range v.tx.Under(stationTable, from) {
		w := decodeWord(value)
		if w.gone && w.late { // whose date cannot be put right without its message
			if !whole {
				s.Unsure, doubt = true, max(doubt, v.progress.Clock.date(w.dated))
			}
			continue
		}
		if !held && !w.gone {
			s.Post, held = v.post(w.At)
		}
		if !whole {
			if s.Holding = append(s.Holding, w.holds); len(s.Holding) == 1 {
				latest = w
			}
			if len(s.Holding) <= StationWords/2 { // in which each order is named again
				earliest = w
			}
			whole = w.afresh || len(s.Holding) == StationWords
		}
		if held && whole {
			break
		}
	}
	if !held {
		return s, false
	}
	s.Last, s.Heard, s.EveryS = latest.At, v.lastHeard(&s.Post, latest.dated), latest.everyS
	if unread := v.progress.Clock.date(v.progress.Unread); unread > 0 && !s.Own {
		s.Unsure, doubt = s.Unsure || dateOf(s.Heard) < unread || earliest.At != latest.At && dateOf(v.heard(earliest.dated)) < unread, max(doubt, unread)
	}
	s.Since = max(dateOf(s.Heard), doubt).time()
	return s, true
}

// lastHeard dates a station's latest word. It allows for wrong clocks if that is the one that history has.
func (v *View) lastHeard(held *call.Post, latest dated) time.Time {
	switch {
	case held.Cursor != latest.At:
	case held.Late:
		e, lag := held.Entry(), v.lagOf(uint64(held.Speaker()))
		if e.Sent = e.Sent.Add(lag); lag > skew.Slack && !skew.Of(e).Ahead() { // or its clock has been set since
			return v.heard(newDated(e))
		}
	default:
		if when := v.bySender(latest, secondOf(held.Message.Sent), held.Own); when != 0 {
			return when.time()
		}
	}
	return v.heard(latest)
}

// lagOf is how slow a station's clock was at the latest word that was heard live.
func (v *View) lagOf(station uint64) time.Duration {
	const mostWords = 500 // about a day's
	left := mostWords
	for _, value := range v.tx.Under(stationTable, station) {
		d := decodeDated(value)
		if live := v.tx.Get(clockTable, tables.Key{A: station, B: uint64(d.At)}); live != nil {
			return v.heard(d).Sub(second(le.Uint32(live[datedBytes:])).time())
		}
		if left--; left == 0 {
			break
		}
	}
	return 0
}
