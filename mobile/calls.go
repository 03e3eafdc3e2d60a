package mobile

import (
	"context"
	"fmt"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

const (
	mostReplies = 50
	mostCalls   = 1000
)

// What a Post can do to a call.
const (
	// ActUpdate is the caller's news, and says that help is still needed.
	ActUpdate = string(call.Update)
	// ActCancel ends the caller's own call.
	ActCancel = string(call.Cancel)
	// ActOnMyWay says that this phone is going to the call. It lapses after an hour, unless it is said again.
	ActOnMyWay = string(call.OnMyWay)
	// ActResolved ends the caller's own call. From anyone else it is only a claim.
	ActResolved = string(call.Resolved)
	// ActClose closes a call on the nodes that trust this one's key.
	ActClose = string(call.Close)
	// ActWithdraw takes back ActOnMyWay, ActClose or a claim of ActResolved.
	ActWithdraw = string(call.Withdraw)
	// ActReopen takes back the ActClose of any key that is trusted under the same name as this one.
	ActReopen = "reopen"
	// ActNote is words for the other side, such as a question. A caller's must be read before her call can end.
	ActNote = string(call.Note)
)

// SealedWords is the line that stands in a text for words that are sealed.
const SealedWords = call.SealedWords

// Position is a place in WGS 84 degrees.
type Position struct{ Lat, Lon float64 }

// NewPosition makes a position.
func NewPosition(lat, lon float64) *Position { return &Position{lat, lon} }

func (n *Node) read(f func(*index.View)) error {
	return coded(n.station.Index.ReadAll(context.Background(), f))
}

// Post is one message about a call.
type Post struct {
	ID string
	// Act is empty for the message that made the call.
	Act string
	// Sent is by the sender's clock, which may be years wrong.
	Sent int64
	// Sender is the fingerprint of its key, and Verified the name under which the node trusts that, if it does.
	Sender, Verified string
	// Name is whatever the sender typed.
	Name, Text string
	// Outdated says that it no longer counts: its sender has said something else, the caller still needs help, the
	// call has reopened, or it has Lapsed for its age.
	Outdated, Lapsed bool
	// Lapses is when a claim that counts will not, in Unix seconds by this node's clock. Otherwise it is zero.
	Lapses int64
	// Moved says that an update takes back the caller's position.
	Moved bool
	// People, At and Place are the details that it gives or repeats.
	People int
	At     *Position
	Place  string
	// Unconfirmed marks an ActOnMyWay that did not know of a close, a recall, or its sender's turning back.
	Unconfirmed bool
	// Role is that of a helper. EnrolledAs is the name in its grant, and VouchedBy the office or the station that answers for it.
	Role, EnrolledAs, VouchedBy string
	// Unheeded marks a claim that keeps the call from nobody, since the node does not believe its sender.
	Unheeded bool
}

func newPost(p call.Post) *Post {
	m := p.Message
	return &Post{
		ID: m.ID.String(), Act: string(p.Act), Sent: m.Sent.Unix(), Sender: floodlight.Fingerprint(m.Origin), Verified: p.Verified,
		Name: p.Name, Text: p.Text, Moved: p.Moved, People: p.People, At: (*Position)(p.At), Place: p.Place,
	}
}

func newReply(r call.Reply) *Post {
	p := newPost(r.Post)
	p.Unconfirmed, p.Unheeded = r.Unconfirmed, r.Unheeded
	p.Role, p.EnrolledAs, p.VouchedBy = string(r.Role), r.As, r.By
	p.Outdated, p.Lapsed, p.Lapses = r.Outdated, r.Lapsed, max(r.Lapses.Unix(), 0)
	return p
}

// Posts is a list of posts.
type Posts struct{ posts []*Post }

// Size is how many there are.
func (p *Posts) Size() int { return len(p.posts) }

// Get returns one, counting from zero.
func (p *Posts) Get(i int) *Post { return at(p.posts, i) }

// Call is a call for help as it stands.
type Call struct {
	// First is the message that made the call, and gives it its id.
	First *Post
	// State is "open", "cancelled" or "resolved" by the caller, or "closed" by the trusted key named ClosedBy.
	State, ClosedBy string
	// Reopened says that it is open, and that a trusted key had closed it.
	Reopened bool
	// ForOther says that it was made for someone other than its sender.
	ForOther bool
	// Name, People and At are the latest that the caller gave. At is missing if she gave none, or has moved from WasAt.
	Name      string
	People    int
	At, WasAt *Position
	// PositionStale says that she has written since she gave her position, and may have told of a move.
	PositionStale bool
	// AtTime is when that position was taken, in Unix seconds by her clock, and WithinMetres how coarse it is, if she said.
	AtTime       int64
	WithinMetres int
	// OnTheWay and SaidResolved count the people, other than the caller, whose last word that is. Lapsed counts
	// those whose word is too old to count.
	OnTheWay, SaidResolved, Lapsed int
	// Neighbours counts those who say that they are on their way, and whom the node does not believe.
	Neighbours int
	// Partial says that some messages about it may be missing, for want of disk. Old says more: its caller
	// last spoke before the history that a full node keeps whole, so it may well have ended.
	Partial, Old bool
	// Checking says that it seems free, but may have been taken or ended while the node was away. It comes and goes with no message.
	Checking bool
	// Updates is the caller's news, and Replies has up to 50 of the rest. The latest come first.
	Updates, Replies *Posts

	// Place is her position in words, and Moved says that she has left where she called from.
	Place string
	Moved bool
	// Rivals has one detail in each Post: other values that she gave from a restored phone. Any may
	// be the later, so show them all.
	Rivals *Posts
	// Unconfirmed counts the helpers who may no longer be on the way, and Missing her updates that
	// have not arrived.
	Unconfirmed, Missing int
	// AskedAgain says that it is open, and that she had ended it.
	AskedAgain bool
	// Exercise is the ID of its exercise if it is practice, Via the name that her shelter gives itself,
	// and Continues the id of her earlier call. Each may be empty.
	Exercise, Via, Continues string
	// Code names it over a voice radio. Danger is "life", "low" or empty. Reached is the office whose desk has said that it has the call.
	Code, Danger, Reached string
	// Sealed is "read", "closed" if the node lacks the key, "missing" if a sealed part has not come, or empty if there is none.
	// Each text has the line SealedWords in the place of what cannot be read.
	Sealed string
	// SealsAnswers says that a helper's Text will be sealed to the call's readers, unless its Words are "open". Otherwise show that it is public.
	SealsAnswers bool
	// Main is the call that a desk has joined this one to, if any. Its helpers are this caller's too.
	Main *Call
	// Duplicates are the other calls that are joined to the same one, or to this. A main call's OnTheWay counts their helpers too.
	Duplicates *Calls

	id    floodlight.ID
	shown index.Call // without its replies
}

func newCall(g index.Group) *Call {
	c := g.Call
	call := &Call{
		First: newPost(c.First), State: string(c.State), ClosedBy: c.ClosedBy, Name: c.Name, People: c.People, At: (*Position)(c.At),
		OnTheWay: c.Coming, SaidResolved: c.SaidResolved, Lapsed: c.Lapsed, Partial: c.Partial, Old: c.Old, Checking: c.Checking,
		Reopened: c.Reopened, ForOther: c.First.ForOther, WasAt: (*Position)(c.WasAt), AtTime: c.AtS, WithinMetres: c.WithinM,
		Updates: new(Posts), Replies: new(Posts), id: c.First.Message.ID,
		PositionStale: c.Stale, Place: c.Place, Moved: c.Moved, Rivals: new(Posts), Unconfirmed: c.Unconfirmed, Missing: c.Missing,
		AskedAgain: c.AskedAgain, Exercise: c.Exercise, Via: c.First.Via,
		Code: c.Code.String(), Danger: string(c.Danger), Reached: g.Reached, Neighbours: c.Neighbours, Sealed: string(c.Sealing), SealsAnswers: g.SealsAnswers(),
	}
	if g.Main != nil {
		call.Main = newCall(index.Group{Call: *g.Main})
	} else {
		call.OnTheWay, _ = g.Help()
	}
	call.Duplicates = &Calls{Total: len(g.Duplicates)}
	for _, d := range g.Duplicates {
		call.Duplicates.calls = append(call.Duplicates.calls, newCall(index.Group{Call: d}))
	}
	if c.First.Continues != (floodlight.ID{}) {
		call.Continues = c.First.Continues.String()
	}
	for _, d := range c.Rivals {
		call.Rivals.posts = append(call.Rivals.posts, &Post{Name: d.Name, People: d.People, At: (*Position)(d.At), Place: d.Place, Moved: d.Moved})
	}
	for _, update := range c.Updates {
		call.Updates.posts = append(call.Updates.posts, newPost(update))
	}
	for _, reply := range c.Replies {
		call.Replies.posts = append(call.Replies.posts, newReply(reply))
	}
	call.shown, call.shown.Replies = c, nil
	return call
}

// Call returns one call, or fails with "not_found".
func (n *Node) Call(id string) (call *Call, err error) {
	parsed, err := floodlight.ParseID(id)
	if err != nil {
		return nil, malformed(err)
	}
	if err = n.read(func(v *index.View) {
		if c, held := v.Group(parsed, mostReplies); held {
			call = newCall(c)
		}
	}); err == nil && call == nil {
		err = fmt.Errorf("not_found: the node's list of calls has no %s", id)
	}
	return call, err
}

// Query picks a page of calls. Open calls come first.
type Query struct {
	// Skip and Most cut the page, which has at most 1,000.
	Skip, Most int
	// AsOf and AsOfTime are zero, or those of an earlier page, so that the pages neither repeat nor skip a call.
	// A page is short of those that the node has given up since.
	AsOf, AsOfTime int64
	// OnlyOpen leaves out closed calls, and Untaken also those that someone is going to or calls resolved.
	OnlyOpen, Untaken bool
	// Search has words that must all be in a call, ignoring case and accents.
	Search string
	// Near puts the nearest calls first, in place of the latest. WithinMetres then leaves out the rest, unless it is zero.
	Near         *Position
	WithinMetres float64
	// Oldest puts first the calls that were made first, unless there is a Near.
	Oldest bool
	// Hide has the fingerprints of senders to leave out, with spaces between them.
	Hide string
}

// NewQuery asks for the first most calls.
func NewQuery(most int) *Query { return &Query{Most: most} }

// Calls is a page of calls.
type Calls struct {
	// Total counts the calls on all pages.
	Total int
	// Hidden counts those that Query.Hide left out.
	Hidden         int
	AsOf, AsOfTime int64
	// Cut says that older calls are left out, since no disk has room for their index.
	Cut    bool
	calls  []*Call
	crowds []index.Crowd
}

// Size is how many calls the page has.
func (c *Calls) Size() int { return len(c.calls) }

// Get returns one, counting from zero.
func (c *Calls) Get(i int) *Call { return at(c.calls, i) }

// SentBy is how many open calls a sender on this page has, if that is more than a few, and otherwise zero. It may be a
// shelter's node or a flooder, so show it, and offer Query.Hide. By latest, all but a few of them come after other senders'.
func (c *Calls) SentBy(sender string) int {
	for _, crowd := range c.crowds {
		if crowd.Fingerprint == sender {
			return crowd.Open
		}
	}
	return 0
}

// Calls answers a query.
func (n *Node) Calls(query *Query) (*Calls, error) {
	if query == nil || query.Skip < 0 || query.Most < 0 || query.Most > mostCalls || query.Near == nil && query.WithinMetres != 0 {
		return nil, malformed(fmt.Errorf("a query needs a Skip of 0 or more, a Most of 0 to %d, and Near if it has WithinMetres", mostCalls))
	}
	q := index.Query{Skip: query.Skip, Most: query.Most, AsOf: floodlight.Cursor(query.AsOf), AsOfS: query.AsOfTime, Hide: strings.Fields(query.Hide)}
	q.Untaken, q.Search, q.WithinM = query.Untaken, query.Search, query.WithinMetres
	if query.OnlyOpen {
		q.States = []call.State{call.StateOpen}
	}
	if query.Near != nil {
		q.Order, q.From = index.ByDistance, call.Position(*query.Near)
	} else if query.Oldest {
		q.Order = index.ByWait
	}
	page := new(Calls)
	if err := n.read(func(v *index.View) {
		list := v.List(q)
		page.Total, page.AsOf, page.Cut, page.calls = list.Total, int64(list.AsOf), v.Cut(), nil
		page.Hidden, page.AsOfTime, page.crowds = list.Hidden, list.AsOfS, list.Crowds
		for _, id := range list.IDs {
			if c, held := v.Group(id, mostReplies); held {
				page.calls = append(page.calls, newCall(c))
			}
		}
	}); err != nil {
		return nil, err
	}
	return page, nil
}
