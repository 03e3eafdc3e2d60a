package gate

import (
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
)

func TestTheFirstInAQueueAreAnsweredHoweverManyFollow(t *testing.T) {
	arrived, ready := make(chan struct{}, 2*MaxConnections), make(chan struct{})
	one := make(Room, 1)
	one.TryEnter()
	r := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			arrived <- struct{}{}
			if one.Enter(r.Context()) != nil {
				panic(http.ErrAbortHandler)
			}
			one.Leave()
		}
		w.WriteHeader(http.StatusCreated)
	}))
	var err error
	go func() {
		defer close(ready)
		var response *http.Response
		if response, err = http.DefaultTransport.RoundTrip(r.request("GET /", "")); err == nil {
			response.Body.Close()
		}
	}()
	<-arrived
	r.crowd(MaxConnections+10, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
	r.sendBeforeAnyTimeout()
	one.Leave()
	<-ready
	check(t, err)
}

// fewFiles is a listener in a process that has only so many files left.
type fewFiles struct {
	net.Listener
	left atomic.Int32
}

type countedConn struct {
	net.Conn
	of *fewFiles
}

func (l *fewFiles) Accept() (net.Conn, error) {
	if l.left.Load() == 0 {
		return nil, &net.OpError{Op: "accept", Err: syscall.EMFILE}
	}
	conn, err := l.Listener.Accept()
	l.left.Add(-1)
	return countedConn{conn, l}, err
}

func (c countedConn) Close() error {
	err := c.Conn.Close()
	if err == nil {
		c.of.left.Add(1)
	}
	return err
}

func TestSilentClientsMakeRoomWhenFilesRunOut(t *testing.T) {
	listener, err := Listen("127.0.0.1:0", "")
	check(t, err)
	few := &fewFiles{Listener: listener}
	few.left.Store(10)
	r := serveOn(t, few, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusCreated) }))
	r.crowd(12, "")
	r.sendBeforeAnyTimeout()
}

func TestConnectionsLeaveFilesForTheStore(t *testing.T) {
	if got, want := capacityFor(1<<20), (Capacity{1024, 64, 8192, 896, 96}); got != want {
		t.Errorf("with no limit to speak of: %v", got)
	}
	if got, want := capacityFor(1280), (Capacity{256, 64, 640, 128, 96}); got != want {
		t.Errorf("with few files: %v", got)
	}
	for files := 160; files < 20_000; files++ {
		c := capacityFor(files)
		if c.connections+c.kept+c.roleConnections > files*3/4 || min(c.Waiters, c.WaitingSends) < 1 || c.Waiters+c.WaitingSends+SpareConnections > c.connections {
			t.Fatalf("with %d files: %v", files, c)
		}
	}
}

// failsOnce is a listener whose first Accept fails.
type failsOnce struct {
	net.Listener
	err error
}

func (l *failsOnce) Accept() (net.Conn, error) {
	if err := l.err; err != nil {
		l.err = nil
		return nil, &net.OpError{Op: "accept", Err: err}
	}
	return l.Listener.Accept()
}

func TestAFailedAcceptDoesNotStopTheServer(t *testing.T) {
	for _, failure := range []error{syscall.ENOBUFS, syscall.ENOMEM, syscall.EHOSTUNREACH} {
		listener, err := Listen("127.0.0.1:0", "")
		check(t, err)
		created := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusCreated) })
		serveOn(t, &failsOnce{listener, failure}, created).sendBeforeAnyTimeout()
	}
}
