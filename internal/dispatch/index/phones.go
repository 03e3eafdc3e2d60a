package index

import (
	"cmp"
	"slices"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// involvement is what one of the node's phones has to do with a call.
type involvement byte

const (
	sentOpen involvement = iota
	going
	continues // filed under the tag of the old call, and not under a phone
)

func involvementsOf(c *call.Call, ownKey bool) (links []link) {
	add := func(device string, how involvement) {
		links = append(links, link{phoneTable, phoneOf(device), le.AppendUint64([]byte{byte(how)}, uint64(c.First.Cursor))})
	}
	for _, said := range c.Said {
		if said.Act == call.OnMyWay && !said.ByCaller && c.State == call.StateOpen {
			add(said.Device, going)
		}
	}
	if c.First.Own && c.State == call.StateOpen {
		add(c.First.Device, sentOpen)
	}
	// A restored node gets its own calls back over a link, so they need not be Own.
	if old := c.First.Continues; old != (floodlight.ID{}) && (c.First.Own || ownKey) {
		links = append(links, link{phoneTable, old.Tag(), le.AppendUint64([]byte{byte(continues)}, uint64(c.First.Cursor))})
	}
	return links
}

// Involving returns the open calls that one of this node's phones sent, and those to which its last word
// is OnMyWay, outdated or not: up to most of each, latest first. The phone is a Body.Device, and the empty one is the node itself.
func (v *View) Involving(device string, most int) (sent, goingTo []floodlight.ID) {
	return v.involving(phoneOf(device), most, sentOpen), v.involving(phoneOf(device), most, going)
}

// Continuing returns this node's latest calls that take over from one, in any state, earliest first.
func (v *View) Continuing(old floodlight.ID) []floodlight.ID {
	const most = 200
	ids := v.involving(old.Tag(), most, continues)
	slices.Reverse(ids)
	return ids
}

func (v *View) involving(phone uint64, most int, how involvement) []floodlight.ID {
	latest := newLatest(most)
	for key, value := range v.tx.Under(phoneTable, phone) {
		if how == involvement(value[0]) {
			latest.offer(made{floodlight.Cursor(le.Uint64(value[1:])), floodlight.Cursor(key.B)})
		}
	}
	return v.idsOf(latest)
}

// made is where a call was made in history, and its row.
type made struct {
	at      floodlight.Cursor
	changed floodlight.Cursor
}

func newLatest(most int) *best[made] {
	return newBest(most, func(a, b made) int { return cmp.Compare(b.at, a.at) })
}

func (v *View) idsOf(latest *best[made]) (ids []floodlight.ID) {
	for _, m := range latest.sorted() {
		ids = append(ids, rowAt(v.tx, m.changed).id)
	}
	return ids
}
