package call

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
)

// Reasons why nothing was written. Test for them with errors.Is.
var (
	ErrMalformed  = errors.New("the request is malformed")
	ErrNotFound   = errors.New("the node does not have the call")
	ErrNotYours   = errors.New("the call was not made by this phone, with a key that the node still has")
	ErrEnded      = errors.New("the call has ended")
	ErrNotClosed  = errors.New("this office has not closed the call")
	ErrNotTrusted = errors.New("the node's own key is not among those that it trusts")
	ErrAmbiguous  = errors.New("give the longer code")
)

// Side says as whom somebody speaks, where an act is open to both.
type Side string

// The sides. With neither, whoever made a call speaks as its caller.
const (
	AsCaller Side = "caller"
	AsHelper Side = "helper"
)

// Intent is what a user did. With no Act it makes a call.
type Intent struct {
	Act  Act    `json:"act,omitzero"`
	Text string `json:"text,omitzero"`

	// The details are as in a Body. In an Update each one that is given is news, so give only those
	// that she changed. A helper gives only Name.
	Name      string    `json:"name,omitzero"`
	People    int       `json:"people,omitzero"`
	At        *Position `json:"at,omitzero"`
	AtS       int64     `json:"at_s,omitzero"`
	WithinM   int       `json:"within_m,omitzero"`
	Place     string    `json:"place,omitzero"`
	Moved     bool      `json:"moved,omitzero"`
	Uncounted bool      `json:"uncounted,omitzero"`
	Danger    Danger    `json:"danger,omitzero"` // also in a Triage

	// These are a caller's. Her Name, Phone and Private details are sealed if the node knows a county's key, and otherwise
	// public. HidePlace leaves open only a square of about a kilometre. If it is nil, her place is as hidden as it was.
	Phone     string   `json:"phone,omitzero"`
	Private   string   `json:"private,omitzero"`
	Words     Audience `json:"words,omitzero"`
	HidePlace *bool    `json:"hide_place,omitzero"`
	// SealTo has the county's keys as her form knew them. They are used if the node has none, as after a wipe.
	SealTo Offices `json:"seal_to,omitzero"`

	Crew Crew   `json:"crew,omitzero"` // for Assign and Unassign
	Into string `json:"into,omitzero"` // for Join: the other call's id, or for a node its code

	// These are for a new call. Earlier has the words of one that it continues, in case the node has
	// lost that. Unsure says that she may have left that one's position, though she has not said so.
	ForOther bool   `json:"for_other,omitzero"`
	Exercise string `json:"exercise,omitzero"`
	Earlier  string `json:"earlier,omitzero"`
	Unsure   bool   `json:"unsure,omitzero"`

	// Version is that of the Call as the user saw it, so that the act answers nothing which came
	// later. With none, she has seen all that the node has.
	Version string `json:"version,omitzero"`
	Side    Side   `json:"side,omitzero"`

	// An intent that has been left Open has its Body.Sealed, and the whole that it was made from.
	sealed string
	whole  *Intent
}

// rule is what Compose must know of an act.
type rule struct {
	side Side // who may say it, if not both
	// What a helper's lists as seen, beside her own words: the caller's pleas, and the trusted closes.
	pleas, closes bool
	answers       bool // and her assignment
	refused       []State
}

var rules = map[Act]rule{
	Update:   {side: AsCaller, refused: []State{StateCancelled, StateResolved}},
	Cancel:   {side: AsCaller},
	Resolved: {pleas: true, closes: true, answers: true},
	OnMyWay:  {side: AsHelper, closes: true, answers: true, refused: ended},
	Withdraw: {side: AsHelper, answers: true},
	Close:    {side: AsHelper, pleas: true, closes: true, refused: []State{StateCancelled, StateResolved}},
	Reopen:   {side: AsHelper, closes: true, refused: []State{StateCancelled, StateResolved}},
	Note:     {},
	Triage:   {side: AsHelper, refused: ended},
	Assign:   {side: AsHelper, refused: ended},
	Unassign: {side: AsHelper},
	Join:     {side: AsHelper, refused: ended},
	Split:    {side: AsHelper},
	Parted:   {side: AsHelper},
}

var ended = []State{StateCancelled, StateResolved, StateClosed}

// Speaker is the phone that acts, at the node that writes for it.
type Speaker struct {
	// Devices are the values of Body.Device that it may use, the usual one first. With none it is the
	// node itself. Callers are others under which it may go on with the calls that it made.
	Devices, Callers []string
	// As is the one of those under which it made a call, if the node no longer has that.
	As *string
	// Secret is the device as the phone itself names it, which gives a guest's call its Lock.
	Secret, salt string
	tried        bool // at a release that made a Lock of any Secret
	// SignOns are its latest under each key, the latest first, if the node has had several.
	SignOns []Post
	// Crew, if it is not zero, says under which of those keys it answers.
	Crew Crew
	// Via is the name of the node, for a guest's call, and Vias has those that it may have had at an earlier try.
	Via  string
	Vias []string
	// Ended says that she has been shown her own end of the call, which a restored node may lack.
	Ended bool
	// Partial says that the node has not read all of its messages about the call.
	Partial bool
	// Along says that the act is on another call, and reaches this one because they are joined.
	// Upward says that this one is not under the other.
	Along, Upward bool
	// InRow says that another call of the row can take sealed words.
	InRow bool
	// AfterEnd is Body.AfterEnd.
	AfterEnd bool

	// Once is Body.Once, as OnceOf gives it.
	Once string
	// Run is a NewRun. Resumes, which may be nil, reports whether a stamp is the last that was ever
	// given in its run, so that the run can go on.
	Run     string
	Resumes func(Stamp) bool
}

func (s Speaker) devices() []string {
	if len(s.Devices) == 0 {
		return []string{""}
	}
	return s.Devices
}

// All is every device under which the speaker may have made a call.
func (s Speaker) All() []string { return slices.Concat(s.devices(), s.Callers) }

// Formerly is each other way in which the speaker may have made a call, in another role or under another name.
func (s Speaker) Formerly() (all []Speaker) {
	vias := append([]string{""}, s.Vias...)
	slices.Sort(vias)
	for _, via := range slices.Compact(vias) {
		for i, device := range s.All() {
			then := Speaker{Devices: []string{device}, Via: via, Once: s.Once}
			locked, another := then, i > 0 || via != s.Via
			locked.Secret, locked.salt, locked.tried = s.Secret, s.salt, true
			if another || locked.lock() != "" { // as in an earlier release
				all = append(all, then)
			}
			if (another || s.lock() == "") && locked.lock() != "" {
				all = append(all, locked)
			}
		}
	}
	return all
}

// OnceOf is the same for each try at an act under one idempotency key, and empty if there is no key.
func OnceOf(key string, about floodlight.ID, in Intent) string {
	if key == "" {
		return ""
	}
	in = in.Whole()                // a try is the same whether or not it is sealed
	in.Version, in.SealTo = "", "" // an app may have read them again before it retries
	doc, _ := json.Marshal(in)     // what cannot be encoded is refused anyway
	return digest(string(about[:]) + string(doc) + key)[:onceLetters]
}

// Tried returns the message that an earlier try of the speaker's left, if there is one.
func (s Speaker) Tried(posts []Post, r Reader) (try Post, found bool) {
	devices := append(s.All(), helperDevice(s.devices()[0]))
	for _, p := range posts {
		if s.Once != "" && p.Once == s.Once && r.signsAs(p.Message.Origin) && slices.Contains(devices, p.Device) &&
			(!found || p.Cursor < try.Cursor) {
			try, found = p, true
		}
	}
	return try, found
}

// body has what the user gave. A place is also a line of the text, for readers that know no such key.
func (in Intent) body(who Speaker) (Body, error) {
	b := Body{
		Text: lines(in.Text, in.private()), Sealed: in.sealed, Name: in.Name, People: in.People, At: in.At, AtS: in.AtS, WithinM: in.WithinM,
		Place: strings.Join(strings.Fields(in.Place), " "), Exercise: in.Exercise, Danger: in.Danger, Device: who.devices()[0],
	}
	if err := in.check(b); err != nil {
		return b, err
	}
	if in.Act == Note && (in.People != 0 || in.At != nil || b.Place != "" || in.Moved || in.Uncounted) {
		return b, fmt.Errorf("%w: a note changes nothing; a position or a number of people goes in an update", ErrMalformed)
	}
	if !in.Danger.suits(in.Act) {
		return b, fmt.Errorf("%w: the danger is %s or %s in a call or an update, and in a triage also %s", ErrMalformed, Life, Usual, Minor)
	}
	if in.Act != "" && in.Act != Update {
		b = Body{Text: b.Text, Sealed: b.Sealed, Name: b.Name, Danger: b.Danger}
	}
	if b.Place != "" && !strings.HasSuffix(b.Text, b.Place) {
		b.Text = lines(b.Text, b.Place)
	}
	return in.direction(b)
}

// check refuses the same whether or not the intent has been left Open.
func (in Intent) check(b Body) error {
	if in.whole != nil {
		if _, err := in.whole.body(Speaker{}); err != nil {
			return err
		} else if err := (Body{Text: in.whole.Text}).Fit(); err != nil {
			return err
		}
	}
	if err := b.CheckDetails(); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return in.checkPrivate()
}

// Fit refuses a body that is too long to send.
func (b Body) Fit() error {
	if size := len(b.Encode()); size > floodlight.MaxBodyBytes {
		return fmt.Errorf("%w: it has %d with its trailer", floodlight.ErrTooLong, size)
	}
	return nil
}
