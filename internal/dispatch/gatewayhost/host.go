// Package gatewayhost runs a gateway beside a real node, on a real modem. docs/county/gateway.md is its manual.
//
// The gateway reads the node's history as any follower does, so nothing within an island ever waits for it.
// Each connection to the modem starts it afresh from that history, so a modem that fails loses nothing.
package gatewayhost

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/modem"
)

const (
	firstRetry, lastRetry = time.Second, 30 * time.Second
	// A fault that lasts is logged again after warnEvery.
	warnEvery = 10 * time.Minute
)

var (
	errSilent  = errors.New("nothing has been heard on the channel for a long time: check the radio, its frequency and the modem's mode, or no other gateway is in range")
	errStalled = errors.New("the modem takes no packets")
)

// Config is the operator's part.
type Config struct {
	Modem   string // as she knows it
	Open    modem.Open
	Amateur bool // nothing obscured may be sent
	// Silence is how long nothing may be heard before the modem is opened anew. By default it is ten signs of life.
	Silence time.Duration
}

// Station is the node that a gateway stands beside.
type Station struct {
	Node   *floodlight.Node
	Index  *index.Index
	Writer *act.Writer
	Trust  func() call.Trust
	Dir    string
	Logger *slog.Logger
}

// Status is a gateway's, for its operator.
type Status struct {
	ID      uint16 `json:"-"` // on the channel, or zero
	Modem   string `json:"modem"`
	Fault   string `json:"fault,omitzero"`
	Amateur bool   `json:"amateur,omitzero"`

	Heard []Neighbour `json:"heard"`
	// Load is the share of the last ten minutes for which the channel was in use, and Sending that for which this modem was.
	Load    float64 `json:"load"`
	Sending float64 `json:"sending"`
	Duty    float64 `json:"duty"`

	Held         int   `json:"held"`
	Ended        int   `json:"ended"`   // calls, whose messages go last
	Waiting      int   `json:"waiting"` // packets' worth of messages that some neighbour lacks
	WaitS        int64 `json:"wait_s"`
	Lacking      int   `json:"lacking"`
	SpareWaiting int   `json:"spare_waiting"`

	Counters
}

// Lately gives the IDs of the gateways that have been heard within ten minutes. Heard keeps one far longer.
func (s Status) Lately() (ids []uint16) {
	for _, n := range s.Heard {
		if time.Duration(n.QuietS)*time.Second < 10*time.Minute {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// Counters only ever grow, from zero at the node's start.
type Counters struct {
	PacketsSent   uint64 `json:"packets_sent"`
	PacketsHeard  uint64 `json:"packets_heard"`
	Taken         uint64 `json:"taken"`
	HandheldTexts uint64 `json:"handheld_texts"`
	ModemFaults   uint64 `json:"modem_faults"`
}

// Neighbour is a gateway that is heard directly.
type Neighbour struct {
	Name    string  `json:"name"` // which nobody has checked
	Quality float64 `json:"quality"`
	QuietS  int64   `json:"quiet_s"`
	ID      uint16  `json:"-"`
}

// Host is a running gateway.
type Host struct {
	Config
	Station
	signed    floodlight.Signed
	memory    *memory
	handhelds *handhelds
	stopped   chan struct{}

	mu       sync.Mutex
	status   Status
	fault    error
	owed     owed
	warnedAt time.Time
}

// New makes one, which does nothing until Run.
func New(at Station, cfg Config) *Host {
	at.Logger = cmp.Or(at.Logger, slog.New(slog.DiscardHandler)).With("modem", cfg.Modem)
	h := &Host{Config: cfg, Station: at, signed: floodlight.Signed{Node: at.Node}, memory: recall(at.Dir, at.Logger), stopped: make(chan struct{})}
	h.handhelds = newHandhelds(h)
	return h
}

// Status may be called from any goroutine.
func (h *Host) Status() Status {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.status
	if s.Modem, s.Amateur, s.Heard = h.Modem, h.Amateur, slices.Clone(s.Heard); h.fault != nil {
		s.Fault, s.Waiting, s.WaitS = h.fault.Error(), max(s.Waiting, h.owed.count), 0
	}
	return s
}

func (h *Host) change(change func(*Status)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change(&h.status)
}

// Run keeps the gateway going until ctx ends.
func (h *Host) Run(ctx context.Context) {
	defer close(h.stopped)
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { h.handhelds.run(ctx) })
	from := h.Node.Status().End
	beside.Go(func() { h.watchOwed(ctx, from) })
	for retry := firstRetry; ; retry = min(2*retry, lastRetry) {
		began, sent := time.Now(), h.Status().PacketsSent
		err := h.connect(ctx)
		if ctx.Err() != nil {
			return
		}
		// To look for a modem that is not there costs nothing. One that comes and goes would fill the air
		// with greetings, and some that send rubbish are starting, and start again when their port is opened.
		absent := h.Status().PacketsSent == sent && !errors.Is(err, modem.ErrRubbish)
		if h.failed(err); absent || time.Since(began) > lastRetry {
			retry = firstRetry
		}
		if !pause(ctx, retry) {
			return
		}
	}
}

func (h *Host) connect(ctx context.Context) error {
	m, err := h.Open(ctx)
	if err != nil {
		return err
	}
	return newSession(h, m).run(ctx)
}

func (h *Host) failed(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.fault == nil || h.fault.Error() != err.Error() || time.Since(h.warnedAt) > warnEvery {
		h.Logger.Warn("the gateway carries nothing for now, and will try its modem again; no message is lost", "cause", err)
		h.warnedAt = time.Now()
	}
	h.status.ModemFaults++
	h.owed.settled, h.owed.count = false, max(h.owed.count, h.status.Waiting)
	h.fault, h.status = err, Status{ID: h.status.ID, Counters: h.status.Counters, Held: h.status.Held}
}

// mended ends a fault, though one of a modem that opens well ends only once something is heard.
func (h *Host) mended(heard bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.fault != nil && (heard || !errors.Is(h.fault, errSilent) && !errors.Is(h.fault, errStalled) && !errors.Is(h.fault, modem.ErrRubbish)) {
		h.Logger.Info("the gateway's modem works again")
		h.fault = nil
	}
	if heard {
		h.owed = owed{settled: true}
	}
}

// pause reports false once ctx has ended.
func pause(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(length):
		return true
	}
}

// put reports false once ctx has ended.
func put[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case <-ctx.Done():
		return false
	case to <- value:
		return true
	}
}
