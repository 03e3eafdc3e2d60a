package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api/schema"
)

var _ floodlight.Inbox = (*Client)(nil)

// Take waits for messages that have never been handed over, as [floodlight.Node.Take] does.
//
// A batch that is on its way when ctx ends or the connection breaks is not handed over again.
// The next batch names it in Skipped, and [Client.Between] reads it from history.
func (c *Client) Take(ctx context.Context, shown floodlight.Receipt, most int) (floodlight.Batch, error) {
	for {
		batch, err := c.ask(ctx, schema.Ask{Shown: shown, Most: limit(most, floodlight.MaxBatch)})
		switch left := c.leftAt.Load(); {
		case errors.Is(err, floodlight.ErrInboxBusy) && left != nil && time.Since(*left) < schema.FollowWait+patience:
			time.Sleep(crowdedPause) // the node may not know yet that the earlier request has been left
		case errors.Is(err, floodlight.ErrUnreadable), errors.Is(err, errSilent), err == nil && batch.Receipt == shown:
		default:
			return batch, err
		}
	}
}

// Poll is like Take, but waits no longer than wait (a minute at most) for a new message.
// If none comes, the batch has no messages.
func (c *Client) Poll(ctx context.Context, shown floodlight.Receipt, most int, wait time.Duration) (floodlight.Batch, error) {
	return callPacked(ctx, c, http.MethodPost, inboxPath(shown, most, wait), schema.Unpack)
}

func inboxPath(shown floodlight.Receipt, most int, wait time.Duration) string {
	return fmt.Sprintf("/v1/inbox?receipt=%s&limit=%d&wait=%s", shown, limit(most, floodlight.MaxBatch), seconds(wait))
}

const resumePath = "/v1/inbox/resume"

// Resume follows [floodlight.ErrUnknownReceipt], as [floodlight.Node.Resume] does.
func (c *Client) Resume(ctx context.Context, refused floodlight.Receipt, have []floodlight.ID) (floodlight.Receipt, error) {
	doc := schema.Resume{Receipt: refused, Have: make([]schema.ID, len(have))}
	for i, id := range have {
		doc.Have[i] = schema.ID(id)
	}
	body, err := json.Marshal(doc)
	if err != nil {
		return floodlight.Receipt{}, err
	}
	var resumed schema.Resumed
	err = c.call(ctx, http.MethodPost, resumePath, http.Header{"Content-Type": {"application/json"}}, body, &resumed)
	return resumed.Receipt, err
}

// limit follows the library, where zero or too much means as much as possible.
func limit(most, highest int) int {
	if most <= 0 {
		return highest
	}
	return min(most, highest)
}

func seconds(wait time.Duration) string {
	return fmt.Sprintf("%.3f", min(max(wait, 0), schema.MaxWait).Seconds())
}
