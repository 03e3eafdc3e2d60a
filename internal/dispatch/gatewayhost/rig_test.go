package gatewayhost_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/modem"
	"floodlight.example/floodlight/internal/modem/kiss"
	"floodlight.example/floodlight/internal/modem/meshtastic"
	"floodlight.example/floodlight/internal/modem/modemtest"
)

// patience is far above what anything here needs.
const patience = 5 * time.Minute

var quick = gateway.Channel{BitsPerSecond: 50_000, PacketBytes: 230, Slot: 5 * time.Millisecond, Duty: 1}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("it waited in vain until", what)
		}
	}
}

// socket is where a modem may be plugged in.
type socket struct {
	listener net.Listener
	mu       sync.Mutex
	serve    func(net.Conn)
	wires    []net.Conn
}

func newSocket(t *testing.T, serve func(net.Conn)) *socket {
	s := &socket{listener: must(net.Listen("tcp", "127.0.0.1:0")), serve: serve}
	t.Cleanup(func() { s.listener.Close(); s.plug(nil) })
	go func() {
		for wire, err := s.listener.Accept(); err == nil; wire, err = s.listener.Accept() {
			s.mu.Lock()
			if s.wires = append(s.wires, wire); s.serve == nil {
				wire.Close()
			} else {
				go s.serve(wire)
			}
			s.mu.Unlock()
		}
	}()
	return s
}

// plug swaps the modem for another, or for none.
func (s *socket) plug(serve func(net.Conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, wire := range s.wires {
		wire.Close()
	}
	s.serve, s.wires = serve, nil
}

func (s *socket) drive(driver func(context.Context, io.ReadWriteCloser) (modem.Modem, error)) gatewayhost.Config {
	return gatewayhost.Config{Modem: "fake", Open: func(ctx context.Context) (modem.Modem, error) {
		wire, err := new(net.Dialer).DialContext(ctx, "tcp", s.listener.Addr().String())
		if err != nil {
			return nil, err
		}
		return driver(ctx, wire)
	}}
}

func (s *socket) kiss(sign string, channel gateway.Channel) gatewayhost.Config {
	from, _ := kiss.ParseCallSign(sign) // or it has none
	cfg := s.drive(func(_ context.Context, wire io.ReadWriteCloser) (modem.Modem, error) {
		return kiss.New(wire, from, channel), nil
	})
	cfg.Amateur = sign != ""
	return cfg
}

func on(air *modemtest.KISS) func(net.Conn) { return func(wire net.Conn) { air.Serve(wire) } }

func through(t *testing.T, device *modemtest.Device) gatewayhost.Config {
	return newSocket(t, func(wire net.Conn) { device.Serve(wire) }).drive(func(ctx context.Context, wire io.ReadWriteCloser) (modem.Modem, error) {
		return meshtastic.New(ctx, wire, meshtastic.Config{})
	})
}

// island is one node with a gateway.
type island struct {
	*station.Station
	t       *testing.T
	dir     string
	cfg     gatewayhost.Config
	gateway *gatewayhost.Host
}

func newIsland(t *testing.T, cfg gatewayhost.Config) *island {
	i := &island{t: t, dir: t.TempDir(), cfg: cfg}
	i.start()
	t.Cleanup(i.stop)
	return i
}

func (i *island) start() {
	i.Station = must(station.Open(floodlight.Config{Dir: i.dir}, 0))
	i.gateway = i.StartGateway(i.cfg, slog.New(slog.NewTextHandler(i.t.Output(), nil)))
}

// stop waits for the gateway even if the disk stalls for longer than a station does.
func (i *island) stop() {
	i.Close()
	<-i.gateway.Stopped()
}

func (i *island) restart() {
	i.stop()
	i.start()
	await(i.t, "it made its first report", func() bool { return i.gateway.Status().Duty > 0 })
}

func (i *island) trust(desk *island) {
	if err := i.EditTrust(func(keys call.Trust) { keys[[32]byte(desk.Node.Status().Identity)] = "County EOC" }); err != nil {
		i.t.Fatal(err)
	}
}

func (i *island) send(kind floodlight.Kind, body string) floodlight.ID {
	return must(i.Node.Send(i.t.Context(), kind, []byte(body), ""))
}

func (i *island) has(id floodlight.ID) bool {
	_, _, held := i.Node.Find(id)
	return held
}

func (i *island) gets(ids ...floodlight.ID) {
	i.t.Helper()
	for _, id := range ids {
		await(i.t, "a message crossed", func() bool { return i.has(id) })
	}
}

func (i *island) hears(count int) {
	i.t.Helper()
	await(i.t, "it heard the others", func() bool { return len(i.gateway.Status().Heard) >= count })
}

// calls returns them in the order of their arrival.
func (i *island) calls() (all []index.Call) {
	for _, e := range must(i.Node.History(floodlight.Start, 0)).Entries {
		if err := i.Index.ReadAll(i.t.Context(), func(v *index.View) {
			if c, is := v.Call(e.ID, 50); is {
				all = append(all, c)
			}
		}); err != nil {
			i.t.Fatal(err)
		}
	}
	return all
}
