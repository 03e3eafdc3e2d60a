package call

import (
	"cmp"
	"slices"
)

// Danger is how urgent a call is. In a message, the empty one says nothing. In a Call it is Usual.
type Danger string

// The dangers. A caller cannot say Minor.
const (
	Life  Danger = "life"
	Usual Danger = "normal"
	Minor Danger = "low"
)

// Dangers has those of a Call, the gravest first.
var Dangers = [...]Danger{Life, "", Minor}

// Rank is its place in Dangers.
func (d Danger) Rank() int {
	if d == Usual {
		d = ""
	}
	return slices.Index(Dangers[:], d)
}

// suits reports whether a message with an act may give the danger.
func (d Danger) suits(act Act) bool {
	return d == "" || d == Minor && act == Triage || (d == Life || d == Usual) && (act == "" || act == Update || act == Triage)
}

// assess gives a call the gravest danger that stands. A desk overrides only what it had read, so
// it never silences a word that was on its way. What it set for a row lowers no call that has been split off.
func (t *thread) assess(c *Call, hers []*value) {
	overrides := where(t.register(topicOf(Triage, 0)), func(w *word) bool {
		return w.Danger == Life || w.Danger != "" && len(t.splitsAfter(w)) == 0
	})
	unheard := len(overrides) < len(t.register(topicOf(Triage, 0))) || len(overrides) == 0
	// A life that a desk had set stands again, once what replaced it is undone.
	kept := where(t.directions[topicOf(Triage, 0)], func(w *word) bool { return w.Danger == Life || len(t.splitsAfter(w)) == 0 })
	overrides = append(overrides, where(heads(kept), func(w *word) bool { return w.Danger == Life })...)
	for _, v := range hers {
		if v.SaidDanger == Life {
			c.SaidDanger = Life
			unheard = unheard || !slices.ContainsFunc(overrides, func(w *word) bool { return t.hadRead(w, v) })
		}
	}
	rank := len(Dangers)
	if unheard {
		rank = c.SaidDanger.Rank()
	}
	for _, w := range overrides {
		if w.Danger.Rank() < rank {
			rank, c.DangerBy = w.Danger.Rank(), w.Verified
		}
	}
	c.Danger, c.OwnLife = Dangers[rank], t.ownLife()
}

func (t *thread) ownLife() bool {
	own := where(t.directions[topicOf(Triage, 0)], func(w *word) bool { return !slices.ContainsFunc(t.directions[topicOf(Join, 0)], w.follows) })
	return slices.ContainsFunc(heads(own), func(w *word) bool { return w.Danger == Life })
}

func (t *thread) hadRead(w *word, v *value) bool {
	if v.since == (Stamp{}) && t.lateDanger && slices.ContainsFunc(t.restated.stamps, w.saw.read) {
		return true
	}
	return v.since == Stamp{} && !t.lateDanger && !w.saw.covers(unreadFirst) || slices.ContainsFunc(v.carriers, func(carrier *word) bool {
		return slices.ContainsFunc(carrier.stamps, w.saw.read) || !carrier.stamped() && t.namesLatest(w)
	})
}

// withoutAllClears leaves out the updates that say only that the danger has passed, which is no word against a crew's "resolved".
// It keeps them while a plea that they stand for may be missing.
func (t *thread) withoutAllClears() *thread {
	var pleas []*word
	before := t.first.Danger
	for _, w := range slices.Backward(t.updates) {
		news := slices.Index(w.Since[:], w.Stamp)
		if !w.stamped() || w.Text != "" || news != danger || w.Danger != Usual || before != Life {
			pleas = append(pleas, w)
		}
		before = cmp.Or(w.Danger, before)
	}
	if len(pleas) == len(t.updates) || t.standIn || t.missing() > 0 {
		return t
	}
	slices.Reverse(pleas)
	eased := *t
	eased.updates = pleas
	eased.heard = eased.countHeard()
	return &eased
}
