package call

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"floodlight.example/floodlight"
)

// author is one phone: a node's key, and a Body.Device.
type author struct{ key, device string }

func authorOf(p *Post) author { return author{string(p.Message.Origin), p.Device} }

// word is a message about a call, together with any other tries at it.
type word struct {
	*Post
	by     author
	order  int64
	ids    []floodlight.ID
	stamps []Stamp
	saw    knowledge   // nil if it has no stamp
	saws   []knowledge // of each try, since a restored disk has seen less
}

func newWord(p *Post) *word {
	w := &word{Post: p, by: authorOf(p), order: p.Order()}
	w.ids, w.stamps = []floodlight.ID{p.Message.ID}, []Stamp{stampOf(p)}
	if p.Act.later() && !p.Act.Directs() { // its Seq is only for earlier releases
		w.order = p.Message.Sent.UnixMilli() + min(p.Seq, 999)
	}
	if p.stamped() {
		if w.saw = parseKnowledge(p.Saw); p.Stamp.N > 1 {
			w.saw[p.Stamp.Run] = wholeTo(p.Stamp.N - 1)
		} else {
			delete(w.saw, p.Stamp.Run)
		}
	}
	if p.Act == Update { // the marks are an end's own, and must not reach it as hearsay
		delete(w.saw, unreadFirst.Run)
		delete(w.saw, onlyListed.Run)
		delete(w.saw, readRepeats.Run)
	}
	w.saws = []knowledge{w.saw}
	return w
}

// latestFirst is the order in which words are shown, the same on every node. It decides something
// only about words that have no stamp.
func latestFirst(a, b *word) int {
	if a.order != b.order {
		return cmp.Compare(b.order, a.order)
	}
	return cmp.Or(b.Act.weight()-a.Act.weight(), cmp.Compare(b.Message.ID.Tag(), a.Message.ID.Tag()),
		bytes.Compare(b.Message.ID[:], a.Message.ID[:]))
}

func (w *word) in(k knowledge) bool { return slices.ContainsFunc(w.stamps, k.covers) }

// follows reports whether a word was written in the knowledge of another.
func (w *word) follows(other *word) bool {
	if !w.stamped() || !other.stamped() && w.by == other.by {
		return latestFirst(w, other) < 0
	}
	return other.in(w.saw)
}

// heads returns those of one voice's words, which are latest first, that no other follows.
// There are several only if a restored phone has spoken before it caught up.
func heads(words []*word) (found []*word) {
	if len(words) < 2 {
		return words
	}
	seen := knowledge{}
	for _, w := range words {
		seen.add(w.saw)
	}
	for _, w := range words {
		if !w.stamped() {
			break
		}
		if !w.in(seen) {
			found = append(found, w)
		}
	}
	if found == nil {
		return words[:1]
	}
	return found
}

// latest bounds the work for each of a call's strangers, of whom there may be any number.
func latest(words []*word) []*word { return words[:min(len(words), 2*MostUpdates)] }

func where(words []*word, keep func(*word) bool) (kept []*word) {
	for _, w := range words {
		if keep(w) {
			kept = append(kept, w)
		}
	}
	return kept
}

// thread is the messages about one call, sorted out. Each list is latest first.
type thread struct {
	Reader
	id      floodlight.ID
	first   Post // or the update that stands in for it
	standIn bool
	caller  author

	words      []*word
	voices     map[author][]*word // what each has said as a helper, but for notes
	updates    []*word            // the caller's
	closes     []*word            // by trusted keys
	heard      int
	logged     int   // the most of a FoldLog, or zero
	restated   *word // the one of the updates that is shown as the first message
	lateDanger bool  // only that gives the first message's danger
	retold     bool  // the first message is shown with what the latest update repeats

	directions map[topic][]*word // by trusted keys
}

// newThread reports false if no message shows that there is such a call.
func newThread(id floodlight.ID, posts []Post, r Reader) (*thread, bool) {
	t := &thread{Reader: r, id: id, standIn: true}
	for i := range posts {
		switch p := &posts[i]; {
		case p.Act != "" && p.Topic == "" && p.Call == id:
			t.words = append(t.words, newWord(p))
		case p.Act == "" && p.Message.ID == id && p.Message.Kind == floodlight.KindSOS:
			if t.standIn || p.Cursor < t.first.Cursor {
				t.first, t.caller, t.standIn = *p, authorOf(p), false
			}
		}
	}
	if len(t.words) > 0 {
		t.joinTries()
		t.voices = map[author][]*word{}
	}
	held := !t.standIn || t.findStandIn()
	for _, w := range t.words {
		if t.first.opensTo(w.Proof) {
			w.by = t.caller
		}
		if w.Act == Update && t.byCaller(w) {
			t.updates = append(t.updates, w)
		}
		if w.Act.Claims() || w.Act == Withdraw {
			t.voices[w.by] = append(t.voices[w.by], w)
		}
		if w.Act == Close && w.Verified != "" {
			t.closes = append(t.closes, w)
		}
		if w.Act.Directs() && w.Verified != "" && w.stamped() {
			if t.directions == nil {
				t.directions = map[topic][]*word{}
			}
			on := topicOf(w.Act, w.Crew)
			t.directions[on] = append(t.directions[on], w)
		}
	}
	if all := where(t.updates, func(w *word) bool { return w.Restates }); len(all) == 1 && !t.standIn && t.first.Continues != (floodlight.ID{}) {
		t.restate(all[0])
	}
	t.retell()
	t.heard = t.countHeard()
	return t, held
}

// joinTries sorts the words, and makes one of those that are the same message. A retry from a
// restored disk has another id and stamp, and whoever saw either try has seen the message.
func (t *thread) joinTries() {
	slices.SortFunc(t.words, func(a, b *word) int {
		return cmp.Or(latestFirst(b, a), cmp.Compare(a.Cursor, b.Cursor))
	})
	type message struct {
		by   author
		once string
		id   floodlight.ID
	}
	earliest := map[message]*word{}
	t.words = slices.DeleteFunc(t.words, func(w *word) bool {
		m := message{id: w.Message.ID}
		if w.Once != "" && (w.stamped() || w.Act.later()) {
			m = message{by: w.by, once: w.Once}
		}
		try, again := earliest[m]
		if again {
			try.ids, try.stamps = append(try.ids, w.ids...), append(try.stamps, w.stamps...)
			try.saws = append(try.saws, w.saw)
		} else {
			earliest[m] = w
		}
		return again
	})
	slices.Reverse(t.words)
}

func (t *thread) byCaller(w *word) bool { return w.speaksFor(t.caller) }

// speaksFor reports whether a word counts as a caller's own. A program with no device may send news
// of any call of its node's phones, or cancel it. Its other acts are a helper's.
func (w *word) speaksFor(caller author) bool {
	return w.by == caller || w.by == author{key: caller.key} && (w.Act == Update || w.Act == Cancel)
}

// known is what somebody knows who holds some words: those, and with hearsay all that they saw.
func known(words []*word, hearsay bool) knowledge {
	k := knowledge{}
	for _, w := range words {
		for i, s := range w.stamps {
			k[s.Run] = reach{max(k[s.Run].n, s.N), append(k[s.Run].read, span{s.N, s.N})}
			if hearsay {
				for run, r := range w.saws[i] {
					k.hearOf(Stamp{run, r.n})
				}
			}
		}
	}
	for run, r := range k {
		k[run] = reach{r.n, united(r.read)}
	}
	return k
}

// listed is as much of known as a message has room for. The runs that no other word saw come first.
func listed(words []*word, hearsay bool) knowledge {
	all := known(words, hearsay)
	if len(all) <= mostRuns {
		return all
	}
	var runs []string
	for _, w := range slices.Concat(heads(words), words) {
		if run := w.stamps[0].Run; len(runs) < mostRuns && !slices.Contains(runs, run) {
			runs = append(runs, run)
		}
	}
	maps.DeleteFunc(all, func(run string, _ reach) bool { return !slices.Contains(runs, run) })
	return all
}

func stamped(words []*word) []*word { return where(words, (*word).stamped) }
