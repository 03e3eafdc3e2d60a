package catchup

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// tellOrders names the node's standing orders, which nobody can tell by their keys. A neighbour that
// is behind fetches them first, and one that is short of room fetches them all the same. Those that are spent are
// named only to the latter. Any other's search brings them, and they would hold up its open calls.
func (c *CatchUp) tellOrders(s link.Slot) {
	l := &c.slots[s]
	if short := l.standing.Flags&wire.Short != 0; !c.theyCaughtUp.Has(s) || l.toldStanding.Queued > 0 || short {
		if short && l.spentUntold {
			l.ordersTo, l.spentUntold = 0, false
		}
		var keys, spent []message.Key
		if keys, spent, l.ordersTo = c.store.Orders(l.ordersTo); short {
			keys = append(keys, spent...)
		} else if len(spent) > 0 {
			l.spentUntold = true
		}
		slices.Reverse(keys) // the neighbour asks first for the one that was named last
		for some := range slices.Chunk(keys, wire.MaxKeys) {
			c.Queue.Control(s, wire.TypeFlow, wire.AppendKeys([]byte{byte(wire.FlowOrders)}, some))
		}
	}
}

// OnOrders takes keys that a neighbour names as standing orders.
func (c *CatchUp) OnOrders(s link.Slot, payload []byte) error {
	keys, err := wire.ParseKeys(payload, nil)
	if err != nil {
		return err
	}
	for _, key := range keys {
		if c.holdings.Spilled(key) {
			c.holdings.MarkOrder(key)
		} else if !c.holdings.Had(key) {
			c.FetchOrder(key)
			c.Puller.Prefer(c.Now, s, key)
		}
	}
	return nil
}

// FetchOrder has a standing order sought, which the node is to keep.
func (c *CatchUp) FetchOrder(key message.Key) {
	if c.await([]message.Key{key}); c.owed.Has(key) && !c.orders.Has(key) {
		c.orders.Add(key)
	}
}
