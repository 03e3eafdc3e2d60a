package floodlight

import "floodlight.example/floodlight/internal/store"

// These serve a program that keeps something which it has worked out from history, as the list of calls does.

// Stretch is the part of history from its cursor From up to the next Stretch. Its Version changes whenever it
// loses a message, and is zero while it has lost none.
type Stretch = store.Stretch

// Stretches cuts all of history into parts, in order, so that only those which have changed need be read
// again. The result must not be changed. After Close it is nil.
func (n *Node) Stretches() []Stretch {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return nil
	}
	return n.store.Stretches()
}

// Orders returns where history has the messages that a full node would keep as standing orders, the most pressing first.
// It reads nothing, so they can be shown before a long history has been read. See Meanings.
func (n *Node) Orders() (places []Cursor) {
	_ = n.call(func() error { places = n.store.OrderPlaces(); return nil }) // a closed node has none
	return places
}

// ClaimRoom counts so many bytes of the caller's own files in the data folder against its limit, in the place
// of the last claim. It reports false, and changes nothing, if that is over three fifths of the limit,
// or a message would have to make way for it. What has been granted stays, but keeps no SOS out.
func (n *Node) ClaimRoom(bytes int64) (granted bool) {
	return n.call(func() error { granted = n.store.ClaimRoom(bytes); return nil }) == nil && granted
}

// OnRoomWanted sets what is called, on a goroutine of its own, when the node's own messages need the room that
// is claimed. It should delete its files, and then claim 0. Until then, SOS may take the folder past its limit.
func (n *Node) OnRoomWanted(giveBack func()) {
	_ = n.call(func() error { n.store.OnRoomWanted(giveBack); return nil }) // a closed node wants none
}
