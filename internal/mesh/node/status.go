package node

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"floodlight.example/floodlight/internal/mesh/catchup"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/tree"
)

// OtherVersion is a version of the protocol, not its own, that the node has heard lately, or zero.
func (n *Node) OtherVersion(now time.Duration) int { return n.base.Views.OtherVersion(now) }

// Status describes the node.
func (n *Node) Status(now time.Duration) Status {
	views, queue, place := n.base.Views, n.base.Queue, n.base.Tree.Place(now)
	status := Status{
		Lag: n.catchUp.Lag(), Missing: n.catchUp.ToCome(), Unavailable: n.catchUp.Unavailable(),
		MeshFull: n.admission.Full(), Throttled: n.Throttled(), Closed: views.Closed(), Rate: queue.Rate(), Counters: n.base.Counters,
		Cluster: uint64(place.Beacon.Root), Root: place.Root, Hops: int(place.Beacon.Distance / tree.Hop),
	}
	status.Room, status.Narrowest = n.admission.Narrowest()
	status.CatchingUp, status.CutOff = status.Lag != catchup.Current, int(n.flow.CutOff())
	status.Dials, status.BytesSent, status.BytesReceived = views.Dials(), queue.BytesSent(), queue.BytesReceived()
	for s := range views.Up().All() {
		peer, since := views.Peer(s)
		status.Links = append(status.Links, LinkStatus{
			ID: views.ProvenID(s), Peer: peer, Eager: n.broadcast.Eager().Has(s), Parent: n.base.Tree.Parent() == s,
			CatchUp: n.catchUp.State(s), RoundTrip: n.links.RoundTrip(s), PathRate: queue.Path(s).NarrowRate(),
			Age: now - since, Queued: queue.Queued(s), Thinness: queue.Path(s).Thinness(), Beyond: int(n.base.Tree.Beyond(s)),
		})
	}
	return status
}

// Check returns the first of the protocol's invariants that does not hold. They all do after a Flush, whatever
// neighbours have said. The simulator calls it as it runs.
func (n *Node) Check() error {
	t, up := n.base.Tree, n.base.Up()
	place, parent := t.Place(n.base.Now), link.Only(t.Parent())
	named := parent | t.Branches() | t.Bridges() | n.broadcast.Eager() |
		n.links.Named() | n.flow.Named() | n.custody.Named() | n.catchUp.Named() | n.pipes.Named()
	switch {
	case named&^up != 0:
		return fmt.Errorf("state is kept for the links %b, and only %b are up", named, up)
	case place.Root && parent != 0, !place.Root && parent == 0 && !place.Orphan:
		return errors.New("a node must be a root, an orphan or a child")
	case place.Silent != n.links.Silent():
		return fmt.Errorf("the links %b are silent, and the tree avoids %b", n.links.Silent(), place.Silent)
	}
	return cmp.Or(n.broadcast.Check(), n.base.Views.Check())
}

// Checking reports whether SOS that the node has missed may be on their way.
func (n *Node) Checking() bool { return n.catchUp.Checking() }

// Leaf reports whether the node relays for no other.
func (n *Node) Leaf() bool { return n.flow.Leaf() }

// ProcessorRoom is the messages a second to which the node holds the mesh for its CPU's sake, or zero.
func (n *Node) ProcessorRoom() float64 { return n.flow.ProcessorRoom() }

// ShortOfCPU reports whether the node is throttled, or its timers have lately had to wait for a core.
func (n *Node) ShortOfCPU() bool { return n.flow.ShortOfCPU() }

// Throttled reports whether the node keeps standing still under traffic, for want of CPU.
func (n *Node) Throttled() bool { return n.base.Throttled() }
