package notice

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// List is the notices at one moment. Its readers share it, and must change nothing.
type List struct {
	// Version changes whenever anything in the list does.
	Version string
	// Asks says that some notice has a Question.
	Asks bool

	notices []Notice
	inForce int

	digests []digest       // of the notices in force
	ages    map[digest]int // in how many of the earlier lists each was too
	earlier []string       // the versions of those, the latest first

	// What it was made for.
	fromS, untilS int64
	keptSince     time.Time
	me            ed25519.PublicKey
}

type digest = [sha256.Size]byte

// mostEarlier is how many versions back a reader may be, and still be spared what it has.
const mostEarlier = 64

// follow notes what the list shares with those before it.
func (l *List) follow(before *List) {
	l.earlier = append([]string{before.Version}, before.earlier[:min(len(before.earlier), mostEarlier)]...)
	l.ages = map[digest]int{}
	for _, d := range l.digests {
		if age, listed := before.ages[d]; listed {
			l.ages[d] = age + 1
		} else {
			l.ages[d] = 0
		}
	}
}

// Unchanged reports whether the list's ith notice is known to be in force just as it was in an earlier version.
func (l *List) Unchanged(i int, version string) bool {
	back := slices.Index(l.earlier, version)
	return i < len(l.digests) && back >= 0 && back < l.ages[l.digests[i]]
}

// First returns every notice in force, by priority and then the latest first. Up to mostEnded that have
// expired or been withdrawn follow. One that others have replaced is left out.
func (l *List) First(mostEnded int) []Notice {
	return slices.Clip(l.notices[:l.inForce+min(mostEnded, len(l.notices)-l.inForce)])
}

func (l *List) holds(status floodlight.Status, now time.Time) bool {
	return l.fromS <= now.Unix() && now.Unix() <= l.untilS && l.keptSince.Equal(status.SOSKeptSince) && l.me.Equal(status.Identity)
}

// stage is the first thing that notices are sorted by.
type stage uint8

const (
	inForce stage = iota
	ended
	unlisted // replaced, or only a withdrawal
)

// stage leaves a notice in force until its replacement has arrived, unless that is so old that it may never come.
func (r *reading) stage(s *said) stage {
	n, successor := r.alerts.notices[s], s.withdrawal.first().replacedBy
	replaced := s.withdrawn() && successor != ""
	switch {
	case s.text.parts == nil, replaced && r.official[topic{s.office, successor}] != nil:
		return unlisted
	case n != nil && n.cancels():
		if !s.withdrawn() {
			return unlisted
		}
		return ended
	case n != nil && n.endedBy != nil && !n.endedBy.takesBack():
		return unlisted
	case n != nil && n.endedBy != nil, s.expired(r.nowS), r.outdatedS(s) != 0, s.withdrawn() && (!replaced || r.givenUp(s.when)):
		return ended
	}
	return inForce
}

func (r *reading) list() *List {
	l := &List{fromS: r.nowS, untilS: math.MaxInt64, keptSince: r.status.SOSKeptSince, me: r.status.Identity}
	var staged [unlisted + 1][]*said
	for _, s := range r.official {
		stage := r.stage(s)
		staged[stage] = append(staged[stage], s)
		if until := s.untilS(); stage == inForce && until != 0 {
			l.untilS = min(l.untilS, until)
		} else if latest := s.end.latestS(); latest >= r.nowS {
			l.untilS = min(l.untilS, latest)
		}
	}
	slices.SortFunc(staged[inForce], func(a, b *said) int {
		return cmp.Or(cmp.Compare(b.text.first().priority, a.text.first().priority), latestFirst(a, b))
	})
	slices.SortFunc(staged[ended], latestFirst)

	sum, beside := sha256.New(), map[topic]bool{}
	for i, s := range slices.Concat(staged[inForce], staged[ended]) {
		if len(l.notices) == Most {
			break
		}
		if n := r.alerts.notices[s]; n != nil && n.cancels() && (beside[s.topic] || r.toldByAnEnd(n.alert)) {
			continue
		}
		n := r.notice(s)
		if n.Act != call.Announce {
			continue
		}
		if i < len(staged[inForce]) {
			n.Withdrawal, n.Partial = nil, n.Partial || n.Withdrawal != nil
			l.inForce++
		}
		for _, w := range n.Beside {
			beside[topic{s.office, w.Topic}] = true
		}
		own := n.digest()
		if sum.Write(own[:]); i < len(staged[inForce]) {
			l.digests = append(l.digests, own)
		}
		l.notices, l.Asks = append(l.notices, n), l.Asks || n.Question != nil
	}
	fmt.Fprint(sum, l.inForce)
	l.Version = fmt.Sprintf("%.12x", sum.Sum(nil))
	return l
}

// toldByAnEnd reports whether a cancellation needs no entry of its own, as an order that it refers to is listed as ended.
func (r *reading) toldByAnEnd(cancel *alert) bool {
	reached := cancel.reachable(func(a *alert) []*alert {
		if a == cancel || a.calledOff() {
			return a.refers
		}
		return nil
	})
	return slices.ContainsFunc(slices.Collect(maps.Keys(reached)), func(a *alert) bool {
		return !a.Cancel && slices.ContainsFunc(a.notices, func(n *relayed) bool { return r.stage(n.said) == ended })
	})
}

// digest tells one state of a notice from any other.
func (n Notice) digest() digest {
	w := sha256.New()
	fmt.Fprintln(w, n.Message.ID, len(n.Text), n.Missing, len(n.Earlier), n.Updated, n.Partial, n.LastSeq, n.Stray, n.UntilS, n.BehindS, n.EndUnsure)
	if n.Withdrawal != nil {
		fmt.Fprintln(w, n.Withdrawal.Message.ID)
	}
	words := n.Beside
	if n.Question != nil {
		fmt.Fprintln(w, n.Question.ID)
		words = slices.Concat(words, n.Question.Words)
	}
	for _, word := range words {
		fmt.Fprintln(w, word.Message.ID, len(word.Text), word.Why, word.Reason, word.Older)
	}
	return digest(w.Sum(nil))
}
