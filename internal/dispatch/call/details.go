package call

import (
	"cmp"
	"slices"
)

// Details are what a caller has said of herself.
type Details struct {
	// At is missing if she gave none, or has Moved since. WasAt is then where she was before.
	At, WasAt *Position
	// AtS is when that position was taken, in Unix seconds by her clock, and WithinM how coarse it
	// is, if she said.
	AtS     int64
	WithinM int
	Place   string // her position in words
	Moved   bool   // she has left where she called from, and has given no coordinates since
	unsure  bool   // At is from an earlier call, to which she had written since
	People  int
	Name    string
	// SaidDanger is her own word. In a Call it is Life or empty.
	SaidDanger Danger
}

// Each detail has a register, and a place in Body.Since.
const (
	position = iota
	people
	name
	danger
	details
)

// given returns what a message says of one detail, and whether it says anything.
func (p *Post) given(detail int) (d Details, ok bool) {
	switch detail {
	case people:
		return Details{People: p.People}, p.People != 0 || p.Uncounted
	case name:
		return Details{Name: p.Name}, p.Name != ""
	case danger:
		return Details{SaidDanger: p.Danger}, p.Danger != ""
	}
	d = Details{At: p.At, WasAt: p.LastAt, Place: p.Place, Moved: p.Moved || p.LastAt != nil}
	if p.Unsure {
		d = Details{At: p.LastAt, unsure: true}
	}
	if d.At != nil || d.WasAt != nil {
		d.AtS, d.WithinM = cmp.Or(p.AtS, p.Message.Sent.Unix()), p.WithinM
	}
	return d, d != Details{}
}

// give is the reverse of given, for an update.
func (b *Body) give(detail int, d Details) {
	switch detail {
	case people:
		b.People, b.Uncounted = d.People, d.People == 0
	case name:
		b.Name = d.Name
	case danger:
		b.Danger = d.SaidDanger
	case position:
		if b.At, b.Place, b.Moved = d.At, d.Place, d.Moved; d.At != nil {
			b.AtS, b.WithinM = d.AtS, d.WithinM
		}
		if d.unsure { // which an earlier release must not show as certain
			b.At, b.LastAt, b.Unsure = nil, d.At, true
		}
	}
}

func (d Details) samePlace(other Details) bool {
	return d.Place == other.Place && (d.At == other.At || d.At != nil && other.At != nil && *d.At == *other.At)
}

// value is one thing that the caller gave for a detail. It keeps the stamp of the message that
// first gave it, so a repeat is never news.
type value struct {
	Details
	since    Stamp   // zero for the call's first message
	carriers []*word // the updates that give or repeat it, earliest first
}

func (v *value) stamped() bool { return len(v.since.Run) == runLetters }

// repeatedBy reports whether an update with no stamp only says a value again. A position that is
// repeated with no time is no fresher for that.
func (v *value) repeatedBy(w *word, d Details) bool {
	return d.samePlace(v.Details) && d.People == v.People && d.Name == v.Name && d.SaidDanger == v.SaidDanger &&
		!d.Moved && (w.AtS == 0 || d.AtS == v.AtS && d.WithinM == v.WithinM)
}

// values returns all that she has given for a detail, earliest first.
func (t *thread) values(detail int) (all []*value) {
	if d, ok := t.first.given(detail); ok && !t.standIn {
		all = append(all, &value{Details: d})
	}
	if len(t.updates) == 0 {
		return all
	}
	bySince := map[Stamp]*value{}
	if len(all) > 0 {
		bySince[Stamp{}] = all[0]
	}
	for _, w := range slices.Backward(t.news()) {
		d, ok := w.given(detail)
		if !ok {
			continue
		}
		since := w.Since[detail]
		if !w.stamped() {
			if since = w.stamps[0]; len(all) > 0 && all[len(all)-1].repeatedBy(w, d) {
				bySince[since] = all[len(all)-1]
			}
		}
		v := bySince[since]
		if v == nil {
			v = &value{Details: d, since: since}
			bySince[since], all = v, append(all, v)
		}
		if v.carriers = append(v.carriers, w); since == w.stamps[0] {
			for _, try := range w.stamps {
				bySince[try] = v
			}
		}
	}
	return all
}

// standing returns the values that nothing has replaced, latest first. A value goes when an update
// that saw it carries another.
func standing(all []*value) (left []*value) {
	if len(all) < 2 {
		return all
	}
	// Whoever gave a value had seen the call's first message, so that comes before all.
	all = slices.Clone(all)
	if i := slices.IndexFunc(all, func(v *value) bool { return v.since == Stamp{} }); i >= 0 {
		all = slices.Delete(all, i, i+1)
	}
	replaced := map[*value]bool{}
	for range 2 { // against the values on one side, and then on the other
		seen := knowledge{}
		for _, v := range all {
			if v.stamped() && (seen.covers(v.since) || slices.ContainsFunc(v.carriers, func(w *word) bool { return w.in(seen) })) {
				replaced[v] = true
			}
			for _, w := range v.carriers {
				seen.add(w.saw)
			}
		}
		slices.Reverse(all)
	}
	for i, v := range slices.Backward(all) {
		if !v.stamped() { // only its Seq can place it
			if i == len(all)-1 {
				return all[i:]
			}
			break
		}
		if !replaced[v] {
			left = append(left, v)
		}
	}
	if left == nil {
		return all[len(all)-1:]
	}
	return left
}

// describe fills in a call's details, and what each update changed.
func (t *thread) describe(c *Call, shown map[*word]*Post) {
	for detail := range danger {
		all := t.values(detail)
		left := standing(all)
		if len(left) == 0 {
			continue
		}
		markChanges(detail, all, shown)
		switch v := left[0]; detail {
		case position:
			c.Details, c.Stale = withLastKnown(v, all), v.unsure || t.stale(v) || v.rewords(all)
		case people:
			c.People = v.People
		case name:
			c.Name = v.Name
		}
		for i, v := range left[:min(len(left), MostUpdates)] {
			if i > 0 && !slices.ContainsFunc(left[:i], func(o *value) bool {
				return o.samePlace(v.Details) && o.People == v.People && o.Name == v.Name
			}) {
				c.Rivals = append(c.Rivals, v.Details)
			}
		}
	}
	t.assess(c, standing(t.values(danger)))
}

// rewords reports whether a position gives new words beside coordinates that were taken for an earlier one. They may tell of a move.
func (v *value) rewords(all []*value) bool {
	return v.At != nil && v.Place != "" && slices.ContainsFunc(all[:slices.Index(all, v)], func(before *value) bool {
		return before.At != nil && *before.At == *v.At && before.AtS == v.AtS && before.Place != v.Place
	})
}

// withLastKnown adds where she was to a position that has no coordinates.
func withLastKnown(v *value, all []*value) Details {
	d := v.Details
	for _, before := range slices.Backward(all[:slices.Index(all, v)]) {
		if d.At == nil && d.WasAt == nil {
			d.WasAt, d.AtS, d.WithinM = cmp.Or(before.At, before.WasAt), before.AtS, before.WithinM
		}
	}
	d.Moved = d.Moved || d.WasAt != nil
	return d
}

// stale reports whether she has written words that the giver of a position had not seen, which may
// tell of a move.
func (t *thread) stale(v *value) bool {
	if v.At == nil && v.Place == "" {
		return false
	}
	return slices.ContainsFunc(t.words, func(w *word) bool {
		if w == t.restated || w.Act != Update && w.Act != Note && w.Act != Continued || !t.byCaller(w) {
			return false
		}
		if w.Act == Continued { // her later words are in another call
			return true
		}
		if w.Text == "" || v.since == (Stamp{}) {
			return w.Text != ""
		}
		giver := v.carriers[0]
		if !w.stamped() || !giver.stamped() {
			return latestFirst(w, giver) < 0
		}
		return !slices.Contains(w.stamps, v.since) && !giver.follows(w) &&
			(len(giver.saw) < mostRuns || w.order > giver.order)
	})
}

func markChanges(detail int, all []*value, shown map[*word]*Post) {
	var before Details
	for _, v := range all {
		if v.since != (Stamp{}) && shown[v.carriers[0]] != nil {
			switch p := shown[v.carriers[0]]; detail {
			case position:
				p.Left = v.At == nil && v.Place == ""
				p.Placed = !p.Left && !v.samePlace(before)
			case people:
				p.Counted = v.People != before.People
			}
		}
		before = v.Details
	}
}
