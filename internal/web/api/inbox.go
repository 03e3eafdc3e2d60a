package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const (
	// inboxPatience lets an application that has just restarted outlast its own abandoned request.
	inboxPatience = time.Second
	// maxInboxQueue is how many requests may be waiting like that.
	maxInboxQueue = 4
)

func (s *server) take(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r, "receipt", "limit", "wait")
	most, wait := q.limit(floodlight.MaxBatch, floodlight.MaxBatch), q.wait()
	shown, err := floodlight.ParseReceipt(q.values.Get("receipt"))
	if err != nil {
		q.fail("%v", err)
	}
	if r.ContentLength != 0 {
		q.fail("this call takes no body; show the receipt as ?receipt=")
	}
	if q.err != nil {
		return q.err
	}
	if wait >= schema.FollowWait && s.upgrade(w, r, schema.Ask{Shown: shown, Most: most}, wait) {
		return nil
	}
	batch, err := s.poll(r.Context(), shown, most, wait)
	if errors.Is(err, floodlight.ErrUnknownReceipt) {
		return fmt.Errorf("%w; POST the ids that you have to /v1/inbox/resume", err)
	} else if err != nil {
		return err
	}
	batch = s.withBookmarks(batch)
	if r.Header.Get("Accept") != schema.BinaryType {
		return answer(w, http.StatusOK, schema.FromBatch(batch))
	}
	packed := batchBuffers.Get().(*[]byte)
	defer batchBuffers.Put(packed)
	if *packed, err = schema.AppendBatch((*packed)[:0], batch); err == nil {
		write(w, http.StatusOK, schema.BinaryType, *packed)
	}
	return err
}

func (s *server) withBookmarks(batch floodlight.Batch) floodlight.Batch {
	batch.Skipped = floodlight.Gap{From: s.node.Bookmark(batch.Skipped.From), To: s.node.Bookmark(batch.Skipped.To)}
	return batch
}

var batchBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (s *server) poll(ctx context.Context, shown floodlight.Receipt, most int, wait time.Duration) (floodlight.Batch, error) {
	if err := s.enterInbox(); err != nil {
		return floodlight.Batch{}, err
	}
	defer s.inbox.Leave()
	if wait > 0 {
		waiting, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		if batch, err := s.node.Take(waiting, shown, most); !errors.Is(err, context.DeadlineExceeded) {
			return batch, err
		}
	}
	return s.node.Poll(ctx, shown, most)
}

// enterInbox lets a few requests wait for another to leave, and refuses any more at once.
func (s *server) enterInbox() error {
	if s.inbox.TryEnter() {
		return nil
	}
	if !s.inboxQueue.TryEnter() {
		return floodlight.ErrInboxBusy
	}
	defer s.inboxQueue.Leave()
	select {
	case s.inbox <- struct{}{}:
		return nil
	case <-time.After(inboxPatience):
		return floodlight.ErrInboxBusy
	}
}
