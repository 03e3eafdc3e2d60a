package notice

import (
	"slices"
	"strconv"
	"strings"
)

// alert is one that a desk has relayed, or that such a one refers to.
type alert struct {
	topic
	// Record is zero until all of it has arrived, and for what an earlier release relayed.
	Record
	recorded bool
	by       key // that signed its record
	notices  []*relayed

	refers, referrers []*alert
	parent            *alert // on the way to the one that stands for its thread
}

// relayed is a notice that was made from an alert.
type relayed struct {
	*said
	Section
	alert   *alert
	endedBy *alert
}

// WordsMark follows a cancellation's topic in that of the notice which has all its words.
const WordsMark = ".words"

// cancels reports whether it is the notice by which a cancellation says what it cancels.
func (n *relayed) cancels() bool { return n.alert.Cancel && !strings.HasSuffix(n.name, WordsMark) }

// alerts is all that have a topic on a board.
type alerts struct {
	byTopic map[topic]*alert
	notices map[*said]*relayed
}

func (all alerts) get(t topic) *alert {
	a := all.byTopic[t]
	if a == nil {
		a = &alert{topic: t}
		all.byTopic[t] = a
	}
	return a
}

// gather finds the alerts, and ties them into threads.
func gather(from topics) alerts {
	all := alerts{map[topic]*alert{}, map[*said]*relayed{}}
	for t, s := range from {
		if !strings.HasPrefix(t.name, AlertPrefix) {
			continue
		}
		stem, rest, dotted := strings.Cut(t.name, ".")
		if number, err := strconv.Atoi(rest); err == nil || !dotted {
			all.addNotice(all.get(topic{t.office, stem}), s, max(number, 1))
		} else if t.name[len(stem):] == recordMark+"1" {
			all.addRecord(all.get(topic{t.office, stem}), from)
		}
	}
	for _, a := range all.byTopic {
		for _, s := range a.Sections {
			t := topic{a.office, s.Topic(a.name)}
			n := all.notices[from[t]]
			if n == nil {
				n = all.addNotice(a, &said{topic: t}, s.Number)
			}
			n.Section = s
		}
	}
	return all
}

func (all alerts) addNotice(a *alert, s *said, number int) *relayed {
	n := &relayed{said: s, alert: a, Section: Section{Number: number}}
	a.notices, all.notices[s] = append(a.notices, n), n
	// Earlier releases gave the first alert of the thread as the third word of a Source.
	if words := strings.SplitN(s.text.first().source, " ", 4); len(words) > 2 {
		a.tie(all.get(topic{a.office, words[2]}))
	}
	return n
}

func (all alerts) addRecord(a *alert, from topics) {
	a.Record, a.recorded = from.record(a.topic)
	a.by = from[topic{a.office, a.name + recordMark + "1"}].withdrawal.key
	for _, name := range a.Refers {
		earlier := all.get(topic{a.office, name})
		a.refers, earlier.referrers = append(a.refers, earlier), append(earlier.referrers, a)
		a.tie(earlier)
	}
	for _, name := range a.Near {
		a.tie(all.get(topic{a.office, name}))
	}
}

// thread is the same for all the alerts that references tie together.
func (a *alert) thread() *alert {
	for ; a.parent != nil; a = a.parent {
		if a.parent.parent != nil {
			a.parent = a.parent.parent
		}
	}
	return a
}

func (a *alert) tie(other *alert) {
	if x, y := a.thread(), other.thread(); x != y {
		x.parent = y
	}
}

func (a *alert) known() bool { return a.recorded || len(a.notices) > 0 }

// lead is its gravest notice, or nil while any of the alert has yet to arrive.
func (a *alert) lead() (lead *relayed) {
	for _, s := range slices.Backward(a.Sections) {
		if s.Unsent {
			continue
		}
		i := slices.IndexFunc(a.notices, func(n *relayed) bool { return n.Number == s.Number && (n.text.whole() || n.withdrawn()) })
		if i < 0 {
			return nil
		}
		lead = a.notices[i]
	}
	return lead
}

// calledOff reports whether all of the alert was cancelled before a desk could send it.
func (a *alert) calledOff() bool {
	return a.lead() != nil && !slices.ContainsFunc(a.notices, func(n *relayed) bool {
		end := n.withdrawal.first()
		return !n.Unsent && (n.text.parts != nil || end.source != NeverSent || end.replacedBy != "")
	})
}

// takesBack reports whether it leaves nothing in the place of what it ends.
func (a *alert) takesBack() bool { return a.Cancel || a.calledOff() }

// reachable is the alerts that one or more steps lead to.
func (a *alert) reachable(step func(*alert) []*alert) map[*alert]bool {
	found := map[*alert]bool{}
	for queue := []*alert{a}; len(queue) > 0; queue = queue[1:] {
		for _, next := range step(queue[0]) {
			if !found[next] && next != a {
				found[next], queue = true, append(queue, next)
			}
		}
	}
	return found
}
