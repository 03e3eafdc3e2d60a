package floodlight

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
)

// MaxBodyBytes is the size of the longest body.
const MaxBodyBytes = message.MaxBodyBytes

// Kind is a message's urgency. It prints as "sos" or "status".
type Kind = message.Kind

// The kinds of message. SOS goes first, and is still accepted when status is refused.
const (
	KindStatus = message.Status
	KindSOS    = message.SOS
)

// ParseKind reads "sos" or "status".
func ParseKind(text string) (Kind, error) { return message.ParseKind(text) }

// ID names a message, and is the same on every node. It is 16 bytes, and prints as 32 hex digits.
type ID = message.ID

// ParseID reads the 32 hex digits that an ID prints as.
func ParseID(text string) (ID, error) { return message.ParseID(text) }

// Message is a message whose signature has been checked. Its slices belong to the caller.
type Message struct {
	ID     ID
	Kind   Kind
	Origin ed25519.PublicKey // the identity of the node that sent it
	Sent   time.Time         // to the second, by the origin's clock, which may be years wrong
	Body   []byte
}

// export copies, because the node goes on relaying the original's bytes.
func export(m *message.Message) Message {
	const originBytes = ed25519.PublicKeySize
	both := bytes.Join([][]byte{m.Origin(), m.Body()}, nil)
	return Message{
		ID:     m.ID,
		Kind:   m.Kind(),
		Origin: both[:originBytes:originBytes],
		Sent:   time.Unix(int64(m.Key.UnixSeconds()), 0).UTC(),
		Body:   both[originBytes:],
	}
}

// Fingerprint is a short form of an identity for people to compare, such as "3fa9-01c2-77be-d410".
// Programs should compare the identities themselves.
func Fingerprint(identity ed25519.PublicKey) string {
	sum := sha256.Sum256(identity)
	digits := hex.EncodeToString(sum[:8]) // package fmt would be a twentieth of the time that a call takes to read
	return digits[:4] + "-" + digits[4:8] + "-" + digits[8:12] + "-" + digits[12:]
}
