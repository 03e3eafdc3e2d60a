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
	v.leftOut(`"safe"`, func(p *call.Post) {
		if p.ChecksIn() && namesFit(sought, plainName(p.Name)) {
			all = append(all, newDated(p.Entry()))
		}
	})
	slices.SortFunc(all, v.progress.Clock.latestFirst)
	if v.Cut() {
		all, more = v.undoubted(slices.Compact(all))
	}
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
	return found, more
}

// undoubted keeps those of the first check-ins against which the messages that were left out say nothing.
func (v *View) undoubted(all []dated) (_ []dated, more bool) {
	const mostTried = 1000
	byID, byPhone, doubted := map[floodlight.ID]*call.Post{}, map[handset][]*call.Post{}, map[floodlight.Cursor]bool{}
	for _, d := range head(all, mostTried) {
		if p, held := v.post(d.At); held {
			byID[p.Message.ID], byPhone[handsetOf(&p)] = &p, append(byPhone[handsetOf(&p)], &p)
		}
	}
	if len(byID) == 0 {
		return nil, false
	}
	v.leftOut("", func(other *call.Post) {
		if p := byID[other.Seen]; p != nil && other.Strikes(p) {
			doubted[p.Cursor] = true
		} else if id, calls := call.About(other.Message, other.Body); calls && other.Act == "" && other.Exercise == "" && !other.ForOther {
			for _, p := range byPhone[handsetOf(other)] {
				if !other.Message.Sent.Before(p.Message.Sent) && sameName(other.Name, p.Name) && rowOf(v.tx, id) == nil {
					doubted[p.Cursor] = true
				}
			}
		}
	})
	return slices.DeleteFunc(head(all, mostTried), func(d dated) bool { return doubted[d.At] }), len(all) > mostTried
}

func sameName(a, b string) bool {
	one, other := plainName(a), plainName(b)
	return len(one) > 0 && (wordsIn(one, other, true) || wordsIn(other, one, true))
}

// handset is one phone of one node.
type handset struct {
	sender sender
	phone  uint32
}

func handsetOf(p *call.Post) handset {
	return handset{senderOf(p.Message.Origin), uint32(phoneOf(p.Device))}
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
	ids := calling[handsetOf(p)]
	return slices.ContainsFunc(ids[max(len(ids)-mostTried, 0):], func(id floodlight.ID) bool {
		c, held := v.Call(id, 0)
		return held && !c.First.ForOther && sameName(c.Name, p.Name) &&
			slices.ContainsFunc(c.Spoke, func(plea call.Post) bool { return !plea.Message.Sent.Before(p.Message.Sent) })
	})
}

// CheckIn returns the one with an id, struck or not.
func (v *View) CheckIn(id floodlight.ID) (found call.Post, ok bool) {
	for key := range v.tx.Under(checkInTable, id.Tag()) {
		if p, held := v.post(floodlight.Cursor(key.B)); held && p.Message.ID == id {
			return p, true
		}
	}
	v.leftOut(`"safe"`, func(p *call.Post) {
		if p.Message.ID == id && p.ChecksIn() {
			found, ok = *p, true
		}
	})
	return found, ok
}
