package broadcast

import (
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// Serve answers a pull.
func (b *Broadcast) Serve(s link.Slot, keys []message.Key) error {
	const greedSlack = 2048
	// One that is short of room fetches a message again for each phone behind it that asks.
	served := b.slots[s].served
	if served/greedSlack != (served+len(keys))/greedSlack &&
		b.catchUp.Standing(s).Flags&wire.Short == 0 && served > 3*b.holdings.EverHeld()+greedSlack {
		return errGreedy
	}
	b.catchUp.NoteWant()
	for _, key := range keys {
		if !b.holdings.Holds(key) {
			b.catchUp.Deny(link.Only(s), key)
		} else if !b.custody.PutOff(s, key) {
			if b.slots[s].served++; key.Kind() == message.SOS {
				if mark.On("shortlist") {
					b.askedForSOS(s)
				}
			}
			b.Send(s, key)
		}
	}
	return nil
}

// Send queues a message that the node holds for one link, with the age that it remembers.
func (b *Broadcast) Send(s link.Slot, key message.Key) {
	stamp := b.births.find(b.Now, key)
	stamp.Aside = b.aside
	b.serve(s, key, stamp)
}

// SendBorn is Send for a message whose birth the caller knows.
func (b *Broadcast) SendBorn(s link.Slot, key message.Key, born time.Duration) {
	b.serve(s, key, sendqueue.Stamp{Born: born, Aside: b.aside})
}
