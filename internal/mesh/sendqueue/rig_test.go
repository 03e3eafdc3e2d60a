package sendqueue_test

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/medium"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

const (
	slots = 4
	fresh = time.Duration(0)
	old   = wire.MaxAge
)

var (
	wifi      = radio.Limits{FrameBytes: 4096, BitsPerSecond: 20_000_000}
	bluetooth = radio.Limits{FrameBytes: 4096, BitsPerSecond: 1_400_000}
	tiny      = radio.Limits{FrameBytes: radio.MinFrameBytes, BitsPerSecond: 50_000}
	huge      = radio.Limits{FrameBytes: 1 << 20, BitsPerSecond: min(10_000_000_000, math.MaxInt)}
)

func onEachRadio(t *testing.T, test func(t *testing.T, r *rig)) {
	for name, limits := range map[string]radio.Limits{"wifi": wifi, "bluetooth": bluetooth, "tiny": tiny, "huge": huge} {
		t.Run(name, func(t *testing.T) { test(t, newRig(t, limits)) })
	}
}

// record is what a neighbour got: a message, or else a control record.
type record struct {
	*message.Message
	age time.Duration
}

type farEnd struct {
	frames   [][]byte // in the radio
	queued   int
	stuck    bool
	hidden   bool // the radio has reported its frames gone
	partial  []byte
	unpacker wire.Unpacker
	got      []record
}

// rig is a queue with a radio that checks its limits, and carries one frame at a time, link by link.
type rig struct {
	order []link.Slot
	*sendqueue.Queue
	radio.Port
	air        *medium.Medium
	t          *testing.T
	limits     radio.Limits
	now        time.Duration
	ends       [slots]farEnd
	turn       int
	held       map[message.Key]*message.Message
	overflowed link.Set
}

func newRig(t *testing.T, limits radio.Limits) *rig {
	r := &rig{t: t, limits: limits, now: time.Minute, held: map[message.Key]*message.Message{}}
	r.air = medium.New(slots, limits.BitsPerSecond)
	r.Queue = sendqueue.New(r.now, r, limits, slots, r.air, r)
	for s := range link.Slot(slots) {
		r.Linked(r.now, s, radio.Link(s+1))
		r.order = append(r.order, s)
		r.SetOrder(r.order)
	}
	return r
}

func (r *rig) Get(key message.Key) *message.Message       { return r.held[key] }
func (r *rig) Sent(time.Duration, link.Slot, message.Key) {}
func (r *rig) NotSent(link.Slot, message.Key)             {}
func (r *rig) Overflowed(s link.Slot)                     { r.overflowed.Put(s, true) }

func (r *rig) Send(id radio.Link, frame []byte) {
	e := &r.ends[id-1]
	e.frames, e.queued = append(e.frames, append([]byte(nil), frame...)), e.queued+len(frame)
	if len(frame) == 0 || len(frame) > r.limits.FrameBytes || e.queued > radio.QueueBytes {
		r.t.Fatalf("a frame of %d bytes makes a queue of %d", len(frame), e.queued)
	}
}

// message makes one that is not signed, since the queue does not check.
func (r *rig) message(kind message.Kind, origin uint32, bodyBytes int) *message.Message {
	raw := make([]byte, message.OverheadBytes+bodyBytes)
	raw[0] = 1<<4 | byte(kind)
	binary.BigEndian.PutUint32(raw[5:], origin)
	binary.BigEndian.PutUint32(raw[40:], uint32(len(r.held)))
	m, err := message.Parse(raw)
	if err != nil {
		r.t.Fatal(err)
	}
	r.held[m.Key] = m
	return m
}

// push sends count messages to link 0, as if they had come by another.
func (r *rig) push(count int, kind message.Kind, age time.Duration, origin uint32, from link.Slot) (last *message.Message) {
	for range count {
		last = r.message(kind, origin, 400)
		r.Push(r.now, link.Only(0), last, sendqueue.Stamp{Born: r.now - age}, from)
	}
	return last
}

// step carries one frame, and reports whether anything is left to do. Time moves only when the queue
// waits for it, so that messages keep the age that they were given.
func (r *rig) step() bool {
	due := r.Flush(r.now)
	if due <= r.now {
		r.t.Fatal("the queue asks to be flushed again at once")
	}
	for range slots {
		if r.turn = (r.turn + 1) % slots; len(r.ends[r.turn].frames) > 0 && !r.ends[r.turn].stuck {
			r.carry(link.Slot(r.turn))
			return true
		}
	}
	if due == link.Never {
		return false
	}
	r.now = due
	return true
}

func (r *rig) carry(s link.Slot) {
	e := &r.ends[s]
	frame := e.frames[0]
	if e.frames, e.partial = e.frames[1:], append(e.partial, frame...); !e.hidden {
		e.queued -= len(frame)
		r.Drained(s, len(frame))
	}
	for {
		t, payload, size, err := wire.Next(e.partial)
		if size == 0 && err == nil {
			return
		}
		if t == wire.TypeFlow {
			if e.partial = e.partial[size:]; wire.Flow(payload[0]) == wire.FlowProbe {
				r.Acked(r.now, s, wire.Ack{})
			}
			continue
		}
		var got record
		if t == wire.TypeMessage {
			age, raw, _ := e.unpacker.Parse(payload, nil)
			got.age = age
			got.Message, err = message.Parse(raw)
		}
		if err != nil || got.Message != nil && r.held[got.Key] == nil {
			r.t.Fatalf("the stream is garbled: %v", err)
		}
		e.got, e.partial = append(e.got, got), e.partial[size:]
	}
}

// finish carries everything that can move.
func (r *rig) finish() {
	for deadline := r.now + time.Minute; r.step(); {
		if r.now > deadline {
			r.t.Fatal("the queue is still waiting")
		}
	}
}

// bytesBefore is how much of other messages link 0 got before the first record that matches.
func (r *rig) bytesBefore(match func(record) bool) (bytes int) {
	r.t.Helper()
	for _, got := range r.ends[0].got {
		if match(got) {
			return bytes
		}
		if got.Message != nil {
			bytes += len(got.Raw)
		}
	}
	r.t.Fatal("it never came")
	return 0
}

func is(m *message.Message) func(record) bool {
	return func(got record) bool { return got.Message != nil && got.Key == m.Key }
}
