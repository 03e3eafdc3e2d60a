//go:build unix

package rig

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"floodlight.example/floodlight/test/record"
)

// entry is a message as the API gives it.
type entry struct {
	ID, Kind, Origin, Text, At, Next string
	Base64                           []byte
	Late                             bool
	GivenUp                          int `json:"given_up"`
}

func (e entry) message() record.Message {
	return record.Message{ID: e.ID, Digest: digest(e.Kind, append(e.Base64, e.Text...)), Origin: short(e.Origin), Next: e.Next, Late: e.Late}
}

// digest leaves out a trailer that the node has written: that of a guest, or of the end of an exercise.
func digest(kind string, body []byte) string {
	if text, trailer, _ := bytes.Cut(body, []byte(separator)); nodesTrailer.Match(trailer) {
		body = text
	}
	sum := sha256.Sum256(append([]byte(kind+" "), body...))
	return hex.EncodeToString(sum[:8])
}

var nodesTrailer = regexp.MustCompile(`^\{"floodlight":1,.*("device":"~|"batch":|"reopen":)`)

func short(identity string) string { return identity[:min(len(identity), 12)] }

type request struct {
	method, path string
	header       http.Header
	body         []byte
	giveUpAfter  time.Duration                             // or zero to wait
	as           *visitor                                  // on the shelter's address
	fresh        bool                                      // on a connection of its own
	unpack       func([]byte) (document []byte, err error) // asks for a packed answer, and takes its messages out
	// through, if set, gets the answer. It need not dial, which makes the request in HTTP.
	through func(dial func() (*http.Response, error)) (*http.Response, error)
}

func (n *node) request(ctx context.Context, p *process, r request) (*http.Response, error) {
	address := p.api
	if r.as != nil {
		address = p.door
	}
	req, err := http.NewRequestWithContext(ctx, r.method, address+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	if r.header != nil {
		req.Header = r.header
	}
	if r.unpack != nil {
		req.Header.Set("Accept", "application/octet-stream")
	}
	if r.as != nil && r.as.token != "" {
		req.Header.Set("Authorization", "Bearer "+r.as.token)
	}
	if r.fresh {
		return (&http.Client{Transport: &http.Transport{DisableKeepAlives: true, ResponseHeaderTimeout: patience}}).Do(req)
	}
	if r.through != nil {
		return r.through(func() (*http.Response, error) { return n.mesh.web.Do(req) })
	}
	return n.mesh.web.Do(req)
}

// ask makes a request, decodes a success into answer, and returns the event for the caller to complete.
func (n *node) ask(p *process, op record.Op, r request, answer any) record.Event {
	e := record.Event{Op: op, Node: n.index, Began: n.mesh.now()}
	if r.as != nil {
		e.Role, e.Device = r.as.role, r.as.device
	}
	ctx := n.mesh.ctx
	if r.giveUpAfter > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.giveUpAfter)
		defer cancel()
	}
	response, err := n.request(ctx, p, r)
	var body []byte
	if err == nil {
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
	}
	if err != nil {
		e.Err, e.GaveUp = err.Error(), errors.Is(ctx.Err(), context.DeadlineExceeded)
		return e
	}
	e.Code = response.StatusCode
	e.RetryAfterS, _ = strconv.Atoi(response.Header.Get("Retry-After")) // 0 stands for none
	var problem struct{ Code string }
	if e.Code >= http.StatusBadRequest {
		answer = &problem
	} else if r.unpack != nil {
		body, err = r.unpack(body)
	}
	if err := errors.Join(err, json.Unmarshal(body, answer)); err != nil {
		problem.Code = "unreadable: " + err.Error()
	}
	e.Err = problem.Code
	return e
}
