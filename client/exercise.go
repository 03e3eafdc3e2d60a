package client

import (
	"context"
	"net/http"
	"net/url"
	"strings"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// Preview is what ending an exercise would close.
type Preview = schema.Preview

// Exercise picks the open calls that have all the words of Search, but for those in Except.
type Exercise struct {
	Search string
	Except []floodlight.ID
	// Unmarked also picks the calls that are not marked as practice.
	Unmarked bool
}

// Declared is an exercise that a trusted key has declared. A call is practice if its Intent has the ID.
type Declared = act.Exercise

// StartExercise declares an exercise, which the node must trust its own key to do. The text and the
// end may be left out.
func (c *Client) StartExercise(ctx context.Context, text string, until time.Time) (Declared, error) {
	var doc Declared
	err := c.post(ctx, "/v1/exercise/start", "", schema.Start{Text: text, UntilS: max(until.Unix(), 0)}, &doc)
	return doc, err
}

// PreviewExercise lists all that EndExercise would close now, and sends nothing.
func (c *Client) PreviewExercise(ctx context.Context, which Exercise) (Preview, error) {
	var except []string
	for _, id := range which.Except {
		except = append(except, id.String())
	}
	var doc Preview
	query := url.Values{"search": {which.Search}, "except": {strings.Join(except, ",")}, "all": {"true"}}
	if which.Unmarked {
		query.Set("unmarked", "true")
	}
	err := c.call(ctx, http.MethodGet, "/v1/exercise?"+query.Encode(), nil, nil, &doc)
	return doc, err
}

// EndExercise closes the calls of the Preview whose Seen is given, but for those whose callers have spoken since,
// and returns how many. The node must trust its own key. After a failure, the same request does the rest.
func (c *Client) EndExercise(ctx context.Context, which Exercise, seen, note string) (int, error) {
	doc := schema.Ending{Seen: seen, Search: which.Search, Note: note}
	for _, id := range which.Except {
		doc.Except = append(doc.Except, schema.ID(id))
	}
	return c.order(ctx, "/v1/exercise/end", doc)
}

// UndoExercise opens again the calls of the latest EndExercise by any key of the node's office, and returns how many.
func (c *Client) UndoExercise(ctx context.Context, note string) (int, error) {
	return c.order(ctx, "/v1/exercise/undo", schema.Undoing{Note: note})
}

func (c *Client) order(ctx context.Context, path string, doc any) (int, error) {
	var ended schema.Ended
	err := c.post(ctx, path, "", doc, &ended)
	return ended.Calls, err
}
