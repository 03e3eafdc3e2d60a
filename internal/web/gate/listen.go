// Package gate manages the connections of an HTTP server, so that no crowd, and no slow or greedy client,
// keeps an SOS waiting. It knows nothing of what is served.
package gate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/support/socket"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// These bound what slow or stalled clients can cost.
const (
	maxHeaderBytes = 16 << 10
	ReadTimeout    = 20 * time.Second
	writeTimeout   = 90 * time.Second // for each writeStep
	writeStep      = 32 << 10
	idleTimeout    = 30 * time.Second
	stopTimeout    = 3 * time.Second
	// stopForSends is how long a stop waits for a slow disk, so that those who send learn their ids.
	stopForSends = time.Minute
)

// ErrNeedsToken refuses an address that other machines could reach.
var ErrNeedsToken = errors.New("serving beyond loopback needs a token")

// InUse reports whether Listen failed because something else has the address.
func InUse(err error) bool { return errors.Is(err, errInUse) }

// Listen opens HOST:PORT or unix:PATH. Without a token, the host must be loopback.
func Listen(addr, token string) (net.Listener, error) {
	if path, ok := strings.CutPrefix(addr, schema.UnixPrefix); ok {
		return listenUnix(path)
	}
	tcp, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("expected HOST:PORT or unix:PATH: %w", err)
	}
	if token == "" && !tcp.IP.IsLoopback() {
		return nil, ErrNeedsToken
	}
	listener, err := net.ListenTCP("tcp", tcp)
	if err != nil {
		return nil, err
	}
	return socket.Listener{TCPListener: listener}, nil
}

// listenUnix replaces the socket that a killed node left behind, and nothing else.
func listenUnix(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			conn.Close()
		} else if errors.Is(err, errRefused) {
			os.Remove(path)
		}
	}
	listener, err := listenPrivately(path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// Address is where a client on this machine finds the listener: a URL, or unix:PATH.
func Address(listener net.Listener) string {
	tcp, ok := listener.Addr().(*net.TCPAddr)
	switch {
	case !ok:
		return schema.UnixPrefix + listener.Addr().String()
	case tcp.IP.IsUnspecified():
		return fmt.Sprintf("http://127.0.0.1:%d", tcp.Port)
	}
	return "http://" + tcp.String()
}

// Serve answers requests until ctx ends. Then it ends the waiting ones, and gives the rest a moment to finish.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := newServer(handler)
	c := capacityFor(fileLimit())
	return run(ctx, server, attend(server, listener, doorLimits{most: c.connections, share: c.connections + c.kept, kept: c.kept}))
}

func newServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:        handler,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    ReadTimeout,
		IdleTimeout:    idleTimeout,
	}
}

type sendsKey struct{}

// HoldStop has the request's server wait, if it is stopping, until release is called and the answer has gone out.
func HoldStop(ctx context.Context) (release func()) {
	sends, ok := ctx.Value(sendsKey{}).(*atomic.Int32)
	if !ok {
		return func() {}
	}
	sends.Add(1)
	return func() { sends.Add(-1) }
}

func run(ctx context.Context, server *http.Server, listener net.Listener) error {
	var sends atomic.Int32
	server.BaseContext = func(net.Listener) context.Context { return context.WithValue(ctx, sendsKey{}, &sends) }
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	for began, held := time.Now(), true; held && time.Since(began) < stopForSends; {
		held = sends.Load() > 0
		stopping, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
		err := server.Shutdown(stopping)
		for err == nil && sends.Load() > 0 { // Shutdown does not wait for a connection that has left HTTP
			time.Sleep(queueCheck)
			err = stopping.Err()
		}
		if cancel(); err == nil {
			return nil
		}
		held = held || sends.Load() > 0
	}
	return server.Close()
}
