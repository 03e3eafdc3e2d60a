package api

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/notice"
	"floodlight.example/floodlight/internal/web/api/schema"
	"floodlight.example/floodlight/internal/web/gate"
)

func (s *server) notices(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "topics", "only")
	if q.values.Has("only") && (q.values.Get("only") != "implied" || q.values.Has("topics")) {
		q.fail("only takes the value implied, and goes without topics")
	}
	if q.err != nil {
		return q.err
	}
	found, err := s.findNotices(r.Context(), q.values)
	if err != nil {
		return err
	}
	var doc schema.Notices
	for _, n := range found {
		doc.Notices = append(doc.Notices, schema.FromNotice(n))
	}
	return answer(w, http.StatusOK, doc)
}

// board has all of history.
func (s *server) board(ctx context.Context) (board *notice.Board, err error) {
	err = s.inRoom(ctx, s.allNotices, func() error {
		board, err = s.calls.Notices(ctx)
		return err
	})
	return board, err
}

func (s *server) findNotices(ctx context.Context, query url.Values) ([]notice.Notice, error) {
	board, err := s.board(ctx)
	if err != nil {
		return nil, err
	}
	if query.Has("topics") {
		return board.On(s.node.Status(), s.calls.Now(), among(query.Get("topics")))
	} else if query.Has("only") {
		return board.Implied(s.node.Status(), s.calls.Now())
	}
	list, err := board.List(s.node.Status(), s.calls.Now())
	return list.First(notice.Most), err
}

// order sends, updates or withdraws a notice.
func order(say func(context.Context, act.Order) (notice.Notice, error)) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		var doc act.Order
		if err := readJSON(w, r, &doc, `{"topic": "mill-lane", "text": "Leave Mill Lane now", "for_s": 21600}`); err != nil {
			return err
		}
		defer gate.HoldStop(r.Context())()
		n, err := say(r.Context(), doc)
		return answerIf(w, new(schema.FromNotice(n)), err)
	}
}

// answerQuestion ends or keeps a notice, if the question about it is still the one that the desk saw.
func (s *server) answerQuestion(w http.ResponseWriter, r *http.Request) error {
	const example = `{"topic": "...", "question": "ITS ID", "answer": "keep"}`
	var doc schema.Answer
	if err := readJSON(w, r, &doc, example); err != nil {
		return err
	} else if doc.Answer != schema.EndNotice && doc.Answer != schema.KeepNotice {
		return malformed(`"answer" is "end" or "keep", as in %s`, example)
	}
	board, err := s.board(r.Context())
	if err != nil {
		return err
	}
	status := s.node.Status()
	found, err := board.On(status, s.calls.Now(), func(topic string) bool { return topic == doc.Topic })
	if err != nil {
		return err
	}
	i := slices.IndexFunc(found, func(n notice.Notice) bool {
		return n.Verified == board.Office(status.Identity) && n.Question != nil && n.Question.ID == doc.Question
	})
	if i < 0 {
		return problem(http.StatusConflict, "not_seen", "this node's office has no such question now; look again")
	}
	bodies := found[i].Keep()
	if doc.Answer == schema.EndNotice {
		bodies = found[i].End(s.calls.Now())
	}
	for _, body := range bodies {
		if _, err := s.sender.Send(r.Context(), floodlight.KindSOS, body, "", act.Sealed{}); err != nil {
			return err
		}
	}
	return answer(w, http.StatusOK, doc)
}

// among matches the topics of a list, and those that add a dot and more to one. A topic may itself have commas.
func among(list string) func(topic string) bool {
	listed := map[string]bool{list: true}
	for topic := range strings.SplitSeq(list, ",") {
		listed[topic] = true
	}
	return func(topic string) bool {
		stem, _, _ := strings.Cut(topic, ".")
		return listed[topic] || listed[stem]
	}
}

func (s *server) sendParts(w http.ResponseWriter, r *http.Request) error {
	var doc schema.Parts
	if err := readJSON(w, r, &doc, `{"bodies": ["BASE64", "BASE64"]}`); err != nil {
		return err
	}
	defer gate.HoldStop(r.Context())()
	s.updateTrust()
	return answerIf(w, &struct{}{}, s.writer.SendParts(r.Context(), doc.Bodies))
}
