package index

import (
	"math"
	"slices"
)

const (
	// So that one sender cannot fill the screen, only its latest few calls go ahead of other senders' in ByLatest.
	leadPerPhone, leadPerKey = 3, 10
	// repeatsPerKey is how many more go ahead of calls that are said to be resolved, which a flooder can say of any.
	repeatsPerKey = 100
	// usualSetBack is how many calls a first pass expects to set back, at most.
	usualSetBack = 500
)

// tier is the first thing that a list is sorted by.
type tier uint8

const (
	tierLead tier = iota
	tierRepeat
	tierSaidResolved
	tierFlood
	tierOld
	tierClosed
)

// tierOf is a call's tier before sharing out.
func (l *listing) tierOf(r *row) tier {
	switch {
	case !r.open():
		return tierClosed
	case l.query.Order != ByLatest:
	case l.old(r):
		return tierOld
	case pending(r.saidResolved, l.at):
		return tierSaidResolved
	}
	return tierLead
}

// sharedOut returns at least the first few calls of ByLatest.
func (l *listing) sharedOut(most int) []ranked {
	enough := math.MaxInt
	if most <= usualSetBack {
		enough = most + usualSetBack
	}
	calls := l.pass(enough)
	tiers := shareOut(calls, most)
	if len(tiers[tierLead]) < most && len(calls) < l.list.Total && calls[len(calls)-1].tier != tierClosed {
		tiers = shareOut(l.pass(math.MaxInt), most)
	}
	return slices.Concat(tiers[:]...)
}

// share counts the open calls of one sender.
type share struct {
	// A phone's first few calls are firsts, and the rest repeats, which so push out no other phone's.
	firsts  []uint32 // their phones, in order
	repeats int
}

// next gives the tier of the sender's next latest call.
func (s *share) next(phone uint32) tier {
	i, _ := slices.BinarySearch(s.firsts, phone)
	if last := i + leadPerPhone - 1; len(s.firsts) == leadPerKey+repeatsPerKey || last < len(s.firsts) && s.firsts[last] == phone {
		if s.repeats++; s.setBack() > repeatsPerKey {
			return tierFlood
		}
		return tierRepeat
	}
	if s.firsts = slices.Insert(s.firsts, i, phone); len(s.firsts) > leadPerKey {
		return tierRepeat
	}
	return tierLead
}

func (s *share) setBack() int { return max(len(s.firsts)-leadPerKey, 0) + s.repeats }

// shareOut takes sorted calls, and returns the first few of each tier.
func shareOut(calls []ranked, most int) (tiers [tierClosed + 1][]ranked) {
	shares := map[sender]*share{}
	for _, c := range calls {
		if c.tier != tierClosed {
			if shares[c.sender] == nil {
				shares[c.sender] = new(share)
			}
			c.tier = max(c.tier, shares[c.sender].next(c.phone))
		}
		if len(tiers[c.tier]) < most {
			tiers[c.tier] = append(tiers[c.tier], c)
		}
	}
	return tiers
}

// Crowd is a sender with more than a few open calls: a shelter's node, a dispatcher's program or a flooder.
// Nothing in the calls tells which, so the reader is shown it, and may hide it.
type Crowd struct {
	Fingerprint string
	Open        int
	SetBack     int // how many of those the list has put behind other senders' calls
}

// crowds returns those among the senders of some calls.
func (v *View) crowds(page []ranked, sharedOut bool) (crowds []Crowd) {
	if len(page) == 0 {
		return nil
	}
	shares := map[sender]*share{}
	var mayBeOnPage [1 << 12]bool // spares most rows the map
	for _, c := range page {
		shares[c.sender], mayBeOnPage[c.sender>>52] = new(share), true
	}
	for r := range openRows(v.tx) {
		if mayBeOnPage[r.sender>>52] && shares[r.sender] != nil {
			shares[r.sender].next(r.phone)
		}
	}
	for _, c := range page {
		s := shares[c.sender]
		if delete(shares, c.sender); s == nil {
			continue
		}
		crowd := Crowd{Open: len(s.firsts) + s.repeats}
		if sharedOut {
			crowd.SetBack = s.setBack()
		}
		if crowd.Open > leadPerKey || crowd.SetBack > 0 {
			crowd.Fingerprint = c.sender.fingerprint()
			crowds = append(crowds, crowd)
		}
	}
	return crowds
}
