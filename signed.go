package floodlight

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
)

// Signed is a node's messages with their signatures, for Floodlight's own gateway, which carries them by other means than
// a link. Unlike the rest of the library it may change in any release. Nothing that it returns may be changed.
type Signed struct{ Node *Node }

// Adopt takes a message whose signature has been checked, and that was sent about age ago, as if a neighbour had brought it.
func (s Signed) Adopt(m *message.Message, age time.Duration) error {
	n := s.Node
	return n.call(func() error {
		n.core.Adopt(n.now(), m, age)
		return nil
	})
}

// OfferSpare offers a few status messages on the thin link with some Link.ID, if that has nothing else to do.
// When it reports true, the neighbour has had what it wanted of the last offer on that link.
func (s Signed) OfferSpare(to uint32, keys []message.Key) (offered bool) {
	n := s.Node
	_ = n.call(func() error { // a closed node has no links
		offered = n.core.OfferSpare(n.now(), link.ID(to), keys)
		return nil
	})
	return offered
}

// Get returns nil for a message that the node lacks, or cannot read now.
func (s Signed) Get(key message.Key) (m *message.Message) {
	n := s.Node
	_ = n.call(func() error { return n.store.Try(func() { m = n.store.Get(key) }) })
	return m
}

// SOS lists the SOS that the node has or remembers, earliest first.
func (s Signed) SOS() (keys []message.Key, err error) {
	const step = 1024
	n := s.Node
	for below := message.EndKey; ; below = keys[len(keys)-1] {
		var some []message.Key
		if err := n.read(func() { some = n.store.KeysBelow(below, step, nil) }); err != nil {
			return nil, err
		}
		some = slices.DeleteFunc(some, func(key message.Key) bool { return key.Kind() != KindSOS })
		if keys = append(keys, some...); len(some) < step {
			slices.Reverse(keys)
			return keys, nil
		}
	}
}

// Key names a message to Get.
func (Signed) Key(m Message) message.Key {
	return message.NewKey(m.Kind, uint32(m.Sent.Unix()), m.ID.Tag())
}

// Export gives a message as the rest of the library does.
func (Signed) Export(m *message.Message) Message { return export(m) }
