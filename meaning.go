package floodlight

import (
	"crypto/ed25519"

	"floodlight.example/floodlight/internal/mesh/retention"
)

// Meanings tells a node the little that it must know of bodies. Its methods are called one at a time while the
// node is busy, so they must be quick, and must not call the node.
type Meanings interface {
	// Order reports whether a body gives or ends an order that stands until further notice. A full node keeps
	// those, and brings them to full neighbours. It is asked about every message, and must always answer the same.
	Order(body []byte) (Order, bool)
	// Trusted names the keys whose orders come first. Keys of one name share their topics. A node that trusts
	// its own key never gives that up to a copy of its folder.
	Trusted() map[[ed25519.PublicKeySize]byte]string
	// Amends reports whether a body changes the message that it is About in the name of that message's sender.
	// It is asked if that message is under a key which the node has left to a copy of its folder, and sentHere says
	// that this folder saved it. The node then signs the body with that key.
	Amends(body, first []byte, sentHere bool) bool
	// Answers reports whether a body is a helper's word on the message that it is About, which readers would take for the
	// sender's if both had one key. It is asked if that message is under the node's key and may be from a copy of its folder.
	// The node then signs the body with a second key.
	Answers(body, first []byte) bool
	// About returns the id of the message that a body amends or answers, or zero. A full node keeps such a
	// body as long as an SOS.
	About(body []byte) ID
}

// Pleader is a Meanings whose node, when its disk is full, keeps the bodies that are About an SOS for as long as it
// keeps that or an earlier plea. So a call does not outlast its end. About and Pleads may then be called from any goroutine.
type Pleader interface {
	Meanings
	// Pleads reports whether a body that is About an SOS asks for help too, so that readers show it even without that.
	Pleads(body []byte) bool
}

// Speaker is a Meanings that has a say in how the node dates and signs its own messages.
type Speaker interface {
	Meanings
	// Word reads a body of the node's own. It may be called from any goroutine.
	Word(body []byte) Word
}

// Word is what a body asks of the node that sends it. The zero one asks nothing.
type Word struct {
	// Readers order one sender's words on a Subject by Seq, in Unix milliseconds, or else by their dates, which are
	// whole seconds. So a word with a Subject and no Seq is dated after the node's last on it, and need not wait.
	Subject string
	Seq     int64
	// ShowsClock says that readers take its date for the sender's clock, even if that has been set back.
	ShowsClock bool
	// Routine says that a copy of the folder sends it too, before that can have heard the original.
	Routine bool
	// After is the message that Amends is asked about, where that is not the one that the body is About.
	After ID
}

// Order places a message among those of its sender. Topic names the order, and on one topic a higher Seq
// replaces a lower. UntilS is when it expires, in Unix seconds, or zero. Ended marks a withdrawal.
type Order = retention.Order

// noMeanings is those of a node to which bodies are only bytes.
type noMeanings struct{}

func (noMeanings) Order([]byte) (Order, bool)      { return Order{}, false }
func (noMeanings) Trusted() retention.Offices      { return nil }
func (noMeanings) Amends(_, _ []byte, _ bool) bool { return false }
func (noMeanings) Answers(_, _ []byte) bool        { return false }
func (noMeanings) About([]byte) ID                 { return ID{} }
