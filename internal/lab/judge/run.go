package judge

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"iter"
	"math"
	"time"

	"floodlight.example/floodlight/internal/lab/packet"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// Run is all that the radio and the applications saw.
type Run struct {
	World   *scenario.Scenario // its Faults are the ones that struck
	Watch   int
	Clock   Clock
	Saves   []Save // by row of World.Sends
	Columns []Copy // what each place in a PhoneLog's First stands for; no id has two
	Phones  []*PhoneLog
	AirUsed [][]scenario.AirUse // by phone, and then in order of period
	Packets []packet.Sent       // in the order they began
	Idle    *Idle               // nil unless the harness measured it
}

// Idle is what a phone spends in the scenario's Idle time, as means over all phones.
type Idle struct {
	FromS           float64 `json:"from_s"`
	ToS             float64 `json:"to_s"`
	WakeUpsPerS     float64 `json:"wake_ups_per_s"`   // instants at which its node is called
	SentBytesPerS   float64 `json:"sent_bytes_per_s"` // on links, with overhead and retries
	BeaconBytesPerS float64 `json:"beacon_bytes_per_s"`
}

// Outcome is how a send was answered.
type Outcome uint8

// The outcomes of a send.
const (
	Unknown Outcome = iota
	Saved
	Refused
)

func (o Outcome) String() string { return [...]string{"unknown", "saved", "refused"}[o] }

// Save is the answer to one send.
type Save struct {
	Outcome Outcome
	Done    time.Duration
	ID      message.ID
	Digest  Digest // of the body that was sent
}

// Digest is the start of a body's SHA-256.
type Digest [8]byte

// DigestOf hashes a body.
func DigestOf(body []byte) Digest {
	sum := sha256.Sum256(body)
	return Digest(sum[:])
}

// Copy is a message as an application got it.
type Copy struct {
	ID     message.ID
	Digest Digest
}

func (c Copy) compare(other Copy) int {
	return cmp.Or(bytes.Compare(c.ID[:], other.ID[:]), bytes.Compare(c.Digest[:], other.Digest[:]))
}

// Tick is a time in four bytes. Zero means never.
type Tick uint32

// Clock is the length of a Tick: a microsecond, unless the run lasts over half an hour.
type Clock time.Duration

// ClockFor returns the finest clock that lasts twice as long as a run.
func ClockFor(duration time.Duration) Clock {
	tick := time.Microsecond
	for 2*duration/tick >= math.MaxUint32 {
		tick *= 10
	}
	return Clock(tick)
}

// Tick rounds a time down.
func (c Clock) Tick(t time.Duration) Tick {
	return Tick(min(max(t/time.Duration(c), 0)+1, math.MaxUint32))
}

// Time returns scenario.Never for zero.
func (c Clock) Time(t Tick) time.Duration {
	if t == 0 {
		return scenario.Never
	}
	return time.Duration(t-1) * time.Duration(c)
}

// HandOver is one message given to an application.
type HandOver struct {
	At Tick
	Copy
}

// Compare orders hand-overs by time, and those of one instant by id.
func (h HandOver) Compare(other HandOver) int {
	if h.At != other.At {
		return cmp.Compare(h.At, other.At)
	}
	return h.compare(other.Copy)
}

// LinkChange is what happened at one end of a link.
type LinkChange uint8

// The changes, in the order that a link goes through them.
const (
	Slot LinkChange = iota
	Up
	Free
)

func (c LinkChange) String() string { return [...]string{"slot", "up", "free"}[c] }

// LinkEvent is one row of links.csv, without its phone.
type LinkEvent struct {
	At     time.Duration
	Link   uint64
	Peer   int32
	Change LinkChange
}

// PhoneLog is what was seen at one phone.
type PhoneLog struct {
	First                    []Tick     // by column: when it was handed over; may be short or nil
	Others                   []HandOver // repeats, and copies that have no column
	Held                     []message.ID
	Links                    []LinkEvent // in the order they happened
	SentBytes, ReceivedBytes int64
	// OtherSentBytes and OtherReceivedBytes went by second radios, and take none of the phone's budget.
	OtherSentBytes, OtherReceivedBytes int64
}

// HandOvers yields all of the phone's hand-overs, in no fixed order.
func (p *PhoneLog) HandOvers(columns []Copy) iter.Seq[HandOver] {
	return func(yield func(HandOver) bool) {
		for column, at := range p.First {
			if at != 0 && !yield(HandOver{at, columns[column]}) {
				return
			}
		}
		for _, other := range p.Others {
			if !yield(other) {
				return
			}
		}
	}
}
