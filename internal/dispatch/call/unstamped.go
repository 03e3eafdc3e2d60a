package call

import "slices"

// Earlier releases, and scripts that write bodies by hand, send no stamps and read none. They go by
// Seq, Seen and Heard. This file has what it takes to read them, and to be read by them.

// mostHeard is as far as Body.Heard counts.
const mostHeard = 2 + MostUpdates

// weight breaks ties of Seq. It is negative for an act that is not a reply in every release.
func (a Act) weight() int {
	return slices.Index([]Act{Update, OnMyWay, Withdraw, Resolved, Close, Cancel}, a)
}

// later reports whether some release does not know an act, and would take its message for a new
// call. Such an act goes in the key "does" of a Withdraw, whose Seq is too low to take anything back.
func (a Act) later() bool { return a != "" && a != Announce && a != Reopen && a.weight() < 0 }

// hidden reports whether such a release should see nothing of a later act, as it would tell the caller that
// somebody has turned back. It goes as a reply to NoCall, with its real call in the key "on".
func (a Act) hidden() bool { return a.later() && a != Note }

// countHeard counts the different things that the caller has said: one, one for her first message,
// and one for each update. An id alone does not show that all before it have come.
func (t *thread) countHeard() int {
	type news struct {
		text, name               string
		lat, lon                 float32
		people                   int
		placed, moved, uncounted bool
	}
	var said []news
	for _, w := range shownUpdates(t.updates) {
		n := news{text: w.Text, name: w.Name, people: w.People, moved: w.Moved, uncounted: w.Uncounted}
		if w.At != nil {
			n.placed, n.lat, n.lon = true, float32(w.At.Lat), float32(w.At.Lon)
		}
		if n != (news{}) && len(said) < MostUpdates && !slices.Contains(said, n) {
			said = append(said, n)
		}
	}
	if t.standIn {
		return 1 + len(said)
	}
	return 2 + len(said)
}

// heardHere is the Body.Heard for an end that is sent now. A first message that the node may have
// given up will not come again, and counts, or it could never close the call where others hold that.
func (t *thread) heardHere() int {
	if t.firstGivenUp() {
		return t.heard + 1
	}
	return t.heard
}

func (t *thread) heardAll(end *word) bool { return end.Heard == 0 || end.Heard >= t.heard }

// namesLatest reports whether an end names the caller's latest update, if there is one.
func (t *thread) namesLatest(end *word) bool {
	return len(t.updates) == 0 || slices.Contains(t.updates[0].ids, end.Seen)
}

// nextSeq is the least Seq that puts a word of one of the node's phones after its own, as a helper
// after any close, and as a desk after every claim too. It follows no more than that, or a
// stranger's fast clock would put a caller's news beyond a word that has no Seq.
func (t *thread) nextSeq(device string) int64 {
	phone, last := author{string(t.Identity), device}, int64(0)
	desk := t.Trust.Name(t.Identity) != "" && !IsGuest(device)
	callersNode := t.signsAs(t.first.Message.Origin)
	for _, w := range t.words {
		closing := (w.Act == Close || w.Reopen) && (desk || phone != t.caller)
		// A stranger must not use up the numbers, or no close could be undone.
		others := closing || desk && w.Act.Claims() || callersNode && t.byCaller(w)
		if w.by == phone || closing && w.Verified != "" || others && w.order < MaxSeq/2 {
			last = max(last, w.order)
		}
	}
	return min(last+1, MaxSeq)
}
