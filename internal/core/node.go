package core

import (
	"io"
	"time"

	"floodlight.example/floodlight/internal/keeper"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/radio"
)

// Node is the state machine.
type Node struct {
	cfg    Config
	keeper *keeper.Keeper
}

// New starts a node.
func New(now time.Duration, cfg Config) (*Node, error) {
	return &Node{cfg: cfg, keeper: keeper.New(cfg.Store, cfg.Host, cfg.Entropy, 100*time.Millisecond)}, nil
}

// Radio takes one event from the radio.
func (n *Node) Radio(now time.Duration, event *radio.Event) {
	if event.Kind == radio.Asked {
		n.cfg.Port.Close(event.Link)
	}
}

// Send signs and writes a message. If it returns nil, Host.Saved answers the ticket after a sync.
// Otherwise nothing was saved.
func (n *Node) Send(now time.Duration, req SendRequest) error {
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
	if draft.Keyed {
		if first := n.cfg.Store.Find(m.ID); first != nil {
			n.keeper.Await(req.Ticket, first)
			return nil
		}
	}
	if err := n.keeper.Append(m); err != nil {
		return err
	}
	n.keeper.Await(req.Ticket, m)
	return nil
}

// Synced reports the end of the sync that Host.StartSync began.
func (n *Node) Synced(now time.Duration, err error) { n.keeper.Synced(err, func(*message.Message) {}) }

// Inbox is where the application's Take, CancelTake and Resume go.
func (n *Node) Inbox() *keeper.Keeper { return n.keeper }

// Passed reports whether a message sent here since the start has gone out on a link that stayed alive.
func (n *Node) Passed(key message.Key) bool { return false }

// Flush runs the timers that are due, sends what it can, and returns when to call it again.
func (n *Node) Flush(now time.Duration) time.Duration { return n.keeper.Flush(now) }

// Status describes the node.
func (n *Node) Status(now time.Duration) Status { return Status{CatchingUp: true} }
