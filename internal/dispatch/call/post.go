package call

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight"
)

// GuestMark begins the Device of a resident or a crew that a node serves. Such a message never has
// the trust of the node's key.
const GuestMark = "~"

// IsGuest reports whether a Body.Device is that of a guest.
func IsGuest(device string) bool { return strings.HasPrefix(device, GuestMark) }

// Trust gives a name to each key whose notices are official, and which may close calls.
type Trust map[[ed25519.PublicKeySize]byte]string

// Name is empty for a key that is not trusted.
func (t Trust) Name(key ed25519.PublicKey) string {
	if len(key) != ed25519.PublicKeySize {
		return ""
	}
	return t[[ed25519.PublicKeySize]byte(key)]
}

// Of is the office that a message speaks for: the name under which its key is trusted, or empty.
func (t Trust) Of(origin ed25519.PublicKey, body Body) string {
	if IsGuest(body.Device) {
		return ""
	}
	return t.Name(origin)
}

// Reader is the node at which messages are read.
type Reader struct {
	Trust     Trust
	Roster    *Roster
	Keyring   *Keyring
	Identity  ed25519.PublicKey
	Former    []ed25519.PublicKey // the keys that it has left to copies of its folder
	Now       time.Time           // decides only whether claims have lapsed
	GaveUp    bool                // its disk has given up some SOS, which will not come again
	KeptSince time.Time           // none of them is from after this, if it is known
}

func (r Reader) signsAs(key ed25519.PublicKey) bool {
	same := func(own ed25519.PublicKey) bool { return slices.Equal(own, key) }
	return same(r.Identity) || slices.ContainsFunc(r.Former, same)
}

// Post is one message, with its meaning.
type Post struct {
	Body
	Message  floodlight.Message
	Verified string // the name under which its key is trusted, or empty
	Own      bool   // it is from this node, or one of the phones that it serves

	// As in its floodlight.Entry.
	Cursor, Next floodlight.Cursor `json:"-"`
	Arrived      time.Time
	Late         bool

	// What one of a Call's Updates changes: it gives another position, takes the position away, or
	// changes the number of people.
	Placed, Left, Counted bool
}

// Post reads a message.
func (r Reader) Post(e floodlight.Entry) Post {
	body := Parse(e.Body)
	return Post{
		Body: body, Message: e.Message, Verified: r.Trust.Of(e.Origin, body),
		// A copy of the folder may have the key too. A device shows whose a message is; without
		// one, it must not have come over a link.
		Own:    r.signsAs(e.Origin) && (body.Device != "" || !e.Late),
		Cursor: e.At, Next: e.Next, Arrived: e.Arrived, Late: e.Late,
	}
}

// Entry is the reverse of Reader.Post.
func (p Post) Entry() floodlight.Entry {
	return floodlight.Entry{Message: p.Message, At: p.Cursor, Next: p.Next, Arrived: p.Arrived, Late: p.Late}
}

// Order is the message's Seq, or else its time in milliseconds.
func (p Post) Order() int64 { return cmp.Or(p.Seq, p.Message.Sent.UnixMilli()) }

func (b *Body) stamped() bool { return b.Stamp.N != 0 }

// About returns the call that a message makes or is about, if there is one.
func About(m floodlight.Message, body Body) (id floodlight.ID, ok bool) {
	switch {
	case body.Topic != "", body.Act != "" && reserved(body.Call):
		return id, false
	case body.Act != "":
		return body.Call, true
	}
	return m.ID, m.Kind == floodlight.KindSOS
}
