// Package lan is a radio for Wi-Fi and Ethernet, over IPv4, that needs no server.
//
// Beacons are UDP datagrams, sent to a multicast group on every interface and to any peers given by
// hand. Links are TCP connections. A radio's address is the hash of a key, which each end of a link
// proves that it holds.
package lan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"time"

	"github.com/flynn/noise"

	"floodlight.example/floodlight/internal/alarm"
	"floodlight.example/floodlight/radio"
)

// Defaults for a Config.
const (
	DefaultPort          = 4747
	DefaultMaxLinks      = 7
	DefaultBitsPerSecond = 50_000_000
)

const (
	frameBytes  = 4096 // so that the longest message needs only one frame
	beaconBytes = 32

	// One tick paces beacons, scans and keepalives alike, so an idle radio wakes itself once a second.
	tickPeriod = time.Second
	// deadTicks of silence end a link or a dial. A live peer is never silent for more than two.
	deadTicks = 5
)

// Config says how to make a radio. Only Dir is required.
type Config struct {
	// Dir keeps the key behind the radio's address, in the file radio.key. Use the node's data folder.
	Dir string
	// Listen is the IPv4 "host:port" for links (TCP) and beacons (UDP). Port 0 picks a free one. A host
	// also confines discovery to that host's interface. The default is every interface, on DefaultPort
	// if that is free, and on any port if not.
	Listen string
	// Peers are radios to send beacons to directly, as "host" or "host:port", for networks that block
	// multicast. They answer, so it is enough to name a peer on one side.
	Peers []string
	// NoDiscovery turns multicast off, which leaves only Peers and radios that name this one.
	NoDiscovery bool
	// Interfaces confines discovery to these names, which need not exist yet.
	Interfaces []string
	// MaxLinks is the node's cap on links.
	MaxLinks int
	// BitsPerSecond is the nominal rate that the node plans with. The radio does not enforce it.
	BitsPerSecond int
	// Logger hears of trouble with interfaces and peers.
	Logger *slog.Logger
}

// Radio implements radio.Radio. It can be started once.
type Radio struct {
	cfg    Config
	key    noise.DHKey
	limits radio.Limits
	named  []namedPeer

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
	wake    chan struct{} // there is news that no delivery under way will pick up

	// Set by Start.
	deliver   func([]radio.Event)
	listener  *net.TCPListener
	unicast   *net.UDPConn
	discovery *discovery // nil if it is off

	// turn makes deliveries one at a time, which keeps each link's events in order. Port calls never take it.
	turn   sync.Mutex
	events []radio.Event

	mu         sync.Mutex
	delivering bool
	links      []*link
	lastLink   radio.Link
	strangers  []net.Conn // accepted, but yet to finish the handshake; oldest first
	beacon     []byte     // nil until the node sets one
	filter     radio.Filter
	neighbours neighbours
}

var _ radio.Radio = (*Radio)(nil)

// New checks cfg and loads the key, or makes one. It opens no socket: Start does.
func New(cfg Config) (*Radio, error) {
	switch {
	case cfg.Dir == "":
		return nil, errors.New("the lan radio needs a folder for its key")
	case cfg.MaxLinks < 0 || cfg.BitsPerSecond < 0:
		return nil, errors.New("the lan radio's link cap and rate cannot be negative")
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	named, err := parsePeers(cfg.Peers)
	if err != nil {
		return nil, err
	}
	key, err := loadKey(cfg.Dir)
	if err != nil {
		return nil, fmt.Errorf("the lan radio's key: %w", err)
	}
	r := &Radio{cfg: cfg, key: key, named: named, wake: make(chan struct{}, 1), neighbours: neighbours{}}
	r.limits = radio.Limits{
		Addr: addrOf(key.Public), MaxLinks: cmp.Or(cfg.MaxLinks, DefaultMaxLinks),
		FrameBytes: frameBytes, BeaconBytes: beaconBytes, BitsPerSecond: cmp.Or(cfg.BitsPerSecond, DefaultBitsPerSecond),
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r, nil
}

// Limits implements radio.Radio.
func (r *Radio) Limits() radio.Limits { return r.limits }

// LocalAddr is where the radio listens, once it has been started.
func (r *Radio) LocalAddr() netip.AddrPort {
	if r.listener == nil {
		return netip.AddrPort{}
	}
	return r.listener.Addr().(*net.TCPAddr).AddrPort()
}

// Start implements radio.Radio.
func (r *Radio) Start(deliver func([]radio.Event)) error {
	if r.deliver != nil || r.ctx.Err() != nil {
		return errors.New("a lan radio can be started only once")
	}
	err := r.listen(cmp.Or(r.cfg.Listen, ":"+strconv.Itoa(DefaultPort)))
	if err != nil && r.cfg.Listen == "" {
		err = r.listen(":0")
	}
	if err != nil {
		return err
	}
	if !r.cfg.NoDiscovery {
		if r.discovery, err = newDiscovery(r.unicast, r.LocalAddr().Addr(), r.cfg.Interfaces, r.cfg.Logger); err != nil {
			return errors.Join(fmt.Errorf("listen for beacons: %w", err), r.Stop())
		}
		r.workers.Go(func() { r.readBeacons(r.discovery.socket, r.discovery.covers) })
	}
	r.deliver = deliver
	r.workers.Go(func() { r.readBeacons(r.unicast, func(netip.Addr) bool { return true }) })
	r.workers.Go(r.acceptLoop)
	r.workers.Go(r.tickLoop)
	for i := range r.named {
		if !r.named[i].literal {
			r.workers.Go(func() { r.resolveLoop(&r.named[i]) })
		}
	}
	return nil
}

// listen binds TCP and UDP to one port, so that a beacon's source is where to dial.
func (r *Radio) listen(address string) error {
	want, err := net.ResolveTCPAddr("tcp4", address)
	if err != nil {
		return err
	}
	for triesLeft := 16; ; triesLeft-- {
		listener, err := net.ListenTCP("tcp4", want)
		if err != nil {
			return err
		}
		r.unicast, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(listener.Addr().(*net.TCPAddr).AddrPort()))
		if err == nil {
			r.listener = listener
			return nil
		}
		listener.Close()
		if want.Port != 0 || triesLeft == 0 {
			return err
		}
	}
}

// Stop implements radio.Radio.
func (r *Radio) Stop() error {
	r.mu.Lock()
	r.cancel()
	for len(r.links) > 0 {
		r.remove(r.links[0])
	}
	for _, conn := range r.strangers {
		conn.Close()
	}
	r.mu.Unlock()
	if r.listener != nil {
		r.listener.Close()
		r.unicast.Close()
	}
	if r.discovery != nil {
		r.discovery.socket.Close()
	}
	r.workers.Wait()
	return nil
}

func (r *Radio) tickLoop() {
	due := make(chan struct{}, 1) // never full, since the alarm is set again only once this is read
	ticker := alarm.New(func() { due <- struct{}{} })
	defer ticker.Close()
	for ticker.Set(tickPeriod); ; {
		select {
		case <-r.ctx.Done():
			return
		case <-r.wake:
			r.emit(func() {})
		case <-due:
			ticker.Set(tickPeriod)
			r.emit(func() {
				r.tickLinks()
				r.events = append(r.events, radio.Event{Kind: radio.Scanned, Sightings: r.neighbours.scan(r.filter)})
			})
			r.announce()
		}
	}
}

// emit runs change under the lock, and delivers whatever it appends to r.events. It goes on to deliver
// the news that the node's answers give rise to, so that no other goroutine has to be woken for that.
func (r *Radio) emit(change func()) {
	r.turn.Lock()
	defer r.turn.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.events = r.events[:0]
	change()
	r.delivering = true
	for r.ctx.Err() == nil {
		if len(r.events) > 0 {
			r.mu.Unlock()
			r.deliver(r.events)
			r.mu.Lock()
		}
		r.writeLinks()
		r.events = r.events[:0]
		for _, l := range r.links {
			r.events = l.appendNews(r.events)
		}
		if len(r.events) == 0 {
			break
		}
	}
	r.delivering = false
}
