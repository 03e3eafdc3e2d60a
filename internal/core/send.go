package core

import (
	"io"
	"time"

	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/schedule"
)

// Send signs and writes a message. If it returns nil, Host.Saved answers the ticket after a sync.
// Otherwise nothing was saved.
func (n *Node) Send(now time.Duration, req SendRequest) error {
	n.at(now)
	draft := message.Draft{Kind: req.Kind, Body: req.Body, UnixSeconds: req.UnixSeconds, Keyed: req.IdempotencyKey != ""}
	if draft.Keyed {
		draft.Nonce = message.KeyedNonce(n.cfg.Signer, req.IdempotencyKey)
	} else if _, err := io.ReadFull(n.cfg.Entropy, draft.Nonce[:]); err != nil {
		return err
	}
	m, err := message.Sign(n.cfg.Signer, draft)
	if err != nil {
		return err
	}
	send := pendingSend{m, req.Ticket, draft.Keyed, now}
	if n.repeated(send) {
		return nil
	}
	if req.Kind == message.Status && n.mustQueue(send) {
		return n.queue(send)
	}
	return n.save(send)
}

// pendingSend is a signed message that is not saved yet.
type pendingSend struct {
	*message.Message
	ticket uint64
	keyed  bool
	at     time.Duration
}

// repeated answers a retry with the first send's message, and reports whether it was one.
func (n *Node) repeated(send pendingSend) bool {
	if !send.keyed {
		return false
	}
	first := n.cfg.Store.Find(send.ID)
	if first != nil {
		n.keeper.Await(send.ticket, first)
	}
	return first != nil
}

func (n *Node) save(send pendingSend) error {
	if full := n.meshFull(send.luck()); full != nil && send.Kind() == message.Status {
		n.counters.Refused++
		return full
	}
	if err := n.keeper.Append(send.Message); err != nil {
		return err
	}
	n.keeper.Await(send.ticket, send.Message)
	n.noteOwn(send.Key)
	n.commit(send.Message, true)
	return nil
}

func (s pendingSend) luck() float64 { return float64(uint16(s.Key.Tag)) / (1 << 16) }

// Synced reports the end of the sync that Host.StartSync began.
func (n *Node) Synced(now time.Duration, err error) {
	n.at(now)
	n.endTrial(err)
	n.keeper.Synced(err, func(m *message.Message) {
		// A send goes out only once it is saved, so that one which failed does not turn up elsewhere.
		if asked := n.unsaved[m.Key]; n.firstSave(m.Key) {
			born := now
			if m.Kind() == message.Status && n.alone() {
				born -= schedule.FreshFor // phones that return together must not release a burst of fresh status
			}
			n.forward(m, born, link.None)
			for s := range (asked & n.views.Up() &^ n.pushing).All() {
				n.scheduler.Serve(now, s, m.Key, now)
			}
		}
	})
	if err != nil {
		clear(n.unsaved)
		n.tickSoon()
	}
}
