package sim

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/radio"
)

// What a node's work takes of one server core, from profiles of real nodes; journal/design/slow-phones.md.
const (
	wakeCost  = 60 * time.Microsecond
	stopCost  = 250 * time.Microsecond // to stop all of its threads, and to go on with a cold cache
	eventCost = 2 * time.Microsecond
	sendCost  = 200 * time.Microsecond // over HTTP, with its signature
	syncCost  = 500 * time.Microsecond // with a hand-over
	// A message is parsed whether or not it is news. One that is must be checked, stored, collected and handed over.
	parseCost, keepCost = 3 * time.Microsecond, 14 * time.Microsecond
	// A signature costs loneCost, or in a group signatureCost and its part of groupCost.
	loneCost, signatureCost, groupCost = 36 * time.Microsecond, 18 * time.Microsecond, 24 * time.Microsecond
	// The store's keys: whether it has one, the sum of those below one, and the one of some rank.
	hasCost, belowCost, rankCost = 1500 * time.Nanosecond, 2 * time.Microsecond, 20 * time.Microsecond
)

const (
	// A system lets a throttled program save up mostSaved, and stops one that is in debt until it has earned a slice.
	mostSaved, slice = 5 * time.Millisecond, time.Millisecond
	// readBytes is what one read of the radio brings.
	readBytes = 64 << 10
)

// processor runs a node on a share of a core. Its radio and disk go on while it has no CPU, and what they bring
// waits in order. What a piece of work sends leaves once that work is paid for.
type processor struct {
	Node
	share float64
	host  inbox.Host

	saved     time.Duration // CPU time, as of earnedAt
	earnedAt  time.Duration
	stopped   bool
	unflushed bool
	flushAt   time.Duration

	calls  []func(now time.Duration) // of the application and the disk
	events []radio.Event
	group  int // signatures that are being checked together
}

// onProcessor starts a node with a meter on its checker and its store.
func onProcessor(share float64, now time.Duration, cfg node.Config, start func(node.Config) (Node, error)) (Node, error) {
	p := &processor{share: share, host: cfg.Host, saved: mostSaved, earnedAt: now, flushAt: now}
	cfg.Checker, cfg.Store, cfg.Expect = meteredChecker{cfg.Checker, p}, meteredStore{cfg.Store, p}, p.expect
	cfg.Gathers = true
	var err error
	p.Node, err = start(cfg)
	return p, err
}

func (p *processor) Radio(_ time.Duration, event *radio.Event) {
	p.events = append(p.events, keep(*event))
}

func (p *processor) Send(_ time.Duration, request node.SendRequest) error {
	request.Body = slices.Clone(request.Body)
	p.calls = append(p.calls, func(now time.Duration) {
		p.saved -= sendCost
		if err := p.Node.Send(now, request); err != nil {
			p.host.Saved(request.Ticket, nil, err)
		}
	})
	return nil
}

func (p *processor) Synced(_ time.Duration, err error) {
	p.calls = append(p.calls, func(now time.Duration) {
		p.saved -= syncCost
		p.Node.Synced(now, err)
	})
}

// Flush does as much as the node has CPU for.
func (p *processor) Flush(now time.Duration) time.Duration {
	p.saved, p.earnedAt = min(p.saved+time.Duration(p.share*float64(now-p.earnedAt)), mostSaved), now
	if p.stopped && p.saved >= slice {
		p.stopped, p.saved = false, p.saved-stopCost
	}
	n, isNode := p.Node.(*node.Node)
	if gathering := isNode && n.Gathering() && !p.unflushed; !p.stopped && (!gathering || len(p.calls) > 0 || now >= p.flushAt) {
		if gathering {
			n.Collecting(now)
		}
		p.saved -= wakeCost
		p.run(now)
	}
	if p.stopped {
		return now + time.Duration(float64(slice-p.saved)/p.share) + time.Millisecond
	}
	return p.flushAt
}

func (p *processor) run(now time.Duration) {
	for flushed := false; !flushed || len(p.calls)+len(p.events) > 0; {
		if !p.unflushed {
			p.take(now)
		}
		if p.unflushed, p.stopped = true, p.saved < 0; p.stopped {
			return
		}
		p.flushAt, p.unflushed, flushed = p.Node.Flush(now), false, true
	}
}

// take passes on the calls that wait, and one read of the radio.
func (p *processor) take(now time.Duration) {
	for _, call := range p.calls {
		call(now)
	}
	count := 0
	for bytes := 0; count < len(p.events) && bytes < readBytes; count++ {
		bytes += len(p.events[count].Frame)
	}
	read := p.events[:count]
	p.calls, p.events, p.saved = nil, p.events[count:], p.saved-time.Duration(count)*eventCost
	if n, ok := p.Node.(*node.Node); ok {
		n.RadioAll(now, read)
		return
	}
	for i := range read {
		p.Node.Radio(now, &read[i])
	}
}

// Check is the node's, if it has one.
func (p *processor) Check() error {
	if n, ok := p.Node.(interface{ Check() error }); ok && !p.unflushed {
		return n.Check()
	}
	return nil
}

func (p *processor) expect(each func(visit func([]byte)), _ func(message.Key) bool) {
	p.group = 0
	each(func([]byte) { p.group++ })
}

type meteredChecker struct {
	message.Checker
	*processor
}

func (c meteredChecker) Parse(raw []byte) (*message.Message, error) {
	c.saved -= parseCost
	return c.Checker.Parse(raw)
}

func (c meteredChecker) Verify(m *message.Message) bool {
	if c.saved -= keepCost; c.group < message.MinTogether {
		c.saved -= loneCost
	} else {
		c.saved -= signatureCost + groupCost/time.Duration(c.group)
	}
	return c.Checker.Verify(m)
}

type meteredStore struct {
	inbox.Store
	*processor
}

func (s meteredStore) Has(key message.Key) bool {
	s.saved -= hasCost
	return s.Store.Has(key)
}

func (s meteredStore) Below(key message.Key) message.Summary {
	s.saved -= belowCost
	return s.Store.Below(key)
}

func (s meteredStore) KeyAt(rank int) message.Key {
	s.saved -= rankCost
	return s.Store.KeyAt(rank)
}
