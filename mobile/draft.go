package mobile

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
)

// Draft is what to say. Everything is optional.
type Draft struct {
	Text, Name string
	People     int
	At         *Position
	// AtTime is when At was taken, in Unix seconds, and WithinMetres how coarse it is. Zero leaves either out.
	AtTime       int64
	WithinMetres int
	// Place is the position in words, of up to 200 bytes.
	Place string
	// Moved and Uncounted, in an ActUpdate with no At or no People, take back the earlier one.
	Moved, Uncounted bool
	// ForOther makes a call that is about someone else.
	ForOther bool
	// Exercise makes a call practice. It is the ID of the Exercise that the user was shown.
	Exercise string
	// Danger is "life" if a life is in danger. In an ActUpdate, "normal" takes that back.
	Danger string
	// A caller's Name, Phone and Private details are sealed if SealedFor names an office, and otherwise public. So is her
	// Text, unless a life is in danger or she has given no place; Words is "open" or "sealed" to choose. For a helper's, see Call.SealsAnswers.
	Phone, Private, Words string
	// Exact is "hidden" to leave open only a square of about a kilometre, "shown", or empty for the same as before.
	Exact string
	// Key makes a retry of an Answer or a CallAgain with the same draft the same message.
	Key string
}

// NewDraft makes a draft with only text.
func NewDraft(text string) *Draft { return &Draft{Text: text} }

func (d *Draft) intent() call.Intent {
	d = cmp.Or(d, new(Draft))
	var hide *bool
	if d.Exact != "" {
		hide = new(d.Exact != "shown")
	}
	return call.Intent{
		Phone: d.Phone, Private: d.Private, Words: call.Audience(d.Words), HidePlace: hide,
		Text: d.Text, Name: d.Name, People: d.People, At: (*call.Position)(d.At), AtS: d.AtTime, WithinM: d.WithinMetres,
		Place: d.Place, Moved: d.Moved, Uncounted: d.Uncounted, ForOther: d.ForOther, Exercise: d.Exercise, Danger: call.Danger(d.Danger),
	}
}

// SealedFor names the offices to which a call would be sealed now, with commas between. Show it in the form: if it is empty, all is public.
func (n *Node) SealedFor() string { return strings.Join(n.station.Index.County().Offices(), ", ") }

// CallForHelp sends an SOS, and returns the id of the call. The key is as for Send.
func (n *Node) CallForHelp(draft *Draft, idempotencyKey string) (Result, error) {
	saved, err := n.station.Writer.Call(context.Background(), call.Speaker{}, draft.intent(), idempotencyKey)
	return idOf(saved.Call, err)
}

// Answer says something about a call, and returns the id of that message. Give the Call as the user
// saw it: an ActResolved or ActClose does not count against news that came later. The draft may be
// left out. An ActUpdate fails with "call_ended", "not_yours" or "not_found" if no crew would count
// it. For the user's own call, then use CallAgain.
func (n *Node) Answer(shown *Call, act string, draft *Draft) (Result, error) {
	if shown == nil || shown.id == (floodlight.ID{}) {
		return noText, errNoCall
	}
	intent := draft.intent()
	intent.Act = call.Act(act)
	intent.Version, _, _ = strings.Cut(shown.shown.Version, call.AfterVersion) // a Call does not show its duplicates
	who := call.Speaker{Ended: shown.shown.Over() && n.Status().Fingerprint == shown.First.Sender}
	saved, err := n.station.Writer.Act(context.Background(), shown.id, who, intent, cmp.Or(draft, new(Draft)).Key)
	return idOf(saved.ID, err)
}

// CallAgain makes a new call with the words and details of the user's old one, and returns its id.
// While that is open, also after a restart, another CallAgain for the same old call updates it, and
// returns the same id.
func (n *Node) CallAgain(old *Call, draft *Draft) (Result, error) {
	if old == nil || old.id == (floodlight.ID{}) {
		return noText, errNoCall
	}
	saved, err := n.station.Writer.CallAgainFrom(context.Background(), old.shown.Call, call.Speaker{}, draft.intent(), cmp.Or(draft, new(Draft)).Key)
	return idOf(saved.Call, err)
}

var errNoCall = malformed(errors.New("give a Call that the node returned"))

func idOf(id floodlight.ID, err error) (Result, error) {
	if err != nil {
		return noText, coded(err)
	}
	return textOf(id.String()), nil
}

// Exercise is what a trusted key has declared. Its ID is empty while none is running.
type Exercise struct {
	ID, Text string
	// By is the name under which that key is trusted, and Until is when the exercise ends by itself.
	By    string
	Until int64
}

// Exercise returns the one that is running. Show that, and offer a real SOS beside the practice one.
func (n *Node) Exercise() (*Exercise, error) {
	e, err := n.station.Writer.Exercise(context.Background())
	switch {
	case err != nil:
		return nil, coded(err)
	case e == nil:
		return new(Exercise), nil
	}
	return &Exercise{e.ID, e.Text, e.By, e.Until.Unix()}, nil
}
