// Package scenario is the ground truth of a lab run: where the phones are, how they move, what they
// send and what breaks. docs/engineer/scenarios.md describes the files.
//
// Get a Scenario from Read, or fill one in from New and call Prepare. After that it must not be
// changed, and every method is safe to call from many goroutines.
package scenario

import (
	"cmp"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
)

// Never is a time after every other.
const Never = time.Duration(math.MaxInt64)

// The roles that a phone may have. They are labels for reports.
const (
	Resident = "resident"
	Crew     = "crew"
	Boat     = "boat"
)

// Phone is one row of phones.csv. Code knows it by its place in Scenario.Phones, and people by its Scenario.Number.
type Phone struct {
	X, Y float64 // metres, at time 0
	Cap  int
	Role string
	// Behaviour is empty, or the way in which the phone misbehaves. No promise is owed to such a stranger, or through it.
	Behaviour string
	// MbitS is the phone's true radio budget, or 0 for the scenario's. Its node is told the scenario's either way.
	MbitS float64
	// DiskMB is the most that its data folder may hold, in millions of bytes, or 0 for no limit.
	DiskMB float64
	// CPU is the share of a server's core that its node gets, or 0 if its work takes no time.
	CPU float64
}

// DiskBytes is the most that the phone's data folder may hold, or 0 for no limit.
func (p *Phone) DiskBytes() int64 { return int64(math.Round(p.DiskMB * 1e6)) }

// Honest reports whether the phone runs the protocol as it is.
func (p *Phone) Honest() bool { return p.Behaviour == "" }

// Move is a waypoint: the phone arrives here at this time, in a straight line from its last one.
type Move struct {
	At    time.Duration
	Phone int
	X, Y  float64
}

// Span is a period, with both of its ends.
type Span struct{ From, To time.Duration }

// UnderWay reports whether the period has begun at a time, and has yet to end.
func (s Span) UnderWay(t time.Duration) bool { return s.From <= t && t < s.To }

// Contact puts two phones in range for a period.
type Contact struct {
	Span
	A, B int
}

// LongLink puts two phones in range wherever they are. With a rate it is a line, which the pair has to itself.
type LongLink struct {
	Contact
	MbitS     float64 // in each direction, or 0 if the pair uses its radios
	LatencyMS float64 // of a line
}

// Send is one message from a phone's application.
type Send struct {
	At    time.Duration
	Phone int
	Kind  message.Kind
	Bytes int
}

// FaultKind is the name of a fault, as faults.csv spells it.
type FaultKind string

// The kinds of fault.
const (
	Crash    FaultKind = "crash"
	Start    FaultKind = "start"
	Pause    FaultKind = "pause"
	Resume   FaultKind = "resume"
	RadioOff FaultKind = "radio_off"
	RadioOn  FaultKind = "radio_on"
	Wipe     FaultKind = "wipe"
	Backup   FaultKind = "backup"
	Restore  FaultKind = "restore"
	Clock    FaultKind = "clock"
)

// FaultKinds lists every kind of fault.
func FaultKinds() []FaultKind {
	return []FaultKind{Crash, Start, Pause, Resume, RadioOff, RadioOn, Wipe, Backup, Restore, Clock}
}

// Fault is one row of faults.csv. One that changes nothing, such as a crash of a crashed phone, is
// allowed. A start also ends a pause.
type Fault struct {
	At    time.Duration
	Phone int
	Kind  FaultKind
	Value float64 // for Clock, the wall clock's error in seconds
}

// Scenario is a parsed scenario folder. Prepare sorts Moves, Sends and Faults by time, keeping the
// order of equal times. Rows may lie after the end of the run.
type Scenario struct {
	Settings
	Phones   []Phone
	Moves    []Move
	Contacts []Contact // nil when positions say who is in range
	// LongLinks put pairs in range whatever their positions, as a satellite hop or a pair of dishes does.
	LongLinks []LongLink
	// PacketLinks say which phones hear each other on the packet channel. Those are the gateways.
	PacketLinks []PacketLink
	Sends       []Send
	Faults      []Fault
	Notes       []string // from Read: what may be a slip of the pen

	// Origin is the place on the earth of x = y = 0, if the files give degrees.
	Origin *Degrees
	// FromOne says that the files number the phones from 1. The last phone then has place 0, so
	// that every other phone's place is still its number.
	FromOne bool

	paths         [][]waypoint       // by phone; the first is its start position
	touches, long touches            // of Contacts and of LongLinks; nil without
	places        *places            // nil with Contacts
	aerial        touches            // of the LongLinks that are no lines
	lines         map[int][]LongLink // by phone
}

// New returns a scenario with default settings and no phones.
func New() *Scenario { return &Scenario{Settings: DefaultSettings()} }

// Number is what the scenario's files call the phone at a place in Phones.
func (s *Scenario) Number(phone int) int {
	if phone == 0 && s.FromOne {
		return len(s.Phones)
	}
	return phone
}

// Placed reports whether the scenario says anything of where phones are.
func (s *Scenario) Placed() bool {
	first := s.Phones[0]
	return s.Contacts == nil || len(s.Moves) > 0 || slices.ContainsFunc(s.Phones, func(p Phone) bool { return p.X != first.X || p.Y != first.Y })
}

// MbitS is a phone's true radio budget.
func (s *Scenario) MbitS(phone int) float64 {
	return cmp.Or(s.Phones[phone].MbitS, s.Radio.DeviceMbitS)
}

// FirstSend is the time of the first send, or the end of a run that has none.
func (s *Scenario) FirstSend() time.Duration {
	if len(s.Sends) == 0 {
		return s.Duration()
	}
	return min(s.Sends[0].At, s.Duration())
}

// Idle is when the mesh has had a minute to settle, and nothing has been sent. It may end before it begins.
func (s *Scenario) Idle() Span { return Span{time.Minute, s.FirstSend()} }

// Seconds converts a time as the files give it.
func Seconds(s float64) time.Duration { return time.Duration(math.Round(s * 1e9)) }
