package custody

import (
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
)

// PutOff holds back an own message that a neighbour's search has found before it is saved.
func (c *Custody) PutOff(s link.Slot, key message.Key) bool {
	asked, unsaved := c.unsaved[key]
	if unsaved {
		c.unsaved[key] = asked | link.Only(s)
	}
	return unsaved
}

// Repeated answers a retry with the message of the first try, and reports whether it was one. It fails if that cannot be read.
func (c *Custody) Repeated(send part.Send) (bool, error) {
	if !send.Keyed() {
		return false, nil
	}
	var first *message.Message
	if err := c.store.Try(func() { first = c.store.Find(send.ID) }); first == nil {
		return false, err
	}
	c.keeper.Await(send.Ticket, first)
	return true, nil
}

// Save writes a send. Its ticket is answered after the next sync.
func (c *Custody) Save(send part.Send) error {
	if err := c.keeper.Append(send.Message); err != nil {
		return err
	}
	c.keeper.Await(send.Ticket, send.Message)
	if c.unsaved == nil {
		c.unsaved = map[message.Key]link.Set{}
	}
	c.unsaved[send.Key] = 0
	c.catchUp.CallAfresh()
	return nil
}

// Saved sends out an own message that a sync has covered. It goes only now, so that
// a send which failed does not turn up elsewhere.
func (c *Custody) Saved(m *message.Message) {
	if asked, first := c.unsaved[m.Key]; first { // and not the answer to a retry
		delete(c.unsaved, m.Key)
		c.broadcast.Publish(m, asked)
	}
}

// Synced takes the result of a sync. Saved follows, for each own message that it covered.
func (c *Custody) Synced(err error) {
	c.answerKeeps(err)
	if err != nil {
		clear(c.unsaved)
		c.TickSoon()
	}
}
