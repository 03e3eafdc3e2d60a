package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
)

// place is how far a command has read a node's history.
type place struct {
	bookmark floodlight.Cursor
	before   floodlight.ID // of the message before it, which is the only check of a plain cursor
}

func (p *place) at() floodlight.Cursor { return p.bookmark.Place() }

func (p *place) pass(entry floodlight.Entry) { p.bookmark, p.before = entry.Next, entry.ID }

// note learns what is before a place that no message has led to.
func (p *place) note(ctx context.Context, c *client.Client) error {
	page, err := c.Newest(ctx, p.bookmark, 1)
	if p.before = (floodlight.ID{}); len(page.Entries) > 0 {
		p.before = page.Entries[0].ID
	}
	return err
}

// check goes back to the start if the node has an old or empty folder, which has other messages at the same places.
func (p *place) check(ctx context.Context, cmd *cobra.Command, c *client.Client) (lost bool, err error) {
	same, err := p.sameHistory(ctx, c)
	if lost = !same && (err == nil || errors.Is(err, floodlight.ErrOtherHistory)); !lost {
		return false, err
	}
	cmd.PrintErrln("The node came back with another history. Showing it from the start.")
	*p = place{}
	return true, nil
}

// sameHistory leaves a bookmark to the node. For a plain cursor, the last message must still be before it, or have been given up.
func (p *place) sameHistory(ctx context.Context, c *client.Client) (bool, error) {
	page, err := c.Newest(ctx, p.bookmark, 1)
	if err != nil {
		return false, err
	}
	if p.bookmark != p.at() {
		return true, nil
	}
	from := floodlight.Start
	if len(page.Entries) == 0 && p.before == (floodlight.ID{}) || len(page.Entries) > 0 && page.Entries[0].ID == p.before {
		return true, nil
	} else if len(page.Entries) > 0 {
		from = page.Entries[0].Next
	}
	count, _, err := givenUpAt(ctx, c, from)
	return count > 0, err
}
