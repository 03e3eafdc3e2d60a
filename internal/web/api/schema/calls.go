package schema

import (
	"cmp"
	"encoding/hex"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/trust"
)

// Post is one message about a call or a notice.
type Post struct {
	ID        ID             `json:"id"`
	Sent      time.Time      `json:"sent"`
	Sender    string         `json:"sender"`                   // the fingerprint of its key
	Verified  string         `json:"verified,omitzero"`        // the name under which the node trusts that key
	Name      string         `json:"name_unverified,omitzero"` // whatever the sender typed
	Act       call.Act       `json:"act,omitzero"`
	Text      string         `json:"text"`
	People    int            `json:"people,omitzero"`
	At        *call.Position `json:"at,omitzero"`
	AtTime    time.Time      `json:"at_time,omitzero"`   // when the position was taken, by the sender's clock
	WithinM   int            `json:"within_m,omitzero"`  // how coarse it is
	Place     string         `json:"place,omitzero"`     // the position in words
	Moved     bool           `json:"moved,omitzero"`     // the earlier position is no longer true
	Uncounted bool           `json:"uncounted,omitzero"` // nor is the earlier number of people
	Danger    call.Danger    `json:"danger,omitzero"`
}

func fromPost(p call.Post) Post {
	m := p.Message
	return Post{
		ID: ID(m.ID), Sent: m.Sent.UTC(), Sender: floodlight.Fingerprint(m.Origin), Verified: p.Verified, Name: p.Name, Act: p.Act, Text: p.Text,
		People: p.People, At: p.At, AtTime: timeOf(p.AtS), WithinM: p.WithinM, Moved: p.Moved, Uncounted: p.Uncounted, Place: p.Place, Danger: p.Danger,
	}
}

func timeOf(unixSeconds int64) time.Time {
	if unixSeconds == 0 {
		return time.Time{}
	}
	return time.Unix(unixSeconds, 0).UTC()
}

func seq(p call.Post) int64 { return cmp.Or(p.Seq, p.Message.Sent.UnixMilli()) }

// Reply is what someone said about a call, other than its caller's news.
type Reply struct {
	Post
	Seq      int64 `json:"seq"` // which its sender's next word must exceed
	ByCaller bool  `json:"by_caller,omitzero"`
	Outdated bool  `json:"outdated,omitzero"`
	Lapsed   bool  `json:"lapsed,omitzero"` // it is outdated for its age
	Reopen   bool  `json:"reopen,omitzero"` // it takes back its office's close
	// Unconfirmed marks an "on my way" that did not know of a close, a recall, or its sender's turning back.
	Unconfirmed bool `json:"unconfirmed,omitzero"`
	call.Standing
	Unheeded bool `json:"unheeded,omitzero"` // it is a claim, and the node does not believe its sender
}

// Call is a call for help as it stands. Its Post is its first message, with the latest name, people and position.
type Call struct {
	Post
	Code         string         `json:"code,omitzero"`
	Grid         string         `json:"grid,omitzero"`        // of its position
	DangerBy     string         `json:"danger_by,omitzero"`   // the office, if Danger is a desk's word
	SaidDanger   call.Danger    `json:"said_danger,omitzero"` // the caller's own
	Assignments  []Assignment   `json:"assignments,omitzero"`
	JoinedTo     ID             `json:"joined_to,omitzero"`      // the call of which a desk says that it is a duplicate
	WasAt        *call.Position `json:"was_at,omitzero"`         // the last position of a caller who has moved
	FirstPlace   string         `json:"first_place,omitzero"`    // with which Text ends, if she has left it
	Stale        bool           `json:"position_stale,omitzero"` // she has written since she gave her position
	ForOther     bool           `json:"for_other,omitzero"`      // it was made for someone other than its sender
	State        call.State     `json:"state"`
	ClosedBy     string         `json:"closed_by,omitzero"`
	Coming       int            `json:"on_the_way"`
	SaidResolved int            `json:"said_resolved"`
	Neighbours   int            `json:"neighbours,omitzero"` // on the way by their own word, which the node does not believe
	Lapsed       int            `json:"lapsed,omitzero"`     // helpers whose word is too old to count
	Reopened     bool           `json:"reopened,omitzero"`   // it is open, and a trusted key had closed it
	Partial      bool           `json:"partial,omitzero"`    // some messages about it may be missing
	Checking     bool           `json:"checking,omitzero"`   // it may have been taken or ended while the node was away
	Updates      []Post         `json:"updates,omitzero"`    // the caller's news, latest first
	MoreUpdates  int            `json:"more_updates,omitzero"`
	Replies      []Reply        `json:"replies,omitzero"`
	MoreReplies  int            `json:"more_replies,omitzero"`
	Unconfirmed  int            `json:"unconfirmed,omitzero"` // helpers who may no longer be on the way
	TakenUntil   time.Time      `json:"taken_until,omitzero"` // when the last claim on an open call lapses
	AskedAgain   bool           `json:"asked_again,omitzero"` // it is open, and its caller had ended it
	Missing      int            `json:"missing,omitzero"`     // her updates that are known not to be here
	Rivals       []Rival        `json:"rivals,omitzero"`
	Exercise     string         `json:"exercise,omitzero"`  // the id of the exercise, if it is practice
	Via          string         `json:"via,omitzero"`       // what the caller's node calls itself
	Continues    ID             `json:"continues,omitzero"` // her earlier call
	Sealed       call.Sealing   `json:"sealed,omitzero"`    // what the reader has of its sealed parts
	// Version is for an act to repeat, so that it answers only what its sender had seen.
	Version string `json:"version,omitzero"`
	// Heard is for a close or a claim of resolved to repeat, so that it does not stand against words that come later.
	Heard int `json:"heard,omitzero"`
	// NextSeq is the least seq for what the node says next about the call.
	NextSeq int64 `json:"next_seq,omitzero"`
	// Cursor asks for the changes after this call's last one. Next is only its place in history, so it cannot
	// always show that the history or the trusted keys are others.
	Cursor string            `json:"cursor,omitzero"`
	Next   floodlight.Cursor `json:"next,string,omitzero"`
	// These are for CAP. Only a WholeCall carries them.
	Trail   []index.Step `json:"-"`
	StandIn bool         `json:"-"`
	Began   time.Time    `json:"-"` // when a StandIn's call was sent, if that is known
}

// Rival is another value of one detail, which may be the later.
type Rival struct {
	At     *call.Position `json:"at,omitzero"`
	Place  string         `json:"place,omitzero"`
	Moved  bool           `json:"moved,omitzero"`
	People int            `json:"people,omitzero"`
	Name   string         `json:"name_unverified,omitzero"`
}

// FromCall makes a call's document.
func FromCall(c index.Call) Call {
	doc := Call{
		Post: fromPost(c.First), State: c.State, ClosedBy: c.ClosedBy, Coming: c.Coming, SaidResolved: c.SaidResolved,
		Partial: c.Partial, MoreUpdates: c.MoreUpdates, MoreReplies: c.MoreReplies, Next: c.After.From, Cursor: c.After.String(),
		WasAt: c.WasAt, Stale: c.Stale, ForOther: c.First.ForOther, Reopened: c.Reopened, Lapsed: c.Lapsed, NextSeq: c.NextSeq, Heard: c.Heard, StandIn: c.StandIn,
	}
	doc.Name, doc.People, doc.At, doc.Began = c.Name, c.People, c.At, c.Began
	doc.AtTime, doc.WithinM, doc.Moved = timeOf(c.AtS), c.WithinM, c.Moved
	doc.Place, doc.Exercise, doc.Via, doc.Continues = c.Place, c.Exercise, c.First.Via, ID(c.First.Continues)
	if !strings.Contains(c.Place, c.First.Place) {
		doc.FirstPlace = c.First.Place
	}
	doc.Neighbours, doc.Sealed, doc.Checking = c.Neighbours, c.Sealing, c.Checking
	doc.Unconfirmed, doc.AskedAgain, doc.Missing, doc.Version = c.Unconfirmed, c.AskedAgain, c.Missing, c.Version
	if c.State == call.StateOpen && c.Coming+c.SaidResolved > 0 {
		doc.TakenUntil = c.TakenUntil
	}
	doc.Code, doc.Grid, doc.JoinedTo = c.Code.String(), c.At.Grid(), ID(c.JoinedTo)
	doc.Danger, doc.DangerBy, doc.SaidDanger = c.Danger, c.DangerBy, c.SaidDanger
	for _, a := range c.Assignments {
		doc.Assignments = append(doc.Assignments, Assignment{a.Crew, a.CrewName, a.Verified, a.Text, a.State, a.Due})
	}
	for _, d := range c.Rivals {
		doc.Rivals = append(doc.Rivals, Rival{d.At, d.Place, d.Moved, d.People, d.Name})
	}
	// A hand-written close must name her latest plea, and takes that from here.
	if len(c.Spoke) > 0 && c.Spoke[0].Noted {
		doc.ListNote(c.Spoke[0])
	}
	for _, update := range c.Updates {
		doc.Updates = append(doc.Updates, fromPost(update))
	}
	for _, reply := range c.Replies {
		doc.Replies = append(doc.Replies, Reply{fromPost(reply.Post), seq(reply.Post), reply.ByCaller, reply.Outdated, reply.Lapsed, reply.Reopen, reply.Unconfirmed, reply.Standing, reply.Unheeded})
	}
	return doc
}

// ListNote puts a caller's note first among the updates, unless it is there.
func (c *Call) ListNote(note call.Post) {
	if len(c.Updates) == 0 || c.Updates[0].ID != ID(note.Message.ID) {
		note.Body = call.Body{Act: call.Note, Text: note.Text}
		c.Updates = append([]Post{fromPost(note)}, c.Updates...)
	}
}

// WholeCall also carries what CAP needs to name the versions of a call.
type WholeCall struct {
	Call
	Steps        []index.Step `json:"trail,omitzero"`
	FirstMissing bool         `json:"first_missing,omitzero"`
	FirstSent    time.Time    `json:"first_sent,omitzero"`
}

// FromWholeCall makes a call's document.
func FromWholeCall(c *index.Call) WholeCall {
	doc := WholeCall{Call: FromCall(*c), Steps: c.Trail(), FirstMissing: c.StandIn}
	if c.StandIn {
		doc.FirstSent = c.Began.UTC()
	}
	return doc
}

// Decode returns the call with its Trail, StandIn and Began.
func (doc WholeCall) Decode() Call {
	doc.Trail, doc.StandIn, doc.Began = doc.Steps, doc.FirstMissing, doc.FirstSent
	return doc.Call
}

// Calls is a stretch of the calls, in the order in which they last changed.
type Calls struct {
	Calls []Call `json:"calls"`
	// Left has each call that changed and that the filter does not pick. Some are among Calls too.
	Left []ID   `json:"left"`
	Next string `json:"next"`
	More bool   `json:"more"`
	// Missed says that the node's full disk has given up a message from after the cursor, or the call that one was about.
	Missed bool `json:"missed"`
	// Restarted says that the cursor was from another history or other trusted keys, so these are the calls from the
	// start: forget the earlier ones. Missed is then set too.
	Restarted bool `json:"restarted"`
}

// Trust gives the name of each key that a node trusts, by its 64 hex digits.
type Trust struct {
	Keys map[string]string `json:"keys"`
}

// FromTrust makes the document of trusted keys.
func FromTrust(keys call.Trust) Trust {
	doc := Trust{map[string]string{}}
	for key, name := range keys {
		doc.Keys[hex.EncodeToString(key[:])] = name
	}
	return doc
}

// Decode is the inverse of FromTrust.
func (doc Trust) Decode() (call.Trust, error) {
	keys := call.Trust{}
	for text, name := range doc.Keys {
		key, err := trust.ParseKey(text)
		if err != nil {
			return nil, err
		}
		keys[key] = name
	}
	return keys, nil
}
