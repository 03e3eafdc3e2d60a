// Package phone is the Bluetooth LE radio of an Android app. It links to other phones, and to package ble.
//
// Only Java can reach Android's Bluetooth, so the app's class Bluetooth advertises, scans and moves bytes, as this
// package tells it to. It connects to a Unix socket: once for orders and reports, and once for each L2CAP channel.
//
//	order                        report
//	listen                       listening PSM
//	advertise COMPANY DATA       advertising
//	update COMPANY DATA          advertising
//	enable                       enabled STATUS
//	scan MODE COMPANY PREFIX     heard ADDRESS DBM DATA, for each advert
//	dial ID ADDRESS PSM          a connection that begins "dialled ID", and then has one byte once the channel is open
//	stop                         none
//
// Bytes are in base64. Any order may bring "failed ORDER REASON", then or later. The first connection begins "control", and that of a
// channel which another radio has opened begins "called".
package phone

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/internal/advert"
	"floodlight.example/floodlight/radio/internal/streams"
)

const (
	// DefaultMaxLinks is about as many connections as phones' controllers hold.
	DefaultMaxLinks = 7
	// bitsPerSecond is what others have measured between phones. See docs/county/bluetooth.md.
	bitsPerSecond = 100_000
	// dialTicks is long, since Android makes one connection at a time, between its scans.
	dialTicks = 12
)

// Config says how to make a radio. Dir and Socket are required.
type Config struct {
	// Dir keeps the radio's key. Use the node's data folder.
	Dir string
	// Socket is the path to listen on, in a folder that only the app can read.
	Socket string
	// MaxLinks is the node's cap on links.
	MaxLinks int
	// Awake asks that the processor run for so long. It must not block.
	Awake func(time.Duration)
	// Logger hears of trouble with Bluetooth and with peers.
	Logger *slog.Logger
}

type calls = streams.Calls

// Radio implements radio.Radio. It can be started once, and outlasts a Bluetooth that is off or not allowed.
type Radio struct {
	calls
	core   *streams.Core[endpoint]
	cfg    Config
	called chan *channel

	mu       sync.Mutex
	control  *channel // nil while Java is not connected
	air      air
	nearby   map[endpoint]sighting
	dials    map[string]chan *channel
	lastDial int
}

var _ radio.Radio = (*Radio)(nil)

// New loads the key, or makes one.
func New(cfg Config) (_ *Radio, err error) {
	if cfg.Socket == "" {
		return nil, errors.New("a phone's Bluetooth needs the path of a socket")
	}
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.Awake == nil {
		cfg.Awake = func(time.Duration) {}
	}
	r := &Radio{cfg: cfg, called: make(chan *channel), nearby: map[endpoint]sighting{}, dials: map[string]chan *channel{}}
	r.core, err = streams.New(streams.Config[endpoint]{
		Dir: cfg.Dir, Logger: cfg.Logger, Connect: r.connect, Tick: r.tick, DialTicks: dialTicks, Private: true,
		Battery: func() bool { return true }, // the system is not asked, since the 32-bit program takes it for Linux
		Limits:  radio.Limits{MaxLinks: cmp.Or(cfg.MaxLinks, DefaultMaxLinks), BeaconBytes: advert.PhoneBeaconBytes, BitsPerSecond: bitsPerSecond},
	})
	if err != nil {
		return nil, err
	}
	r.calls = r.core
	return r, nil
}

// Start implements radio.Radio. Java may connect once it has returned.
func (r *Radio) Start(deliver func([]radio.Event)) error { return r.core.Start(deliver, r.open) }

func (r *Radio) open() error {
	_ = os.Remove(r.cfg.Socket) // left by a node that was killed, if it is there
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: r.cfg.Socket})
	if err != nil {
		return err
	}
	r.core.CloseAtStop(listener)
	r.core.Go(func(ctx context.Context) {
		r.core.Serve(func() (streams.Conn, error) { return r.nextCall(ctx) }, r.answerRateTest)
		for ctx.Err() == nil {
			conn, err := listener.AcceptUnix()
			if err != nil {
				streams.Pause(ctx, streams.TickPeriod)
				continue
			}
			r.core.Go(func(ctx context.Context) { r.welcome(ctx, conn) })
		}
	})
	return nil
}

// Stop implements radio.Radio.
func (r *Radio) Stop() error {
	r.core.Stop()
	return nil
}

// Renew starts everything afresh, which ends the links. Call it when Bluetooth is switched off or on, or is newly
// allowed, since Android then drops scans and adverts without a word.
func (r *Radio) Renew() { r.steer(func(time.Time) { r.air.renew() }) }

// Health is how a radio is doing.
type Health struct {
	Listening, Advertising, Scanning bool
	// Nearby counts the addresses that have been heard lately.
	Nearby int
	// Trouble is the failure that stands in the way, in Android's words.
	Trouble string
}

// Health describes the radio as it is now.
func (r *Radio) Health() Health {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := &r.air
	return Health{
		Listening: a.listener.on, Advertising: a.advert.on, Scanning: a.scan.on, Nearby: len(r.nearby),
		Trouble: cmp.Or(a.listener.trouble, a.advert.trouble, a.scan.trouble),
	}
}
