// Package call gives meaning to message bodies. Parse reads one, Fold makes a call of the messages
// about it, and Compose writes the next. All three are pure, and docs/developer/calls.md has their rules.
//
// A body is text, which may end in a trailer: the byte 0x1E and one JSON object.
//
//	Two on the roof␞{"floodlight":1,"people":2,"at":[38.31,-76.42],"name":"Ann"}
//	␞{"floodlight":1,"act":"on_my_way","call":"<the call's id>"}
//
// The text comes first so that an application that knows nothing of trailers still shows it. No
// keyboard types 0x1E, so plain text is never taken for an action. A body whose trailer is missing or
// wrong in any way is all text: every SOS is a call unless it is a well-formed reply or notice.
package call

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Limits of a trailer.
const (
	MaxPeople     = 9999
	MaxNameRunes  = 40
	MaxPlaceBytes = 200
	MaxWithinM    = 20_000_000
	MaxTopicBytes = 200
	MaxParts      = 32
	MaxSeq        = 1<<53 - 1 // the most that JavaScript counts to
)

// TrailerMark is the byte between a body's text and its trailer.
const TrailerMark = 0x1e

const trailerVersion = 1

// Act is what a message does, if it is more than a call or a status.
type Act string

// The acts.
const (
	// Update is the caller's news, and says that help is still needed. From anyone else it is ignored.
	Update Act = "update"
	// Cancel ends the pleas that it saw. From anyone but the caller it is ignored.
	Cancel Act = "cancel"
	// OnMyWay says that its sender is going to a call.
	OnMyWay Act = "on_my_way"
	// Resolved is like Cancel if the caller says it. From anyone else it is only a claim.
	Resolved Act = "resolved"
	// Close closes a call if a trusted key says it. From anyone else it is the same as Resolved.
	Close Act = "close"
	// Withdraw takes back its sender's OnMyWay, Close or claim of Resolved, or with a Topic, its notice. See also Body.Reopen.
	Withdraw Act = "withdraw"
	// Note is words for the other side, such as a question. See also Body.Noted.
	Note Act = "note"
	// Reopen is an Intent that goes as a Withdraw with Body.Reopen.
	Reopen Act = "reopen"
	// Announce makes a notice, or replaces its office's earlier one on the same Topic.
	Announce Act = "notice"
)

// Body is what a message says.
type Body struct {
	Text   string    `json:"text"`
	Binary bool      `json:"binary,omitempty"` // the body is not UTF-8, so Text is only what can be read of it
	Name   string    `json:"name,omitempty"`   // whatever the sender typed: nobody has checked it
	People int       `json:"people,omitempty"`
	At     *Position `json:"at,omitempty"`
	// AtS is when At was taken, in Unix seconds, and WithinM is how coarse it is. Each is zero if it is not given.
	AtS     int64 `json:"at_s,omitempty"`
	WithinM int   `json:"within_m,omitempty"`
	// Place is the position in words. The message that first gives it also ends its Text with it.
	Place string `json:"place,omitempty"`
	// Moved and Uncounted say, in an Update with no At or no People, that the earlier one is no longer true.
	Moved, Uncounted bool `json:"-"`
	// Danger is the caller's word, or in a Triage the desk's.
	Danger Danger `json:"danger,omitempty"`
	// Safe says, in a status, that whoever has the Name is safe, and may be looked up by it.
	Safe bool `json:"safe,omitempty"`
	// ForOther says that a call is about someone other than its sender.
	ForOther bool `json:"for_other,omitempty"`
	// Device tells apart the phones that one node serves. Without it an Update or a Cancel speaks for them all.
	Device string `json:"device,omitempty"`
	// Exercise marks a practice call with the id of its exercise.
	Exercise string `json:"exercise,omitempty"`
	// Via is the name that a guest's node gives itself. Nobody has checked it.
	Via string `json:"via,omitempty"`
	// Continues is the call that this one takes over from. LastAt is where that one was, if she may
	// have left there; AtS and WithinM are then about it.
	Continues message.ID `json:"-"`
	LastAt    *Position  `json:"-"`
	// Unsure says that she has only written since LastAt, and has not said that she has left it.
	Unsure bool `json:"-"`
	// Lock, in a first message, lets an end with its Proof count as the caller's under any key.
	Lock, Proof string `json:"-"`
	// Once is the same in each try at one message, so that readers count them once.
	Once string `json:"-"`
	// Sealed says that a Sealed part has the rest of the message. It differs whenever that does.
	Sealed string `json:"-"`
	// Boxes names the Sealed parts that have the words of a helper's act. Until those are sent, they are in answer.
	Boxes  string `json:"-"`
	answer *sealedAnswer

	Act Act `json:"act,omitempty"` // empty for a call or a status
	// Stamp names a message about a call, and Saw lists the stamps that its writer had seen.
	Stamp Stamp  `json:"-"`
	Saw   string `json:"-"`
	// Since has, for each detail of a stamped Update, the stamp of the message that first gave it.
	Since [details]Stamp `json:"-"`
	// Seq orders notices, and messages that have no Stamp. Zero stands for the message's time in
	// milliseconds.
	Seq int64 `json:"-"`

	Call message.ID `json:"-"` // the call that a reply is about
	// CallS and Earlier repeat, in an Update, when its call was sent, in Unix seconds, and what its caller had
	// written before. They are for a node that lacks the first message.
	CallS   int64  `json:"-"`
	Earlier string `json:"-"`
	// Restates says that an Update is its call's first message again, with what that takes over from the one that it Continues.
	Restates bool `json:"-"`
	// Noted says that an Update is shown as a Note. A caller's note goes so, that no end stands over it unread.
	Noted bool `json:"-"`
	// Aside says that a Note from the caller's phone asks for no help.
	Aside bool `json:"-"`
	// After is an earlier word of the same crew, under a former key of its node, which is to sign this one too.
	After message.ID `json:"-"`
	// Hers says that the sender of a Resolved spoke as the caller, so that a copy of her folder does not sign it as a helper's.
	Hers bool `json:"-"`
	// AfterEnd says that a Withdraw is from a crew that signed off once the call had ended. It is news only if that opens again.
	// In an Update it says that a close had reached the caller's node, and so did not cross it.
	AfterEnd bool `json:"-"`
	// Seen is the caller's latest update that the sender of a Resolved or a Close knew of. Any other
	// update outdates the claim. An id cannot be guessed, so nobody can answer an update in advance.
	Seen message.ID `json:"-"`
	// Heard stands for how much of the caller's news that sender had, as Call.Heard gives it, or zero. One more
	// outdates the claim, even if it was sent before Seen.
	Heard int `json:"-"`
	// Reopen makes a Withdraw take back each earlier Close by its sender's office: any key that is trusted under the same name.
	Reopen bool `json:"reopen,omitempty"`
	// Singly says that a Close was for a duplicate by itself, so that to reopen its main call leaves it closed.
	Singly bool `json:"-"`
	// Batch is the same in the Closes that were sent in one step, so that one step can undo them.
	Batch uint32 `json:"-"`

	Topic       string `json:"-"` // names a notice among those of its office
	UntilS      int64  `json:"-"` // when a notice expires, in Unix seconds, or zero
	Part, Parts int    `json:"-"` // of a notice that needs several messages, from 1; otherwise zero
	NoticeKeys  `json:"-"`
	DeskKeys    `json:"-"`
	Grant       *Grant  `json:"-"` // of an Enrol
	Cipher      *Cipher `json:"-"` // of a Key, a Sealed part or a Say
}

// trailer ignores keys that it does not know, so that later versions can add some. A program may have used
// such a key for something else before, so those of type any are ignored if they have another type.
type trailer struct {
	Version   int        `json:"floodlight"`
	Name      string     `json:"name,omitempty"`
	People    int        `json:"people,omitempty"`
	At        []*float64 `json:"at,omitempty"` // pointers, or a null would pass for the equator
	Device    any        `json:"device,omitempty"`
	AtS       any        `json:"at_s,omitempty"`
	WithinM   any        `json:"within_m,omitempty"`
	ForOther  any        `json:"for_other,omitempty"`
	Place     any        `json:"place,omitempty"`
	LastAt    any        `json:"was_at,omitempty"`
	Unsure    any        `json:"unsure,omitempty"`
	Exercise  any        `json:"exercise,omitempty"`
	Via       any        `json:"via,omitempty"`
	Continues any        `json:"continues,omitempty"`
	Lock      any        `json:"lock,omitempty"`
	Once      any        `json:"once,omitempty"`
	Sealed    any        `json:"sealed,omitempty"`
	Danger    any        `json:"danger,omitempty"`
	Safe      any        `json:"safe,omitempty"`
	Act       Act        `json:"act,omitempty"`
	Call      string     `json:"call,omitempty"`
}

// actTrailer has the keys that mean something only beside an act.
type actTrailer struct {
	Seq       int64  `json:"seq,omitempty"`
	Seen      string `json:"seen,omitempty"`
	Heard     any    `json:"heard,omitempty"`
	Topic     string `json:"topic,omitempty"`
	UntilS    int64  `json:"until,omitempty"`
	Part      int    `json:"part,omitempty"`
	Parts     int    `json:"parts,omitempty"`
	Moved     any    `json:"moved,omitempty"`
	Uncounted any    `json:"uncounted,omitempty"`
	CallS     any    `json:"call_s,omitempty"`
	Earlier   any    `json:"earlier,omitempty"`
	Restates  any    `json:"restates,omitempty"`
	Noted     any    `json:"noted,omitempty"`
	Aside     any    `json:"aside,omitempty"`
	After     any    `json:"after,omitempty"`
	Proof     any    `json:"proof,omitempty"`
	Hers      any    `json:"hers,omitempty"`
	AfterEnd  any    `json:"after_end,omitempty"`
	Singly    any    `json:"singly,omitempty"`
	Reopen    any    `json:"reopen,omitempty"`
	Batch     any    `json:"batch,omitempty"`
	Does      any    `json:"does,omitempty"`
	Stamp     any    `json:"stamp,omitempty"`
	Saw       any    `json:"saw,omitempty"`
	Since     any    `json:"since,omitempty"`
	Boxes     any    `json:"boxes,omitempty"`
	noticeTrailer
	deskTrailer
	grantTrailer
	cipherTrailer
}

// count reads a number from 0 to 2^32, rounded down. Anything else is zero.
func count(value any) uint32 {
	if n, _ := value.(float64); n > 0 && n < 1<<32 {
		return uint32(n)
	}
	return 0
}

// short reads a text of up to most bytes. Anything else is empty.
func short(value any, most int) string {
	if text, _ := value.(string); len(text) <= most {
		return text
	}
	return ""
}

// pair reads a position. Anything else is nil.
func pair(value any) *Position {
	if numbers, _ := value.([]any); len(numbers) == 2 {
		lat, isLat := numbers[0].(float64)
		lon, isLon := numbers[1].(float64)
		if at := (Position{lat, lon}); isLat && isLon && at.Valid() {
			return &at
		}
	}
	return nil
}

// given leaves a zero value out of a trailer.
func given[T comparable](value T) any {
	if value == *new(T) {
		return nil
	}
	return value
}

// exactKeys reads as package encoding/json does, but does not take a program's own "At" for "at".
var exactKeys = jsonv2.JoinOptions(json.DefaultOptionsV1(), jsonv2.MatchCaseInsensitiveNames(false))

// Parse reads any body, in time proportional to its length.
func Parse(raw []byte) Body {
	if !utf8.Valid(raw) {
		return Body{Text: strings.ToValidUTF8(string(raw), "\uFFFD"), Binary: true}
	}
	if mark := bytes.LastIndexByte(raw, TrailerMark); mark >= 0 {
		if body, ok := parseTrailer(raw[mark+1:]); ok {
			body.Text = strings.TrimSuffix(string(raw[:mark]), body.inWords())
			return body
		}
	}
	return Body{Text: string(raw)}
}

func parseTrailer(raw []byte) (body Body, ok bool) {
	var t trailer
	if jsonv2.Unmarshal(raw, &t, exactKeys) != nil || t.Version != trailerVersion ||
		t.People < 0 || t.People > MaxPeople || utf8.RuneCountInString(t.Name) > MaxNameRunes {
		return Body{}, false
	}
	body = Body{Name: t.Name, People: t.People, Act: t.Act, ForOther: t.ForOther == true}
	body.Device, _ = t.Device.(string)
	body.Place, body.Via = short(t.Place, MaxPlaceBytes), short(t.Via, MaxPlaceBytes)
	if id, _ := t.Exercise.(string); IsExerciseID(id) {
		body.Exercise = id
	}
	if once, _ := t.Once.(string); len(once) == onceLetters {
		body.Once = once
	}
	if tag, _ := t.Sealed.(string); len(tag) == sealedLetters {
		body.Sealed = tag
	}
	if lock, _ := t.Lock.(string); len(lock) == lockLetters && t.Act == "" {
		body.Lock = lock
	}
	if danger, _ := t.Danger.(string); Danger(danger).suits(t.Act) || t.Act == Withdraw && Danger(danger).suits(Triage) {
		body.Danger = Danger(danger)
	}
	body.Continues, body.Safe = idOf(t.Continues), t.Safe == true
	if t.At != nil {
		if len(t.At) != 2 || t.At[0] == nil || t.At[1] == nil {
			return Body{}, false
		}
		body.At = &Position{*t.At[0], *t.At[1]}
		if !body.At.Valid() {
			return Body{}, false
		}
	} else {
		body.LastAt = pair(t.LastAt)
		body.Unsure = t.Unsure == true && body.LastAt != nil
	}
	if ok = t.Act == "" || body.parseAct(raw, t.Call); t.Act != "" && !body.Restates && !body.Unsure {
		body.LastAt = nil
	}
	if body.At != nil || body.LastAt != nil {
		body.AtS, body.WithinM = int64(count(t.AtS)), int(min(count(t.WithinM), MaxWithinM))
	}
	return body, ok
}

func (b *Body) parseAct(raw []byte, call string) bool {
	var t actTrailer
	if jsonv2.Unmarshal(raw, &t, exactKeys) != nil || t.Seq < 0 || t.Seq > MaxSeq {
		return false
	}
	b.Seq = t.Seq
	switch {
	case b.Act == Announce, b.Act == Withdraw && call == "":
		b.Topic, b.UntilS, b.Part, b.Parts, b.NoticeKeys = t.Topic, t.UntilS, t.Part, t.Parts, t.keys()
		return t.Topic != "" && len(t.Topic) <= MaxTopicBytes && t.UntilS >= 0 && t.UntilS < 1<<32 &&
			t.Parts <= MaxParts && t.Part <= t.Parts && (t.Part >= 1 || t.Part == 0 && t.Parts == 0)
	case b.Act.weight() < 0:
		return false
	}
	b.Moved, b.Uncounted = t.Moved == true && b.At == nil, t.Uncounted == true && b.People == 0
	b.Reopen, b.Batch, b.Heard = t.Reopen == true && b.Act == Withdraw, count(t.Batch), int(min(count(t.Heard), mostHeard))
	if does, _ := t.Does.(string); b.Act == Withdraw && Act(does).later() {
		b.Act, b.Reopen = Act(does), false
	}
	b.Hers, b.AfterEnd = t.Hers == true && b.Act == Resolved, t.AfterEnd == true && (b.Act == Withdraw || b.Act == Update)
	b.Singly, b.Aside = t.Singly == true && b.Act == Close, t.Aside == true && b.Act == Note
	b.After = idOf(t.After)
	if boxes := short(t.Boxes, mostBoxes*boxLetters); len(boxes)%boxLetters == 0 {
		b.Boxes = boxes
	}
	stamp, _ := t.Stamp.(string)
	if b.Stamp = parseStamp(stamp); len(b.Stamp.Run) != runLetters {
		b.Stamp = Stamp{}
	} else {
		if b.Saw, _ = t.Saw.(string); b.Act == Cancel || b.Act == Resolved {
			b.Proof = short(t.Proof, proofLetters)
		}
		since, _ := t.Since.(string)
		b.Since = parseSince(since, b.Stamp.Run)
	}
	if b.Act == Update {
		b.Earlier, _ = t.Earlier.(string)
		b.CallS, b.Restates, b.Noted = int64(count(t.CallS)), t.Restates == true && b.stamped(), t.Noted == true
	}
	var callErr, seenErr error
	if b.Call, callErr = message.ParseID(call); b.Act.hidden() {
		b.Call, b.DeskKeys = cmp.Or(idOf(t.On), b.Call, NoCall), t.deskKeys()
	}
	switch b.Act {
	case Enrol:
		b.Grant = t.grant()
	case Key, Sealed, Say:
		b.Cipher = t.cipher()
	}
	if t.Seen != "" {
		b.Seen, seenErr = message.ParseID(t.Seen)
	}
	// An update that names no call still asks for help.
	return cmp.Or(callErr, seenErr) == nil && (b.Act != Update || b.Call != message.ID{})
}

// CheckDetails names what would make readers take the whole body for text, or drop a detail.
func (b Body) CheckDetails() error {
	switch {
	case !utf8.ValidString(b.Text) || !utf8.ValidString(b.Name) || !utf8.ValidString(b.Place):
		return errors.New("the text is not valid Unicode")
	case utf8.RuneCountInString(b.Name) > MaxNameRunes:
		return fmt.Errorf("a name has at most %d characters", MaxNameRunes)
	case len(b.Place) > MaxPlaceBytes:
		return fmt.Errorf("a place has at most %d bytes", MaxPlaceBytes)
	case b.Exercise != "" && !IsExerciseID(b.Exercise):
		return fmt.Errorf("%.40q is not the id of an exercise", b.Exercise)
	case b.People < 0 || b.People > MaxPeople:
		return fmt.Errorf("people must be from 0 to %d", MaxPeople)
	case b.At != nil && !b.At.Valid():
		return errors.New("the position is not on Earth")
	case b.AtS < 0 || b.AtS >= 1<<32:
		return errors.New("the time of a position is in Unix seconds, from 1970 to 2105")
	case b.WithinM < 0 || b.WithinM > MaxWithinM:
		return fmt.Errorf("a position is within 0 to %d metres", MaxWithinM)
	}
	return nil
}

// Encode is the reverse of Parse, for a body within the limits.
func (b Body) Encode() []byte {
	if b == (Body{Text: b.Text}) && !strings.ContainsRune(b.Text, TrailerMark) {
		return []byte(b.Text)
	}
	t := struct {
		trailer
		actTrailer
	}{
		trailer{
			Version: trailerVersion, Name: b.Name, People: b.People, Device: given(b.Device), ForOther: given(b.ForOther),
			Place: given(b.Place), Exercise: given(b.Exercise), Via: given(b.Via), Lock: given(b.Lock), Once: given(b.Once), Sealed: given(b.Sealed),
			Continues: given(idText(b.Continues)), Danger: given(b.Danger), Safe: given(b.Safe), Act: b.Act, Call: idText(b.Call),
		},
		actTrailer{
			Seq: b.Seq, Seen: idText(b.Seen), Topic: b.Topic, UntilS: b.UntilS, Part: b.Part, Parts: b.Parts, noticeTrailer: b.trailer(),
			Moved: given(b.Moved), Uncounted: given(b.Uncounted), Reopen: given(b.Reopen), Batch: given(b.Batch), Heard: given(b.Heard),
			CallS: given(b.CallS), Earlier: given(b.Earlier), Restates: given(b.Restates), Noted: given(b.Noted), Hers: given(b.Hers), AfterEnd: given(b.AfterEnd),
			Boxes: given(b.Boxes), After: given(idText(b.After)), Aside: given(b.Aside), Proof: given(b.Proof), Singly: given(b.Singly), Stamp: given(b.Stamp.String()), Saw: given(b.Saw), Since: given(sinceText(b.Since, b.Stamp.Run)),
		},
	}
	if b.At != nil {
		t.At = []*float64{&b.At.Lat, &b.At.Lon}
	} else if b.LastAt != nil {
		t.LastAt, t.Unsure = []float64{b.LastAt.Lat, b.LastAt.Lon}, given(b.Unsure)
	}
	if b.At != nil || b.LastAt != nil {
		t.AtS, t.WithinM = given(b.AtS), given(b.WithinM)
	}
	if b.Act.later() {
		t.Act, t.Does = Withdraw, b.Act
	}
	if b.Act.hidden() {
		t.Call, t.deskTrailer, t.grantTrailer, t.cipherTrailer = NoCall.String(), b.trailerOn(b.Call), b.Grant.trailer(), b.Cipher.trailer()
	}
	encoded := bytes.NewBuffer(append([]byte(b.Text+b.inWords()), TrailerMark))
	encoder := json.NewEncoder(encoded)
	encoder.SetEscapeHTML(false) // or a body that fits as the page writes it could grow past the limit
	_ = encoder.Encode(t)        // only a position that is not a number fails, and then the body is all text
	return bytes.TrimSuffix(encoded.Bytes(), []byte("\n"))
}

func idText(id message.ID) string {
	if id == (message.ID{}) {
		return ""
	}
	return id.String()
}

// ParseIfAct is Parse, but may give the zero Body for one that has no act. That spares most calls the cost of JSON.
func ParseIfAct(raw []byte) Body {
	mark := bytes.LastIndexByte(raw, TrailerMark)
	if mark < 0 || bytes.IndexByte(raw[mark:], '\\') < 0 && !bytes.Contains(raw[mark:], []byte(`"act"`)) || !utf8.Valid(raw) {
		return Body{}
	}
	return Parse(raw)
}
