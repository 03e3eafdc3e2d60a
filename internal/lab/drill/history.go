//go:build unix

package drill

import (
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/drill/fleet"
	"floodlight.example/floodlight/internal/lab/drill/journal"
	"floodlight.example/floodlight/internal/lab/drill/live"
	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/record"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// history replays one machine's journals into the recorder, and works out what befell the machine.
type history struct {
	world    *scenario.Scenario
	index    int
	recorder *record.Recorder
	phones   map[int]*phoneHistory
	catalog  catalog

	last              time.Duration // of the latest entry
	down              []scenario.Span
	frozen            []scenario.Span
	apart             map[int][]scenario.Span // by neighbour
	joined            map[int]uint64          // the connection to each neighbour that it has now
	started, answered bool                    // a phone has run, and a send has been saved or refused
	figures           *Figures
	troubles          []string
}

type phoneHistory struct {
	faults  []scenario.Fault
	running bool
	slots   map[uint64]int // the peer of each link that is not free
}

var linkChanges = map[air.LinkEvent]judge.LinkChange{air.Slot: record.Slot, air.Up: record.Up, air.Free: record.Free}

func newHistory(world *scenario.Scenario, homes []int, index int, recorder *record.Recorder) *history {
	h := &history{
		world: world, index: index, recorder: recorder,
		phones: map[int]*phoneHistory{}, apart: map[int][]scenario.Span{}, joined: map[int]uint64{},
	}
	for number, home := range homes {
		if home == index {
			// Every phone is off until its journal says that it started.
			h.phones[number] = &phoneHistory{faults: []scenario.Fault{{Phone: number, Kind: scenario.Crash}}, slots: map[uint64]int{}}
		}
	}
	return h
}

func (h *history) replay(journals []fleet.Journal) error {
	for _, j := range journals {
		if j.Machine != h.index {
			continue
		}
		if h.catalog.copies = nil; h.last > 0 { // it came back with an empty disk
			h.losePower(j.Since)
			for number := range h.phones {
				h.strike(scenario.Fault{At: j.Since, Phone: number, Kind: scenario.Wipe})
			}
		}
		file, err := os.Open(j.Path)
		if err != nil {
			return err
		}
		_, err = journal.Read(file, h.take)
		if file.Close(); err != nil {
			return fmt.Errorf("%s: %w", j.Path, err)
		}
	}
	if h.figures == nil {
		h.losePower(h.world.Duration())
	}
	return nil
}

// losePower crashes every phone just after the last sign of life, which may be a hand-over.
func (h *history) losePower(until time.Duration) {
	at := h.last
	if at > 0 && at+time.Millisecond < until {
		at += time.Millisecond
	}
	if h.last = max(at, until); at >= min(until, h.world.Duration()) {
		return
	}
	if n := len(h.down); n > 0 && h.down[n-1].To+time.Millisecond >= at {
		h.down[n-1].To = until
	} else {
		h.down = append(h.down, scenario.Span{From: at, To: until})
	}
	for number, p := range h.phones {
		if p.running {
			h.strike(scenario.Fault{At: at, Phone: number, Kind: scenario.Crash})
		}
		for _, link := range slices.Sorted(maps.Keys(p.slots)) {
			h.recorder.Link(number, at, p.slots[link], link, record.Free)
		}
		clear(p.slots)
	}
	for neighbour, connection := range h.joined {
		h.cut(neighbour, connection, at)
	}
}

func (h *history) strike(f scenario.Fault) {
	p := h.phones[f.Phone]
	if f.Kind == scenario.Start || f.Kind == scenario.Crash {
		p.running = f.Kind == scenario.Start
		h.started = h.started || p.running
	}
	if f.Kind == scenario.Start && f.At == 0 && p.faults[0].Kind == scenario.Crash {
		p.faults = p.faults[1:]
		return
	}
	if len(p.faults) > 0 {
		f.At = max(f.At, p.faults[len(p.faults)-1].At)
	}
	p.faults = append(p.faults, f)
}

func (h *history) cut(neighbour int, connection uint64, at time.Duration) {
	if current, ok := h.joined[neighbour]; ok && current == connection {
		delete(h.joined, neighbour)
		h.apart[neighbour] = append(h.apart[neighbour], scenario.Span{From: at, To: h.world.Duration()})
	}
}

// meet notes a neighbour, which is apart until it has joined.
func (h *history) meet(neighbour int) {
	if h.apart[neighbour] == nil {
		h.apart[neighbour] = []scenario.Span{{To: h.world.Duration()}}
	}
}

func (h *history) join(neighbour int, connection uint64, at time.Duration) {
	if _, replaced := h.joined[neighbour]; !replaced {
		h.meet(neighbour)
		h.apart[neighbour][len(h.apart[neighbour])-1].To = at
	}
	h.joined[neighbour] = connection
}

func (h *history) take(e *journal.Entry) error {
	if e.Kind == journal.Boot && e.Numbers[0] != 0 {
		h.losePower(e.At)
	} else if e.At-h.last >= live.FreezeGap && h.last < h.world.Duration() {
		h.frozen = append(h.frozen, scenario.Span{From: h.last + time.Millisecond, To: e.At})
	}
	h.last = max(h.last, e.At)
	switch e.Kind {
	case journal.Alive:
	case journal.Boot:
		for _, neighbour := range e.Numbers[2:] {
			h.meet(int(neighbour))
		}
	case journal.Message:
		return h.catalog.recall(e.Data)
	case journal.Joined:
		h.join(int(e.Numbers[0]), e.Numbers[1], e.At)
	case journal.Cut:
		h.cut(int(e.Numbers[0]), e.Numbers[1], time.Duration(e.Numbers[2]))
	case journal.Trouble:
		h.troubles = append(h.troubles, string(e.Data))
	case journal.Summary:
		if h.figures == nil { // a machine that only offers its record again has nothing to add
			return json.Unmarshal(e.Data, &h.figures)
		}
	default:
		if h.phones[e.Phone] == nil || !h.takeAtPhone(e) {
			return journal.ErrMalformed
		}
	}
	return nil
}

// takeAtPhone reports whether the entry makes sense.
func (h *history) takeAtPhone(e *journal.Entry) bool {
	r, isID := h.recorder, len(e.Data) == len(floodlight.ID{})
	isSend := func() bool {
		return e.Numbers[0] < uint64(len(h.world.Sends)) && h.world.Sends[e.Numbers[0]].Phone == e.Phone
	}
	switch {
	case e.Kind == journal.Handed:
		for _, number := range e.Numbers {
			if number >= uint64(len(h.catalog.copies)) {
				return false
			}
			r.HandedCopy(e.Phone, e.At, h.catalog.copies[number])
		}
	case e.Kind == journal.Saved && isSend() && isID:
		h.answered = true
		r.Saved(int(e.Numbers[0]), e.At, floodlight.ID(e.Data))
	case e.Kind == journal.Refused && isSend():
		h.answered = true
		r.Refused(int(e.Numbers[0]), e.At)
	case e.Kind == journal.Held && isID:
		if h.figures == nil {
			r.Held(e.Phone, floodlight.ID(e.Data))
		}
	case e.Kind == journal.Airtime:
		r.Airtime(e.Phone, int64(e.Numbers[0]), int64(e.Numbers[1]))
		r.OtherBytes(e.Phone, int64(e.Numbers[2]), int64(e.Numbers[3]))
	case e.Kind == journal.Link && e.Numbers[1] < uint64(len(h.world.Phones)):
		h.link(e.Phone, time.Duration(e.Numbers[0]), int(e.Numbers[1]), e.Numbers[2], air.LinkEvent(e.Numbers[3]))
	case e.Kind == journal.Fault:
		h.strike(scenario.Fault{
			At: time.Duration(e.Numbers[0]), Phone: e.Phone, Kind: scenario.FaultKind(e.Data), Value: math.Float64frombits(e.Numbers[1]),
		})
	default:
		return false
	}
	return true
}

func (h *history) link(phone int, at time.Duration, peer int, link uint64, event air.LinkEvent) {
	if at >= h.world.Duration() {
		return // the nodes are being stopped
	}
	h.recorder.Link(phone, at, peer, link, linkChanges[event])
	if event == air.Free {
		delete(h.phones[phone].slots, link)
	} else {
		h.phones[phone].slots[link] = peer
	}
}
