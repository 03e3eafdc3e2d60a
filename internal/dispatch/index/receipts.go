package index

import (
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

func (v *View) offices() map[sender]string { return v.progress.Offices }

// receivers are the trusted keys that have said that they have a plea.
func (v *View) receivers(plea call.Mark) (all []sender) {
	for _, value := range v.tx.Under(receiptTable, uint64(plea)) {
		if by := sender(le.Uint64(value[datedBytes:])); v.offices()[by] != "" {
			all = append(all, by)
		}
	}
	return all
}

// firstOffice goes by name, and may be kept to one.
func (v *View) firstOffice(keys []sender, only string) (office string) {
	for _, by := range keys {
		if name := v.offices()[by]; name != "" && (only == "" || name == only) && (office == "" || name < office) {
			office = name
		}
	}
	return office
}

// reached is the firstOffice that has a plea on some call.
func (v *View) reached(first *call.Post, plea call.Mark, only string) string {
	keys := v.receivers(plea)
	if first.Own {
		keys = v.shown.with(plea, keys)
	}
	return v.firstOffice(keys, only)
}

// keepReceipts notes those for the node's own calls that history has lost, whether or not anybody has looked at them.
func (c *callTables) keepReceipts(tx *tables.Tx, lost func(floodlight.Cursor) bool) {
	offices, going := c.progress.Offices, map[call.Mark][]sender{}
	for key, value := range tx.From(receiptTable, tables.Key{}) {
		if by := sender(le.Uint64(value[datedBytes:])); offices[by] != "" && lost(decodeDated(value).At) {
			going[call.Mark(key.A)] = append(going[call.Mark(key.A)], by)
		}
	}
	if len(going) == 0 {
		return
	}
	for r := range rowsFrom(tx, 0) {
		for _, plea := range [...]call.Mark{call.MarkOf(r.id), r.plea} {
			if keys := going[plea]; keys != nil && r.is(ownKey) {
				c.shown.with(plea, keys)
			}
		}
	}
}

// Unreceipted returns up to most marks, for the open calls and their latest updates of which the node's office has
// not said that it has them. It looks at the calls that last changed between two places, and says how far it came.
func (v *View) Unreceipted(from, to floodlight.Cursor, most int) (marks []call.Mark, next floodlight.Cursor) {
	office := v.Trusted()
	for r := range openShelf.from(v.tx, from) {
		if r.changed >= to {
			break
		} else if len(marks)+2 > most {
			return marks, r.changed
		}
		first := call.MarkOf(r.id)
		if r.is(standIn) && !v.before(v.status.SOSKeptSince, r, r.made) { // it is still to come
			first = 0
		}
		for _, mark := range [...]call.Mark{first, r.plea} {
			if mark != 0 && v.firstOffice(v.receivers(mark), office) == "" {
				marks = append(marks, mark)
			}
		}
	}
	return marks, to
}

// Stirred reports whether any call has had a message from a place in history on.
func (v *View) Stirred(from floodlight.Cursor) bool {
	for range rowsFrom(v.tx, from) {
		return true
	}
	return false
}

// StirredAfter is when the node first had a plea that is later than a station's word, or zero.
func (v *View) StirredAfter(word Station) time.Time {
	const mostRows = 200 // the first plea is among the calls that have rested longest
	first, left := floodlight.End, mostRows
	for r := range rowsFrom(v.tx, word.Last) {
		for _, plea := range [...]dated{r.made, r.spoke} {
			if plea.At > word.Last && !v.heard(plea).Before(word.Since) {
				first = min(first, plea.At)
			}
		}
		if left--; left == 0 {
			break
		}
	}
	if first == floodlight.End {
		return time.Time{}
	}
	p, _ := v.post(first)
	return p.Entry().Arrived
}

// StirredPleas returns the marks of the calls whose groups have had a message from a place in history on, and of the
// pleas that an office has since said it has. Each is given the place after the latest such message.
func (v *View) StirredPleas(from floodlight.Cursor) map[call.Mark]floodlight.Cursor {
	stirred := map[call.Mark]floodlight.Cursor{}
	for r := range rowsFrom(v.tx, from) {
		for _, id := range v.kin([]floodlight.ID{r.id}) {
			stirred[call.MarkOf(id)] = r.changed + 1
		}
	}
	for office := range v.offices() {
		for _, value := range v.tx.Under(stationTable, uint64(office)) {
			at := decodeDated(value).At
			if at < from {
				break
			}
			word, _ := v.post(at)
			for plea := range word.Got.All() {
				stirred[plea] = max(stirred[plea], at+1)
			}
		}
	}
	return stirred
}
