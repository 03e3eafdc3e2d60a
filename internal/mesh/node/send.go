package node

import (
	"io"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
)

// Send signs a message and writes it, or makes a status wait for room in the mesh. If it returns nil,
// Host.Saved answers the ticket. Otherwise nothing was saved.
func (n *Node) Send(now time.Duration, req SendRequest) error {
	n.at(now)
	if req.Signer == nil {
		req.Signer = n.signer
	}
	draft := message.Draft{Kind: req.Kind, Body: req.Body, UnixSeconds: req.UnixSeconds, Keyed: req.IdempotencyKey != ""}
	if draft.Keyed {
		draft.Nonce = message.KeyedNonce(req.Signer, req.IdempotencyKey)
	} else if _, err := io.ReadFull(n.entropy, draft.Nonce[:]); err != nil {
		return err
	}
	m, err := message.Sign(req.Signer, draft)
	if err != nil {
		return err
	}
	send := part.Send{Message: m, Ticket: req.Ticket, At: now}
	if repeated, err := n.custody.Repeated(send); repeated || err != nil {
		return err
	}
	if req.Signed != nil {
		req.Signed(m)
	}
	if req.Kind == message.Status {
		return n.admission.Offer(send, req.MostWaiting)
	}
	return n.custody.Save(send)
}

// Adopt takes a message that came by another way than a link, such as a gateway, and was sent about age ago.
// The caller has checked its signature. It is stored, handed over and passed on as if a neighbour had brought it.
func (n *Node) Adopt(now time.Duration, m *message.Message, age time.Duration) {
	n.at(now)
	n.broadcast.Adopt(m, age)
}

// OfferSpare offers a few status messages on the thin link to a neighbour, if that has nothing else to do.
// When it reports true, the neighbour has had what it wanted of the last offer on that link.
func (n *Node) OfferSpare(now time.Duration, to link.ID, keys []message.Key) bool {
	n.at(now)
	for s := range n.base.Up().All() {
		if n.base.Views.ProvenID(s) == to {
			return n.broadcast.OfferSpare(s, keys)
		}
	}
	return false
}

// Withdraw answers a status with an error if it still waits to be saved.
func (n *Node) Withdraw(ticket uint64, err error) { n.admission.Withdraw(ticket, err) }

// WithdrawAll is Withdraw for every status that waits.
func (n *Node) WithdrawAll(err error) { n.admission.WithdrawAll(err) }

// Decide ends the wait of a status, and of those ahead of it, as if their time were up.
func (n *Node) Decide(now time.Duration, ticket uint64) {
	n.at(now)
	n.admission.Decide(ticket)
}

// Synced reports the end of the sync that Host.StartSync began.
func (n *Node) Synced(now time.Duration, err error) {
	n.at(now)
	n.flow.NoteSynced()
	n.holdings.Synced(err)
	n.custody.Synced(err)
	n.keeper.Synced(err, n.custody.Saved)
}

// Passed reports whether a neighbour has said that it keeps one of this node's own saved messages.
func (n *Node) Passed(key message.Key) bool { return n.custody.Passed(key) }

// Inbox is where the application's Take, CancelTake and Resume go.
func (n *Node) Inbox() *inbox.Keeper { return n.keeper }
