package lan

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/socket"
	"floodlight.example/floodlight/radio"
)

const (
	// connectTimeout lets TCP repeat one lost SYN, and leaves time in the dial for another endpoint.
	connectTimeout   = 2500 * time.Millisecond
	handshakeTimeout = 3 * time.Second
	// maxStrangers bounds the handshakes under way. The oldest gives way, so idle connections shut nobody out.
	maxStrangers = 64
	acceptPause  = 100 * time.Millisecond
)

// Dial implements radio.Port.
func (r *Radio) Dial(peer radio.Addr) radio.Link {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.add(dialling)
	if r.ctx.Err() != nil {
		return l.id
	}
	var ctx context.Context
	ctx, l.cancelDial = context.WithCancel(r.ctx)
	endpoints := r.neighbours.endpoints(peer)
	r.workers.Go(func() {
		for _, endpoint := range endpoints {
			if r.dialAt(ctx, l, peer, endpoint) {
				r.read(l)
				return
			}
		}
		r.emit(l.fail)
	})
	return l.id
}

func (r *Radio) dialAt(ctx context.Context, l *link, peer radio.Addr, endpoint netip.AddrPort) bool {
	if ctx.Err() != nil {
		return false
	}
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	var s session
	conn, err := dialer.DialContext(ctx, "tcp4", endpoint.String())
	if err == nil {
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		s, err = r.greet(conn, peer)
		stop()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.neighbours.tried(peer, endpoint, err == nil)
	if err != nil {
		r.cfg.Logger.Debug("dial failed", "peer", peer, "at", endpoint, "error", err)
		return false
	}
	return l.attach(conn, s)
}

// greet runs the handshake, and closes the connection if that fails.
func (r *Radio) greet(conn net.Conn, dialled radio.Addr) (s session, err error) {
	if err = conn.SetDeadline(time.Now().Add(handshakeTimeout)); err == nil {
		s, err = handshake(conn, r.key, dialled)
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
func (l *link) attach(conn net.Conn, s session) bool {
	wrapped, err := socket.NewStream(conn.(*net.TCPConn))
	if err != nil || l.state >= failed {
		conn.Close()
		l.fail()
		return false
	}
	l.conn, l.session = wrapped, s
	return true
}

func (r *Radio) acceptLoop() {
	for r.ctx.Err() == nil {
		conn, err := r.listener.Accept()
		if err != nil { // perhaps out of file descriptors, which passes
			r.pause(acceptPause)
			continue
		}
		r.mu.Lock()
		if r.ctx.Err() != nil {
			conn.Close()
		}
		if len(r.strangers) == maxStrangers {
			r.strangers[0].Close()
			r.strangers = slices.Delete(r.strangers, 0, 1)
		}
		r.strangers = append(r.strangers, conn)
		r.mu.Unlock()
		r.workers.Go(func() { r.answer(conn) })
	}
}

// answer asks the node about a dial only once the dialler has proved its address. Otherwise a stranger
// could make the node give up a good link as a ghost.
func (r *Radio) answer(conn net.Conn) {
	s, err := r.greet(conn, 0)
	var l *link
	r.emit(func() {
		r.strangers = slices.DeleteFunc(r.strangers, func(c net.Conn) bool { return c == conn })
		if err != nil || s.peer == r.limits.Addr || r.ctx.Err() != nil {
			conn.Close()
			return
		}
		if added := r.add(asked); added.attach(conn, s) {
			l = added
			r.events = append(r.events, radio.Event{Kind: radio.Asked, Link: l.id, Peer: s.peer})
		}
	})
	if l != nil {
		r.read(l)
	}
}

// pause waits, unless the radio stops first.
func (r *Radio) pause(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
	}
}
