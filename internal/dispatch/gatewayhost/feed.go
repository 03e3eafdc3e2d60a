package gatewayhost

import (
	"context"
	"slices"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/carry"
	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/mesh/message"
)

// reading is one of the node's messages, with its meaning.
type reading struct {
	floodlight.Message
	key   message.Key
	class carry.Class
	body  call.Body
}

func (h *Host) readEntry(m floodlight.Message) reading {
	class, body := carry.Of(m, h.Trust())
	return reading{m, h.signed.Key(m), class, body}
}

func (h *Host) read(m *message.Message) reading { return h.readEntry(h.signed.Export(m)) }

// found reports whether offerHistory comes upon a message by itself.
func (r *reading) found() bool { return r.Kind == floodlight.KindSOS && r.class < carry.Receipt }

// offerHistory gives the gateway all that it had before, and every SOS.
func (s *session) offerHistory(ctx context.Context) error {
	keys, err := s.signed.SOS()
	carried := s.memory.carried()
	for i, key := range slices.Concat(carried, keys) {
		if ctx.Err() != nil {
			break
		}
		if m := s.signed.Get(key); m != nil {
			if r := s.read(m); i < len(carried) {
				s.gateway.Offer(s.now(), m, gateway.History)
			} else if r.found() {
				s.arrived(r, gateway.History)
			}
		}
	}
	return err
}

// follow passes on each message that comes to the node and may cross.
func (s *session) follow(ctx context.Context, from floodlight.Cursor) {
	for e, err := range s.Node.Follow(ctx, from) {
		if err != nil {
			s.fail(err)
			return
		}
		var age time.Duration
		if e.Late {
			age = min(max(e.Arrived.Sub(e.Sent), 0), gateway.History)
		}
		if r := s.readEntry(e.Message); r.class < carry.CheckIn && !put(ctx, s.work, func() { s.arrived(r, age) }) {
			return
		}
	}
}

func (s *session) arrived(r reading, age time.Duration) {
	s.ends.note(r)
	switch {
	case s.gateway.Holds(r.key):
		s.twins.note(r, s.Node)
	case r.class >= carry.Receipt:
		s.spare.add(r)
	case !s.holdBack(r, age):
		s.offer(r, age)
	}
	s.handhelds.stir(r)
}

func (s *session) offer(r reading, age time.Duration) {
	if m := s.signed.Get(r.key); m != nil {
		s.gateway.Offer(s.now(), m, age)
		s.noteCarried(r)
		s.handhelds.crossing(r)
	}
}

func (s *session) noteCarried(r reading) {
	if !r.found() && r.class != carry.Sign && s.gateway.Holds(r.key) {
		s.memory.carry(r.key)
	}
}
