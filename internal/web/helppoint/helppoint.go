// Package helppoint makes a Linux machine's adapter a network on which every name leads to the machine, so that phones
// open its portal by themselves. hostapd runs the Wi-Fi, and dnsmasq gives out addresses and names.
package helppoint

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
)

// Auto stands for the best Wi-Fi adapter that the machine has.
const Auto = "auto"

const (
	retryEvery   = 5 * time.Second
	maxNameBytes = 32
)

// own is the network that a help point makes. Android opens no portal at a private address, so it is in the range
// for benchmarks, which the internet does not use either.
var own = netip.MustParsePrefix("198.18.0.1/20")

// Config describes a help point.
type Config struct {
	Adapter string // or Auto
	Name    string // of the Wi-Fi
	Channel int
	Country string // whose rules the radio follows, or empty for the machine's
	// State is the address of the portal's state, as in RFC 8910. It must be empty unless phones trust its certificate.
	State  string
	Logger *slog.Logger
}

// Check refuses what no adapter could do.
func (c Config) Check() error {
	switch {
	case c.Name == "" || len(c.Name) > maxNameBytes || strings.ContainsFunc(c.Name, unicode.IsControl):
		return fmt.Errorf("a Wi-Fi's name has 1 to %d bytes, on one line", maxNameBytes)
	case c.Channel < 1 || c.Channel > 13:
		return errors.New("a Wi-Fi's channel is from 1 to 13, which every phone can find")
	case c.Country != "" && (len(c.Country) != 2 || strings.Trim(strings.ToUpper(c.Country), "ABCDEFGHIJKLMNOPQRSTUVWXYZ") != ""):
		return errors.New("a country is two letters, such as US")
	}
	return nil
}

// Network is a help point that is running.
type Network struct {
	Adapter string
	Addr    netip.Addr
	WiFi    bool // the machine is its own access point
	Leases  bool // it gives out the addresses, and no router does
}

// Point keeps a help point running. Its methods may be called from any goroutine.
type Point struct {
	Config
	network atomic.Pointer[Network]
	first   *session
}

// Network is nil while the help point is down.
func (p *Point) Network() *Network { return p.network.Load() }

// Start makes the first try. Whatever that gives, Run must follow.
func (p *Point) Start(ctx context.Context) (err error) {
	p.first, err = p.begin(ctx)
	return err
}

func (p *Point) begin(ctx context.Context) (*session, error) {
	s, err := begin(ctx, p.Config)
	if err == nil {
		p.network.Store(&s.Network)
	}
	return s, err
}

// Run starts the help point again whenever it fails, and puts the machine's network back once ctx ends.
func (p *Point) Run(ctx context.Context) {
	var told string
	for s := p.first; ; {
		if s != nil {
			select {
			case <-ctx.Done():
			case err := <-s.failed:
				p.Logger.Error("the help point has stopped, and will be started again", "cause", err)
			}
			p.network.Store(nil)
			s.end()
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(retryEvery):
		}
		var err error
		if s, err = p.begin(ctx); err == nil {
			p.Logger.Info("the help point is running", "adapter", s.Adapter, "address", s.Addr)
			told = ""
		} else if ctx.Err() == nil && err.Error() != told {
			told = err.Error()
			p.Logger.Error("the help point cannot start, and will be tried again", "cause", err)
		}
	}
}

// Hardware is the address of the phone's own adapter, if it is on the machine's own Wi-Fi. Behind any other access point,
// a router might stand for many phones.
func (p *Point) Hardware(phone netip.Addr) string {
	n := p.Network()
	if n == nil || !n.WiFi {
		return ""
	}
	table, _ := os.ReadFile("/proc/net/arp") // or else she has her pass
	for line := range strings.Lines(string(table)) {
		const complete = "0x2"
		if f := strings.Fields(line); len(f) == 6 && f[0] == phone.String() && f[2] == complete && f[5] == n.Adapter {
			return f[3]
		}
	}
	return ""
}
