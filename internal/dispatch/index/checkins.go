package index

import (
	"bytes"
	"slices"
	"strings"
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
	// CalledSince says that a later call, which its caller has not ended, is from its browser or under its name. That may be somebody else.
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

// likenessTo is how surely a call is from the person of a check-in. Only her own phone's can hide it, since anyone can copy a name or a device.
// Any call from her browser may be hers, whatever its name and its node's key. A node's own program speaks for many.
func likenessTo(checkIn, first *call.Post, caller string) likeness {
	byName, sameDevice := likenessOf(caller, checkIn.Name), checkIn.Device == first.Device
	switch {
	case sameDevice && checkIn.Message.Origin.Equal(first.Message.Origin) && byName != unlike:
		return byName
	case sameDevice && checkIn.Device != "", byName != unlike && wholeNames(checkIn.Name) != nil && wholeNames(caller) != nil:
		return partlyAlike
	}
	return unlike
}

// wholeNames are the first word of a name with each of its last two, since she may give either of two surnames.
// A name of one word has none, as too many share it.
func wholeNames(name string) (all []string) {
	words := strings.Fields(string(plainName(name)))
	for i := max(len(words)-2, 1); i < len(words); i++ {
		all = append(all, words[0]+" "+words[i])
	}
	return all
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
	callers := sync.OnceValue(v.callers)
	for _, d := range all {
		p, held := v.post(d.At)
		if !held || v.Struck(&p) || v.mayBeUndone(&p) || slices.ContainsFunc(found, func(c CheckIn) bool { return c.Message.ID == p.Message.ID }) {
			continue
		}
		likest := max(called[d.At], callers().since(&p))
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
	byName := map[string][]*call.Post{}
	for _, d := range head(all, mostTried) {
		if p, held := v.post(d.At); held {
			for _, name := range wholeNames(p.Name) {
				byName[name] = append(byName[name], &p)
			}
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
			hers := slices.Clone(byPhone[handsetOf(other)])
			for _, name := range wholeNames(other.Name) {
				hers = append(hers, byName[name]...)
			}
			for _, p := range hers {
				if momentOf(other).mayFollow(momentOf(p)) && rowOf(v.tx, id) == nil {
					called[p.Cursor] = max(called[p.Cursor], likenessTo(p, other, other.Name))
				}
			}
		}
	})
	return slices.DeleteFunc(head(all, mostTried), func(d dated) bool { return doubted[d.At] }), len(all) > mostTried
}

// handset is a browser, under whatever key, or one node's programs.
type handset struct {
	sender sender
	phone  uint32
}

func newHandset(from sender, phone uint32) handset {
	if phone != 0 {
		return handset{phone: phone}
	}
	return handset{sender: from}
}

func handsetOf(p *call.Post) handset {
	return newHandset(senderOf(p.Message.Origin), uint32(phoneOf(p.Device)))
}

// caller is the name on a call, and its pleas.
type caller struct {
	first  call.Post
	name   string
	pleas  []moment
	closed bool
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

// callers reads the real calls that their callers have not ended. A desk's close does not say that anyone is safe.
type callers struct {
	*View
	byPhone map[handset][]floodlight.ID
	byPlace map[floodlight.Cursor]floodlight.ID
	byName  map[string][]floodlight.ID
	read    map[floodlight.ID]*caller
}

func (v *View) callers() *callers {
	c := &callers{v, map[handset][]floodlight.ID{}, map[floodlight.Cursor]floodlight.ID{}, map[string][]floodlight.ID{}, map[floodlight.ID]*caller{}}
	for r := range rowsFrom(v.tx, 0) {
		if by := newHandset(r.sender, r.phone); r.is(shown) && !states[r.state].Over() && !r.is(practice) {
			c.byPhone[by], c.byPlace[r.changed] = append(c.byPhone[by], r.id), r.id
		}
	}
	return c
}

// naming returns those that have the words of a whole name, the last changed first.
func (c *callers) naming(name string) []floodlight.ID {
	ids, known := c.byName[name]
	if !known {
		terms := c.parseSearch(name)
		found := slices.Concat(c.mentioning(openShelf, terms), c.mentioning(restShelf, terms))
		slices.Sort(found)
		for _, at := range slices.Backward(found) {
			if id, listed := c.byPlace[at]; listed {
				ids = append(ids, id)
			}
		}
		c.byName[name] = ids
	}
	return ids
}

// caller is nil for a call that was made for someone else.
func (c *callers) caller(id floodlight.ID) *caller {
	her, known := c.read[id]
	if known {
		return her
	}
	if help, held := c.Call(id, 0); held && !help.First.ForOther {
		her = &caller{first: help.First, name: help.Name, closed: help.State == call.StateClosed}
		for i := range help.Spoke {
			her.pleas = append(her.pleas, momentOf(&help.Spoke[i]))
		}
	}
	c.read[id] = her
	return her
}

// since is the likest to a check-in of those who have called for help after it. A call that is closed hides none.
func (c *callers) since(p *call.Post) (likest likeness) {
	for _, id := range c.byPhone[handsetOf(p)] {
		likest = max(likest, c.likeness(p, id))
	}
	// Another phone's call can only warn, so the first is enough. A common name may be on thousands.
	for _, name := range wholeNames(p.Name) {
		if likest == unlike && slices.ContainsFunc(c.naming(name), func(id floodlight.ID) bool { return c.likeness(p, id) != unlike }) {
			return partlyAlike
		}
	}
	return likest
}

// likeness is that of one call's caller to a check-in, if she has called for help after it.
func (c *callers) likeness(p *call.Post, id floodlight.ID) likeness {
	her := c.caller(id)
	if her == nil || !slices.ContainsFunc(her.pleas, func(plea moment) bool { return plea.mayFollow(momentOf(p)) }) {
		return unlike
	}
	like := likenessTo(p, &her.first, her.name)
	if her.closed {
		return min(like, partlyAlike)
	}
	return like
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
