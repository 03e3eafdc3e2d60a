package page

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
)

// oldPosition is how much older than its caller's latest word a position may be, and still pass for current.
const oldPosition = time.Hour

// post is one message.
type post struct {
	call.Body
	ID          string `json:"id"`
	Fingerprint string `json:"fingerprint"`
	Verified    string `json:"verified,omitempty"`
	SentS       int64  `json:"sent_s"`
	Mine        bool   `json:"mine,omitempty"`
	Passed      bool   `json:"passed,omitempty"` // it is mine, and a neighbour is known to have it
	ByCaller    bool   `json:"by_caller,omitempty"`
	Partial     bool   `json:"partial,omitempty"` // some of the messages about it may be missing
	Outdated    bool   `json:"outdated,omitempty"`
	Lapsed      bool   `json:"lapsed,omitempty"`

	call.Standing
	Unheeded bool `json:"unheeded,omitzero"`

	Unconfirmed bool     `json:"unconfirmed,omitzero"`
	Recalled    bool     `json:"recalled,omitzero"`
	As          string   `json:"as,omitzero"`       // the device that it has on the mesh, if it is mine
	Replaces    call.Act `json:"replaces,omitzero"` // its sender's word before this one

	// What an update changes.
	Placed  bool `json:"placed,omitzero"`  // it gives a new position
	Left    bool `json:"left,omitzero"`    // it takes the position away
	Counted bool `json:"counted,omitzero"` // it changes the number of people, or takes it away
	Graded  bool `json:"graded,omitzero"`  // it changes whether a life is in danger
}

// way leads from the reader to a caller.
type way struct {
	Metres  float64 `json:"metres"`
	Degrees float64 `json:"degrees"`
}

// staleness is why a call's position may no longer be right.
type staleness string

const (
	staleByAge  staleness = "age"
	staleByNews staleness = "news" // her words since may tell of a move
)

// rival is another value of one detail, which may be the later one.
type rival struct {
	At      *call.Position `json:"at,omitzero"`
	WithinM int            `json:"within_m,omitzero"`
	Place   string         `json:"place,omitzero"`
	Moved   bool           `json:"moved,omitzero"`
	People  int            `json:"people,omitzero"`
	Name    string         `json:"name,omitzero"`
}

func rivalOf(d call.Details) rival {
	return rival{d.At, d.WithinM, d.Place, d.Moved, d.People, d.Name}
}

// shownCall has the caller's latest position, number of people and name in place of the first.
type shownCall struct {
	*post
	dispatched
	Code       string         `json:"code"`
	Grid       string         `json:"grid,omitzero"`
	SaidDanger bool           `json:"said_danger,omitzero"` // by its caller, whatever a desk has made of that
	Way        *way           `json:"way,omitzero"`
	WasAt      *call.Position `json:"was_at,omitzero"`
	Moved      bool           `json:"moved,omitzero"`
	MaybeMoved bool           `json:"maybe_moved,omitzero"` // Moved only because the call that it continues had news after its position
	FirstPlace string         `json:"first_place,omitzero"`
	Stale      staleness      `json:"stale,omitzero"`
	Rivals     []rival        `json:"rivals,omitempty"`

	CanEnd bool `json:"can_end,omitzero"` // the reader made it, under a key that the node no longer has

	Sealed       call.Sealing `json:"sealed,omitzero"`
	PlaceHidden  bool         `json:"place_hidden,omitzero"`
	SealsAnswers bool         `json:"seals_answers,omitzero"`

	State        call.State `json:"state"`
	ClosedBy     string     `json:"closed_by,omitzero"`
	Reopened     bool       `json:"reopened,omitzero"`
	Unseen       bool       `json:"unseen,omitzero"`
	Unheard      bool       `json:"unheard,omitzero"` // her node sent her latest update after it had ended the call for good
	AskedAgain   bool       `json:"asked_again,omitzero"`
	Checking     bool       `json:"checking,omitzero"`
	Old          bool       `json:"old,omitzero"` // its end may have been given up
	Missing      int        `json:"missing,omitzero"`
	FirstMissing bool       `json:"first_missing,omitzero"` // one of Updates stands in for the message that made it
	Repeated     bool       `json:"repeated,omitzero"`      // and Text is what an update repeats of her earlier words

	Coming            int `json:"coming"`
	SaidResolved      int `json:"said_resolved"`
	LapsedClaims      int `json:"lapsed_claims"`
	UnconfirmedClaims int `json:"unconfirmed_claims"`
	Neighbours        int `json:"neighbours,omitzero"`

	Version     string  `json:"version"`
	Heard       int     `json:"heard"` // grows with each different thing that the caller has said
	Updates     []*post `json:"updates"`
	AllUpdates  bool    `json:"all_updates,omitzero"` // none that the node has is left out
	MoreUpdates int     `json:"more_updates,omitzero"`
	Replies     []*post `json:"replies"`
	MoreReplies int     `json:"more_replies"`
	Note        *post   `json:"note,omitzero"`     // the caller's latest, which a row shows though it has no replies
	MyWord      *post   `json:"my_word,omitzero"`  // the reader's last word as a helper
	Abridged    bool    `json:"abridged,omitzero"` // a row lacks some of its updates, replies or duplicates
	JobDone     bool    `json:"job_done,omitzero"` // the reader has called its job resolved, however long ago
	// Withdrawn says that the reader has reopened the call, or turned back from it, since its latest close.
	Withdrawn bool `json:"withdrawn_since_close,omitzero"`
}

// readCalls leaves out those that the index does not hold, and for a resident those that her device did not make, under any key.
func (r reader) readCalls(ids []floodlight.ID, replies int) []*shownCall {
	all := []*shownCall{}
	for _, id := range ids {
		if g, held := r.view.Group(id, mostReplies); held && (r.seesAll() || slices.Contains(r.callers, g.First.Device)) {
			all = append(all, r.group(g, replies))
		}
	}
	return all
}

func (r reader) trimmed(c index.Call, replies int) *shownCall {
	note, answered := r.callersNote(c.Replies), len(c.Replies) > 0
	c.Trim(replies)
	got := r.call(c)
	got.Note = note
	if replies == 0 && len(got.Updates) > 1 {
		// "I still need help" must not hide "we moved".
		got.Updates, got.AllUpdates = slices.Concat(got.Updates[:1], tellingUpdate(got.Updates)), false
	}
	got.Abridged = replies == 0 && (answered || len(got.Updates) < len(c.Updates))
	return got
}

func (r reader) callersNote(replies []call.Reply) *post {
	if i := slices.IndexFunc(replies, func(p call.Reply) bool { return p.ByCaller && p.Act == call.Note }); i >= 0 {
		return r.reply(replies[i])
	}
	return nil
}

// tellingUpdate is the latest update that says something new, unless that is the first of them, or there is none.
func tellingUpdate(updates []*post) []*post {
	if i := slices.IndexFunc(updates, func(p *post) bool { return p.Text != "" || p.Placed || p.Left || p.Counted || p.Graded }); i > 0 {
		return updates[i : i+1]
	}
	return nil
}

func (r reader) call(c index.Call) *shownCall {
	got := &shownCall{
		post: r.post(c.First), WasAt: c.WasAt, Moved: c.Moved, FirstPlace: c.First.Place, Rivals: convert(c.Rivals, rivalOf),
		State: c.State, ClosedBy: c.ClosedBy, Reopened: c.Reopened, Unseen: c.Unseen, AskedAgain: c.AskedAgain,
		Old: c.Old, Checking: c.Checking, Missing: c.Missing, FirstMissing: c.StandIn, Repeated: c.StandIn && c.First.Earlier != "",
		Coming: c.Coming, SaidResolved: c.SaidResolved, LapsedClaims: c.Lapsed, UnconfirmedClaims: c.Unconfirmed,
		Version: c.Version, Heard: c.Heard, Neighbours: c.Neighbours, Sealed: c.Sealing, PlaceHidden: c.Hidden.Place,
		Updates: convert(c.Updates, r.update), MoreUpdates: c.MoreUpdates, Replies: convert(c.Replies, r.reply), MoreReplies: c.MoreReplies,
	}
	got.At, got.AtS, got.WithinM, got.Place = c.At, c.AtS, c.WithinM, c.Place
	got.People, got.Name, got.Partial = c.People, c.Name, c.Partial
	got.AllUpdates = len(c.Updates) < call.MostUpdates
	got.JobDone = slices.ContainsFunc(c.Assignments, func(a call.Assignment) bool { return a.Crew == r.crew && a.Answer == call.JobDone })
	got.MaybeMoved = c.First.LastAt != nil && !slices.ContainsFunc(c.Updates, func(p call.Post) bool { return p.Left || p.Placed })
	got.CanEnd = !got.Mine && c.First.ProofBy(r.device) != ""
	got.markReplaced()
	got.markGraded()
	got.Code, got.Grid, got.Danger, got.SaidDanger = c.Code.String(), c.At.Grid(), c.Danger, c.SaidDanger == call.Life
	spokeS := got.SentS
	if len(got.Updates) > 0 {
		spokeS = got.Updates[0].SentS
	}
	got.Unheard = c.Over() && len(got.Replies) > 0 && spokeS > got.Replies[0].SentS
	if c.Stale {
		got.Stale = staleByNews
	} else if c.At != nil && spokeS-c.AtS > int64(oldPosition.Seconds()) {
		got.Stale = staleByAge
	}
	if r.here != nil && c.At != nil {
		metres, degrees := r.here.Toward(*c.At)
		got.Way = &way{metres, degrees}
	}
	if word, said := c.SaidBy(r.helpers...); said && !got.Mine {
		got.MyWord = cmp.Or(got.sinceClose(word), r.reply(word))
		got.MyWord.Replaces = cmp.Or(got.MyWord.Replaces, wordBefore(c.Posts, word.Post))
	}
	if word, said := c.SaidBy(r.devices...); said && !got.Mine {
		got.Withdrawn = word.Act == call.Withdraw && got.sinceClose(word) != nil
	}
	return got
}

// wordBefore is what a helper had last said of going, which a call with many replies no longer lists.
func wordBefore(posts []call.Post, word call.Post) (act call.Act) {
	latest := int64(0)
	for _, p := range posts {
		same := p.Device == word.Device && p.Message.Origin.Equal(word.Message.Origin)
		if order := p.Order(); same && (p.Act.Claims() || p.Act == call.Withdraw) && p.Act != word.Act && latest < order && order < word.Order() {
			act, latest = p.Act, order
		}
	}
	return act
}

// sinceClose finds a reply among those that are later than every trusted close.
func (c *shownCall) sinceClose(reply call.Reply) *post {
	id := reply.Message.ID.String()
	last := slices.IndexFunc(c.Replies, func(p *post) bool { return p.ID == id || p.Act == call.Close && p.Verified != "" })
	if last < 0 || c.Replies[last].ID != id {
		return nil
	}
	return c.Replies[last]
}

func (c *shownCall) markReplaced() {
	before := map[[2]string]call.Act{}
	for _, reply := range slices.Backward(c.Replies) {
		if sender := [2]string{reply.Fingerprint, reply.Device}; reply.Act != call.Note {
			reply.Replaces, before[sender] = before[sender], reply.Act
		}
	}
}

// markGraded is called while the call still has the danger of its first message. Every update repeats the latest.
func (c *shownCall) markGraded() {
	life := c.Danger == call.Life
	for _, update := range slices.Backward(c.Updates) {
		if update.Graded = update.Danger != "" && (update.Danger == call.Life) != life; update.Graded {
			life = !life
		}
	}
}

func (r reader) update(update call.Post) *post {
	p := r.post(update)
	if p.Placed, p.Left, p.Counted = update.Placed, update.Left, update.Counted; !p.Placed {
		p.Place = "" // it only repeats that
	}
	return p
}

func (r reader) reply(reply call.Reply) *post {
	p := r.post(reply.Post)
	p.ByCaller, p.Outdated, p.Lapsed, p.Unconfirmed = reply.ByCaller, reply.Outdated, reply.Lapsed, reply.Unconfirmed
	p.Recalled, p.Standing, p.Unheeded = reply.Recalled, reply.Standing, reply.Unheeded
	return p
}

func (r reader) owns(p call.Post) bool { return p.Own && slices.Contains(r.callers, p.Device) }

func (r reader) post(p call.Post) *post {
	m, mine := p.Message, r.owns(p)
	var as string
	if mine && p.Device != "" {
		as, p.Device = p.Device, r.device
	}
	// The text ends with the place, for readers that know no such detail.
	if rest, ends := strings.CutSuffix("\n"+p.Text, "\n"+p.Place); ends && p.Place != "" {
		p.Text = strings.TrimPrefix(rest, "\n")
	}
	return &post{
		Body: p.Body, ID: m.ID.String(), Fingerprint: floodlight.Fingerprint(m.Origin), Verified: p.Verified,
		SentS: m.Sent.Unix(), Mine: mine, Passed: mine && r.node.Passed(m), As: as,
	}
}
