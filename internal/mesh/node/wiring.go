package node

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/admission"
	"floodlight.example/floodlight/internal/mesh/broadcast"
	"floodlight.example/floodlight/internal/mesh/catchup"
	"floodlight.example/floodlight/internal/mesh/compact"
	"floodlight.example/floodlight/internal/mesh/custody"
	"floodlight.example/floodlight/internal/mesh/flow"
	"floodlight.example/floodlight/internal/mesh/gossip"
	"floodlight.example/floodlight/internal/mesh/holdings"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/link/liveness"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/pipe"
	"floodlight.example/floodlight/internal/mesh/presence"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// assemble makes the parts, and gives each the others that it calls. Those are interfaces of its
// own, so it sees only the methods that it lists. The parts lie inside the node, to share its cache lines.
func (n *Node) assemble(cfg Config, run uint32) {
	base, slots := &n.base, len(n.slots)
	n.clock = cfg.Clock
	n.links = liveness.New(base, slots, cfg.Port, &n.broadcast)
	n.presence = presence.New(base)
	n.holdings = holdings.New(base, run, cfg.Store, n.keeper, &n.custody, &n.catchUp)
	n.broadcast = broadcast.New(base, slots,
		broadcast.Config{Checker: cfg.Checker, Expect: cfg.Expect, Heard: cfg.Heard, Eager: cfg.Eager}, cfg.Store,
		&n.links, &n.presence, &n.holdings, &n.flow, &n.admission, &n.custody, &n.catchUp)
	n.flow = flow.New(base, slots, &n.links, &n.presence, &n.broadcast, &n.admission, &n.catchUp)
	n.admission = admission.New(base, cfg.Host, &n.links, &n.presence, &n.flow, &n.custody)
	n.custody = custody.New(base, slots, cfg.Store, n.keeper,
		&n.holdings, &n.broadcast, &n.admission, &n.catchUp)
	n.catchUp = catchup.New(base, slots, cfg.Store, cfg.Ranker,
		&n.links, &n.presence, &n.holdings, &n.broadcast, &n.flow, &n.admission, &n.custody, &n.pipes)
	n.pipes = pipe.New(base, slots, run, &n.holdings, &n.catchUp)
}

// wiring routes the callbacks of the services in part.Base. They are its methods, so that they are
// not the host's to call.
type wiring Node

// params is what every hello says of the node.
var params = wire.Params("").With(wire.ParamCompact, compact.Version)

// Linked starts every part on a new link. The order is that of the link's first records.
func (w *wiring) Linked(now time.Duration, s link.Slot, id radio.Link) {
	base := &w.base
	w.links.Linked(s, id)
	base.Queue.Linked(now, s, id)
	base.Queue.SetMedium(now, s, w.slots[s].medium)
	base.Queue.Control(s, wire.TypeHello, wire.AppendHello(nil, base.Views.Hello(s, params)))
	if !w.watchful() {
		w.links.Pulse(s, (*Node)(w).thriftyGap(), 0)
	}
	if w.flow.Linked(s); w.slots[s].thin {
		w.flow.MarkThin(s)
	}
	w.custody.Linked(s)
	w.presence.Linked(s)
	base.Queue.Time(now, s)
	base.Tree.Linked(now, s)
	w.flow.PriceNew(s)
	w.catchUp.Linked(s)
	base.TickSoon()
	w.broadcast.Linked(s, id)
}

// Unlinked makes every part forget a link, whatever has ended it. Each goes before those that it
// asks about the link, and broadcast last, to follow the new tree.
func (w *wiring) Unlinked(now time.Duration, s link.Slot) {
	w.slots[s] = slot{}
	w.catchUp.Unlinked(s)
	w.custody.Unlinked(s)
	w.flow.Unlinked(s)
	w.links.Unlinked(s)
	w.base.Medium.Lost(s)
	w.base.Queue.Lost(s)
	w.base.Puller.Lost(s)
	w.base.Tree.Lost(now, s)
	w.broadcast.Unlinked(s)
}

// The rest of membership.Node.

func (w *wiring) AliveSince(s link.Slot, at time.Duration) bool { return w.links.AliveSince(s, at) }

func (w *wiring) MayBeNarrow(s link.Slot) bool {
	path := w.base.Queue.Path(s)
	return path.Routed && (path.Narrow() || path.Surveying())
}

func (w *wiring) BridgeTrip(s link.Slot) time.Duration { return w.links.BridgeTrip(s) }
func (w *wiring) Reconciled(s link.Slot) bool          { return w.catchUp.Reconciled().Has(s) }
func (w *wiring) Awaited(s link.Slot) bool             { return w.catchUp.Awaits(s) }
func (w *wiring) Fellow(s link.Slot) bool              { return w.presence.Fellows().Has(s) }
func (w *wiring) Slow() bool                           { return w.base.Medium.Slow() }
func (w *wiring) Piping(s link.Slot) bool              { return w.pipes.Busy(s) }
func (w *wiring) Anchor(s link.Slot) bool              { return w.pipes.Anchor(s) || w.catchUp.Unloading(s) }

func (w *wiring) Latest(kind message.Kind, most int) []message.Key {
	return w.holdings.Latest(kind, most)
}

// sendqueue.Node.

func (w *wiring) Get(key message.Key) *message.Message               { return w.holdings.Get(key) }
func (w *wiring) NotSent(s link.Slot, key message.Key)               { w.broadcast.NotSent(s, key) }
func (w *wiring) Sent(_ time.Duration, s link.Slot, key message.Key) { w.custody.Sent(s, key) }
func (w *wiring) Overflowed(s link.Slot)                             { w.links.Drop(s) }

// gossip.Node.

func (w *wiring) LeastTrip(s link.Slot) time.Duration {
	return w.links.LeastTrip(s) + 2*w.base.Medium.Gap()
}
func (w *wiring) Rate() float64              { return w.base.Queue.Rate() }
func (w *wiring) Credit(s link.Slot) float64 { return w.base.Queue.Credit(s) }
func (w *wiring) Hurried(s link.Slot) bool   { return w.flow.Hasty().Has(s) }
func (w *wiring) Dropped(s link.Slot)        { w.catchUp.SearchAgain(link.Only(s)) }

func (w *wiring) PathRate(s link.Slot) float64 { return w.base.Queue.Path(s).NarrowRate() }

// Unserved is no fault of a neighbour on a narrow path, which may have more urgent things to send.
func (w *wiring) Unserved(s link.Slot, count int) {
	if w.base.Queue.Path(s).Narrow() {
		count = 0
	}
	w.catchUp.Unserved(s, count)
}

// pathWait is what a narrow path adds to a pull. A fresh SOS does not wait, since a liar can make its path seem narrow.
func (w *wiring) pathWait(s link.Slot, lane gossip.Lane) time.Duration {
	if lane.Fresh() && lane.Kind() == message.SOS {
		return 0
	}
	return w.base.Queue.Timeout(s)
}

func (w *wiring) PullWait(now time.Duration, s link.Slot, lane gossip.Lane) time.Duration {
	return w.broadcast.PullWait(now, s, lane) + w.pathWait(s, lane)/4
}

func (w *wiring) Patience(s link.Slot, lane gossip.Lane) time.Duration {
	return w.broadcast.Patience(s, lane) + w.pathWait(s, lane)
}

func (w *wiring) Want(s link.Slot, keys []message.Key, searched int) {
	w.broadcast.Want(s, keys, searched)
}
