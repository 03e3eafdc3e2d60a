package api

import (
	"context"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const previewCalls = 20

func (s *server) startExercise(w http.ResponseWriter, r *http.Request) error {
	var doc schema.Start
	if err := readJSON(w, r, &doc, `{"text": "..."}`); err != nil {
		return err
	}
	var until time.Time
	if doc.UntilS != 0 {
		until = time.Unix(doc.UntilS, 0)
	}
	exercise, err := s.writer.StartExercise(r.Context(), doc.Text, until)
	if err != nil {
		return err
	}
	return answer(w, http.StatusOK, exercise)
}

func (s *server) previewEnding(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "search", "except", "unmarked", "all")
	ending, most := act.Ending{Search: q.values.Get("search")}, previewCalls
	if q.values.Has("unmarked") {
		ending.Unmarked = new(q.is("unmarked", "true", "false"))
	}
	if q.is("all", "true", "false") {
		most = math.MaxInt
	}
	for text := range strings.FieldsFuncSeq(q.values.Get("except"), func(r rune) bool { return r == ',' }) {
		id, err := floodlight.ParseID(text)
		if ending.Except = append(ending.Except, id); err != nil {
			q.fail("except: %v", err)
		}
	}
	if q.err != nil {
		return q.err
	}
	shown := callsByID{server: s, ctx: r.Context()}
	p, err := s.writer.PreviewEnding(r.Context(), ending, most, func(i int, c index.Call) { shown.ids = append(shown.ids[:i], c.First.Message.ID) })
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", jsonType)
	abortOn(json.MarshalWrite(w, struct {
		schema.Preview
		Latest callsByID `json:"latest"`
	}{schema.Preview{Exercise: p.Exercise, Unmarked: p.Unmarked, Open: p.Open, Seen: p.Seen, Undoable: p.Undoable}, shown}))
	return nil
}

// callsByID is a list of any length, whose calls are read a few at a time while it is written.
type callsByID struct {
	server *server
	ctx    context.Context
	ids    []floodlight.ID
}

// MarshalJSONTo implements json.MarshalerTo.
func (l callsByID) MarshalJSONTo(out *jsontext.Encoder) error {
	if err := out.WriteToken(jsontext.BeginArray); err != nil {
		return err
	}
	for ids := range slices.Chunk(l.ids, usualPage) {
		var calls []schema.Call
		err := l.server.readCalls(l.ctx, func(v *index.View) {
			calls = nil
			for _, id := range ids {
				if c, held := v.Call(id, 0); held {
					calls = append(calls, withHerNote(c))
				}
			}
		})
		for i := 0; i < len(calls) && err == nil; i++ {
			err = json.MarshalEncode(out, calls[i])
		}
		if err != nil {
			return err
		}
	}
	return out.WriteToken(jsontext.EndArray)
}

// withHerNote lists a caller's last words as an update if they are a note, since a preview has no replies.
func withHerNote(c index.Call) schema.Call {
	doc := schema.FromCall(c)
	if c.LastNote != nil {
		doc.ListNote(*c.LastNote)
	}
	return doc
}

func (s *server) endExercise(w http.ResponseWriter, r *http.Request) error {
	var doc schema.Ending
	if err := readJSON(w, r, &doc, `{"seen": "FROM THE PREVIEW", "note": "..."}`); err != nil {
		return err
	}
	ending := act.Ending{Unmarked: doc.Unmarked, Search: doc.Search}
	for _, id := range doc.Except {
		ending.Except = append(ending.Except, floodlight.ID(id))
	}
	closed, err := s.writer.EndExercise(r.Context(), ending, doc.Seen, doc.Note)
	if err != nil {
		return err
	}
	return answer(w, http.StatusOK, schema.Ended{Calls: closed})
}

func (s *server) undoEnding(w http.ResponseWriter, r *http.Request) error {
	var doc schema.Undoing
	if err := readJSON(w, r, &doc, `{"note": "..."}`); err != nil {
		return err
	}
	opened, err := s.writer.UndoEnding(r.Context(), doc.Note)
	if err != nil {
		return err
	}
	return answer(w, http.StatusOK, schema.Ended{Calls: opened})
}
