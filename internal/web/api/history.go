package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const (
	usualPage = 100
	// maxLatests bounds the searches for the latest messages, which take some megabytes each.
	maxLatests = 2
)

func (s *server) history(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "cursor", "limit", "order", "wait", "follow")
	newest := q.is("order", "newest", "oldest")
	follow := q.is("follow", "true", "false") || wantsStream(r)
	if last := r.Header.Get("Last-Event-ID"); follow && last != "" {
		q.values.Set("cursor", last)
	}
	at := q.cursor(floodlight.Start)
	if newest {
		at = q.cursor(floodlight.End)
	}
	most, wait := q.limit(usualPage, floodlight.MaxPage), q.wait()
	switch {
	case newest && (follow || wait > 0):
		q.fail("order=newest cannot wait for new messages or follow them")
	case follow && (q.values.Has("limit") || q.values.Has("wait")):
		q.fail("a stream has no limit and no wait")
	}
	if q.err != nil {
		return q.err
	}
	at, other := s.node.Locate(at)
	end := s.node.Status().End
	k := s.walk(r.Context(), min(at, end), newest)
	k.restarted = other != nil
	if waits := wait > 0 && k.at == end && !k.restarted; follow || waits {
		if !s.waiters.of(r.Context()).TryEnter() {
			if !wantsStream(r) {
				return tooManyViewers()
			}
			// It keeps its place, or a stream from "end" would miss what comes meanwhile. One of another history has yet to be told.
			place := fmt.Sprint(k.bookmark(k.at))
			if k.restarted {
				place = ""
			}
			postpone(w, tooManyViewers(), place)
			return nil
		}
		if follow {
			defer s.waiters.of(r.Context()).Leave()
			return s.stream(r.Context(), w, k)
		}
		err := s.await(r.Context(), k.at, wait)
		if s.waiters.of(r.Context()).Leave(); err != nil {
			return err
		}
	}
	return writePage(w, r, k, most)
}

func (s *server) latest(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "limit")
	most := q.limit(usualPage, floodlight.MaxPage)
	if q.err != nil {
		return q.err
	}
	if err := s.latests.Enter(r.Context()); err != nil {
		return err
	}
	page, err := s.node.Latest(most)
	if s.latests.Leave(); err != nil {
		return err
	}
	return writePage(w, r, s.walkAmong(r.Context(), page), most)
}

func tooManyViewers() *schema.Problem {
	p := problem(http.StatusServiceUnavailable, "too_many_viewers", "too many requests are already waiting for news")
	p.RetryAfterSeconds = 5
	return p
}

// await returns nil once history goes on past the cursor, or the time is up.
func (s *server) await(ctx context.Context, after floodlight.Cursor, wait time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if err := s.node.Wait(ctx, after); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}
