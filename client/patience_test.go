package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api"
)

// tunnel joins a client to a node, in virtual time.
type tunnel struct {
	*Client
	node  *floodlight.Node
	conns chan net.Conn

	mu    sync.Mutex
	nears []net.Conn
	cuts  atomic.Int32 // a connection from before the latest passes nothing on, not even its end
}

func (u *tunnel) Accept() (net.Conn, error) {
	if conn, open := <-u.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (u *tunnel) Close() error   { close(u.conns); return nil }
func (u *tunnel) Addr() net.Addr { return new(net.TCPAddr) }

func inTunnel(t *testing.T, proxy func(http.Handler) http.Handler, test func(context.Context, *testing.T, *tunnel)) {
	synctest.Test(t, func(t *testing.T) {
		node, err := floodlight.Open(floodlight.Config{Dir: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		defer node.Close()
		calls := index.New(node, index.Options{})
		defer calls.Close()
		u := &tunnel{node: node, conns: make(chan net.Conn)}
		u.Client, _ = New("localhost:1", "")
		server := &http.Server{Handler: proxy(api.New(node, api.Config{Calls: calls}))}
		go server.Serve(u) //nolint:errcheck // it ends when it is closed
		defer server.Close()
		defer synctest.Wait()
		ctx, stop := context.WithTimeout(t.Context(), 20*time.Minute)
		defer stop()
		u.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			client, near := net.Pipe()
			far, served := net.Pipe()
			made := u.cuts.Load()
			pump := func(to, from net.Conn) {
				for buffer := make([]byte, 1<<16); ; {
					n, err := from.Read(buffer)
					if u.cuts.Load() != made {
						_, _ = io.Copy(io.Discard, from)
						return
					} else if _, _ = to.Write(buffer[:n]); err != nil {
						to.Close()
						return
					}
				}
			}
			go pump(near, far)
			go pump(far, near)
			context.AfterFunc(ctx, func() { near.Close(); far.Close() })
			u.mu.Lock()
			u.nears = append(u.nears, near)
			u.mu.Unlock()
			u.conns <- served
			return client, nil
		}
		test(ctx, t, u)
	})
}

// followers each return once they have an SOS.
var followers = map[string]func(context.Context, *Client) error{
	"Take": func(ctx context.Context, c *Client) error {
		_, err := c.Take(ctx, floodlight.Receipt{}, 0)
		return err
	},
	"Follow": func(ctx context.Context, c *Client) (err error) {
		for _, err = range c.Follow(ctx, floodlight.End) {
			break
		}
		return err
	},
}

func direct(next http.Handler) http.Handler { return next }

func (u *tunnel) sosAfter(ctx context.Context, t *testing.T, wait time.Duration) {
	timer := time.AfterFunc(wait, func() { _, _ = u.node.Send(ctx, floodlight.KindSOS, []byte("help"), "") })
	t.Cleanup(func() { timer.Stop() })
}

func TestFollowersOutlastTunnelsAndProxies(t *testing.T) {
	plain := func(next http.Handler) http.Handler { return http.TimeoutHandler(next, 30*time.Second, "") }
	closing := func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Upgrade") == "" {
				next.ServeHTTP(w, r)
			} else if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
				_, _ = io.WriteString(conn, "HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: "+r.Header.Get("Upgrade")+"\r\n\r\n")
				conn.Close()
			}
		})
	}
	for way, c := range map[string]struct {
		proxy func(http.Handler) http.Handler
		fault func(*tunnel)
	}{
		"an impatient proxy":         {plain, func(*tunnel) {}},
		"a proxy that closes a line": {closing, func(*tunnel) {}},
		"a tunnel that goes silent":  {direct, func(u *tunnel) { u.cuts.Add(1) }},
		"a break at the client's end": {direct, func(u *tunnel) {
			u.mu.Lock()
			defer u.mu.Unlock()
			u.cuts.Add(1)
			for _, near := range u.nears {
				near.Close()
			}
		}},
	} {
		for name, follow := range followers {
			t.Run(name+" behind "+way, func(t *testing.T) {
				inTunnel(t, c.proxy, func(ctx context.Context, t *testing.T, u *tunnel) {
					time.AfterFunc(time.Second, func() { c.fault(u) })
					u.sosAfter(ctx, t, 70*time.Second)
					if err := follow(ctx, u.Client); err != nil {
						t.Error(err)
					}
				})
			})
		}
	}
}

func TestNoReadHangsOnASilentConnection(t *testing.T) {
	inTunnel(t, direct, func(ctx context.Context, t *testing.T, u *tunnel) {
		for name, read := range map[string]func() error{
			"Wait":    func() error { return u.Wait(ctx, floodlight.End, time.Minute) },
			"Calls":   func() error { _, err := u.Calls(ctx, "end", Filter{}, time.Minute); return err },
			"Poll":    func() error { _, err := u.Poll(ctx, floodlight.Receipt{}, 0, 0); return err },
			"Resume":  func() error { _, err := u.Resume(ctx, floodlight.Receipt{}, nil); return err },
			"History": func() error { _, err := u.History(ctx, floodlight.Start, 0); return err },
		} {
			if _, err := u.Status(ctx); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			u.cuts.Add(1)
			if err := read(); ctx.Err() != nil || (err == nil) != (name == "History") || err != nil && !Lost(err) {
				t.Fatalf("%s ended with %v", name, err)
			}
		}
	})
}
