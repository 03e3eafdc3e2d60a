package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

type (
	// Call is a call for help as it stands, with its caller's news and what others have said about it.
	Call = schema.Call
	// Post is one message about a call.
	Post = schema.Post
	// Calls is a stretch of the calls, in the order in which they last changed.
	Calls = schema.Calls
	// Filter picks calls, by States, Untaken, Search, and WithinM metres of From. The zero Filter picks all.
	// One with Exercise is refused.
	Filter = index.Filter
	// State is "open", "cancelled" or "resolved" by the caller, or "closed" by a trusted key.
	State = call.State
	// Position is a place in WGS 84 degrees.
	Position = call.Position
	// Trust gives the name of each key that a node trusts.
	Trust = call.Trust
)

// Calls returns the calls that changed from a cursor on, and waits up to wait (a minute at most) if there
// are none. Begin with "start" or "end", and go on from Next. Left names each call that changed and that the
// filter does not pick. One that it could have picked before comes as well, to show that it is taken or closed.
// A call comes again, too, when a claim on it lapses. If the answer is Restarted, forget the earlier calls.
func (c *Client) Calls(ctx context.Context, cursor string, filter Filter, wait time.Duration) (Calls, error) {
	path, err := feedPath(cursor, filter, wait)
	if err != nil {
		return Calls{}, err
	}
	return get[Calls](ctx, c, path)
}

// WholeCalls is like Calls, but each call has all of its replies, and its Trail.
func (c *Client) WholeCalls(ctx context.Context, cursor string, filter Filter, wait time.Duration) (Calls, error) {
	return c.decodeWhole(c.fetchWhole(ctx, cursor, filter, wait))
}

// ReadWholeCalls returns WholeCalls for one filter and one goroutine. It asks for the page that follows while it decodes
// one, so that a long reading does not keep the node waiting.
func (c *Client) ReadWholeCalls(filter Filter) func(ctx context.Context, cursor string, wait time.Duration) (Calls, error) {
	var ahead chan wholePage
	var aheadFrom string
	return func(ctx context.Context, cursor string, wait time.Duration) (Calls, error) {
		var doc wholePage
		fetched := ahead != nil && cursor == aheadFrom
		if fetched {
			doc = <-ahead
		}
		if !fetched || errors.Is(doc.err, context.Canceled) || errors.Is(doc.err, context.DeadlineExceeded) { // that was the last call's context
			doc = c.fetchWhole(ctx, cursor, filter, wait)
		}
		if ahead = nil; doc.err == nil && doc.More {
			next := make(chan wholePage, 1)
			go func() { next <- c.fetchWhole(ctx, doc.Next, filter, 0) }()
			ahead, aheadFrom = next, doc.Next
		}
		return c.decodeWhole(doc)
	}
}

// wholePage is one whose calls have yet to be decoded.
type wholePage struct {
	Calls
	Whole []jsontext.Value `json:"calls"`
	err   error
}

func (c *Client) fetchWhole(ctx context.Context, cursor string, filter Filter, wait time.Duration) (doc wholePage) {
	path, err := feedPath(cursor, filter, wait)
	if err == nil {
		err = c.call(ctx, http.MethodGet, path+"&whole=true", nil, nil, &doc)
	}
	doc.err = err
	return doc
}

func (c *Client) decodeWhole(doc wholePage) (Calls, error) {
	page := doc.Calls
	page.Calls = make([]Call, len(doc.Whole))
	const decoders = 4
	var decoding errgroup.Group
	for first := range decoders {
		decoding.Go(func() error {
			for i := first; i < len(doc.Whole); i += decoders {
				var whole schema.WholeCall
				if err := json.Unmarshal(doc.Whole[i], &whole); err != nil {
					return fmt.Errorf("%w from %s: %w", ErrBroken, c.addr, err)
				}
				page.Calls[i] = whole.Decode()
			}
			return nil
		})
	}
	return page, cmp.Or(doc.err, decoding.Wait())
}

func feedPath(cursor string, filter Filter, wait time.Duration) (string, error) {
	query, err := schema.FormatFilter(filter)
	return fmt.Sprintf("/v1/calls?cursor=%s&limit=%d&wait=%s&%s", url.QueryEscape(cursor), floodlight.MaxPage, seconds(wait), query.Encode()), err
}

// Call returns one call, by its code, its id, or at least the first 8 hex digits of that. An act with its Version
// goes to that call alone: Group also has the calls that are joined to it.
func (c *Client) Call(ctx context.Context, id string) (Call, error) {
	g, err := c.Group(ctx, id)
	g.Version, _, _ = strings.Cut(g.Version, call.AfterVersion)
	return g.Call, err
}

// Trust returns the keys that the node trusts.
func (c *Client) Trust(ctx context.Context) (Trust, error) {
	var doc schema.Trust
	if err := c.call(ctx, http.MethodGet, "/v1/trust", nil, nil, &doc); err != nil {
		return nil, err
	}
	return doc.Decode()
}
