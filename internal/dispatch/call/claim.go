package call

import (
	"bytes"
	"slices"
	"time"

	"floodlight.example/floodlight"
)

// ClaimTime is how long a helper's "on my way" or "resolved" counts, unless it is said again. A boat
// may sink, and anyone may lie, so only the caller or a trusted key can keep a call from others for
// longer. See journal/design/first-dispatch.md.
const ClaimTime = time.Hour

// LapseOf is when a message stops counting, if it is a claim. The hour runs from its arrival, unless
// it came late and its sender dated it earlier, so no clock makes it longer.
func LapseOf(e floodlight.Entry) time.Time {
	said := e.Arrived
	if said.IsZero() || e.Late && e.Sent.Before(said) {
		said = e.Sent
	}
	return time.Unix(said.Add(ClaimTime).Unix(), 0).UTC()
}

// Pending reports whether a claim that lapses at some time counts now. One that would last too
// long was heard before the node's clock was set back.
func Pending(lapses, now time.Time) bool {
	left := lapses.Unix() - now.Unix()
	return left > 0 && left <= int64(2*ClaimTime/time.Second)
}

// Claims reports whether the act, from a helper, keeps a call from others.
func (a Act) Claims() bool { return a == OnMyWay || a == Resolved || a == Close }

// Reply is a message about a call, other than an update.
type Reply struct {
	Post
	ByCaller bool
	Standing // of a helper
	// Unheeded marks a claim that keeps the call from nobody, since the node does not believe its sender.
	Unheeded bool
	// Outdated says that it does not count: its sender has said something else since, it ends the
	// call and had not seen a plea, or it is Unconfirmed or has Lapsed.
	Outdated bool
	// Unconfirmed marks an OnMyWay that did not know of a close, a recall, or its own sender's turning back.
	Unconfirmed bool
	Recalled    bool      // it is an OnMyWay, and a desk has since taken the call from its crew
	Lapsed      bool      // it is a claim that nobody has confirmed or repeated for ClaimTime
	Lapses      time.Time // for a claim that counts on an open call, when it will not
}

// stance is a helper's last word, and what it is worth.
type stance struct {
	*word
	counts      bool // as a claim, until it lapses
	unconfirmed bool
	unheeded    bool // whatever else it is
}

// stances reads each helper's register.
func (t *thread) stances(v verdict) map[author]stance {
	if len(t.voices) == 0 {
		return nil
	}
	// Whoever saw a close also knows that the closes which it saw are past.
	closes := where(v.undone, func(end *word) bool {
		return !slices.ContainsFunc(v.undone, func(w *word) bool { return latestFirst(w, end) < 0 && w.follows(end) })
	})
	reopened := map[string]*word{} // a key that is not trusted is an office by itself
	for _, w := range slices.Backward(where(t.words, func(w *word) bool { return w.Reopen })) {
		reopened[w.by.key] = w
	}
	all, eased := make(map[author]stance, len(t.voices)), t.withoutAllClears()
	for by, said := range t.voices {
		last := heads(said)
		s := stance{word: last[0]}
		sure := !slices.ContainsFunc(last, func(w *word) bool { return w.Act != s.Act })
		informed := func(w *word) bool {
			return !t.recalled(w) && !slices.ContainsFunc(closes, func(end *word) bool { return !w.answers(end) })
		}
		if i := slices.IndexFunc(last, informed); sure && i >= 0 {
			s.word = last[i]
		} else if i := slices.IndexFunc(last, func(w *word) bool { return w.Act == OnMyWay }); i >= 0 {
			s.word = last[i]
		}
		reopening := reopened[by.key]
		closing := s.Act == Close && (s.Verified != "" || reopening != nil && reopening.follows(s.word)) ||
			slices.ContainsFunc(v.standing, func(w *word) bool { return w.by == by })
		if s.Act.Claims() && !closing && by != t.caller {
			s.counts = sure && informed(s.word) &&
				(s.Act == OnMyWay || (t.resolvedBy(s.word) || eased.resolvedBy(s.word)) && !t.splitOff(s.word) && !t.partedFrom(s.word))
			s.unconfirmed, s.unheeded = !s.counts && s.Act == OnMyWay, !t.believes(s.word)
		}
		all[by] = s
	}
	return all
}

// resolvedBy reports whether a claim saw every plea. Stamps can be guessed and ids cannot, so nobody calls one resolved in advance.
func (t *thread) resolvedBy(claim *word) bool {
	return t.namesLatest(claim) && t.sawAll([]*word{claim}, latest(t.updates))
}

// answers reports whether a claim was made in the knowledge of a close. A date alone does not show that.
// A reopening stands for the closes with no stamp that it undid, and no claim lists it as seen.
func (w *word) answers(end *word) bool {
	if w.stamped() && !end.Reopen {
		return w.follows(end)
	}
	return w.order > end.order && (w.Seq != 0 || !end.stamped())
}

// tally counts the claims, and lists what has been said.
func (t *thread) tally(c *Call, v verdict) {
	stances := t.stances(v)
	t.assign(c, v.state, stances)
	for _, s := range stances {
		lapses, r := LapseOf(s.Entry()), t.reply(s.word, v, s)
		if r.Role == RoleRevoked && (s.unheeded || s.Act == Withdraw) {
			if m := t.Roster.Revoked(s.Message.Origin); t.countedUntil(m, s.by) {
				c.noteReturned(m)
			}
		}
		switch {
		case s.unheeded && (!r.Recalled || !r.Unconfirmed):
			if s.Act == OnMyWay && !r.Outdated {
				c.Neighbours++
			}
			continue
		case r.Unconfirmed:
			c.Unconfirmed++
		case r.Lapsed:
			c.Lapsed++
		case s.counts && s.Act == OnMyWay:
			c.Coming++
		case s.counts:
			c.SaidResolved++
		}
		if s.counts {
			c.TakenUntil = t.later(c.TakenUntil, lapses)
		}
		if s.counts && s.Act == OnMyWay {
			c.ComingUntil = t.later(c.ComingUntil, lapses)
		} else if s.counts {
			c.SaidResolvedUntil = t.later(c.SaidResolvedUntil, lapses)
		}
	}
	slices.SortFunc(c.Returned, func(a, b *Member) int { return bytes.Compare(a.Holder[:], b.Holder[:]) })
	if v.closer != nil {
		c.Replies = append(c.Replies, t.reply(v.closer, v, stances[v.closer.by]))
	}
	for _, w := range t.shownReplies(stances) {
		r := t.reply(w, v, stances[w.by])
		if w != v.closer && (!w.AfterEnd || w.Noted || v.state == StateOpen) {
			c.Replies = append(c.Replies, r)
		}
		if w == stances[w.by].word && (w.by.key == string(t.Identity) || w.Own && (IsGuest(w.Device) || !w.Late)) {
			c.Said = append(c.Said, r)
		}
	}
}

// later is the later of two lapses, but one from before the node's clock was set back hides none that is pending.
func (t *thread) later(a, b time.Time) time.Time {
	if b.After(a) {
		a, b = b, a
	}
	if Pending(b, t.Now) && !Pending(a, t.Now) {
		return b
	}
	return a
}

// shownReplies has every note, and each author's latest of each other act. Of closes it also has
// the latest that had seen other news, and of a helper's acts the latest with each text.
func (t *thread) shownReplies(stances map[author]stance) []*word {
	type kind struct {
		by   author
		act  Act
		text string
	}
	shown := map[kind][]floodlight.ID{}
	return where(t.words, func(w *word) bool {
		if w.Act.later() || w.Act == Update || w.Act == Cancel && !t.byCaller(w) {
			return w.Act == Note || w.Noted && t.byCaller(w)
		}
		k := kind{by: w.by, act: w.Act}
		if w.Reopen {
			k.act = Reopen
		}
		seen := shown[k]
		show := len(seen) == 0 || w.Act == Close && len(seen) == 1 && seen[0] != w.Seen
		if show {
			shown[k] = append(seen, w.Seen)
		}
		if k.text = w.Text + w.Boxes; k.text != "" && w.Act != Close && !w.Reopen && !t.byCaller(w) {
			show, shown[k] = shown[k] == nil, w.ids
		}
		return show || t.logged > 0 || w == stances[w.by].word
	})
}

func (t *thread) reply(w *word, v verdict, s stance) Reply {
	r := Reply{Post: *w.Post, ByCaller: t.byCaller(w), Recalled: t.recalled(w)}
	lapses, open := LapseOf(w.Entry()), v.state == StateOpen
	if !r.ByCaller {
		r.Standing, r.Unheeded = t.Roster.Standing(w.Post), w == s.word && s.unheeded
	}
	switch {
	case w.Noted:
		r.Body = Body{Act: Note, Text: w.Text, Name: w.Name, Device: w.Device, Call: w.Call, Seq: w.Seq}
	case w.Act == Note, slices.Contains(v.standing, w):
	case r.ByCaller && (w.Act == Cancel || w.Act == Resolved):
		r.Outdated = !v.state.Over()
	case w != s.word, r.Unheeded && r.Role == RoleRevoked:
		r.Outdated = true
	case w.Act == Withdraw, r.ByCaller && w.Act == OnMyWay:
	case !s.counts:
		r.Outdated, r.Unconfirmed = true, s.unconfirmed && open && Pending(lapses, t.Now)
	case open && Pending(lapses, t.Now):
		r.Lapses = lapses
	case open:
		r.Outdated, r.Lapsed = true, true
	}
	return r
}

// SaidBy returns the last word as a helper of the first of the node's phones that has one.
func (c *Call) SaidBy(devices ...string) (Reply, bool) {
	for _, device := range devices {
		if i := slices.IndexFunc(c.Said, func(r Reply) bool { return r.Device == device }); i >= 0 {
			return c.Said[i], true
		}
	}
	return Reply{}, false
}

// Trim keeps the first replies, and counts the rest.
func (c *Call) Trim(most int) {
	if more := len(c.Replies) - most; more > 0 {
		c.Replies, c.MoreReplies = append([]Reply(nil), c.Replies[:most]...), c.MoreReplies+more
	}
}
