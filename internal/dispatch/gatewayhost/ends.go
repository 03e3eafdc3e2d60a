package gatewayhost

import (
	"context"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/gateway"
)

// endNews is how long the word that ends a call keeps its rank, since it calls crews back.
const endNews = 10 * time.Minute

// ends has the calls that somebody has said are over. The messages of those that really are go last.
type ends struct {
	mu  sync.Mutex
	due map[floodlight.ID]time.Time // when to look at each again, or zero
}

func newEnds() *ends { return &ends{due: map[floodlight.ID]time.Time{}} }

func isEnd(act call.Act) bool { return act == call.Cancel || act == call.Resolved || act == call.Close }

func (e *ends) note(r reading) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if id, about := call.About(r.Message, r.body); about {
		if _, known := e.due[id]; known || isEnd(r.body.Act) {
			e.due[id] = time.Now()
		}
	}
}

func (e *ends) take() (ids []floodlight.ID) {
	const most = 64 // so that the index is not held for long
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	for id, at := range e.due {
		if !at.IsZero() && !at.After(now) && len(ids) < most {
			ids, e.due[id] = append(ids, id), time.Time{}
		}
	}
	return ids
}

func (e *ends) again(id floodlight.ID, after time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.due[id].IsZero() {
		e.due[id] = time.Now().Add(after)
	}
}

func (e *ends) lookAgain() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for id := range e.due {
		e.due[id] = time.Now()
	}
}

func (e *ends) forget(id floodlight.ID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.due, id)
}

func (s *session) watchEnds(ctx context.Context) {
	for {
		ids := s.ends.take()
		if len(ids) == 0 && !pause(ctx, lookEvery) {
			return
		}
		for _, id := range ids {
			var c index.Call
			if s.Index.ReadAll(ctx, func(v *index.View) { c, _ = v.Call(id, 0) }) != nil {
				s.ends.again(id, lastRetry)
			} else if !put(ctx, s.work, func() { s.rerank(id, &c) }) {
				return
			}
		}
	}
}

func (s *session) rerank(id floodlight.ID, c *index.Call) {
	if delete(s.ended, id); c.State != call.StateOpen && c.Posts != nil {
		s.ended[id] = true
	}
	held := false
	for _, p := range c.Posts {
		r := s.readEntry(p.Message)
		held = held || s.gateway.Holds(r.key)
		urgency := urgencyOf(r.class)
		if s.ended[id] {
			if isEnd(p.Act) && s.Index.Now().Sub(p.Arrived).Abs() < endNews {
				s.ends.again(id, endNews)
			} else {
				urgency = gateway.Spare
			}
		}
		s.gateway.Rerank(r.key, urgency)
	}
	if s.ended[id] && !held {
		delete(s.ended, id)
		s.ends.forget(id)
	}
}
