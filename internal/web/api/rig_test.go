package api

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/capxml"
	"floodlight.example/floodlight/internal/dispatch/meanings"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/gate"
)

func init() {
	openapi3filter.RegisterBodyDecoder("text/html", openapi3filter.PlainBodyDecoder)
	openapi3filter.RegisterBodyDecoder(streamType, openapi3filter.PlainBodyDecoder)
	openapi3filter.RegisterBodyDecoder(capxml.MediaType, openapi3filter.PlainBodyDecoder)
}

var description = sync.OnceValues(func() (*openapi3.T, error) {
	doc, err := openapi3.NewLoader().LoadFromData(openAPI)
	if err != nil {
		return nil, err
	}
	return doc, doc.Validate(context.Background())
})

// rig is a real node behind a real server. It checks every exchange against the OpenAPI description.
type rig struct {
	t    *testing.T
	node *floodlight.Node
	url  string
	stop func()
}

func newRig(t *testing.T) *rig { return startRig(t, floodlight.Config{Dir: t.TempDir()}, Config{}) }

func startRig(t *testing.T, nodeConfig floodlight.Config, cfg Config) *rig {
	t.Helper()
	nodeConfig.Meanings = meanings.Calls(func() call.Trust { return nil })
	node, err := floodlight.Open(nodeConfig)
	check(t, err)
	r := serve(t, New(node, cfg))
	stopServer := r.stop
	r.node, r.stop = node, func() { stopServer(); check(t, node.Close()) }
	t.Cleanup(r.stop)
	return r
}

func serve(t *testing.T, handler http.Handler) *rig {
	t.Helper()
	listener, err := gate.Listen("127.0.0.1:0", "")
	check(t, err)
	return serveOn(t, listener, handler)
}

func serveOn(t *testing.T, listener net.Listener, handler http.Handler) *rig {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- gate.Serve(ctx, listener, handler) }()
	r := &rig{t: t, url: gate.Address(listener), stop: sync.OnceFunc(func() { cancel(); check(t, <-done) })}
	t.Cleanup(r.stop)
	return r
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type reply struct {
	t      *testing.T
	status int
	header http.Header
	body   []byte
}

// request takes a line such as "GET /v1/status", and headers such as "Host: localhost".
func (r *rig) request(line, body string, headers ...string) *http.Request {
	r.t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(r.t.Context(), method, r.url+path, strings.NewReader(body))
	check(r.t, err)
	request.Close = true
	for _, header := range headers {
		if name, value, _ := strings.Cut(header, ": "); name == "Host" {
			request.Host = value
		} else {
			request.Header.Add(name, value)
		}
	}
	return request
}

func (r *rig) do(line, body string, headers ...string) reply {
	r.t.Helper()
	request := r.request(line, body, headers...)
	response, err := http.DefaultTransport.RoundTrip(request)
	check(r.t, err)
	defer response.Body.Close()
	got := reply{t: r.t, status: response.StatusCode, header: response.Header}
	got.body, err = io.ReadAll(response.Body)
	check(r.t, err)
	if err := conform(r.request(line, body, headers...), got); err != nil {
		r.t.Fatalf("%s departs from the description: %v", line, err)
	}
	return got
}

// conform checks an answer, and also the request if the server accepted it.
func conform(request *http.Request, got reply) error {
	doc, err := description()
	if err != nil {
		return err
	}
	path, pathParams := doc.Paths.Value(request.URL.Path), map[string]string{}
	if parts := strings.Split(request.URL.Path, "/"); path == nil && len(parts) > 3 {
		pathParams["id"], parts[3] = parts[3], "{id}"
		path = doc.Paths.Value(strings.Join(parts, "/"))
	}
	if path == nil || path.GetOperation(request.Method) == nil || got.status == http.StatusSeeOther {
		return nil
	}
	if mediaType := request.Header.Get("Content-Type"); mediaType != schema.BinaryType {
		request.Header.Set("Content-Type", jsonType)
	}
	body, err := io.ReadAll(request.Body)
	if len(body) == 0 {
		request.Body = http.NoBody
	} else {
		request.GetBody = nil
		request.Body = io.NopCloser(bytes.NewReader(bytes.TrimPrefix(body, []byte("\uFEFF"))))
	}
	options := &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{
		Request: request, PathParams: pathParams, Options: options,
		Route: &routers.Route{Spec: doc, PathItem: path, Method: request.Method, Operation: path.GetOperation(request.Method)},
	}
	if got.status < http.StatusBadRequest {
		err = errors.Join(err, openapi3filter.ValidateRequest(request.Context(), input))
	}
	return errors.Join(err, openapi3filter.ValidateResponse(request.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Options: options,
		Status: got.status, Header: got.header, Body: io.NopCloser(bytes.NewReader(got.body)),
	}))
}

func (r reply) want(status int) reply {
	r.t.Helper()
	if r.status != status {
		r.t.Fatalf("status %d, want %d: %s", r.status, status, r.body)
	}
	return r
}

func (r reply) refused(status int, code, cause string) {
	r.t.Helper()
	if p := decoded[schema.Problem](r.want(status)); p.Code != code || !strings.Contains(p.Message, cause) {
		r.t.Fatalf("got %s, want code %s and the cause %q", r.body, code, cause)
	}
}

func decoded[T any](r reply) (doc T) {
	r.t.Helper()
	check(r.t, json.Unmarshal(r.body, &doc))
	return doc
}

// save sends the texts at once, so that they share syncs. Their order in history is not fixed.
func (r *rig) save(texts ...string) {
	var senders sync.WaitGroup
	for _, text := range texts {
		senders.Go(func() {
			if _, err := r.node.Send(r.t.Context(), floodlight.KindStatus, []byte(text), ""); err != nil {
				r.t.Error(err)
			}
		})
	}
	senders.Wait()
}

func (r *rig) page(query string) schema.Page {
	r.t.Helper()
	return decoded[schema.Page](r.do("GET /v1/messages?"+query, "").want(http.StatusOK))
}

func (r *rig) take(receipt floodlight.Receipt, query string) schema.Batch {
	r.t.Helper()
	return decoded[schema.Batch](r.do("POST /v1/inbox?receipt="+receipt.String()+query, "").want(http.StatusOK))
}
