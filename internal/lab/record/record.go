// Package record collects what the radio and the applications saw in a run, writes it as the run
// record, and has it judged.
//
// Report on every phone, watched or not. Times count from the start of the run. Every method but
// Finish may be called from any goroutine, and calls for different phones share no lock. The files
// depend only on what was reported for each phone, and on the order of that phone's link events.
package record

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/packet"
	"floodlight.example/floodlight/internal/lab/scenario"
	"floodlight.example/floodlight/internal/mesh/message"
)

// What can happen at one end of a link.
const (
	Slot = judge.Slot // dialled or accepted
	Up   = judge.Up
	Free = judge.Free // failed, closed, timed out or crashed
)

// Options describes a run.
type Options struct {
	Harness  string // "sim" or "drill"
	Protocol string
	Watch    int // log the phones whose number is a multiple of this; 0 for the default
	// RealFaults says that the harness reports each fault as it strikes, through Fault. Those are then
	// judged and written, in place of the scenario's.
	RealFaults bool
}

// WatchUsage is the help for --watch.
const WatchUsage = "log hand-overs at \"all\" phones, or at every `N`th (default all up to 2,000 phones, and 100 above)"

// ParseWatch reads the value of --watch: "all", a number, or "" for the default.
func ParseWatch(text string) (int, error) {
	switch text {
	case "":
		return 0, nil
	case "all":
		return 1, nil
	}
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 {
		return 0, fmt.Errorf("--watch must be \"all\" or a whole number from 1 up, not %.40q", text)
	}
	return n, nil
}

// Recorder holds one run's record, at four bytes for each phone and message.
type Recorder struct {
	world   *scenario.Scenario
	options Options
	clock   judge.Clock
	columns *columns
	phones  []phone
	saves   []judge.Save        // by row of the scenario's Sends, each under its phone's lock
	airUsed [][]scenario.AirUse // by phone, likewise

	mu          sync.Mutex
	faults      []scenario.Fault
	notes       []string
	idle        *judge.Idle
	packets     []packet.Sent
	diagnostics any
}

type phone struct {
	mu sync.Mutex
	judge.PhoneLog
	_ [8]byte // fills two cache lines, so that neighbours on different cores share none
}

// New starts the record of a run of a prepared scenario.
func New(world *scenario.Scenario, options Options) *Recorder {
	const mostWatchedWhole, sample = 2000, 100
	var notes []string
	switch {
	case options.Watch != 0:
	case len(world.Phones) <= mostWatchedWhole:
		options.Watch = 1
	default:
		options.Watch, notes = sample, []string{fmt.Sprintf("The record has the hand-overs of one phone in %d. --watch all logs them all.", sample)}
	}
	return &Recorder{
		world: world, options: options, notes: notes, clock: judge.ClockFor(world.Duration()),
		columns: newColumns(len(world.Sends)),
		phones:  make([]phone, len(world.Phones)),
		saves:   make([]judge.Save, len(world.Sends)),
		airUsed: make([][]scenario.AirUse, len(world.Phones)),
	}
}

// Body returns the bytes that the application must send for this row of the scenario's Sends. They
// follow from the scenario's seed, so every machine of a drill agrees on them.
func (r *Recorder) Body(send int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(r.world.Seed))
	binary.BigEndian.PutUint64(seed[8:], uint64(send))
	body := make([]byte, r.world.Sends[send].Bytes)
	_, _ = rand.NewChaCha8(seed).Read(body) // it cannot fail
	return body
}

// Saved reports that a row of the scenario's Sends was answered with an id. A row that gets neither
// this nor Refused counts as unknown.
func (r *Recorder) Saved(send int, at time.Duration, id message.ID) {
	r.answer(send, judge.Save{Outcome: judge.Saved, Done: at.Truncate(time.Microsecond), ID: id})
}

// Refused reports that a row of the scenario's Sends was answered with an error.
func (r *Recorder) Refused(send int, at time.Duration) {
	r.answer(send, judge.Save{Outcome: judge.Refused, Done: at.Truncate(time.Microsecond)})
}

func (r *Recorder) answer(send int, save judge.Save) {
	defer r.lock(r.world.Sends[send].Phone).mu.Unlock()
	r.saves[send] = save
}

func (r *Recorder) lock(phone int) *phone {
	p := &r.phones[phone]
	p.mu.Lock()
	return p
}

// Handed reports one hand-over, which may come before the message's Saved. The recorder may keep
// body, which must never change afterwards. It is quickest when phones share the same bytes.
func (r *Recorder) Handed(phone int, at time.Duration, id message.ID, body []byte) {
	c := r.columns.find(id)
	if c == nil {
		c = r.columns.add(judge.Copy{ID: id, Digest: judge.DigestOf(body)}, body)
	}
	r.hand(phone, at, c, judge.Copy{ID: id, Digest: c.digestOf(body)})
}

// HandedCopy is Handed for a harness that has kept only the digest of the body.
func (r *Recorder) HandedCopy(phone int, at time.Duration, got judge.Copy) {
	c := r.columns.find(got.ID)
	if c == nil {
		c = r.columns.add(got, nil)
	}
	r.hand(phone, at, c, got)
}

// hand files a hand-over in the phone's table if it fits there, as all do in a sound run without wipes.
func (r *Recorder) hand(phone int, at time.Duration, c *column, got judge.Copy) {
	p, tick := r.lock(phone), r.clock.Tick(at)
	defer p.mu.Unlock()
	if p.First == nil {
		p.First = make([]judge.Tick, r.columns.capacity)
		// A fresh page that is read first gets the kernel's shared page of zeros, and replacing that at
		// the first write interrupts every core. So write first.
		clear(p.First)
	}
	if c != nil && c.Digest == got.Digest && p.First[c.index] == 0 {
		p.First[c.index] = tick
	} else {
		p.Others = append(p.Others, judge.HandOver{At: tick, Copy: got})
	}
}

// Held reports a message that is on a phone's disk at the end of the run, and that a crash kept
// from being handed over. Only phones that have crashed can have any.
func (r *Recorder) Held(phone int, id message.ID) {
	p := r.lock(phone)
	defer p.mu.Unlock()
	p.Held = append(p.Held, id)
}

// Link reports a change at this phone's end of a link, whose number both ends share. A phone's
// events must be reported in the order they happened.
func (r *Recorder) Link(phone int, at time.Duration, peer int, link uint64, change judge.LinkChange) {
	p := r.lock(phone)
	defer p.mu.Unlock()
	at = at.Truncate(time.Microsecond)
	if len(p.Links) > 0 {
		at = max(at, p.Links[len(p.Links)-1].At) // a real clock is read a moment before the lock is taken
	}
	p.Links = append(p.Links, judge.LinkEvent{At: at, Link: link, Peer: int32(peer), Change: change})
}

// Airtime adds to a phone's totals, which include overhead and retries.
func (r *Recorder) Airtime(phone int, sentBytes, receivedBytes int64) {
	p := r.lock(phone)
	defer p.mu.Unlock()
	p.SentBytes += sentBytes
	p.ReceivedBytes += receivedBytes
}

// OtherBytes does the same for what went by second radios, such as lines.
func (r *Recorder) OtherBytes(phone int, sentBytes, receivedBytes int64) {
	p := r.lock(phone)
	defer p.mu.Unlock()
	p.OtherSentBytes += sentBytes
	p.OtherReceivedBytes += receivedBytes
}

// AirUsed reports all the shared air that a phone took, in order of period. The recorder takes over the slice.
func (r *Recorder) AirUsed(phone int, used []scenario.AirUse) {
	defer r.lock(phone).mu.Unlock()
	for i := range used {
		used[i].Airtime = used[i].Airtime.Round(time.Microsecond)
	}
	r.airUsed[phone] = used
}

// Idle reports what all the phones together spent in the scenario's Idle time. Less than a second gives no figures.
func (r *Recorder) Idle(wakeUps, frameBytes, beaconBytes int64) {
	span := r.world.Idle()
	if span.To-span.From < time.Second {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	phoneSeconds := (span.To - span.From).Seconds() * float64(len(r.phones))
	r.idle = &judge.Idle{
		FromS: span.From.Seconds(), ToS: float64(span.To) / 1e9, WakeUpsPerS: float64(wakeUps) / phoneSeconds,
		SentBytesPerS: float64(frameBytes) / phoneSeconds, BeaconBytesPerS: float64(beaconBytes) / phoneSeconds,
	}
}

// Packets reports all that began on the packet channel, in order, and adds their bytes to their senders' totals.
func (r *Recorder) Packets(sent []packet.Sent) {
	for _, p := range sent {
		r.OtherBytes(p.Phone, int64(p.Bytes), 0)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.packets = sent
}

// Fault reports a fault that really struck, scheduled or not. It counts only with Options.RealFaults.
func (r *Recorder) Fault(fault scenario.Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fault.At = fault.At.Truncate(time.Microsecond)
	r.faults = append(r.faults, fault)
}

// Note adds a sentence to the report and the printed verdict, such as that a machine fell behind.
func (r *Recorder) Note(text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notes = append(r.notes, text)
}

// Diagnostics puts v in report.json, where no verdict rests on it.
func (r *Recorder) Diagnostics(v any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.diagnostics = v
}
