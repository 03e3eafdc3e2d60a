package calls

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"

	"floodlight.example/floodlight"
)

// Ref is where the caller can read a message again. A message that arrived later has a higher one.
type Ref uint64

// State is whether a call still asks for help.
type State string

// The states of a call. Only its sender can move it out of StateOpen, and nothing moves it back.
const (
	StateOpen      State = "open"
	StateCancelled State = "cancelled"
	StateResolved  State = "resolved"
)

// sender is half of a public key. Finding a key pair whose half matches a given one takes 2^128 tries.
type sender [16]byte

// call is a call, or the place kept for one whose replies came first.
type call struct {
	id       floodlight.ID
	sender   sender
	ref      Ref
	replies  *reply
	sent     uint32
	lat, lon float32 // NaN if unknown; good to a metre or two, which is enough to sort by
	held     bool
	closed   bool
}

type reply struct {
	next *reply
	word
	ref  Ref
	tag  uint64
	sent uint32
}

// word is one thing that one sender can say about one call. Saying it again replaces it.
type word struct {
	call   *call
	sender sender
	act    Act
}

func (r *reply) compare(other *reply) int {
	return cmp.Or(cmp.Compare(r.sent, other.sent), cmp.Compare(r.tag, other.tag))
}

// Fold is the state of every call among the messages added to it, which is the same in whatever order
// they were added, and however often. It holds no bodies: each entry has a fixed size.
// The zero Fold is empty and ready.
type Fold struct {
	byID     map[floodlight.ID]*call
	words    map[word]*reply
	calls    []*call // the held ones
	shuffled bool    // calls is not in order of ref
}

// Len counts the calls and replies that the fold holds.
func (f *Fold) Len() int { return len(f.calls) + len(f.words) }

// Add folds in a message, and reports whether it is a call or a reply, and not a plain status.
func (f *Fold) Add(m floodlight.Message, ref Ref) bool {
	body := Parse(m.Body)
	switch {
	case body.Act != "":
		c := f.place(body.Call)
		f.addReply(&reply{word: word{c, sender(m.Origin), body.Act}, ref: ref, tag: m.ID.Tag(), sent: uint32(m.Sent.Unix())})
	case m.Kind == floodlight.KindSOS:
		f.addCall(m, body.At, ref)
	default:
		return false
	}
	return true
}

func (f *Fold) place(id floodlight.ID) *call {
	if f.byID == nil {
		f.byID, f.words = map[floodlight.ID]*call{}, map[word]*reply{}
	}
	c := f.byID[id]
	if c == nil {
		c = &call{id: id}
		f.byID[id] = c
	}
	return c
}

func (f *Fold) addCall(m floodlight.Message, at *Position, ref Ref) {
	c := f.place(m.ID)
	if c.held {
		// A damaged record that was fetched again can be read only at its new place.
		c.ref, f.shuffled = max(c.ref, ref), true
		return
	}
	c.held, c.sender, c.ref, c.sent = true, sender(m.Origin), ref, uint32(m.Sent.Unix())
	c.lat = float32(math.NaN())
	if at != nil {
		c.lat, c.lon = float32(at.Lat), float32(at.Lon)
	}
	c.closed = f.state(c) != StateOpen
	f.shuffled = f.shuffled || len(f.calls) > 0 && ref < f.calls[len(f.calls)-1].ref
	f.calls = append(f.calls, c)
}

func (f *Fold) addReply(r *reply) {
	if old := f.words[r.word]; old != nil {
		if cmp.Or(r.compare(old), cmp.Compare(r.ref, old.ref)) > 0 {
			old.ref, old.tag, old.sent = r.ref, r.tag, r.sent
		}
		return
	}
	c := r.call
	f.words[r.word], r.next, c.replies = r, c.replies, r
	c.closed = c.held && f.state(c) != StateOpen
}

// state prefers resolved if the sender has said both, because clocks cannot be trusted to say which came last.
func (f *Fold) state(c *call) State {
	switch {
	case f.words[word{c, c.sender, Resolved}] != nil:
		return StateResolved
	case f.words[word{c, c.sender, Cancel}] != nil:
		return StateCancelled
	}
	return StateOpen
}

// Trim forgets the earliest arrivals, until about keep entries are left. A call that stays never
// reopens: it keeps its sender's own replies, which are three at most.
func (f *Fold) Trim(keep int) {
	if f.Len() <= keep {
		return
	}
	refs := make([]Ref, 0, f.Len())
	for _, c := range f.calls {
		refs = append(refs, c.ref)
	}
	for _, r := range f.words {
		refs = append(refs, r.ref)
	}
	slices.Sort(refs)
	last := refs[len(refs)-keep-1]

	// Go's maps never shrink, so what stays moves to new ones.
	old := *f
	*f = Fold{byID: map[floodlight.ID]*call{}, words: map[word]*reply{}, shuffled: old.shuffled}
	for _, c := range old.byID {
		c.replies, c.held = nil, c.held && c.ref > last
	}
	for _, c := range old.calls {
		if c.held {
			f.byID[c.id], f.calls = c, append(f.calls, c)
		}
	}
	for _, r := range old.words {
		if c := r.call; r.ref > last || c.held && r.sender == c.sender {
			f.byID[c.id] = c
			f.addReply(r)
		}
	}
}

// Call is a call and everything that has been said about it.
type Call struct {
	ID    floodlight.ID
	Ref   Ref
	State State
	// Coming and SaidResolved count the people, other than the sender, who said so.
	Coming, SaidResolved int
	// Replies has the sender's own first, and then the others', earliest first by their clocks.
	Replies []Reply
}

// Reply is the latest message in which one person said one thing about a call.
type Reply struct {
	Ref      Ref
	Act      Act
	BySender bool
}

// Call returns a call with at most mostReplies of its replies, or false if the fold does not hold it.
func (f *Fold) Call(id floodlight.ID, mostReplies int) (Call, bool) {
	c := f.byID[id]
	if c == nil || !c.held {
		return Call{}, false
	}
	got := Call{ID: id, Ref: c.ref, State: f.state(c)}
	var own, others []*reply
	for r := c.replies; r != nil; r = r.next {
		switch {
		case r.sender == c.sender:
			own = append(own, r)
		case r.act == OnMyWay:
			got.Coming++
			others = append(others, r)
		case r.act == Resolved:
			got.SaidResolved++
			others = append(others, r)
		}
	}
	slices.SortFunc(own, (*reply).compare)
	slices.SortFunc(others, (*reply).compare)
	all := slices.Concat(own, others)
	for _, r := range all[:min(len(all), mostReplies)] {
		got.Replies = append(got.Replies, Reply{r.ref, r.act, r.sender == c.sender})
	}
	return got, true
}

// Said returns the message in which someone said act about a call, if they did.
func (f *Fold) Said(id floodlight.ID, who ed25519.PublicKey, act Act) (Ref, bool) {
	if r := f.words[word{f.byID[id], sender(who), act}]; r != nil {
		return r.ref, true
	}
	return 0, false
}
