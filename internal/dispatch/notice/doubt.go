package notice

import (
	"cmp"
	"slices"
	"strings"
)

// doubt is a notice that bears on one that is in force.
type doubt struct {
	*relayed
	why Why
}

// thread is the alerts that references tie together.
type thread struct {
	current []*relayed
	named   places // by its orders that others refer to
	rooted  bool   // the node has an alert that began it
	noted   []noted
}

// doubts finds what bears on each notice that the rule leaves in force.
type doubts struct {
	threads map[*alert]*thread
	loose   map[topic][]*relayed // the current notices of threads that are not rooted, by office and series
	kept    map[topic][]string   // for a notice, those in spite of which the desk has kept it
}

func findDoubts(all alerts, from topics) doubts {
	d := doubts{map[*alert]*thread{}, map[topic][]*relayed{}, map[topic][]string{}}
	for _, n := range all.notices {
		if root := n.alert.thread(); n.current() && n.text.parts != nil {
			if d.threads[root] == nil {
				d.threads[root] = &thread{named: places{}}
			}
			d.threads[root].current = append(d.threads[root].current, n)
		}
	}
	for _, a := range all.byTopic {
		if t := d.threads[a.thread()]; t != nil {
			t.add(a)
		}
	}
	for _, t := range d.threads {
		for _, n := range t.current {
			if series := (topic{n.office, n.alert.Series}); !t.rooted {
				d.loose[series] = append(d.loose[series], n)
			}
		}
	}
	for t, s := range from {
		d.addNoted(all, s)
		if name, _, found := strings.Cut(t.name, keptMark); found {
			t.name = name
			d.kept[t] = append(d.kept[t], strings.Fields(s.withdrawal.first().source)...)
		}
	}
	return d
}

func (t *thread) add(a *alert) {
	t.rooted = t.rooted || a.known() && len(a.refers) == 0
	for _, s := range a.Sections {
		if !s.Clear && len(a.referrers) > 0 {
			t.named.add(s.Places)
		}
	}
}

// about returns the latest first. The sender's clock orders them, and keeps away from each new order an
// old cancellation of something unknown, and older words that have expired. It ends nothing.
func (d doubts) about(n *relayed, nowS int64) (all []doubt) {
	a, own := n.alert, places{}.add(n.Places)
	t := d.threads[a.thread()]
	if t == nil {
		return nil
	}
	if !n.Clear {
		all = t.notedAbout(a)
	}
	apart := func(other *relayed) bool {
		otherZones := a.Coded && other.alert.Coded && !own.hasAny(other.Places) && (!other.Clear || t.named.hasAll(other.Places))
		return other.alert == a || other.alert.Exercise && !a.Exercise || n.Clear && other.Clear || otherZones
	}
	if others := slices.DeleteFunc(slices.Clone(t.current), apart); len(others) > 0 {
		earlier, witnesses := a.reachable(func(from *alert) []*alert { return from.refers }), a.witnesses(anyAlert)
		for _, other := range others {
			spent := other.expired(nowS) && other.alert.SentS < a.SentS && !witnesses[other.alert]
			if !earlier[other.alert] && !spent {
				all = append(all, doubt{other, t.why(other, own, witnesses[other.alert])})
			}
		}
	}
	for _, other := range d.loose[topic{a.office, a.Series}] {
		switch {
		case other.alert.thread() == a.thread() || other.alert.SentS < a.SentS || apart(other):
		case own.hasAny(other.Places):
			all = append(all, doubt{other, Unordered})
		default:
			all = append(all, doubt{other, Untied})
		}
	}
	slices.SortFunc(all, func(x, y doubt) int {
		return cmp.Or(cmp.Compare(y.alert.SentS, x.alert.SentS), strings.Compare(x.name, y.name))
	})
	return all
}

// why says how another notice of the thread bears on one that has some places.
func (t *thread) why(other *relayed, own places, witness bool) Why {
	exact, ends := len(own) > 0 && (other.alert.Coded || t.named.hasAll(other.Places)), witness && (other.Clear || other.alert.Coded)
	switch {
	case exact && !own.hasAny(other.Places) && !other.alert.Coded:
		return Elsewhere
	case ends && exact && own.hasAny(other.Places):
		return Part
	case ends:
		return Unclear
	}
	return Unordered
}

// open returns those on which the desk has not spoken. It is not asked to end an all-clear.
func (d doubts) open(n *relayed, all []doubt) []doubt {
	return slices.DeleteFunc(slices.Clone(all), func(x doubt) bool { return n.Clear || slices.Contains(d.kept[n.topic], x.name) })
}
