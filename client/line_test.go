package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/gate"
)

// exchange is a node behind the real gate. It counts requests, and can end those under way.
type exchange struct {
	*floodlight.Node
	addr     string
	requests atomic.Int32
	plain    atomic.Bool // as a proxy or a released node is, which gives no line
	hangUp   atomic.Pointer[func()]
	stop     func()
}

func newExchange(t *testing.T) (*exchange, *client.Client) {
	node, _ := start(t)
	listener, err := gate.Listen("127.0.0.1:0", "")
	check(t, err)
	e, handler := &exchange{Node: node, addr: gate.Address(listener)}, api.New(node, api.Config{})
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() {
		served <- gate.Serve(ctx, listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if e.requests.Add(1); e.plain.Load() {
				r.Header.Del("Upgrade")
			}
			ctx, end := context.WithCancel(r.Context())
			ended := make(chan struct{})
			defer close(ended)
			e.hangUp.Store(new(func() { end(); <-ended }))
			handler.ServeHTTP(w, r.WithContext(ctx))
		}))
	}()
	e.stop = sync.OnceFunc(func() { cancel(); check(t, <-served) })
	t.Cleanup(e.stop)
	return e, e.connect(t)
}

func (e *exchange) connect(t *testing.T) *client.Client {
	c, err := client.New(e.addr, "")
	check(t, err)
	t.Cleanup(c.Close)
	return c
}

// pass sends a message, which must be all of the next batch.
func (e *exchange) pass(t *testing.T, c *client.Client, shown floodlight.Receipt) floodlight.Receipt {
	t.Helper()
	id, err := e.Send(t.Context(), floodlight.KindSOS, []byte("help"), "")
	check(t, err)
	batch, err := c.Take(t.Context(), shown, 0)
	if check(t, err); len(batch.Messages) != 1 || batch.Messages[0].ID != id || !batch.Skipped.Empty() {
		t.Fatalf("got %+v, want just %v", batch, id)
	}
	return batch.Receipt
}

func TestBatchesShareOneRequestWhereTheNodeGivesALine(t *testing.T) {
	for plain, want := range map[bool]int32{false: 1, true: 3} {
		e, c := newExchange(t)
		e.plain.Store(plain)
		e.pass(t, c, e.pass(t, c, e.pass(t, c, floodlight.Receipt{})))
		if got := e.requests.Load(); got != want {
			t.Errorf("three batches took %d requests, want %d", got, want)
		}
		if _, err := c.Take(t.Context(), floodlight.NewReceipt(), 0); !errors.Is(err, floodlight.ErrUnknownReceipt) {
			t.Errorf("a made-up receipt got %v", err)
		}
	}
}

func TestLineThatWasClosedWhileIdleIsMadeAgain(t *testing.T) {
	e, c := newExchange(t)
	receipt := e.pass(t, c, floodlight.Receipt{})
	(*e.hangUp.Load())()
	receipt = e.pass(t, c, receipt)
	e.stop()
	if _, err := c.Take(t.Context(), receipt, 0); !errors.Is(err, client.ErrNoNode) {
		t.Errorf("a line that should have ended with its server got %v", err)
	}
}

func TestIdleLinesKeepNobodyFromTheInbox(t *testing.T) {
	e, _ := newExchange(t)
	var receipt floodlight.Receipt
	for range 4 {
		receipt = e.pass(t, e.connect(t), receipt)
	}
}

// dial returns a line on which the first request is waiting.
func (e *exchange) dial(t *testing.T) io.ReadWriteCloser {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, e.addr+"/v1/inbox?wait=60", nil)
	check(t, err)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {schema.InboxLine}}
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return response.Body.(io.ReadWriteCloser)
}

func TestLineRefusesABadLimitAndGoesOn(t *testing.T) {
	e, _ := newExchange(t)
	line := e.dial(t)
	fill(t, e.Node, 1, []byte("first"))
	first, err := schema.ReadAnswer(line)
	check(t, err)
	fill(t, e.Node, 1, []byte("second"))
	for _, most := range []int{0, floodlight.MaxBatch + 1, 1} {
		_, err := line.Write(schema.Ask{Shown: first.Receipt, Most: most}.Encode())
		check(t, err)
		batch, err := schema.ReadAnswer(line)
		refusal, refused := errors.AsType[*client.Error](err)
		if most == 1 && len(batch.Messages) != 1 || most != 1 && (!refused || refusal.Status != http.StatusBadRequest) {
			t.Errorf("a limit of %d got %+v, %v", most, batch, err)
		}
	}
}

func TestStoppingNodeAnswersTheRequestThatWaitsOnALine(t *testing.T) {
	e, _ := newExchange(t)
	line := e.dial(t)
	e.stop()
	if _, err := schema.ReadAnswer(line); !errors.Is(err, floodlight.ErrClosed) {
		t.Errorf("got %v", err)
	}
}

func TestApplicationThatLeavesItsLineLosesNothing(t *testing.T) {
	e, c := newExchange(t)
	line := e.dial(t)
	awaitInbox := func(busy bool) {
		for {
			if _, err := e.Poll(t.Context(), floodlight.NewReceipt(), 1); errors.Is(err, floodlight.ErrInboxBusy) == busy {
				return
			}
			time.Sleep(time.Millisecond)
		}
	}
	awaitInbox(true)
	check(t, line.Close())
	began := time.Now()
	if awaitInbox(false); time.Since(began) > schema.MaxWait*3/4 {
		t.Error("the request waited on after its line was closed")
	}
	e.pass(t, c, floodlight.Receipt{})
}

// Some proxies refuse an upgrade that they do not know.
func TestTakeWorksThroughAProxyThatRefusesALine(t *testing.T) {
	node, _ := start(t)
	e, handler, refusals := &exchange{Node: node}, api.New(node, api.Config{}), atomic.Int32{}
	c := connect(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") == "" {
			handler.ServeHTTP(w, r)
			return
		}
		refusals.Add(1)
		w.WriteHeader(http.StatusForbidden)
	}))
	if e.pass(t, c, e.pass(t, c, floodlight.Receipt{})); refusals.Load() != 1 {
		t.Errorf("it asked for a line %d times", refusals.Load())
	}
}
