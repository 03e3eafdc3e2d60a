package api

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/gate"
)

// rationed is a node that charges a guest for each message that it saves for her. Whatever a request leads to, it is
// the messages that count, so a request that needs none is free.
type rationed struct {
	*floodlight.Node
	rations *guestRations
	check   func(context.Context, floodlight.Kind, []byte) error // may refuse anyone's message first
	saved   func(context.Context, floodlight.ID, floodlight.Kind, []byte)
}

func (n rationed) Send(ctx context.Context, kind floodlight.Kind, body []byte, key string, sealed act.Sealed) (floodlight.ID, error) {
	return n.SendLimited(ctx, kind, body, key, floodlight.WaitLimits{}, sealed)
}

// SendLimited counts a message and what is sealed beside it as one.
func (n rationed) SendLimited(ctx context.Context, kind floodlight.Kind, body []byte, key string, limits floodlight.WaitLimits, sealed act.Sealed) (id floodlight.ID, err error) {
	if visitOf(ctx).role.Guest() && call.Parse(body).Device == "" {
		return id, malformed("readers would take that for the node's own words; a reply needs the id of a call")
	}
	if err := n.check(ctx, kind, body); err != nil {
		return id, err
	}
	if from := visitOf(ctx); from.role.Guest() && (key == "" || !n.Repeats(kind, body, key)) {
		settle, refusal := n.rations.charge(time.Now(), from, kind, body, key)
		if refusal != nil {
			return id, refusal
		}
		defer func() { settle(err == nil) }()
		giveBack, refusal := n.rations.shares.take(from.address, slices.Concat(append(sealed.Words, body)...), n.RoomForSOS)
		if refusal != nil && !n.Repeats(kind, body, key) {
			return id, refusal
		}
		defer func() {
			if err != nil && refusal == nil {
				giveBack()
			}
		}()
	}
	alone := func() (floodlight.ID, error) { return n.Node.SendLimited(ctx, kind, body, key, limits) }
	if id, err = sealed.Save(ctx, n.Node, body, key, alone); err == nil {
		n.saved(ctx, id, kind, body)
	}
	return id, err
}

// guestRations are far above what a person does. Each kind has its own, so that neither chatter nor practice uses up a call for help.
type guestRations struct {
	calls, practice, replies, statuses, checkIns ration
	shares                                       shares

	mu      sync.Mutex
	bills   map[[sha256.Size]byte]*bill // by all that makes two sends one message
	sweepAt int
}

// bill is what the tries at one message have paid together.
type bill struct {
	trying    int
	paidUntil time.Time // zero until a try has saved it
	refund    func()
}

// retriesAreFree is for how long after its last try a message is known to be paid for.
const retriesAreFree = time.Hour

// A whole shelter may share an address, and a program can claim to be any number of phones. So an address has
// a burst for a crowd, but it comes back slowly: a program cannot keep a slow radio busy.
func newGuestRations() *guestRations {
	const second = time.Second
	calls := func() ration {
		return ration{
			phones: gate.NewBuckets(6, 18*second), addresses: gate.NewBuckets(gate.Crowd/10, 18*second),
			newcomers: gate.NewBuckets(gate.Crowd, 6*second), known: newRepeats(time.Hour),
		}
	}
	return &guestRations{
		calls: calls(), practice: calls(),
		replies:  ration{phones: gate.NewBuckets(20, 4*second), addresses: gate.NewBuckets(4*gate.Crowd, 400*time.Millisecond)},
		statuses: ration{phones: gate.NewBuckets(4, 20*second), addresses: gate.NewBuckets(400, 2*second)},
		checkIns: ration{phones: gate.NewBuckets(12, 20*second), addresses: gate.NewBuckets(2*gate.Crowd, 2*second)}, // a phone speaks for a family
		shares:   shares{taken: map[string]int64{}},
		bills:    map[[sha256.Size]byte]*bill{},
	}
}

func (g *guestRations) of(kind floodlight.Kind, body call.Body) ration {
	switch {
	case kind == floodlight.KindStatus && body.Safe:
		return g.checkIns
	case kind == floodlight.KindStatus:
		return g.statuses
	case body.Act != "":
		return g.replies
	case body.Exercise != "":
		return g.practice
	}
	return g.calls
}

// charge takes nothing for a retry, which the node makes the same message. The ration comes back once every try has failed.
func (g *guestRations) charge(now time.Time, from visit, kind floodlight.Kind, raw []byte, key string) (settle func(saved bool), err error) {
	body, sum := call.Parse(raw), sha256.Sum256(fmt.Appendf(nil, "%q %v %s", key, kind, raw))
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.bills) >= g.sweepAt {
		maps.DeleteFunc(g.bills, func(_ [sha256.Size]byte, b *bill) bool { return b.trying == 0 && now.After(b.paidUntil) })
		g.sweepAt = 2*len(g.bills) + 64
	}
	b := g.bills[sum]
	if b == nil {
		b = new(bill)
		phone := body.Device[:min(len(body.Device), guestDeviceBytes)] // without the mark that it adds as a helper on its own call
		if b.refund, err = from.pay(now, g.of(kind, body), phone); err != nil {
			return nil, err
		} else if key != "" {
			g.bills[sum] = b
		}
	}
	b.trying++
	return func(saved bool) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if b.trying--; saved {
			b.paidUntil = now.Add(retriesAreFree)
		} else if b.trying == 0 && b.paidUntil.IsZero() {
			b.refund()
			delete(g.bills, sum)
		}
	}, nil
}

// pay charges only the address for a request's further messages, so that a crew with many jobs can sign off in one step.
func (v visit) pay(now time.Time, r ration, device string) (refund func(), err error) {
	if v.paid.Load() {
		return takeShared(now, r.addresses, v.address)
	}
	refund, err = r.take(now, v.address, device)
	v.paid.Store(err == nil)
	return refund, err
}
