package broadcast

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// TakeSOS takes the fresh SOS out of turn, from the records that a link has brought and the node has yet to act on. It passes
// over those in the first bytes, which it has seen, and returns how many it has seen now. In its turn, each is then a duplicate.
func (b *Broadcast) TakeSOS(s link.Slot, stream []byte, seen int) (int, error) {
	type sos struct {
		age          time.Duration
		raw, payload []byte
	}
	var found []sos
	unpacker, scratch, at := b.slots[s].unpacker.Fork(), part.TakeScratch(), 0
	defer scratch.Release()
	for {
		t, payload, size, err := wire.Next(stream[at:])
		if err != nil || size == 0 { // an error is found again in its turn
			break
		}
		if at += size; t != wire.TypeMessage {
			continue
		}
		age, raw, err := unpacker.Parse(payload, scratch.Bytes[:0])
		if err != nil {
			break
		}
		if m, err := message.Glance(raw); err == nil && at > seen && m.Kind() == message.SOS && age < wire.FreshFor {
			found = append(found, sos{age, slices.Clone(raw), payload})
		}
	}
	if b.cfg.Expect != nil && len(found) >= message.MinTogether {
		b.cfg.Expect(func(visit func(raw []byte)) {
			for _, one := range found {
				visit(one.raw)
			}
		}, b.holdings.Holds)
	}
	for _, one := range found {
		if err := b.take(s, one.age, one.raw, one.payload); err != nil || !b.Up().Has(s) {
			return at, err
		}
	}
	return at, nil
}
