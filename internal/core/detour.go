package core

import (
	"floodlight.example/floodlight/internal/link"
	"floodlight.example/floodlight/internal/tree"
	"floodlight.example/floodlight/internal/wire"
)

// reviewDetour keeps a second tree, for old messages, while the mesh is deep. Backlog that shared the
// long paths with fresh messages would cost those a few milliseconds at each of hundreds of hops.
func (n *Node) reviewDetour() {
	switch {
	case n.detour == nil && n.deep():
		n.detour = n.tree.NewDetour(n.now)
		n.trees, n.changed = append(n.trees, n.detour), true
	case n.detour != nil && n.tree.Depth() < paceDepth/4 && n.tree.Settled(n.now):
		n.tree.DropDetour()
		n.detour, n.trees, n.changed = nil, n.trees[:1], true
	}
}

// reviewEager works out which links carry fresh messages, and which old ones.
func (n *Node) reviewEager() {
	n.eager = n.policy.Eager(n.tree.Eager(), n.views.Up())
	if n.eagerOld = n.eager; n.detour != nil && n.detour.Spans() {
		n.eagerOld = n.policy.Eager(n.detour.Eager(), n.views.Up())
	}
}

func (n *Node) eagerFor(fresh bool) link.Set {
	if fresh {
		return n.eager
	}
	return n.eagerOld
}

func (n *Node) settleDetour() {
	if n.detour == nil {
		return
	}
	n.detour.SetLoad(n.now, tree.Load{Toll: n.tree.Toll, Strained: n.tree.Strained})
	for s := range n.detour.Owed().All() {
		advert := n.detour.Advert(s)
		var buffer [64]byte
		n.scheduler.Control(s, wire.TypeDetour, wire.AppendAdvert(buffer[:0], &advert))
	}
}

func (n *Node) onDetour(s link.Slot, payload []byte) error {
	advert, err := wire.ParseAdvert(payload)
	if err == nil && n.detour != nil {
		n.detour.Heard(n.now, s, &advert, n.typicalTrip)
		n.reshape()
	}
	return err
}
