package catchup

import (
	"slices"

	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/reconcile"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/mark"
)

// denial is a key that some links are to be told that the node has no body for.
type denial struct {
	key message.Key
	to  link.Set
}

// Deny has some links told, at the next Flush, that the node has no body for a message. If that has only made
// way in the spill, the node fetches it again.
func (c *CatchUp) Deny(to link.Set, key message.Key) {
	c.denied, c.bodiless = append(c.denied, denial{key, to}), c.bodiless || c.holdings.Had(key)
	if c.working |= to; c.holdings.Spilled(key) {
		c.holdings.FetchAgain(key)
	}
}

func (c *CatchUp) tellDenied() {
	for s := range c.Up().All() {
		var keys []message.Key
		for _, d := range c.denied {
			if d.to.Has(s) {
				keys = append(keys, d.key)
			}
		}
		for some := range slices.Chunk(keys, wire.MaxKeys) {
			c.Queue.Control(s, wire.TypeGone, wire.AppendGone(nil, wire.Gone{Keys: some}))
		}
	}
	c.denied = nil
}

// answer replies to an ask from a set, and gives apart the keys that the node has no body for. It fails
// while the disk cannot read its keys.
func (c *CatchUp) answer(set reconcile.Set, ask wire.Part, mostKeys int) (answer wire.Answer, gone []message.Key, ok bool) {
	ok = c.store.Try(func() { answer = c.answerFrom(set, ask, mostKeys) }) == nil
	answer.Keys = slices.DeleteFunc(answer.Keys, func(key message.Key) bool {
		held := c.holdings.Holds(key)
		if !held {
			gone, c.bodiless = append(gone, key), c.bodiless || c.holdings.Had(key)
		}
		return !held
	})
	return answer, gone, ok
}

// answerFrom has a neighbour that remembers more keys ask again without those. Its search would otherwise go down to the
// edge of what the node has forgotten, every time.
func (c *CatchUp) answerFrom(set reconcile.Set, ask wire.Part, mostKeys int) wire.Answer {
	span := c.holdings.Outlook().Forgotten[ask.Lo.Kind()&1]
	if edge := span.Hi(); !ask.Had && ask.Lo.Compare(edge) < 0 && edge.Compare(ask.Hi) < 0 && mark.On("ask-above-forgotten") {
		if rest, is := reconcile.Above(set, ask, edge); is {
			return wire.Answer{Parts: []wire.Part{rest}}
		}
	}
	return reconcile.AnswerBriefly(set, ask, mostKeys)
}

// AnswerHeld replies to an ask of a seek.
func (c *CatchUp) AnswerHeld(ask wire.Part) (wire.Answer, bool) {
	answer, _, ok := c.answer(c.holdings.Stock(), ask, wire.MaxKeys)
	return answer, ok
}

// OnGone takes keys that a neighbour has no body for.
func (c *CatchUp) OnGone(s link.Slot, payload []byte) error {
	gone, err := wire.ParseGone(payload, nil)
	if err != nil {
		return err
	}
	c.ferry.denied(gone.Keys)
	l := &c.slots[s]
	nowhere := slices.DeleteFunc(gone.Keys,
		func(key message.Key) bool { return c.Puller.Gone(c.Now, s, key) || c.holdings.Had(key) })
	switch set := c.holdings.Known(); {
	case gone.Listed && l.session.Waiting():
		c.Owe(s, nowhere)
	case slices.ContainsFunc(nowhere, func(key message.Key) bool { return !keyset.Has(set, key) }):
		c.suspect.Put(s, true) // a search shows whether they exist at all: a failed sync takes a send back
	}
	return nil
}
