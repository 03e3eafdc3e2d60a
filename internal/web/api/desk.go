package api

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/desk"
	"floodlight.example/floodlight/internal/dispatch/handover"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const (
	mostAside           = 50
	mostRows            = 200
	usualPins, mostPins = 500, 5000
	mostReportCalls     = 10_000
	reportPolicy        = "default-src 'none'; style-src 'unsafe-inline'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

// readSoFar is readCalls for a screen, which would sooner have the latest calls now than all of them later.
func (s *server) readSoFar(ctx context.Context, read func(*index.View)) error {
	return s.inRoom(ctx, s.screens, func() error { return s.calls.ReadLatest(inRole(ctx, read)) })
}

// withNotices gives a reader of the calls all the notices too.
func (s *server) withNotices(ctx context.Context, read func(context.Context, func(*index.View)) error, f func(*index.View, *notice.List)) error {
	board, err := s.board(ctx)
	if err != nil {
		return err
	}
	list, err := board.List(s.node.Status(), s.calls.Now())
	if err != nil {
		return err
	}
	return read(ctx, func(v *index.View) { f(v, list) })
}

func (s *server) desk(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "show", "search", "near", "within_m", "skip", "limit", "flood", "aside")
	query := index.TriageQuery{Most: q.limit(desk.Rows, mostRows)}
	if show := q.values.Get("show"); show != "" && show != string(call.StateOpen) {
		if query.Stage = index.Stage(show); !slices.Contains(index.Stages[:], query.Stage) {
			q.fail("show must be open or one of %v, not %.40q", index.Stages, show)
		}
	}
	skip, err := strconv.ParseUint(q.values.Get("skip"), 10, 30)
	if query.Skip = int(skip); err != nil && q.values.Get("skip") != "" {
		q.fail("skip must be a whole number from 0 to 2^30")
	}
	if query.Filter, err = schema.ParseFilter(q.values); err != nil {
		q.fail("%v", err)
	}
	if parseFloods(q, &query); q.err != nil {
		return q.err
	}
	s.updateTrust()
	notices, err := s.calls.NoticesUnlessHung(r.Context()) // in no room, which a hung reader might fill
	if err != nil {
		return err
	}
	var doc schema.Desk
	return answerIf(w, &doc, s.readSoFar(r.Context(), func(v *index.View) {
		doc = desk.Screen(v, notices, s.herald.Setting(), query)
		doc.Gateway = s.gatewayStatus()
	}))
}

func parseFloods(q *query, into *index.TriageQuery) {
	flood := q.values.Get("flood")
	if into.Closed = flood == "closed"; flood != "" && !into.Closed {
		if err := into.Flood.UnmarshalText([]byte(flood)); err != nil {
			q.fail("flood is closed, or an id: %v", err)
		}
	}
	for text := range strings.FieldsFuncSeq(q.values.Get("aside"), func(r rune) bool { return r == ',' }) {
		var aside index.Aside
		if err := aside.UnmarshalText([]byte(text)); err != nil {
			q.fail("%v", err)
		}
		if into.Aside = append(into.Aside, aside); len(into.Aside) > mostAside {
			q.fail("aside names at most %d floods", mostAside)
		}
	}
}

func (s *server) pins(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "box", "limit")
	most, box := q.limit(usualPins, mostPins), index.Box{South: -90, West: -180, North: 90, East: 180}
	if text := q.values.Get("box"); text != "" {
		if _, err := fmt.Sscanf(text+"\n", "%f,%f,%f,%f\n", &box.South, &box.West, &box.North, &box.East); err != nil || !(box.South <= box.North) {
			q.fail("box is south,west,north,east in degrees, not %.80q", text)
		}
	}
	if q.err != nil {
		return q.err
	}
	var doc schema.Pins
	return answerIf(w, &doc, s.readSoFar(r.Context(), func(v *index.View) { doc = desk.Pins(v, box, most) }))
}

func (s *server) report(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "format", "limit")
	most, format := q.limit(schema.ReportCalls, mostReportCalls), q.values.Get("format")
	if !slices.Contains([]string{"", "html", "text", "json"}, format) {
		q.fail("format must be html, text or json, not %.40q", format)
	}
	if q.err != nil {
		return q.err
	}
	var doc schema.Report
	err := s.withNotices(r.Context(), s.readCalls, func(v *index.View, notices *notice.List) {
		doc = desk.Report(v, notices, s.herald.Setting(), most)
	})
	if err != nil || format == "json" {
		return answerIf(w, &doc, err)
	}
	render, mediaType := handover.HTML, "text/html; charset=utf-8"
	if format == "text" {
		render, mediaType = handover.Text, "text/plain; charset=utf-8"
	}
	var out bytes.Buffer
	if err = render(&out, doc, time.Local); err == nil {
		w.Header().Set("Content-Security-Policy", reportPolicy)
		write(w, http.StatusOK, mediaType, out.Bytes())
	}
	return err
}

func (s *server) position(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "text")
	at, withinM, ok := call.ParseCoarsePosition(q.values.Get("text"), s.herald.Setting().At)
	if !ok {
		q.fail("text must be %s, not %.40q", call.PositionForm, q.values.Get("text"))
	}
	return answerIf(w, &schema.Place{At: at, Grid: at.Grid(), WithinM: withinM}, q.err)
}
