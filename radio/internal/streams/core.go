// Package streams is all that radios have in common if their links are byte streams: the key behind the
// address, the handshake, sealed records, the states of a link, keepalives and the list of neighbours.
//
// A driver adds its medium: it sends and hears beacons, and opens and accepts connections.
package streams

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/flynn/noise"

	"floodlight.example/floodlight/internal/support/alarm"
	"floodlight.example/floodlight/internal/support/power"
	"floodlight.example/floodlight/radio"
)

const (
	// FrameBytes is such that the longest message needs only one frame.
	FrameBytes = 4096
	// BeaconBytes is the longest beacon that any medium may allow.
	BeaconBytes = 32
	// TickPeriod paces beacons, scans and keepalives alike, so an idle radio wakes itself once a second.
	TickPeriod = time.Second
	// deadTicks of silence end a link. A live peer is never silent for more than two.
	deadTicks = 5
	// sparseTicks count as one for the keepalives of a Sparse connection.
	sparseTicks = 4
)

// Conn is a reliable, ordered stream of bytes.
type Conn interface {
	io.ReadWriteCloser
	SetDeadline(t time.Time) error
	// TryWrite writes as much as the system takes at once. It leaves errors for Write to report.
	TryWrite(data []byte) (written int)
}

// Sparse is a Conn whose path may be too thin for a keepalive at each tick. Both ends must agree on that.
type Sparse interface {
	Sparse() bool
}

// Described is a Conn that knows more of its path than that it is on the radio's first medium.
type Described interface {
	Describe() (medium radio.MediumID, thin bool)
}

// Config describes a medium, in which an E says where to connect.
type Config[E comparable] struct {
	Dir    string       // keeps the key
	Limits radio.Limits // all but Addr, FrameBytes and Battery
	Logger *slog.Logger
	// Battery says whether the machine runs on one. By default the system is asked.
	Battery func() bool
	// Connect opens a connection. It gives up when ctx ends. It may renew the dial, after a step that has been answered.
	Connect func(ctx context.Context, at E, renew func()) (Conn, error)
	// Listen, if set, comes before each scan, and Tick follows it. Both are outside every lock.
	Listen, Tick func()
	// DialTicks is how long a dial may take with no answer.
	DialTicks int
	// Admits, if set, says which keys may link, whichever end dials. It may be called under the core's lock.
	Admits func(Key) bool
	// Lasting keeps the key, and so the address, from one boot to the next. Copies of a whole machine may then share it.
	Lasting bool
	// Private says that beacons come under passing addresses, so whoever answers at one may hold any key.
	Private bool
}

// Calls is the part of radio.Radio that a driver takes over from its Core unchanged.
type Calls interface {
	radio.Port
	radio.Rester
	radio.Gatherer
	Limits() radio.Limits
	Flush()
}

// Core runs a radio's links and scans. It can be started once.
type Core[E comparable] struct {
	cfg Config[E]
	key noise.DHKey

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	wake    chan struct{} // there is news that no delivery under way will pick up
	deliver func([]radio.Event)

	// turn makes deliveries one at a time, which keeps each link's events in order. Port calls never take it.
	turn   sync.Mutex
	events []radio.Event
	gathering

	mu         sync.Mutex
	delivering bool
	links      []*link
	lastLink   radio.Link
	strangers  []Conn // accepted, but yet to finish the handshake; oldest first
	beacon     []byte // nil until the node sets one
	filter     radio.Filter
	neighbours neighbours[E]
	rest
}

// New loads the key, or makes one.
func New[E comparable](cfg Config[E]) (*Core[E], error) {
	switch {
	case cfg.Dir == "":
		return nil, errors.New("a radio needs a folder for its key")
	case cfg.Limits.MaxLinks < 0 || cfg.Limits.BitsPerSecond < 0:
		return nil, errors.New("a radio's link cap and rate cannot be negative")
	}
	load := loadKey
	if cfg.Lasting {
		load = loadLastingKey
	}
	key, err := load(cfg.Dir)
	if err != nil { // the file may be sound, so it is left alone
		cfg.Logger.Warn("the radio's key is out of reach, so it has another address until the node restarts", "error", err)
		if key, err = noise.DH25519.GenerateKeypair(rand.Reader); err != nil {
			return nil, fmt.Errorf("the radio's key: %w", err)
		}
	}
	cfg.Limits.Addr, cfg.Limits.FrameBytes = addrOf(key.Public), FrameBytes
	c := &Core[E]{cfg: cfg, key: key, wake: make(chan struct{}, 1), neighbours: neighbours[E]{}}
	if c.cfg.Battery == nil {
		c.cfg.Battery = power.OnBattery
	}
	c.battery.Store(c.cfg.Battery())
	c.ticked = make(chan struct{})
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

// Limits implements radio.Radio.
func (c *Core[E]) Limits() radio.Limits {
	limits := c.cfg.Limits
	limits.Battery = c.battery.Load()
	return limits
}

// Start calls open to set the medium up, and then begins to tick. If open fails, it stops the radio.
func (c *Core[E]) Start(deliver func([]radio.Event), open func() error) error {
	if c.deliver != nil || c.ctx.Err() != nil {
		return errors.New("a radio can be started only once")
	}
	c.deliver = deliver
	if err := open(); err != nil {
		c.Stop()
		return err
	}
	c.Go(c.tickLoop)
	return nil
}

// Go runs work that Stop waits for, after it has ended ctx.
func (c *Core[E]) Go(work func(ctx context.Context)) { c.workers.Go(func() { work(c.ctx) }) }

// CloseAtStop has Stop close a socket, which frees any work that is waiting on it.
func (c *Core[E]) CloseAtStop(socket io.Closer) {
	c.Go(func(ctx context.Context) {
		<-ctx.Done()
		socket.Close()
	})
}

// Stop ends every link, and waits for all work.
func (c *Core[E]) Stop() {
	c.mu.Lock()
	c.cancel()
	for len(c.links) > 0 {
		c.remove(c.links[0])
	}
	for _, conn := range c.strangers {
		conn.Close()
	}
	c.mu.Unlock()
	c.workers.Wait()
}

// Pause waits, unless ctx ends first.
func Pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// SetBeacon implements radio.Port.
func (c *Core[E]) SetBeacon(beacon []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.beacon = append([]byte{}, beacon...)
}

// Beacon is the one to send, or nil if the node has set none. Its bytes never change.
func (c *Core[E]) Beacon() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.beacon
}

// SetFilter implements radio.Port.
func (c *Core[E]) SetFilter(filter radio.Filter) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.filter = radio.Filter{Value: bytes.Clone(filter.Value), Mask: bytes.Clone(filter.Mask), Differ: filter.Differ}
}

// Heard notes a beacon for the next scan, and where its sender may be dialled.
func (c *Core[E]) Heard(s radio.Sighting, at E) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.neighbours.heard(s, at)
}

// Hears reports whether a beacon has come from an endpoint lately.
func (c *Core[E]) Hears(at E) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.neighbours.hears(at)
}

// BeaconAt is the last beacon that was heard from an endpoint, or nil. Its bytes never change.
func (c *Core[E]) BeaconAt(at E) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.neighbours {
		if slices.Contains(n.endpoints, at) {
			return n.Beacon
		}
	}
	return nil
}

// Alone reports whether no link is up.
func (c *Core[E]) Alone() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(c.links, func(l *link) bool { return l.state == up })
}

func (c *Core[E]) tickLoop(ctx context.Context) {
	due := make(chan struct{}, 1) // never full, since the alarm is set again only once this is read
	ticker := alarm.New(func() { due <- struct{}{} })
	defer ticker.Close()
	for ticker.Set(TickPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
			c.emit(func() {})
		case <-due:
			ticker.Set(c.nextTick())
			if c.cfg.Listen != nil {
				c.cfg.Listen()
			}
			c.emit(func() {
				for _, l := range c.links {
					l.tick()
				}
				c.events = append(c.events, radio.Event{Kind: radio.Scanned, Sightings: c.neighbours.scan(c.filter)})
			})
			c.cfg.Tick()
		}
	}
}

// emit runs change under the lock, and delivers whatever it appends to c.events. It goes on to deliver
// the news that the node's answers give rise to, so that no other goroutine has to be woken for that.
func (c *Core[E]) emit(change func()) {
	c.turn.Lock()
	defer c.turn.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.events = c.events[:0]
	change()
	c.delivering = true
	for c.ctx.Err() == nil {
		if len(c.events) > 0 {
			c.mu.Unlock()
			c.deliver(c.events)
			c.mu.Lock()
		}
		c.writeLinks()
		c.events = c.events[:0]
		for _, l := range c.links {
			c.events = l.appendNews(c.events)
		}
		if len(c.events) == 0 {
			break
		}
	}
	c.delivering = false
}
