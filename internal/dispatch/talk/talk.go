// Package talk is the thread that each station and crew has with the desks. A Reader shows threads, a Writer adds to
// them, and Keep gives receipts and keys unasked. journal/design/threads.md has the reasons.
package talk

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/seal"
)

const (
	// MaxTextBytes bounds a text.
	MaxTextBytes = 600
	// Window is how many of each sender's latest texts can be unread, and get receipts.
	Window = 200
	// MostLines bounds those of one answer.
	MostLines = 10_000

	// A list has so many of a thread's unread lines.
	mostListed = 3
	// It has so many threads of one node's, and so many of those who are not believed.
	mostAtANode, mostStrangers = 200, 50
)

// LineID names a text. It prints as 12 hex digits.
type LineID call.Mark

// MarshalText implements encoding.TextMarshaler.
func (id LineID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

func (id LineID) String() string { return fmt.Sprintf("%012x", uint64(id)) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *LineID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if *id = LineID(n); err != nil || len(text) != 2*call.MarkBytes {
		return fmt.Errorf("%w: a line's id is 12 hex digits, not %.40q", call.ErrMalformed, text)
	}
	return nil
}

// ParseID reads a thread's id, which may be written as a fingerprint. It is zero for "own", and for no text.
func ParseID(text string) (id call.Crew, err error) {
	if text != "" && text != "own" && id.UnmarshalText([]byte(strings.ReplaceAll(text, "-", ""))) != nil {
		return 0, fmt.Errorf("%w: a thread's id is 16 hex digits or own, not %.40q", call.ErrMalformed, text)
	}
	return id, nil
}

// Line is one text. Its times are by this node's clock.
type Line struct {
	ID       LineID    `json:"id"`
	Thread   call.Crew `json:"thread"`
	From     string    `json:"from"`
	To       string    `json:"to"`
	FromDesk bool      `json:"from_desk,omitzero"`
	// Doubted says that the thread is that of a neighbour, or of one who has been revoked.
	Doubted bool   `json:"doubted,omitzero"`
	Text    string `json:"text"`
	Open    bool   `json:"open,omitzero"`   // anyone can read it
	Locked  bool   `json:"locked,omitzero"` // this node cannot

	Sent time.Time `json:"sent"`
	AgoS int64     `json:"ago_s"`
	// Received is when the other side's node had it, and Read when a person there did.
	Received time.Time `json:"received,omitzero"`
	Read     time.Time `json:"read,omitzero"`
}

// Thread is what the desks and one station or crew have said to each other.
type Thread struct {
	ID   call.Crew `json:"id"`
	Name string    `json:"name"` // unchecked, unless it is that of its grant
	call.Standing
	Desk string `json:"desk"` // the offices at its other end

	// Unread counts the other side's lines that nobody on this side has read, and Locked those of the rest that this node lacks the key to.
	Unread int `json:"unread,omitzero"`
	Locked int `json:"locked,omitzero"`
	// Unreceived counts this side's lines that have no receipt, and Unseen those that only a node has had.
	Unreceived int       `json:"unreceived,omitzero"`
	Unseen     int       `json:"unseen,omitzero"`
	Last       time.Time `json:"last,omitzero"`

	// Lines are the latest first. A list has only the latest few that are unread.
	Lines []Line `json:"lines"`
	More  bool   `json:"more,omitzero"` // there are earlier ones
	// Seals says that a new line can be sealed. A list does not say.
	Seals bool `json:"seals,omitzero"`
}

// Reader is one of a node's users, who reads all threads at a desk and otherwise only her own.
type Reader struct {
	v     *index.View
	guest string
	self  call.Party
	desk  bool

	// What has been worked out once.
	keys     map[keyName]*seal.Key
	nodeKeys map[call.Holder]*seal.Key
	names    map[call.Holder]string
	crews    map[call.Crew]index.Crew
}

// NewReader takes the public device of a sheet's crew, or any other for the node's staff. It is good for as long as the view.
func NewReader(v *index.View, device string) *Reader {
	r := &Reader{v: v, self: call.PartyOf(v.Reader().Identity, device)}
	r.keys, r.nodeKeys, r.names = map[keyName]*seal.Key{}, map[call.Holder]*seal.Key{}, map[call.Holder]string{}
	if r.desk = v.Trusted() != "" && !r.self.Guest(); r.self.Guest() {
		r.guest = device
	}
	return r
}

// AtDesk reports whether she speaks for a desk.
func (r *Reader) AtDesk() bool { return r.desk }

func (r *Reader) standing(p call.Party) call.Standing { return r.v.Reader().Roster.OfParty(p) }

// parties has those who are believed first.
func (r *Reader) parties() (all []call.Party) {
	node := r.v.Reader()
	switch {
	case len(node.Trust) == 0:
		return nil
	case !r.desk:
		return []call.Party{r.self}
	}
	for key := range node.Trust {
		all = append(all, slices.DeleteFunc(r.v.PartiesAt(call.HolderOf(key[:]), mostAtANode), func(p call.Party) bool { return !p.Guest() })...)
	}
	var doubted []call.Party
	for _, m := range node.Roster.Members() {
		for _, p := range r.v.PartiesAt(m.Holder, mostAtANode) {
			if r.standing(p).Believed() {
				all = append(all, p)
			} else if !p.Guest() { // what it said before it was revoked stays in the log
				doubted = append(doubted, p)
			}
		}
	}
	most := len(doubted) + mostStrangers
	for _, p := range r.v.LateParties() {
		if len(doubted) < most && !r.standing(p).Believed() && !slices.Contains(doubted, p) {
			doubted = append(doubted, p)
		}
	}
	return append(all, doubted...)
}

// noThread counts as call.ErrNotFound, whose own words are about a call.
type noThread string

func (why noThread) Error() string { return string(why) }
func (noThread) Unwrap() error     { return call.ErrNotFound }

// find takes zero for her own.
func (r *Reader) find(id call.Crew) (call.Party, error) {
	node := r.v.Reader()
	switch {
	case len(node.Trust) == 0:
		return call.Party{}, noThread("this node trusts no desk's key, so it has no thread")
	case !r.desk && (id == 0 || id == r.self.Crew):
		return r.self, nil
	case !r.desk:
		return call.Party{}, noThread("only a desk has others' threads")
	case id == 0:
		return call.Party{}, fmt.Errorf("%w: a desk has no thread of its own, so name a station's or a crew's", call.ErrMalformed)
	}
	p, found := r.known(id)
	if !found || r.standing(p).Role == call.RoleDesk {
		return p, noThread(fmt.Sprint("no station or crew has the thread ", id))
	}
	return p, nil
}

func (r *Reader) known(id call.Crew) (call.Party, bool) {
	for _, m := range r.v.Reader().Roster.Members() {
		if m.Holder.Tag() == uint64(id) {
			return call.Party{Node: m.Holder, Crew: id}, true
		}
	}
	if s, held := r.v.Station(uint64(id)); held {
		return call.PartyOf(s.Message.Origin, ""), true
	} else if c, held := r.v.Crew(id, 0); held {
		return call.PartyOf(c.Message.Origin, c.Device), true
	}
	all := r.parties()
	if i := slices.IndexFunc(all, func(p call.Party) bool { return p.Crew == id }); i >= 0 {
		return all[i], true
	}
	c, held := r.crewAt(id)
	return call.PartyOf(c.Message.Origin, ""), held
}

// crewAt finds one that has signed on at a node of its own.
func (r *Reader) crewAt(node call.Crew) (index.Crew, bool) {
	if r.crews == nil {
		r.crews = map[call.Crew]index.Crew{}
		for _, c := range r.v.Crews(0) {
			if c.Message.Origin != nil && !call.IsGuest(c.Device) {
				r.crews[call.CrewOf(c.Message.Origin, "")] = c
			}
		}
	}
	c, held := r.crews[node]
	return c, held
}

func (r *Reader) nameOf(p call.Party, s call.Standing) string {
	if p.Guest() {
		c, _ := r.v.Crew(p.Crew, 0)
		return cmp.Or(c.Name, "crew "+p.Crew.String()[:4])
	} else if s.As != "" {
		return s.As
	} else if station, held := r.v.Station(p.Node.Tag()); held {
		return station.Name
	}
	c, _ := r.crewAt(p.Crew)
	return cmp.Or(c.Name, "node "+p.Crew.String()[:4])
}

// deskName is its office's, and its own as a station.
func (r *Reader) deskName(desk call.Holder) string {
	if r.names[desk] == "" {
		r.names[desk] = r.standing(call.Party{Node: desk, Crew: call.Crew(desk.Tag())}).As
		if s, held := r.v.Station(desk.Tag()); held && s.Name != r.names[desk] {
			r.names[desk] += " (" + s.Name + ")"
		}
	}
	return r.names[desk]
}

func (r *Reader) offices() string {
	return strings.Join(slices.Compact(slices.Sorted(maps.Values(r.v.Reader().Trust))), ", ")
}

// receipts returns when the other side got a text, and when it read it.
func (r *Reader) receipts(p call.Party, t index.Text) (got, read time.Time) {
	got, read = r.v.Said(p, !t.FromDesk, call.SayGot, t.Mark), r.v.Said(p, !t.FromDesk, call.SayRead, t.Mark)
	if t.FromDesk && t.From == p.Node { // the desk's own sheet
		got = t.Heard
	}
	if got.IsZero() || !read.IsZero() && read.Before(got) {
		got = read
	}
	return got, read
}

// summary counts some texts, and returns those that are unread.
func (r *Reader) summary(p call.Party, texts []index.Text) (t Thread, unread []index.Text) {
	s := r.standing(p)
	t = Thread{ID: p.Crew, Name: r.nameOf(p, s), Standing: s, Desk: r.offices(), Lines: []Line{}}
	for _, text := range texts {
		if text.Heard.After(t.Last) {
			t.Last = text.Heard
		}
		got, read := r.receipts(p, text)
		switch ours := text.FromDesk == r.desk; {
		case !read.IsZero():
		case ours && got.IsZero():
			t.Unreceived++
		case ours:
			t.Unseen++
		case r.hasKey(p, text):
			t.Unread, unread = t.Unread+1, append(unread, text)
		default:
			t.Locked++
		}
	}
	return t, unread
}

func (r *Reader) lines(p call.Party, t *Thread, texts []index.Text) []Line {
	lines := []Line{}
	for _, text := range texts {
		post, held := r.v.PostAt(text.At)
		if !held {
			continue
		}
		l := Line{
			ID: LineID(text.Mark), Thread: p.Crew, From: t.Name, To: t.Desk, FromDesk: text.FromDesk, Doubted: !t.Believed(),
			Text: post.Text, Open: text.Key == 0, Sent: text.Heard, AgoS: max(r.v.Now().Unix()-text.Heard.Unix(), 0),
		}
		if l.Received, l.Read = r.receipts(p, text); text.FromDesk {
			l.From, l.To = r.deskName(text.From), t.Name
		}
		if !l.Open {
			words, opened := r.open(p, text, &post)
			l.Text, l.Locked = words, !opened
		}
		lines = append(lines, l)
	}
	return lines
}

// Threads lists those that she can read: first the believed ones, first with something unread, and then the latest first.
func (r *Reader) Threads() []Thread {
	all := []Thread{}
	for _, p := range r.parties() {
		t, unread := r.summary(p, r.v.Texts(p, Window))
		t.Lines = r.lines(p, &t, unread[:min(len(unread), mostListed)])
		all = append(all, t)
	}
	rank := func(t Thread) int {
		if !t.Believed() {
			return 3 - min(t.Unread, 1)
		}
		return 1 - min(t.Unread, 1)
	}
	slices.SortFunc(all, func(a, b Thread) int { return cmp.Or(rank(a)-rank(b), b.Last.Compare(a.Last), cmp.Compare(a.ID, b.ID)) })
	return all
}

// Thread returns one with up to most of its lines. Zero stands for her own.
func (r *Reader) Thread(id call.Crew, most int) (Thread, error) {
	p, err := r.find(id)
	if err != nil {
		return Thread{}, err
	}
	most = min(max(most, 0), MostLines)
	t, _ := r.summary(p, r.v.Texts(p, Window))
	texts := r.v.Texts(p, most+1)
	t.Lines, t.More = r.lines(p, &t, texts[:min(len(texts), most)]), len(texts) > most
	_, t.Seals = r.readers(p)
	return t, nil
}

// Log returns the lines of all her threads that were sent in a period, the earliest first, and how many earlier ones
// it leaves out past most. A zero time sets no limit.
func (r *Reader) Log(since, until time.Time, most int) (log []Line, more int) {
	type entry struct {
		index.Text
		party call.Party
		turn  time.Time // which keeps a thread's order, whatever the clocks
	}
	var all []entry
	for _, p := range r.parties() {
		var turn time.Time
		for _, t := range slices.Backward(r.v.Texts(p, MostLines)) {
			if t.Heard.After(turn) {
				turn = t.Heard
			}
			if !t.Heard.Before(since) && (until.IsZero() || t.Heard.Before(until)) {
				all = append(all, entry{t, p, turn})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b entry) int { return cmp.Or(a.turn.Compare(b.turn), cmp.Compare(a.party.Crew, b.party.Crew)) })
	more, log = max(len(all)-most, 0), []Line{}
	threads := map[call.Party]*Thread{}
	for _, e := range all[more:] {
		if threads[e.party] == nil {
			t, _ := r.summary(e.party, nil)
			threads[e.party] = &t
		}
		log = append(log, r.lines(e.party, threads[e.party], []index.Text{e.Text})...)
	}
	return log, more
}

// Name is what her side is called in a log.
func (r *Reader) Name() string {
	if r.desk {
		return r.deskName(r.self.Node)
	}
	return r.nameOf(r.self, r.standing(r.self))
}
