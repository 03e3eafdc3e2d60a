package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// History returns up to most messages from a cursor on, oldest first, as [floodlight.Node.History] does.
func (c *Client) History(ctx context.Context, from floodlight.Cursor, most int) (floodlight.Page, error) {
	return c.page(ctx, from, most, "")
}

// Newest is like History, but returns the messages before a cursor, newest first.
// Begin with [floodlight.End].
func (c *Client) Newest(ctx context.Context, before floodlight.Cursor, most int) (floodlight.Page, error) {
	return c.page(ctx, before, most, "&order=newest")
}

// Wait returns nil once history goes on past the cursor, or after wait (a minute at most).
func (c *Client) Wait(ctx context.Context, after floodlight.Cursor, wait time.Duration) error {
	_, err := c.page(ctx, after, 1, "&wait="+seconds(wait))
	return err
}

// Latest returns the most recent messages, newest first, as [floodlight.Node.Latest] does.
func (c *Client) Latest(ctx context.Context, most int) (floodlight.Page, error) {
	path := fmt.Sprintf("/v1/latest?limit=%d", limit(most, floodlight.MaxPage))
	return callPacked(ctx, c, http.MethodGet, path, schema.UnpackPage)
}

// Follow yields history from a cursor on, and then each new message. From [floodlight.End] it yields
// only new ones. It stops with an error when ctx ends or the node goes away; to go on, follow from the
// last entry's Next.
func (c *Client) Follow(ctx context.Context, from floodlight.Cursor) iter.Seq2[floodlight.Entry, error] {
	return entriesOf(c.FollowPages(ctx, from), floodlight.End)
}

// FollowPages is Follow a page at a time. A page may be empty, and so can tell of messages that
// the node has given up before another comes.
func (c *Client) FollowPages(ctx context.Context, from floodlight.Cursor) iter.Seq2[floodlight.Page, error] {
	return c.pages(ctx, from, floodlight.End, "&wait="+seconds(schema.FollowWait))
}

// Between yields the messages from one cursor up to another, or to the present end of history.
// Given a batch's Skipped, it finds what a crash kept from the application. That stretch may also hold
// messages that the application already has, if it has resumed or has read the stretch before.
func (c *Client) Between(ctx context.Context, from, to floodlight.Cursor) iter.Seq2[floodlight.Entry, error] {
	return entriesOf(c.pages(ctx, from, to, ""), to)
}

func entriesOf(pages iter.Seq2[floodlight.Page, error], to floodlight.Cursor) iter.Seq2[floodlight.Entry, error] {
	return func(yield func(floodlight.Entry, error) bool) {
		untold := 0
		for page, err := range pages {
			if err != nil {
				yield(floodlight.Entry{}, err)
				return
			}
			for _, entry := range page.Entries {
				entry.GivenUp, untold = entry.GivenUp+untold, 0
				if entry.At.Place() >= to.Place() || !yield(entry, nil) {
					return
				}
			}
			untold += page.GivenUp
		}
	}
}

func (c *Client) pages(ctx context.Context, from, to floodlight.Cursor, waitQuery string) iter.Seq2[floodlight.Page, error] {
	return func(yield func(floodlight.Page, error) bool) {
		ctx, cancel := context.WithCancel(OneRun(ctx))
		defer cancel()
		for next := c.fetchAhead(ctx, from, to, waitQuery); next != nil; {
			page, err := next()
			if err = cmp.Or(ctx.Err(), err); err != nil {
				yield(floodlight.Page{}, err)
				return
			}
			if next = nil; waitQuery != "" || len(page.Entries) == floodlight.MaxPage {
				next = c.fetchAhead(ctx, page.Next, to, waitQuery)
			}
			if !yield(page, nil) {
				return
			}
		}
	}
}

// fetchAhead asks for a page while the caller works on the last one, which takes about as long.
// It returns the function that waits for it, or nil if there is nothing to ask for.
func (c *Client) fetchAhead(ctx context.Context, at, to floodlight.Cursor, waitQuery string) func() (floodlight.Page, error) {
	if waitQuery == "" && (at == to || at == at.Place() && at >= to.Place()) { // only the node can tell whose a bookmark is
		return nil
	}
	if at == floodlight.End { // which must not move if the request is repeated
		waitQuery = ""
	}
	var page floodlight.Page
	fetched := make(chan error, 1)
	go func() {
		err := errSilent
		for errors.Is(err, errSilent) {
			page, err = c.page(ctx, at, floodlight.MaxPage, waitQuery)
		}
		fetched <- err
	}()
	return func() (floodlight.Page, error) {
		err := <-fetched
		return page, err
	}
}

func (c *Client) page(ctx context.Context, at floodlight.Cursor, most int, query string) (floodlight.Page, error) {
	path := fmt.Sprintf("/v1/messages?cursor=%d&limit=%d%s", at, limit(most, floodlight.MaxPage), query)
	return callPacked(ctx, c, http.MethodGet, path, schema.UnpackPage)
}
