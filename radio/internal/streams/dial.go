package streams

import (
	"context"
	"slices"
	"time"

	"floodlight.example/floodlight/radio"
)

const (
	// handshakeTimeout allows the listener its two round trips, at the longest that a node works with.
	handshakeTimeout = 8 * time.Second
	// maxStrangers bounds the handshakes under way. The oldest gives way, so idle connections shut nobody out.
	maxStrangers = 64
	acceptPause  = 100 * time.Millisecond
)

// Dial implements radio.Port.
func (c *Core[E]) Dial(peer radio.Addr) radio.Link {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.add(dialling)
	if c.ctx.Err() != nil {
		return l.id
	}
	var ctx context.Context
	ctx, l.cancelDial = context.WithCancel(c.ctx)
	l.seeking = peer
	endpoints := c.neighbours.endpoints(peer)
	c.workers.Go(func() {
		for _, at := range endpoints {
			if ctx.Err() == nil && c.dialAt(ctx, l, peer, at) {
				c.read(l)
				return
			}
		}
		c.emit(l.fail)
	})
	return l.id
}

func (c *Core[E]) dialAt(ctx context.Context, l *link, peer radio.Addr, at E) bool {
	d := dial{beacon: c.Beacon()}
	if !c.cfg.Private {
		d.expected = peer
	}
	var s session
	renew := func() { l.ticksLeft.Store(int32(c.cfg.DialTicks)) }
	conn, err := c.cfg.Connect(ctx, at, renew)
	if err == nil {
		renew()
		c.mu.Lock()
		l.seeking = 0
		c.mu.Unlock()
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		s, err = c.greet(conn, &d)
		stop()
	}
	c.mu.Lock()
	if err != nil {
		l.seeking = peer
	} else {
		renew()
	}
	unreachable := c.neighbours.tried(peer, at, err == nil)
	attached := err == nil && l.attach(conn, s)
	c.mu.Unlock()
	if unreachable && c.ctx.Err() == nil {
		c.cfg.Logger.Warn("a node is heard, but cannot be linked to", "at", at, "error", err)
	}
	return attached
}

// greet runs the handshake, and closes the connection if that fails.
func (c *Core[E]) greet(conn Conn, d *dial) (s session, err error) {
	if err = conn.SetDeadline(time.Now().Add(handshakeTimeout)); err == nil {
		s, err = handshake(conn, c.key, d)
	}
	if err == nil && c.cfg.Admits != nil && !c.cfg.Admits(s.key) {
		err = errUnlisted
	}
	if err == nil {
		err = conn.SetDeadline(time.Time{})
	}
	if err != nil {
		conn.Close()
	}
	return s, err
}

// attach gives the link its connection, unless the link has ended meanwhile.
func (l *link) attach(conn Conn, s session) bool {
	if l.state >= failed {
		conn.Close()
		return false
	}
	l.conn, l.session = conn, s
	return true
}

// Serve answers dials until the radio stops. Each connection goes first to preface, which reads whatever
// the medium puts before the handshake, and fails if no handshake is to follow.
func (c *Core[E]) Serve(accept func() (Conn, error), preface func(Conn) error) {
	c.Go(func(ctx context.Context) {
		for ctx.Err() == nil {
			conn, err := accept()
			if err != nil { // perhaps out of file descriptors, which passes
				Pause(ctx, acceptPause)
				continue
			}
			c.mu.Lock()
			if ctx.Err() != nil {
				conn.Close()
			}
			if len(c.strangers) == maxStrangers {
				c.strangers[0].Close()
				c.strangers = slices.Delete(c.strangers, 0, 1)
			}
			c.strangers = append(c.strangers, conn)
			c.mu.Unlock()
			c.workers.Go(func() { c.answer(conn, preface) })
		}
	})
}

// answer asks the node about a dial only once the dialler has proved its address. Otherwise a stranger
// could make the node give up a good link as a ghost.
func (c *Core[E]) answer(conn Conn, preface func(Conn) error) {
	var s session
	err := preface(conn)
	if err == nil {
		s, err = c.greet(conn, nil)
	}
	var l *link
	c.emit(func() {
		c.strangers = slices.DeleteFunc(c.strangers, func(other Conn) bool { return other == conn })
		if err != nil || c.ctx.Err() != nil {
			conn.Close()
			return
		}
		c.neighbours.reached(s.key.Addr())
		l = c.add(asked)
		l.attach(conn, s)
		unreached := slices.ContainsFunc(c.links, func(own *link) bool { return own.seeking == s.key.Addr() })
		c.events = append(c.events, radio.Event{Kind: radio.Asked, Link: l.id, Peer: s.key.Addr(), Beacon: s.beacon, Unreached: unreached})
	})
	if l != nil {
		c.read(l)
	}
}
