package air

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"floodlight.example/floodlight/radio"
)

// Ways in which a node can break the radio's limits. The call that did so has no effect.
var (
	ErrFrameTooLong  = errors.New("the frame is longer than the radio allows")
	ErrQueueOverrun  = errors.New("the link's queue is full")
	ErrBeaconTooLong = errors.New("the beacon is longer than the radio allows")
	ErrBadFilter     = errors.New("the filter's value and mask differ in length")
)

// LinkEvent is a change at one end of a link, as the record names it.
type LinkEvent uint8

// The changes at one end of a link.
const (
	Slot LinkEvent = iota // dialled or accepted
	Up
	Free // failed, closed, timed out or crashed
)

// Host connects one Phone to its node, the other phones and the record.
type Host interface {
	// Post keeps a copy of *signal, and passes it to phone To's Handle at time At, in the order of
	// Signal.Compare. A signal for another phone is at least Model.Lookahead away.
	Post(signal *Signal)
	// Keep copies a frame for signals to carry, and Release takes it back, perhaps at another phone.
	Keep(frame []byte) []byte
	Release(frame []byte)
	// Deliver passes an event to the node, which may call the Phone's radio.Port methods then or later.
	Deliver(event *radio.Event)
	// Announce says what others can now hear of this phone: nothing, if the beacon is empty.
	// The host copies it to Model.SetBeacon, wherever there are phones that may come into range.
	Announce(beacon []byte)
	// LinkChanged is one row of the link record.
	LinkChanged(at time.Duration, peer int, link radio.Link, event LinkEvent)
	// Misused reports a call that broke the radio's limits.
	Misused(at time.Duration, err error)
}

type power uint8

const (
	crashed power = iota
	running
	paused
)

// Phone is one phone's radio, and the radio.Port of its node. It takes one call at a time.
// Port calls happen at the time of the latest Handle, Advance or fault.
type Phone struct {
	model     *Model
	host      Host
	now       time.Duration
	busyUntil time.Duration // all airtime before this is taken
	pace      pace
	ends      []end
	buffers   map[radio.Link]*buffer // nil unless the driver hides them
	station   *station               // nil unless the air is shared
	source    rand.PCG

	sentBytes, receivedBytes int64

	number   int32
	seq      uint32
	power    power
	radioOff bool
	held     bool // some end may have a Drained event held back

	out   Signal // the signal and the event being passed on live here, to stay off the heap
	event radio.Event

	usualEnds [8]end // holds ends, and saves a visit to another page of memory

	random       *rand.Rand
	scanning     bool // a scan signal is on its way
	lastDial     int64
	beacon       []byte
	nextBeacon   []byte        // the node's latest
	beaconFreeAt time.Duration // when that may take effect
	filter       radio.Filter

	// linkNoise is nil unless frames have a signal reading. It is apart from random, so that readings change no other luck.
	linkNoise *rand.Rand

	idleFrameBytes, idleBeaconBytes int64

	lines []line
}

var _ radio.Port = (*Phone)(nil)

// NewPhone returns the radio of a phone that is switched off.
func (m *Model) NewPhone(number int, host Host) *Phone {
	p := new(Phone)
	p.Init(m, number, host)
	return p
}

// Init is NewPhone for a Phone that is part of a larger struct. The Phone must not move afterwards.
func (p *Phone) Init(m *Model, number int, host Host) {
	*p = Phone{model: m, host: host, number: int32(number), pace: m.pace(number), lines: m.linesOf(number)}
	p.ends = p.usualEnds[:0]
	if m.radio.HiddenBufferBytes > 0 {
		p.buffers = map[radio.Link]*buffer{}
	}
	p.source.Seed(scramble(m.seed), scramble(uint64(number)+1))
	p.random = rand.New(&p.source)
	if m.sky != nil {
		p.station = &station{beaconChannel: m.sky.channelOf(uint64(number))}
	}
	if m.linkSignal {
		p.linkNoise = rand.New(rand.NewPCG(scramble(m.seed), scramble(^uint64(number))))
	}
}

// Limits is what the radio tells its node about itself.
func (p *Phone) Limits() radio.Limits { return p.model.Limits(int(p.number)) }

// Airtime returns the bytes that the phone has sent and received within the run, with overhead and retries. It leaves out lines.
func (p *Phone) Airtime() (sentBytes, receivedBytes int64) { return p.sentBytes, p.receivedBytes }

// SentIdle returns the bytes that the phone has sent in the scenario's Idle time, with overhead and retries.
func (p *Phone) SentIdle() (frameBytes, beaconBytes int64) {
	return p.idleFrameBytes, p.idleBeaconBytes
}

// Advance moves the phone's time on. It never goes back.
func (p *Phone) Advance(now time.Duration) { p.now = max(p.now, now) }

// Start switches on a phone that is off, with no beacon and no filter.
func (p *Phone) Start(now time.Duration) {
	if p.Advance(now); p.power != crashed {
		return
	}
	p.power, p.beacon, p.nextBeacon, p.filter = running, p.beacon[:0], p.nextBeacon[:0], radio.Filter{}
	if !p.scanning {
		p.scanning = true
		p.remind(kindScan, p.now+1+time.Duration(p.random.Int64N(int64(p.model.scan))), 0)
	}
}

// Crash cuts the power. The phone's slots are free at once, and its links go silent.
func (p *Phone) Crash(now time.Duration) {
	p.Advance(now)
	p.power = crashed
	p.vanish()
	for len(p.ends) > 0 {
		p.remove(&p.ends[0])
	}
}

// Pause freezes a running phone. Its links go silent, and it gets no event until Resume.
func (p *Phone) Pause(now time.Duration) {
	if p.Advance(now); p.power == running {
		p.power = paused
		p.vanish()
		for i := range p.ends {
			p.dropWaiting(p.ends[i].link)
		}
	}
}

// Resume wakes a paused phone, which learns that all its links have ended.
func (p *Phone) Resume(now time.Duration) {
	if p.Advance(now); p.power != paused {
		return
	}
	p.power = running
	p.announce()
	for i := range p.ends {
		p.remind(kindDown, p.now, p.ends[i].link)
	}
}

// SetRadio puts the phone out of everybody's range, or back. It outlasts a crash.
func (p *Phone) SetRadio(now time.Duration, on bool) {
	p.Advance(now)
	if p.radioOff = !on; on {
		p.announce()
	} else {
		p.vanish()
	}
}

// Lose silences the links and dials to peers whose signals may have been lost on the way, as when
// a machine of a drill is cut off. The node gets no more of a hint than for any other break.
func (p *Phone) Lose(now time.Duration, lost func(peer int) bool) {
	p.Advance(now)
	for i := range p.ends {
		e := &p.ends[i]
		if e.lost || !lost(int(e.peer)) {
			continue
		}
		p.cut(e)
		if e.lost = true; e.awaited > 0 {
			p.post(Signal{Kind: kindSpent, At: p.now, To: p.number, Link: e.link, Bytes: uint16(e.awaited)})
		}
	}
}

func (p *Phone) audible() bool { return p.power == running && !p.radioOff }

func (p *Phone) vanish() {
	p.announce()
	for i := range p.ends {
		p.cut(&p.ends[i])
	}
}

// Handle takes a signal for this phone, whose time has come. It may deliver events to the node.
// A host that runs in real time may be late: the delay of a frame on its way is part of its latency.
func (p *Phone) Handle(s *Signal) {
	p.Advance(s.At)
	e := p.find(s.Link)
	switch s.Kind {
	case kindCarry:
		if s.Tries == 0 {
			p.receiveOnLine(e, s)
		} else {
			p.receive(e, s)
		}
	case kindArrive:
		p.arrive(e, s.Frame)
	case kindBurst:
		p.sendBurst()
	case kindScan:
		p.scan(s.At)
	case kindBeacon:
		p.updateBeacon()
	case kindAsk:
		p.asked(s)
	default:
		if e != nil {
			p.handleAtEnd(e, s)
		}
	}
}

func (p *Phone) handleAtEnd(e *end, s *Signal) {
	switch s.Kind {
	case kindDrain:
		if !e.lost {
			e.awaited -= int32(s.Bytes)
			p.drained(e, s.Bytes)
		}
	case kindSpent, kindNudge:
		p.drained(e, s.Bytes)
	case kindBuffered:
		p.unbuffer(e, 0)
	case kindHalfway:
		p.ask(e)
	case kindAccept:
		e.accepted = true
	case kindDialled:
		p.dialled(e)
	case kindClose:
		p.peerClosed(e, s.Due)
	case kindBreak:
		p.silence(e, s.Due)
	case kindDown:
		p.down(e)
	default:
	}
}

func (p *Phone) post(s Signal) {
	p.seq++
	p.out = s
	p.out.From, p.out.Seq = p.number, p.seq
	p.host.Post(&p.out)
}

// remind posts a signal to the phone itself.
func (p *Phone) remind(kind Kind, at time.Duration, link radio.Link) {
	p.post(Signal{Kind: kind, At: at, To: p.number, Link: link})
}

// tell posts a signal to the other end of a link, as soon as it can get there.
func (p *Phone) tell(e *end, s Signal) {
	s.At, s.To, s.Link = p.now+p.model.lookahead, e.peer, e.link
	p.post(s)
}

// deliver calls the node, after which any pointer into p.ends may be stale.
func (p *Phone) deliver(event radio.Event) {
	p.event = event
	p.host.Deliver(&p.event)
}

func (p *Phone) misused(err error, size int) {
	p.host.Misused(p.now, fmt.Errorf("%w (%d bytes)", err, size))
}

// draw returns a uniform number in [0, 1), without the indirection of p.random.
func (p *Phone) draw() float64 { return float64(p.source.Uint64()>>11) / (1 << 53) }

// never is later than any run, and leaves room to add a timeout.
const never = time.Duration(math.MaxInt64 / 4)
