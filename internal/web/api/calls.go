package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/capxml"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const (
	// A page of calls ends with the one that passes callsPageBytes, which bounds what a slow reader holds.
	callsPageBytes = 256 << 10
	mostReplies    = 50
)

// updateTrust passes the trusted keys to the index, and returns them.
func (s *server) updateTrust() call.Trust {
	if s.keys == nil {
		return nil
	}
	keys := s.keys()
	if s.alone {
		s.calls.SetTrust(keys)
	}
	return keys
}

// followTrust is updateTrust for work that no request waits for, and which must not undo a request's.
func (s *server) followTrust() {
	if s.keys != nil && !maps.Equal(s.keys(), s.calls.Reader(floodlight.Status{}).Trust) {
		s.updateTrust()
	}
}

func (s *server) readCalls(ctx context.Context, read func(*index.View)) error {
	return s.inRoom(ctx, s.allCalls, func() error { return s.calls.ReadAll(ctx, inRole(ctx, read)) })
}

// inRole keeps all that is sealed from a guest, unless the reader goes on to say who she is.
func inRole(ctx context.Context, read func(*index.View)) func(*index.View) {
	return func(v *index.View) {
		if visitOf(ctx).role.Guest() {
			v.ReadAsGuest(nil, 0)
		}
		read(v)
	}
}

func (s *server) changes(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, append(schema.FilterNames(), "cursor", "limit", "wait", "whole")...)
	most, wait, whole := q.limit(usualPage, floodlight.MaxPage), q.wait(), q.is("whole", "true", "false")
	at, cursorErr := index.ParseCursor(cmp.Or(q.values.Get("cursor"), "start"))
	filter, filterErr := schema.ParseFilter(q.values)
	if err := cmp.Or(cursorErr, filterErr); err != nil {
		q.fail("%v", err)
	}
	if q.err != nil {
		return q.err
	}
	if wait > 0 {
		if !s.waiters.of(r.Context()).TryEnter() {
			return tooManyViewers()
		}
		defer s.waiters.of(r.Context()).Leave()
	}
	var left []floodlight.ID // these alone end no wait, or every call elsewhere would wake a follower
	for deadline := time.Now().Add(wait); ; {
		var page *callsPage
		if err := s.readCalls(r.Context(), func(v *index.View) {
			page = newCallsPage(v, index.Follower{At: at, Filter: filter, Most: most}, whole)
		}); err != nil {
			return err
		}
		left = append(slices.DeleteFunc(left, page.tellsOf), page.Left...)
		remaining := time.Until(deadline)
		if len(page.given) > 0 || page.More || page.Missed || remaining <= 0 || len(left) >= floodlight.MaxPage {
			write(w, http.StatusOK, jsonType, page.finish(left))
			pageBuffers.Put(page.encoded)
			return nil
		}
		pageBuffers.Put(page.encoded)
		// A follower that has been given nothing yet stays at the start, so that its filter holds for all that it is given.
		if at.From != floodlight.Start {
			at = page.Next
		}
		if err := s.await(r.Context(), page.Next.From, min(remaining, cmp.Or(page.NextLapse, remaining))); err != nil {
			return err
		}
	}
}

// callsPage is a schema.Calls that is encoded as it grows.
type callsPage struct {
	index.Feed
	given   []floodlight.ID
	encoded *bytes.Buffer
}

var pageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func newCallsPage(v *index.View, follower index.Follower, whole bool) *callsPage {
	p := &callsPage{encoded: pageBuffers.Get().(*bytes.Buffer)}
	p.encoded.Reset()
	p.encoded.WriteString(`{"calls":[`)
	pageBytes := callsPageBytes
	if follower.MostReplies = mostReplies; whole { // as an export asks
		follower.MostReplies, pageBytes = math.MaxInt, 4*callsPageBytes
	}
	var doc schema.WholeCall
	follower.Take = func(c *index.Call) bool {
		if p.given = append(p.given, c.First.Message.ID); len(p.given) > 1 {
			p.encoded.WriteByte(',')
		}
		if whole {
			doc = schema.FromWholeCall(c)
		} else {
			doc.Call = schema.FromCall(*c)
		}
		abortOn(json.MarshalWrite(p.encoded, &doc))
		return p.encoded.Len() < pageBytes
	}
	p.Feed = v.Feed(follower)
	return p
}

func (p *callsPage) tellsOf(id floodlight.ID) bool {
	return slices.Contains(p.given, id) || slices.Contains(p.Left, id)
}

func (p *callsPage) finish(left []floodlight.ID) []byte {
	ids := make([]string, len(left))
	for i, id := range left {
		ids[i] = `"` + id.String() + `"`
	}
	return fmt.Appendf(p.encoded.Bytes(), `],"left":[%s],"next":"%s","more":%t,"missed":%t,"restarted":%t}`+"\n",
		strings.Join(ids, ","), p.Next, p.More, p.Missed, p.Restarted)
}

func (s *server) call(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "format")
	asCAP := q.is("format", "cap", "json")
	if q.err != nil {
		return q.err
	}
	var doc schema.Group
	var unknown error
	switch err := s.readCalls(r.Context(), func(v *index.View) { doc, unknown = desk.Find(v, r.PathValue("id"), mostReplies) }); {
	case err != nil || unknown != nil:
		return cmp.Or(err, unknown)
	case asCAP:
		write(w, http.StatusOK, capxml.MediaType, capxml.FromCall(doc.Call).Encode())
		return nil
	}
	return answer(w, http.StatusOK, doc)
}

func (s *server) trust(w http.ResponseWriter, r *http.Request) error {
	if q := parseQuery(r); q.err != nil {
		return q.err
	}
	return answer(w, http.StatusOK, schema.FromTrust(s.updateTrust()))
}
