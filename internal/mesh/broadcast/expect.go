package broadcast

import (
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// Expect shows the checker the messages that are coming. The node still checks each in its turn.
func (b *Broadcast) Expect(s link.Slot, stream []byte) {
	if b.cfg.Expect == nil {
		return
	}
	messages := 0
	wire.Scan(stream, func(t wire.Type, _ []byte) {
		if t == wire.TypeMessage {
			messages++
		}
	})
	if messages < message.MinTogether {
		return
	}
	unpacker, scratch := b.slots[s].unpacker.Fork(), part.TakeScratch()
	defer scratch.Release()
	b.cfg.Expect(func(visit func(raw []byte)) {
		wire.Scan(stream, func(t wire.Type, payload []byte) {
			if t != wire.TypeMessage {
				return
			}
			if _, raw, err := unpacker.Parse(payload, scratch.Bytes[:0]); err == nil {
				visit(raw)
			}
		})
	}, func(key message.Key) bool { return b.flow.Defers(s, key) || b.holdings.Holds(key) })
}
