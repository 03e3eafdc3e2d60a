// Package client talks to a running Floodlight node over its HTTP API.
//
// It takes and returns the types of package floodlight, and fails with its errors:
// errors.Is(err, floodlight.ErrDiskFull) and errors.AsType[*floodlight.MeshFullError] work as they do
// on a node in the same process. A [Client] is a [floodlight.Inbox], so [floodlight.Consume] reads its
// inbox, shows each receipt, and resumes after an old disk.
//
// The cursors that it returns are bookmarks, as from [floodlight.Node.Bookmark]. Reading from one that
// is of another history fails with [floodlight.ErrOtherHistory].
package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// DefaultAddr is where a node serves its API unless it is told otherwise.
const DefaultAddr = schema.DefaultAddr

// maxAnswerBytes is above the largest page of history, with every byte of every body escaped.
const maxAnswerBytes = 16 << 20

// maxDocumentBytes is the same for the other answers, such as a report or the notices, which are not paged.
const maxDocumentBytes = 1 << 30

// Ways to get no answer.
var (
	// ErrNoNode says that no connection could be made.
	ErrNoNode = errors.New("no node answers")
	// ErrBroken says that the connection broke, or that what came over it was not a node's answer.
	ErrBroken = errors.New("no proper answer came")
)

// Lost reports whether err says that the node is down or stopping, so that a later try may work.
func Lost(err error) bool {
	return errors.Is(err, ErrNoNode) || errors.Is(err, ErrBroken) || errors.Is(err, floodlight.ErrClosed)
}

// Error is a refusal by the node. Status is the HTTP status, Code is a fixed word for the cause, and
// Message is for people. It wraps the matching error of package floodlight, if there is one.
type Error = schema.Problem

// Status is the document that GET /v1/status returns. It follows [floodlight.Status].
type Status = schema.Status

// Client is a connection to one node. Its methods may be called from any goroutine. One that waits for news
// notices a connection that has gone silent. None has any other time limit, so give the context one.
type Client struct {
	addr      string
	base      string
	token     string
	transport *http.Transport
	idleLine  atomic.Pointer[line]
	leftAt    atomic.Pointer[time.Time] // when Take last left a request unanswered
	noLines   atomic.Bool               // a request for one has failed where a plain one worked
}

// New returns a client for the node at addr, which is HOST:PORT, an http or https URL, or unix:PATH.
// token is empty unless the node was started with one. New makes no connection yet.
func New(addr, token string) (*Client, error) {
	c := &Client{addr: addr, token: token}
	socket, unix := strings.CutPrefix(addr, schema.UnixPrefix)
	switch {
	case unix:
		c.base = "http://localhost"
	case strings.Contains(addr, "://"):
		c.base = strings.TrimSuffix(addr, "/")
	case strings.HasPrefix(addr, ":"):
		c.base = "http://localhost" + addr
	case strings.Contains(addr, ":"):
		c.base = "http://" + strings.TrimSuffix(addr, "/")
	}
	if u, err := url.Parse(c.base); err != nil || u.Host == "" || u.RawQuery != "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("a node's address is HOST:PORT, http://HOST:PORT or unix:PATH, not %q", addr)
	}
	c.transport = &http.Transport{
		DisableCompression:  true,
		MaxIdleConnsPerHost: 8,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if unix {
				network, address = "unix", socket
			}
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if failed, ok := errors.AsType[*net.OpError](err); ok {
				return nil, fmt.Errorf("%w at %s (%w)", ErrNoNode, addr, failed.Err)
			}
			return conn, err
		},
	}
	return c, nil
}

// Close drops the connections that are not in use.
func (c *Client) Close() {
	c.transport.CloseIdleConnections()
	c.idleLine.Swap(nil).close()
}

// Send saves a message on the node and returns its id, as [floodlight.Node.Send] does.
// If the error is not an [*Error], or is one with status 500, the message may have been saved: retry with the same key.
func (c *Client) Send(ctx context.Context, kind floodlight.Kind, body []byte, idempotencyKey string) (floodlight.ID, error) {
	if kind != floodlight.KindSOS && kind != floodlight.KindStatus {
		return floodlight.ID{}, floodlight.ErrKind
	}
	header := http.Header{"Content-Type": {schema.BinaryType}}
	if idempotencyKey != "" {
		header.Set("Idempotency-Key", idempotencyKey)
	}
	var saved schema.Saved
	err := c.call(ctx, http.MethodPost, "/v1/messages?kind="+kind.String(), header, body, &saved)
	return floodlight.ID(saved.ID), err
}

// Status describes the node.
func (c *Client) Status(ctx context.Context) (Status, error) {
	var status Status
	err := c.call(ctx, http.MethodGet, "/v1/status", nil, nil, &status)
	return status, err
}

// call makes one request, and decodes its answer.
func (c *Client) call(ctx context.Context, method, path string, header http.Header, body []byte, answer any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.base+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if header != nil {
		request.Header = header
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	pinned, _ := ctx.Value(runKey{}).(*run)
	pinned.ask(request)
	response, err := c.roundTrip(request)
	switch {
	case err == nil:
		pinned.learn(response)
		err = decode(response, answer)
	case errors.Is(err, ErrNoNode):
		return err
	}
	return c.explain(ctx, err)
}

// explain tells a node's own answer from a failure to get one.
func (c *Client) explain(ctx context.Context, err error) error {
	if _, refused := errors.AsType[*Error](err); err == nil || refused || errors.Is(err, floodlight.ErrOtherHistory) {
		return err
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w from %s: %w", ErrBroken, c.addr, err)
}

// callPacked is call for an answer that comes packed.
func callPacked[T any](ctx context.Context, c *Client, method, path string, unpack func([]byte) (T, error)) (answer T, err error) {
	err = c.call(ctx, method, path, http.Header{"Accept": {schema.BinaryType}}, nil, func(packed []byte) (err error) {
		answer, err = unpack(packed)
		return err
	})
	return answer, err
}

func decode(response *http.Response, answer any) error {
	if u, wanted := answer.(*upgrade); wanted {
		if conn, switched := response.Body.(io.ReadWriteCloser); switched {
			u.line = &line{conn}
			return nil
		}
		answer = u.unpack
	}
	defer response.Body.Close()
	body := io.LimitReader(response.Body, maxAnswerBytes)
	if status, ok := answer.(*Status); ok {
		status.Now, _ = http.ParseTime(response.Header.Get("Date"))
	}
	if response.StatusCode < http.StatusMultipleChoices {
		if unpack, ok := answer.(func([]byte) error); ok {
			packed := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxAnswerBytes)+bytes.MinRead))
			if _, err := packed.ReadFrom(body); err != nil {
				return err
			}
			return unpack(packed.Bytes())
		}
		return json.UnmarshalRead(io.LimitReader(response.Body, maxDocumentBytes), answer)
	}
	refusal := &Error{Status: response.StatusCode}
	if err := json.UnmarshalRead(body, refusal); err != nil || refusal.Code == "" {
		return fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	return refusal
}
