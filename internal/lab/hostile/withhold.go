package hostile

import (
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// This file has the tricks that keep messages from neighbours, or waste their pulls.

func carriesMessages(t wire.Type) bool {
	return t == wire.TypeMessage || t == wire.TypeHaveFresh || t == wire.TypeHaveOld
}

// keepAlive makes up for the frames that a trick has dropped, so that no link looks dead.
func (n *Node) keepAlive() {
	for _, l := range n.lines {
		if n.now > l.upAt { // after the hello
			l.write(wire.TypePulse, []byte{wire.Pulse(link.MaxGap)})
		}
	}
}

// swallow keeps up every appearance of a good neighbour, but passes no message on, and admits to none.
func swallow(n *Node) trick {
	return trick{tick: n.keepAlive, say: func(l *line, t wire.Type, _ []byte) bool {
		if t == wire.TypeAnswer {
			l.write(t, wire.AppendAnswer(nil, wire.Answer{}))
			return false
		}
		return !carriesMessages(t)
	}}
}

// keysIn lists the keys that a record tells of.
func (n *Node) keysIn(t wire.Type, payload []byte) (keys []message.Key) {
	if t == wire.TypeHaveFresh || t == wire.TypeHaveOld {
		keys, _ = wire.ParseKeys(payload, nil) // none, if it is another stranger's nonsense
	} else if _, raw, err := wire.ParseMessage(payload); t == wire.TypeMessage && err == nil {
		if m, err := n.cfg.Checker.Parse(raw); err == nil {
			keys = append(keys, m.Key)
		}
	}
	return keys
}

// tease announces each message the moment that it hears of it, so as to be the one that is asked. It
// says that every link is in the tree, where an announcement is acted on at once.
func tease(n *Node) trick {
	return trick{
		advert: func(_ *line, a *wire.Advert) { a.Flags |= wire.Graft },
		hear: func(from *line, t wire.Type, payload []byte) bool {
			keys := slices.DeleteFunc(n.keysIn(t, payload), n.cfg.Store.Has)
			for _, l := range n.lines {
				// Not to another teaser, or the two would echo for ever.
				if l != from && len(keys) > 0 && (t == wire.TypeMessage || from.peerAdvert.Flags&wire.Graft == 0) {
					l.write(wire.TypeHaveFresh, wire.AppendKeys(nil, keys))
				}
			}
			return true
		},
	}
}

// dawdle makes its links look slow, so that neighbours are patient with it.
func dawdle(*Node) trick {
	const lateMs = 3000
	return trick{advert: func(_ *line, a *wire.Advert) { a.Clock.Echo -= lateMs }}
}

// sip reads each link at so many bytes a second, so that a neighbour that times it finds a slow line.
func sip(bytesPerSecond int) func(*Node) trick {
	return func(n *Node) trick {
		return trick{
			hold: func(l *line, frame []byte) { l.unread = append(l.unread, frame...) },
			tick: func() {
				for _, l := range n.lines {
					if size := min(len(l.unread), bytesPerSecond/int(time.Second/tickEvery)); size > 0 {
						n.receive(l, l.unread[:size])
						l.unread = l.unread[size:]
					}
				}
			},
		}
	}
}

// drip serves the latest thing that was asked of it once a second, which looks like progress, and nothing else.
func drip(n *Node) trick {
	var next time.Duration
	return trick{
		hear: func(l *line, t wire.Type, payload []byte) bool {
			if t == wire.TypeWant {
				l.wanted, _ = wire.ParseKeys(payload, nil) // none, if it is another stranger's nonsense
			}
			return t != wire.TypeWant
		},
		tick: func() {
			if n.now < next {
				return
			}
			next = n.now + time.Second
			for _, l := range n.lines {
				if i := slices.IndexFunc(l.wanted, n.cfg.Store.Has); i >= 0 {
					l.writeMessage(0, n.cfg.Store.Get(l.wanted[i]).Raw)
					l.wanted = l.wanted[i+1:]
				}
			}
		},
	}
}

// boast says that it has all that its neighbours have, and much more: it answers every search, and
// announces all the time, with keys that no message has.
func boast(n *Node) trick {
	phantoms := func(count int) []message.Key {
		keys := make([]message.Key, count)
		for i := range keys {
			keys[i] = message.NewKey(message.Kind(i%2), 4_000_000_000, n.rand.Uint64())
		}
		return keys
	}
	return trick{
		advert: func(_ *line, a *wire.Advert) { a.Flags |= wire.CaughtUp },
		hear: func(l *line, t wire.Type, _ []byte) bool {
			if t == wire.TypeAsk {
				l.write(wire.TypeAnswer, wire.AppendAnswer(nil, wire.Answer{Keys: phantoms(wire.MaxKeys)}))
			}
			return t != wire.TypeAsk && t != wire.TypeHaveFresh && t != wire.TypeHaveOld
		},
		say: func(_ *line, t wire.Type, _ []byte) bool { return t != wire.TypeWant },
		tick: func() {
			for _, l := range n.lines {
				if n.now > l.upAt {
					l.write(wire.TypeHaveFresh+wire.Type(n.rand.IntN(2)), wire.AppendKeys(nil, phantoms(32)))
				}
			}
		},
	}
}

// leech asks its neighbours for the same SOS again and again, more than they can send.
func leech(n *Node) trick {
	return trick{tick: func() {
		keys := wire.AppendKeys(nil, n.cfg.Store.KeysBelow(message.EndKey, wire.MaxKeys, nil))
		for _, l := range n.lines {
			if l.up && n.now > l.upAt && n.target(l) {
				l.write(wire.TypeWant, keys)
			}
		}
	}}
}
