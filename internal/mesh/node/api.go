// Package node is one Floodlight node, with no I/O: a deterministic state machine that real nodes and
// the simulator both run. It only routes: docs/engineer/architecture.md says which part owns what.
//
// The host makes one call at a time, and passes a monotonic time that may start anywhere from zero.
// After any run of calls it calls Flush, and it calls Flush again at the time that Flush returns.
package node

import (
	"crypto/ed25519"
	"io"
	"time"

	"floodlight.example/floodlight/internal/mesh/admission"
	"floodlight.example/floodlight/internal/mesh/catchup"
	"floodlight.example/floodlight/internal/mesh/credit"
	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/membership"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/radio"
)

// Config is what a node is made of.
type Config struct {
	Signer  ed25519.PrivateKey
	LinkKey ed25519.PrivateKey // proven to neighbours; nil for Signer
	Port    radio.Port
	Limits  radio.Limits
	Store   inbox.Store
	Host    inbox.Host
	Checker message.Checker
	// Expect, if set, is shown the messages that Checker will be given next, to check their signatures together.
	Expect func(each func(visit func(raw []byte)), held func(message.Key) bool)
	// Heard, if set, is shown each sound message that the node lacks, with its age, before that is stored.
	Heard func(m *message.Message, age time.Duration)
	// Ranker, if set, has the node tell neighbours that are far behind what matters most, and ask the same of them.
	Ranker catchup.Ranker
	// Clock, if set, is read for neighbours that ask.
	Clock Clock
	// Gathers says that the host can let the radio's events wait. See Node.Gathering.
	Gathers bool
	// Entropy gives nonces, and the seed of receipts and of all jitter. It must differ at every start.
	Entropy io.Reader

	// Eager, if set, chooses the links that carry messages whole, in the tree's place. It is asked afresh
	// for each message, and a fresh one that is announced is pulled at once.
	Eager func(radio.Link) bool
}

// SendRequest is one message from the application.
type SendRequest struct {
	Ticket         uint64             // comes back in Host.Saved
	Signer         ed25519.PrivateKey // nil for the Config's
	Kind           message.Kind
	Body           []byte
	IdempotencyKey string // empty for none
	UnixSeconds    int64
	MostWaiting    int // status messages that may wait for room, this one included; zero for no limit
	// Signed, if set, is shown a message that is no retry, before it is written. It must not call the node.
	Signed func(*message.Message)
}

// MeshFullError refuses a status because saved messages are on course to miss their deadline.
type MeshFullError = admission.MeshFullError

// LinkStatus describes one link that is up.
type LinkStatus struct {
	ID        link.ID // zero until it is proven
	Peer      radio.Addr
	Eager     bool // part of the tree
	Parent    bool
	CatchUp   catchup.State
	RoundTrip time.Duration
	Age       time.Duration
	PathRate  float64 // bytes a second towards the neighbour, if its path is narrow
	Thinness  link.Thinness
	Beyond    int // about how many phones the tree reaches by it
	Queued    int // messages waiting to go out
}

// Counters only ever grow, from the node's start.
type Counters = part.Counters

// Status is a snapshot of a node.
type Status struct {
	Links       []LinkStatus
	Closed      []membership.Closed
	CatchingUp  bool        // it has not reconciled with its neighbours since it started, or knows that it is behind
	Lag         catchup.Lag // why
	Missing     int         // about how many messages it has yet to get
	Unavailable int         // those of them whose keys alone it has been given
	MeshFull    bool
	CutOff      int          // about how many phones only thin links lead to
	Room        float64      // for status, in bytes a second, at the narrowest place that reports any; or zero
	Narrowest   credit.Cause // the kind of that place
	Rate        float64      // the radio's, as measured, in bytes a second
	Cluster     uint64       // the label of the tree's root
	Throttled   bool         // it keeps standing still under traffic, for want of CPU
	Root        bool
	Hops        int // roughly, from the root
	Counters
}
