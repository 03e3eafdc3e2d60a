package index

import (
	"bytes"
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
	// CalledSince says that its phone has since called for help under a part of its name, a longer one, or none. That may be somebody else.
	CalledSince bool
}

// likeness is how far the name on a call is that on a check-in.
type likeness int

const (
	unlike likeness = iota
	partlyAlike
	alike
)

func likenessOf(a, b string) likeness {
	one, other := plainName(a), plainName(b)
	switch within, around := wordsIn(one, other, true), wordsIn(other, one, true); {
	case len(one) == 0 || len(other) == 0 || !within && !around:
		return unlike
	case within && around, bytes.Equal(withoutMiddle(one), withoutMiddle(other)):
		return alike
	}
	return partlyAlike
}

// likenessTo takes a call with no name for one that may be hers, if it is from her browser. A node's own program speaks for many.
func likenessTo(checkIn *call.Post, caller string) likeness {
	if caller == "" && checkIn.Device != "" {
		return partlyAlike
	}
	return likenessOf(caller, checkIn.Name)
}

// withoutMiddle is the first and the last word of a plain name.
func withoutMiddle(name []byte) []byte {
	words := bytes.Fields(name)
	return slices.Concat(words[0], []byte{' '}, words[len(words)-1])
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
	called := map[floodlight.Cursor]likeness{}
	if v.Cut() {
		all, more = v.undoubted(slices.Compact(all), called)
	}
	calling, callers := sync.OnceValue(v.calling), map[handset][]caller{}
	for _, d := range all {
		p, held := v.post(d.At)
		if !held || v.Struck(&p) || v.mayBeUndone(&p) || slices.ContainsFunc(found, func(c CheckIn) bool { return c.Message.ID == p.Message.ID }) {
			continue
		}
		phone := handsetOf(&p)
		if callers[phone] == nil {
			callers[phone] = v.callersOf(calling()[phone])
		}
		likest := max(called[d.At], calledSince(&p, callers[phone]))
		if likest == alike {
			continue
		} else if len(found) == most {
			return found, true
		}
		found = append(found, CheckIn{p, v.age(d.At, v.progress.Clock.date(d)), likest == partlyAlike})
	}
	return found, more
}

// mayBeUndone reports whether a check-in may have come after the node gave up its withdrawal, or her call for help.
func (v *View) mayBeUndone(p *call.Post) bool {
	return p.Late && !p.Own && v.folder.reader.GaveUp && p.Message.Sent.Before(v.status.SOSKeptSince)
}

// undoubted keeps those of the first check-ins that no message which was left out strikes, and notes what the calls there say of them.
func (v *View) undoubted(all []dated, called map[floodlight.Cursor]likeness) (_ []dated, more bool) {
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
				if momentOf(other).mayFollow(momentOf(p)) && rowOf(v.tx, id) == nil {
					called[p.Cursor] = max(called[p.Cursor], likenessTo(p, other.Name))
				}
			}
		}
	})
	return slices.DeleteFunc(head(all, mostTried), func(d dated) bool { return doubted[d.At] }), len(all) > mostTried
}

// handset is one phone of one node.
type handset struct {
	sender sender
	phone  uint32
}

func handsetOf(p *call.Post) handset {
	return handset{senderOf(p.Message.Origin), uint32(phoneOf(p.Device))}
}

// caller is the name on an open call, and its pleas.
type caller struct {
	name  string
	pleas []moment
}

// moment is when a message was sent by its sender's clock, and if it was heard live, where it is in history.
type moment struct {
	sent  time.Time
	heard floodlight.Cursor
}

func momentOf(p *call.Post) moment {
	if p.Late {
		return moment{sent: p.Message.Sent}
	}
	return moment{p.Message.Sent, p.Cursor + 1}
}

// mayFollow holds if either says so, since a clock may have been set back between the two.
func (m moment) mayFollow(other moment) bool {
	return !m.sent.Before(other.sent) || other.heard != 0 && m.heard > other.heard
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

// callersOf is never nil, and leaves out the calls that were made for others.
func (v *View) callersOf(calls []floodlight.ID) []caller {
	callers := []caller{}
	for _, id := range calls {
		if c, held := v.Call(id, 0); held && !c.First.ForOther {
			her := caller{name: c.Name}
			for i := range c.Spoke {
				her.pleas = append(her.pleas, momentOf(&c.Spoke[i]))
			}
			callers = append(callers, her)
		}
	}
	return callers
}

// calledSince is the likest name under which the phone of a check-in has since called for help.
func calledSince(p *call.Post, callers []caller) (likest likeness) {
	for _, c := range callers {
		if slices.ContainsFunc(c.pleas, func(plea moment) bool { return plea.mayFollow(momentOf(p)) }) {
			likest = max(likest, likenessTo(p, c.name))
		}
	}
	return likest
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
