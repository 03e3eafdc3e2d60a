package gate

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/support/knownbug"
)

// backlog is a listener whose connections wait in order, as the system's do.
type backlog struct {
	ctx   context.Context
	stop  context.CancelFunc
	conns chan net.Conn
}

func (b backlog) Addr() net.Addr { return new(net.UnixAddr) }
func (b backlog) Close() error   { b.stop(); return nil }

func (b backlog) Accept() (net.Conn, error) {
	select {
	case conn := <-b.conns:
		return conn, nil
	case <-b.ctx.Done():
		return nil, net.ErrClosed
	}
}

func TestKnownBugAnSOSWaitsBehindTheHandshakesOfACrowdPastTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places, phones = 8, 40
		ctx, stop := context.WithCancel(t.Context())
		door, served := backlog{ctx, stop, make(chan net.Conn, phones)}, make(chan error)
		server := newServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		go func() {
			served <- server.Serve(attend(server, door, doorLimits{most: places, share: phones, patience: handshakePatience}))
		}()
		var last net.Conn
		for range phones { // each is slow over its handshake, but for the last
			phone, conn := net.Pipe()
			defer phone.Close()
			last = phone
			door.conns <- conn
		}
		began := time.Now()
		_, err := fmt.Fprint(last, "POST / HTTP/1.0\r\n\r\n")
		check(t, err)
		var symptom error
		if waited := time.Since(began); waited > 5*time.Second {
			symptom = fmt.Errorf("it was read after %v", waited)
		}
		knownbug.Shows(t, symptom)
		server.Close()
		if err := <-served; !errors.Is(err, http.ErrServerClosed) {
			t.Error(err)
		}
		time.Sleep(time.Minute) // for the doorman's timers
	})
}
