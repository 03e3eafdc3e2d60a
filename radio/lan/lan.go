// Package lan is a radio for Wi-Fi and Ethernet that needs no server and no router.
//
// Beacons are UDP datagrams, sent to a multicast group on every interface, over IPv4 and IPv6, and to any
// peers given by hand. Links are TCP connections. A radio's address is the hash of a key, which each end
// of a link proves that it holds.
package lan

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/internal/streams"
)

// Defaults for a Config.
const (
	DefaultPort          = 4747
	DefaultMaxLinks      = 7
	DefaultBitsPerSecond = 50_000_000
)

// Config says how to make a radio. Only Dir is required.
type Config struct {
	// Dir keeps the key behind the radio's address, in the file radio.key, and its Peers' last addresses. Use the node's data folder.
	Dir string
	// Listen is the "host:port" for links (TCP) and beacons (UDP). Port 0 picks a free one. A host also
	// confines discovery to that host's interface and version of IP. With no host the radio listens on
	// every interface, but not to public IPv6 addresses other than its Peers'. The host :: adds those. The default is no host, and DefaultPort if that
	// is free or any port if not.
	Listen string
	// Peers are radios to send beacons to directly, as "host" or "host:port", for networks that block
	// multicast or all UDP. They answer, so it is enough to name a peer on one side.
	Peers []string
	// ThinPeers are Peers too. Links to their hosts carry SOS alone, and hold back nobody's status.
	ThinPeers []string
	// Meet are Peers too, which admit only listed keys. The radio then has a Key that outlasts a boot.
	Meet []string
	// Admit names a file that lists the only radios that may link, with a Radio.Key at the start of each line.
	// Changes take effect within seconds. The radio then also listens to public IPv6 addresses.
	Admit string
	// NoDiscovery turns multicast off, which leaves only Peers and radios that name this one.
	NoDiscovery bool
	// Interfaces confines discovery to these names, which need not exist yet.
	Interfaces []string
	// Networks lists the interfaces every few seconds. The default is SystemNetworks, which Android refuses.
	Networks func() ([]Network, error)
	// MaxLinks is the node's cap on links.
	MaxLinks int
	// BitsPerSecond is the node's first guess at the network's rate.
	BitsPerSecond int
	// Battery says whether the machine runs on one, and is asked now and then. By default the system says.
	Battery func() bool
	// Logger hears why the radio finds or reaches nobody.
	Logger *slog.Logger
}

// endpoint is where a radio may be dialled.
type endpoint struct {
	netip.AddrPort
	via int // the index of the interface that reaches it whatever the routes say, or zero
}

type calls = streams.Calls

// Radio implements radio.Radio. It can be started once.
type Radio struct {
	calls
	core  *streams.Core[endpoint]
	cfg   Config
	named []*namedPeer
	// hosted says that the networks are not the system's own list, and so may have a Bind.
	hosted bool

	// Set by Start.
	host      netip.Addr // the one that Config.Listen names, if any
	ports     []*port    // one for each version of IP
	discovery *discovery // nil if it is off
	ears      []*ear
	deafness  deafness
	strays
	public bool // it takes calls from public IPv6 addresses

	paths   paths
	former  former
	resting resting
	guests  *guests // nil without Config.Admit
	storing sync.Mutex
	ticks   int

	lonelyTicks   atomic.Int32 // since another radio was last heard
	slowTicksLeft atomic.Int32 // see call
}

var (
	_ radio.Radio = (*Radio)(nil)
	_ radio.Keyed = (*Radio)(nil)
)

// New checks cfg and loads the key, or makes one. It opens no socket: Start does.
func New(cfg Config) (*Radio, error) {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	hosted := cfg.Networks != nil
	if !hosted {
		cfg.Networks = SystemNetworks
	}
	named, err := namedPeers(cfg)
	if err != nil {
		return nil, err
	}
	r := &Radio{cfg: cfg, named: named, hosted: hosted}
	if cfg.Admit != "" {
		if r.guests, err = newGuests(cfg.Admit, cfg.Logger); err != nil {
			return nil, err
		}
	}
	r.stranded.suspects = map[radio.Addr]*suspect{}
	r.core, err = streams.New(streams.Config[endpoint]{
		Dir: cfg.Dir, Logger: cfg.Logger, Battery: cfg.Battery,
		Connect: r.connect, Listen: r.collect, Tick: r.announce, DialTicks: dialTicks, Admits: r.guests.admits, Lasting: len(cfg.Meet) > 0,
		Limits: radio.Limits{
			MaxLinks: cmp.Or(cfg.MaxLinks, DefaultMaxLinks), BeaconBytes: streams.BeaconBytes,
			BitsPerSecond: cmp.Or(cfg.BitsPerSecond, DefaultBitsPerSecond), Routed: true,
			Others: [radio.MaxMedia - 1]radio.Medium{thinMedium - 1: {BitsPerSecond: thinBitsPerSecond, Apart: true, Routed: true}},
		},
	})
	if err != nil {
		return nil, err
	}
	r.calls = r.core
	r.loadAddresses()
	return r, nil
}

// LocalAddr is where the radio listens, once it has been started.
func (r *Radio) LocalAddr() netip.AddrPort {
	if len(r.ports) == 0 {
		return netip.AddrPort{}
	}
	return r.ports[0].local
}

// Start implements radio.Radio.
func (r *Radio) Start(deliver func([]radio.Event)) error { return r.core.Start(deliver, r.open) }

// Stop implements radio.Radio.
func (r *Radio) Stop() error {
	r.core.Stop()
	for _, e := range r.ears {
		e.mail.close()
	}
	for _, p := range r.strayPorts {
		p.close()
	}
	return nil
}

func (r *Radio) open() error {
	err := r.listen(cmp.Or(r.cfg.Listen, ":"+strconv.Itoa(DefaultPort)))
	if err != nil && r.cfg.Listen == "" {
		err = r.listen(":0")
	}
	if err != nil {
		return err
	}
	if !r.cfg.NoDiscovery {
		r.discovery = &discovery{host: r.host, names: r.cfg.Interfaces, list: r.cfg.Networks, log: r.cfg.Logger}
		for _, p := range r.ports {
			conn, err := r.discovery.addGroup(p)
			if err != nil {
				r.cfg.Logger.Warn("the radio cannot listen for beacons, but still sends its own, so others can find it", "error", err)
				continue
			}
			r.core.CloseAtStop(conn)
			r.readBeacons(&ear{conn: func() *net.UDPConn { return conn }, group: true, reply: p, wanted: r.heeds})
		}
		r.discovery.refresh()
		r.serveStrays()
	}
	for _, p := range r.ports {
		r.readBeacons(&ear{conn: func() *net.UDPConn { return p.Load().udp }, reply: p, wanted: r.admits})
		r.core.Serve(func() (streams.Conn, error) { return accept(p.Load().tcp) }, r.readHello)
	}
	for _, peer := range r.named {
		if !peer.literal {
			r.core.Go(func(ctx context.Context) { r.resolveLoop(ctx, peer) })
		}
		r.core.Go(func(ctx context.Context) { r.callLoop(ctx, peer) })
	}
	return nil
}

func (r *Radio) listen(address string) error {
	want, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return err
	}
	if r.public = want.IP != nil; r.public && want.AddrPort().Addr() != netip.IPv6Unspecified() {
		r.host = byName(want.AddrPort().Addr().Unmap())
	}
	if err := r.openPort(cmp.Or(r.host, netip.IPv4Unspecified()), uint16(want.Port)); err != nil || r.host.IsValid() {
		return err
	}
	if err := r.openPort(netip.IPv6Unspecified(), r.LocalAddr().Port()); err != nil {
		r.cfg.Logger.Info("the radio has no IPv6, so it reaches only its own subnets", "error", err)
	}
	return nil
}

// admits keeps the internet out unless it was asked for, since IPv6 has no address translation to do so.
func (r *Radio) admits(source netip.Addr) bool {
	return r.public || r.guests != nil || source.Is4() || source.IsPrivate() || !source.IsGlobalUnicast() || r.names(source)
}

// names reports whether a host is a named peer's.
func (r *Radio) names(host netip.Addr) bool {
	return slices.ContainsFunc(r.named, func(p *namedPeer) bool { return p.hasHost(host) })
}
