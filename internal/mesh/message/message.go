// Package message defines the signed message, as it travels and as it is stored.
//
//	head 1 | time 4 | origin 32 | nonce 8 | body 1 to 2048 | signature 64
//
// The id covers everything but the time and the signature, so a retry with the same idempotency key
// has the same id even when the disk has forgotten the first try. Two such copies are twins: they
// have different keys and are both replicated, but only the first to arrive is shown or handed over.
package message

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Sizes of the encoding.
const (
	MaxBodyBytes  = 2048
	OverheadBytes = bodyAt + ed25519.SignatureSize
	MaxBytes      = OverheadBytes + MaxBodyBytes
	TypicalBytes  = 600 // stands in for the size of a message that has not been read

	timeAt   = 1
	originAt = timeAt + 4
	nonceAt  = originAt + ed25519.PublicKeySize
	bodyAt   = nonceAt + len(Nonce{})
)

// The head byte holds the format version and two flags.
const (
	headVersion = 1 << 4
	headSOS     = 1 << 0
	headKeyed   = 1 << 1
	// HeadSpare is the bits that a later release may set. They mean nothing here, and are kept, since the id and the signature cover them.
	HeadSpare = 1<<3 | 1<<5 | 1<<6
)

// Reasons why a message cannot be made or read.
var (
	ErrEmpty     = errors.New("the body is empty")
	ErrTooLong   = fmt.Errorf("the body is longer than %d bytes", MaxBodyBytes)
	ErrMalformed = errors.New("not a version 1 message")
)

// Kind is a message's urgency.
type Kind uint8

// The kinds of message.
const (
	Status Kind = iota
	SOS
)

func (k Kind) String() string {
	if k == SOS {
		return "sos"
	}
	return "status"
}

// ParseKind reads "sos" or "status".
func ParseKind(text string) (Kind, error) {
	switch text {
	case "sos":
		return SOS, nil
	case "status":
		return Status, nil
	}
	return 0, fmt.Errorf("kind must be \"sos\" or \"status\", not %.40q", text)
}

// ID names a message to applications.
type ID [16]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Tag is the part of the id that stands in a Key.
func (id ID) Tag() uint64 { return binary.BigEndian.Uint64(id[:]) }

// ParseID reads the 32 hex digits that String writes.
func ParseID(text string) (ID, error) {
	raw, err := hex.DecodeString(text)
	if err != nil || len(raw) != len(ID{}) {
		return ID{}, fmt.Errorf("an id is 32 hex digits, not %.40q", text)
	}
	return ID(raw), nil
}

// Nonce tells apart two sends of the same body by the same origin.
type Nonce [8]byte

// KeyedNonce derives the nonce of a send that has an idempotency key.
func KeyedNonce(signer ed25519.PrivateKey, idempotencyKey string) Nonce {
	mac := hmac.New(sha256.New, signer.Seed())
	mac.Write([]byte(idempotencyKey))
	return Nonce(mac.Sum(nil))
}

// Draft is a message before it is signed.
type Draft struct {
	Kind        Kind
	Body        []byte
	UnixSeconds int64 // the origin's wall clock, which may be years wrong
	Nonce       Nonce
	Keyed       bool // the nonce came from KeyedNonce
}

// Message is an immutable encoded message.
type Message struct {
	Key Key
	ID  ID
	Raw []byte
}

// Sign encodes and signs a draft.
func Sign(signer ed25519.PrivateKey, d Draft) (*Message, error) {
	switch {
	case len(d.Body) == 0:
		return nil, ErrEmpty
	case len(d.Body) > MaxBodyBytes:
		return nil, ErrTooLong
	}
	raw := make([]byte, OverheadBytes+len(d.Body))
	raw[0] = headVersion
	if d.Kind == SOS {
		raw[0] |= headSOS
	}
	if d.Keyed {
		raw[0] |= headKeyed
	}
	binary.BigEndian.PutUint32(raw[timeAt:], uint32(min(max(d.UnixSeconds, 0), math.MaxUint32)))
	copy(raw[originAt:], signer[ed25519.SeedSize:])
	copy(raw[nonceAt:], d.Nonce[:])
	copy(raw[bodyAt:], d.Body)
	sum := digestOf(raw)
	copy(raw[bodyAt+len(d.Body):], ed25519.Sign(signer, sum.signed(raw)))
	return sum.index(raw), nil
}

// Parse copies an encoded message and works out its id. It does not check the signature.
func Parse(raw []byte) (*Message, error) {
	m, _, err := parse(raw)
	return m, err
}

func parse(raw []byte) (*Message, digest, error) {
	if _, err := Glance(raw); err != nil {
		return nil, digest{}, err
	}
	raw = slices.Clone(raw)
	sum := digestOf(raw)
	return sum.index(raw), sum, nil
}

// Glance is Parse without the copy or the hash, so the result has no ID, and its Key no Tag.
func Glance(raw []byte) (Message, error) {
	if len(raw) <= OverheadBytes || len(raw) > MaxBytes || raw[0]&^(headSOS|headKeyed|HeadSpare) != headVersion {
		return Message{}, ErrMalformed
	}
	return Message{Raw: raw, Key: keyOf(raw, 0)}, nil
}

// Verify reports whether the origin signed the message. It is a busy node's largest cost, and this
// library takes a third less time than the standard one. Every node must accept the same signatures,
// so the library's default rules are part of the format. docs/engineer/wire.md lists them.
func (m *Message) Verify() bool {
	return voi.Verify(voi.PublicKey(m.Origin()), m.signed(), m.signature())
}

func (m *Message) signed() []byte    { return digestOf(m.Raw).signed(m.Raw) }
func (m *Message) signature() []byte { return m.Raw[len(m.Raw)-ed25519.SignatureSize:] }

func keyOf(raw []byte, tag uint64) Key {
	kind := Status
	if raw[0]&headSOS != 0 {
		kind = SOS
	}
	return NewKey(kind, binary.BigEndian.Uint32(raw[timeAt:]), tag)
}

// digest is the hash of what the id commits to.
type digest [sha256.Size]byte

func digestOf(raw []byte) (sum digest) {
	h := sha256.New()
	h.Write(raw[:timeAt])
	h.Write(raw[originAt : len(raw)-ed25519.SignatureSize])
	h.Sum(sum[:0])
	return sum
}

func (sum digest) index(raw []byte) *Message {
	return &Message{Raw: raw, ID: ID(sum[:]), Key: keyOf(raw, ID(sum[:]).Tag())}
}

// signed is the text under the signature. Its prefix keeps it apart from any other use of the key.
func (sum digest) signed(raw []byte) []byte {
	return slices.Concat([]byte("floodlight message"), sum[:], raw[timeAt:originAt])
}

// Kind is the message's urgency.
func (m *Message) Kind() Kind { return m.Key.Kind() }

// Keyed reports whether the send had an idempotency key.
func (m *Message) Keyed() bool { return m.Raw[0]&headKeyed != 0 }

// Origin is the sender's public key.
func (m *Message) Origin() ed25519.PublicKey { return m.Raw[originAt:nonceAt] }

// Body is what the application sent.
func (m *Message) Body() []byte { return m.Raw[bodyAt : len(m.Raw)-ed25519.SignatureSize] }

// Checker reads messages that came over a link. The simulator has one that shares its work between phones.
type Checker interface {
	Parse(raw []byte) (*Message, error)
	Verify(m *Message) bool
}

// Direct is the plainest Checker: it takes each message alone.
type Direct struct{}

// Parse calls the package's Parse.
func (Direct) Parse(raw []byte) (*Message, error) { return Parse(raw) }

// Verify calls m.Verify.
func (Direct) Verify(m *Message) bool { return m.Verify() }
