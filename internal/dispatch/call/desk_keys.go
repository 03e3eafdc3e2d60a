package call

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"floodlight.example/floodlight/internal/mesh/message"
)

// The acts by which a trusted key runs a call. From anyone else they are ignored.
const (
	// Triage overrides the caller's word on the Danger, or with none takes that back.
	Triage Act = "triage"
	// Assign gives a call to a Crew, and Unassign takes it away.
	Assign   Act = "assign"
	Unassign Act = "unassign"
	// Join says that a call is a duplicate of the one that it goes Into, and Split takes that back.
	Join  Act = "join"
	Split Act = "split"
	// Parted tells a call that one above or below it has been taken from their row. It goes only along with that Split or Join.
	Parted Act = "parted"
)

// Continued is a caller's word to a call that may be open, that she has made the one in Into in its place.
const Continued Act = "continued"

// The words that are about NoCall.
const (
	// Here is a station's word that it is there.
	Here Act = "here"
	// SignOn is a crew's.
	SignOn Act = "crew"
	// Strike takes the message that it has Seen off a list. It counts from that message's sender, or a trusted key.
	Strike Act = "strike"
)

// NoCall is the id of a call that never comes. Every release shows nothing of a reply to it.
var NoCall = message.ID(bytes.Repeat([]byte{0xff}, len(message.ID{})))

// reserved reports whether no call can have an id.
func reserved(id message.ID) bool { return id == NoCall || id == message.ID{} }

// Directs reports whether the act is one by which a trusted key runs a call.
func (a Act) Directs() bool {
	return a == Triage || a == Assign || a == Unassign || a == Join || a == Split || a == Parted
}

// Crew names a helper's phone. It prints as 16 hex digits.
type Crew uint64

// CrewOf names the phone with a Body.Device, at the node with a key.
func CrewOf(key ed25519.PublicKey, device string) Crew {
	sum := sha256.Sum256(slices.Concat(key, []byte(strings.TrimSuffix(device, helperDevice("")))))
	return Crew(binary.BigEndian.Uint64(sum[:]))
}

func (c Crew) String() string { return fmt.Sprintf("%016x", uint64(c)) }

// MarshalText implements encoding.TextMarshaler.
func (c Crew) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Crew) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil || len(text) != 16 {
		return fmt.Errorf("%w: a crew's id is 16 hex digits, not %.40q", ErrMalformed, text)
	}
	*c = Crew(n)
	return nil
}

// DeskKeys are the keys of a trailer that only the acts of this file have.
type DeskKeys struct {
	Crew     Crew
	CrewName string // as the desk knew it, for a node that lacks the crew's own word
	Into     message.ID

	Kind   string // of a station. In a Strike that names a Crew, the act of the words that it strikes.
	EveryS int    // how soon its next word is due
	Holds  Marks  // of orders
	Afresh bool   // the Holds of the station's earlier words no longer count
	Got    Marks  // of pleas
	Vitals string // of a station: bytes that package roll reads
	Off    bool   // the station or the crew has stood down
	First  bool   // the station has just started, or been set
}

// deskTrailer ignores a value of another type, as a trailer does for its later keys.
type deskTrailer struct {
	On       any `json:"on,omitempty"` // the call, where "call" has NoCall
	Crew     any `json:"crew,omitempty"`
	CrewName any `json:"crew_name,omitempty"`
	Into     any `json:"into,omitempty"`
	Kind     any `json:"kind,omitempty"`
	EveryS   any `json:"every,omitempty"`
	Holds    any `json:"holds,omitempty"`
	Afresh   any `json:"afresh,omitempty"`
	Got      any `json:"got,omitempty"`
	Vitals   any `json:"vitals,omitempty"`
	Off      any `json:"off,omitempty"`
	First    any `json:"first,omitempty"`
}

func (k DeskKeys) trailerOn(call message.ID) deskTrailer {
	if call == NoCall {
		call = message.ID{}
	}
	return deskTrailer{
		given(idText(call)), given(k.Crew), given(k.CrewName), given(idText(k.Into)),
		given(k.Kind), given(k.EveryS), given(k.Holds.text()), given(k.Afresh), given(k.Got.text()), bytesText([]byte(k.Vitals)), given(k.Off), given(k.First),
	}
}

func (t deskTrailer) deskKeys() DeskKeys {
	k := DeskKeys{
		CrewName: short(t.CrewName, MaxPlaceBytes), Into: idOf(t.Into), Kind: short(t.Kind, MaxNameRunes), Off: t.Off == true, Afresh: t.Afresh == true,
		EveryS: int(min(count(t.EveryS), 1<<30)), Holds: parseMarks(t.Holds), Got: parseMarks(t.Got), First: t.First == true,
		Vitals: string(parseBytes(t.Vitals)),
	}
	if crew, ok := t.Crew.(string); ok {
		_ = k.Crew.UnmarshalText([]byte(crew)) // or it stays zero
	}
	return k
}

// idOf reads an id. Anything else is zero.
func idOf(value any) (id message.ID) {
	if text, ok := value.(string); ok {
		id, _ = message.ParseID(text)
	}
	return id
}
