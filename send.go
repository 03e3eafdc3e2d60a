package floodlight

import (
	"context"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
)

type saved struct {
	id  ID
	err error
}

// Send saves a message, and returns its id once it is durable on this node's disk. From then on the
// mesh carries it to every node that can be reached, now or later.
//
// A retry with the same idempotency key, kind and body is the same message, across restarts too.
// An empty key makes every send a new message.
//
// In a full mesh a status waits before it is saved or refused, so allow it 30 s. An SOS never waits for the mesh.
//
// ErrEmpty, ErrTooLong, ErrKind, ErrDiskFull, ErrUnreadable, ErrClosed and *MeshFullError mean that nothing was saved.
// If ctx ends first, a status that still waits is taken back. Any other message may yet be saved: retry with the same key.
func (n *Node) Send(ctx context.Context, kind Kind, body []byte, idempotencyKey string) (ID, error) {
	return n.SendLimited(ctx, kind, body, idempotencyKey, WaitLimits{})
}

// RoomForSOS returns ErrDiskFull if the folder's limit leaves no room for so many more SOS of the largest size. Ask it
// before sending several that are of no use apart. It reserves nothing.
func (n *Node) RoomForSOS(count int) error {
	return n.call(func() error {
		if !n.store.CouldFitSOS(count, MaxBodyBytes) {
			return ErrDiskFull
		}
		return nil
	})
}

// WaitLimits bound the wait of a status, for a server at which each one holds a connection.
type WaitLimits struct {
	// Most is how many may wait at once, or zero for no limit. One more ends the wait of the oldest,
	// which is then saved unless the mesh is full.
	Most int
	// GiveUp, once closed, takes back a status that still waits, with ErrClosed. Unlike the end of the
	// context, it leaves the sender of any other message to get its answer.
	GiveUp <-chan struct{}
	// Until, unless it is zero, is when a status that still waits is saved, or refused if the mesh is full.
	Until time.Time
}

// SendLimited is Send with limits on the wait of a status.
func (n *Node) SendLimited(ctx context.Context, kind Kind, body []byte, idempotencyKey string, limits WaitLimits) (ID, error) {
	if kind != KindSOS && kind != KindStatus {
		return ID{}, ErrKind
	}
	return n.send(ctx, node.SendRequest{Kind: kind, Body: body, IdempotencyKey: idempotencyKey, MostWaiting: limits.Most}, limits, nil)
}

// PartKey is the idempotency key of the parts that SendWithParts saves.
const PartKey = "part"

// SendWithParts is Send for an SOS that further ones complete, which name it by its id. They follow it in the same
// write, so a program that dies leaves all or none. parts makes their bodies, unless this is a retry. It must be
// quick, and must not call the node.
//
// A part that is refused, as by a full disk, does not hold the SOS back. Repeats, with PartKey, says which are saved.
func (n *Node) SendWithParts(ctx context.Context, body []byte, idempotencyKey string, parts func(first Message) [][]byte) (ID, error) {
	return n.send(ctx, node.SendRequest{Kind: KindSOS, Body: body, IdempotencyKey: idempotencyKey}, WaitLimits{}, parts)
}

func (n *Node) send(ctx context.Context, request node.SendRequest, limits WaitLimits, parts func(Message) [][]byte) (id ID, err error) {
	err = n.withRoom(ctx, func() (err error) {
		id, err = n.trySend(ctx, request, limits, parts)
		return err
	})
	n.noteRefusal(err)
	return id, err
}

// beginSend gives a request its ticket, and hands it to the core.
func (n *Node) beginSend(request *node.SendRequest, word Word, answer chan<- saved) (err error) {
	n.lastTicket++
	request.Ticket, request.UnixSeconds = n.lastTicket, n.dateOf(word)
	if request.Signer, err = n.signerFor(*request, word); err != nil {
		return err
	}
	n.senders[request.Ticket] = answer
	if err = n.core.Send(n.now(), *request); err != nil {
		delete(n.senders, request.Ticket)
	}
	return err
}

func (n *Node) trySend(ctx context.Context, request node.SendRequest, limits WaitLimits, parts func(Message) [][]byte) (ID, error) {
	if err := ctx.Err(); err != nil {
		return ID{}, err
	}
	var rest [][]byte
	if parts != nil {
		request.Signed = func(m *message.Message) { rest = parts(export(m)) }
	}
	answer, word := make(chan saved, 1), n.wordOf(request.Body)
	begin := func() error {
		if err := n.beginSend(&request, word, answer); err != nil {
			return err
		}
		for _, body := range rest {
			if n.beginSend(&node.SendRequest{Kind: KindSOS, Body: body, IdempotencyKey: PartKey}, n.wordOf(body), make(chan saved, 1)) != nil {
				break
			}
		}
		return nil
	}
	if err := n.callInCrowd(request.Kind, begin); err != nil {
		return ID{}, err
	}
	var overdue <-chan time.Time
	if !limits.Until.IsZero() {
		overdue = time.After(time.Until(limits.Until))
	}
	for {
		select {
		case <-overdue:
			_ = n.call(func() error { n.core.Decide(n.now(), request.Ticket); return nil }) // Close answers it too
		case got := <-answer:
			return got.id, got.err
		case <-limits.GiveUp:
			limits.GiveUp = nil
			n.withdraw(request.Ticket, ErrClosed)
		case <-ctx.Done():
			n.withdraw(request.Ticket, ctx.Err())
			return ID{}, ctx.Err()
		}
	}
}

func (n *Node) withdraw(ticket uint64, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.core.Withdraw(ticket, err)
}

// Passed reports whether a message that was saved here has reached a neighbour, which has said that it has written it to
// its disk. Once true, it stays so across restarts.
// That is not delivery: the neighbour may be the only other phone that has it.
func (n *Node) Passed(m Message) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.closed && n.core.Passed(message.NewKey(m.Kind, uint32(m.Sent.Unix()), m.ID.Tag()))
}
