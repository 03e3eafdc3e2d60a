package api

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/gate"
)

// switchboard is a node behind the real gate, whose connections have no buffers and work in virtual time.
type switchboard struct {
	t      *testing.T
	node   *floodlight.Node
	conns  chan net.Conn
	closed chan struct{}
	close  func()
}

func newSwitchboard(t *testing.T) *switchboard {
	node, err := floodlight.Open(floodlight.Config{Dir: t.TempDir()})
	check(t, err)
	b := &switchboard{t: t, node: node, conns: make(chan net.Conn), closed: make(chan struct{})}
	b.close = sync.OnceFunc(func() { close(b.closed) })
	mux, served := http.NewServeMux(), make(chan error)
	mux.Handle("/", New(node, Config{}))
	mux.HandleFunc("/hold", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	ctx, stop := context.WithCancel(t.Context())
	go func() { served <- gate.Serve(ctx, b, mux) }()
	t.Cleanup(func() {
		stop()
		check(t, <-served)
		check(t, node.Close())
	})
	return b
}

func (b *switchboard) Addr() net.Addr { return &net.UnixAddr{} }
func (b *switchboard) Close() error   { b.close(); return nil }

func (b *switchboard) Accept() (net.Conn, error) {
	select {
	case conn := <-b.conns:
		return conn, nil
	case <-b.closed:
		return nil, net.ErrClosed
	}
}

// pausable is the node's end of a connection.
type pausable struct {
	net.Conn
	timed atomic.Bool
}

func (c *pausable) SetReadDeadline(t time.Time) error {
	c.timed.Store(!t.IsZero())
	return c.Conn.SetReadDeadline(t)
}

// resume is the end of a pause of the process that has outlasted any deadline.
func (c *pausable) resume() {
	if c.timed.Load() {
		_ = c.Conn.SetReadDeadline(time.Now())
	}
}

func (b *switchboard) dial(request string) (net.Conn, *pausable) {
	near, far := net.Pipe()
	b.t.Cleanup(func() { near.Close() })
	end := &pausable{Conn: far}
	b.conns <- end
	_, err := fmt.Fprint(near, request, "Host: localhost\r\n\r\n")
	check(b.t, err)
	return near, end
}

// line returns one on which the first request is waiting.
func (b *switchboard) line() (net.Conn, *pausable) {
	line, end := b.dial("POST /v1/inbox?wait=60 HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: " + schema.InboxLine + "\r\n")
	response, err := http.ReadResponse(bufio.NewReader(line), nil)
	if check(b.t, err); response.Body.Close() != nil || response.StatusCode != http.StatusSwitchingProtocols {
		b.t.Fatal(response.Status)
	}
	synctest.Wait()
	return line, end
}

// pass sends a message, and reads its batch after a time.
func (b *switchboard) pass(line net.Conn, after time.Duration) floodlight.Receipt {
	b.t.Helper()
	_, err := b.node.Send(b.t.Context(), floodlight.KindSOS, []byte("help"), "")
	check(b.t, err)
	time.Sleep(after)
	batch, err := schema.ReadAnswer(line)
	if err != nil || len(batch.Messages) != 1 {
		b.t.Fatalf("the line has given %+v, %v", batch, err)
	}
	return batch.Receipt
}

func TestRequestOnALineOutlastsAPauseOfItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newSwitchboard(t)
		line, end := b.line()
		end.resume()
		synctest.Wait()
		b.pass(line, 0)
	})
}

func TestLineIsClosedWhenNoRequestComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newSwitchboard(t)
		line, _ := b.line()
		b.pass(line, 0)
		began := time.Now()
		if _, err := schema.ReadAnswer(line); !errors.Is(err, io.EOF) || time.Since(began) != gate.ReadTimeout {
			t.Errorf("after %v it got %v", time.Since(began), err)
		}
	})
}

func TestEachBatchOnALineHasItsOwnGraceAtTheCap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newSwitchboard(t)
		line, _ := b.line()
		for range gate.MaxConnections - 1 {
			b.dial("GET /hold HTTP/1.1\r\n")
		}
		for range 20 {
			_, err := line.Write(schema.Ask{Shown: b.pass(line, gate.Grace/2), Most: 1}.Encode())
			check(t, err)
		}
	})
}
