package index

import (
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

// CheckIn says that somebody is safe.
type CheckIn struct {
	call.Post
	Age time.Duration
}

// CheckIns returns the latest of those whose name fits this one, and whether there are more.
func (v *View) CheckIns(name string, most int) (found []CheckIn, more bool) {
	sought := plainName(name)
	if len(sought) == 0 {
		return nil, false
	}
	var all []dated
	for _, value := range v.tx.From(checkInTable, tables.Key{}) {
		if namesFit(sought, value[datedBytes:]) {
			all = append(all, decodeDated(value))
		}
	}
	slices.SortFunc(all, v.progress.Clock.latestFirst)
	calling := sync.OnceValue(v.calling)
	for _, d := range all {
		p, held := v.post(d.At)
		if !held || v.Struck(&p) || v.overtaken(&p, calling()) || slices.ContainsFunc(found, func(c CheckIn) bool { return c.Message.ID == p.Message.ID }) {
			continue
		}
		if len(found) == most {
			return found, true
		}
		found = append(found, CheckIn{p, v.age(d.At, v.progress.Clock.date(d))})
	}
	return found, false
}

// handset is one phone of one node.
type handset struct {
	sender sender
	phone  uint32
}

// calling returns the real calls that are open, by the phone that made them.
func (v *View) calling() map[handset][]floodlight.ID {
	calls := map[handset][]floodlight.ID{}
	for r := range rowsFrom(v.tx, 0) {
		if by := (handset{r.sender, r.phone}); r.open() && !r.is(practice) {
			calls[by] = append(calls[by], r.id)
		}
	}
	return calls
}

// overtaken reports whether the phone of a check-in has since called for help under the same name.
func (v *View) overtaken(p *call.Post, calling map[handset][]floodlight.ID) bool {
	const mostTried = 50 // a program may have thousands
	ids, name := calling[handset{senderOf(p.Message.Origin), uint32(phoneOf(p.Device))}], plainName(p.Name)
	return slices.ContainsFunc(ids[max(len(ids)-mostTried, 0):], func(id floodlight.ID) bool {
		c, held := v.Call(id, 0)
		hers := plainName(c.Name)
		return held && !c.First.ForOther && len(hers) > 0 && (wordsIn(hers, name, true) || wordsIn(name, hers, true)) &&
			slices.ContainsFunc(c.Spoke, func(plea call.Post) bool { return !plea.Message.Sent.Before(p.Message.Sent) })
	})
}

// CheckIn returns the one with an id, struck or not.
func (v *View) CheckIn(id floodlight.ID) (call.Post, bool) {
	for key := range v.tx.Under(checkInTable, id.Tag()) {
		if p, held := v.post(floodlight.Cursor(key.B)); held && p.Message.ID == id {
			return p, true
		}
	}
	return call.Post{}, false
}
