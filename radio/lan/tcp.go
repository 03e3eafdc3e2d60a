package lan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/support/socket"
	"floodlight.example/floodlight/radio/internal/streams"
)

const (
	// connectTimeout lets TCP repeat one lost SYN, and leaves time in the dial for another endpoint.
	connectTimeout = 2500 * time.Millisecond
	// slowConnectTimeout takes its place for slowTicks after a connection has needed longer.
	slowConnectTimeout, slowTicks = 5 * time.Second, 60
	// probeTimeout, with twice the time that it took to connect, lets the slowest useful path, of 64 kbit/s, carry a probe both ways behind a full queue.
	probeTimeout = 2 * time.Second
	// answerTimeout is the longest wait for a hello or a beacon that is due.
	answerTimeout = 5 * time.Second
	dialTicks     = 7
	// refitPeriod is the least time between two readings of a link's round trip.
	refitPeriod = time.Second
	// longestProbe is about as long as a dial waits for any other answer.
	longestProbe = dialTicks*streams.TickPeriod - 100*time.Millisecond
)

// A network that drops large packets without a word would let a link come up, and then jam it at its first long message.
// So each dial first sends a full segment both ways. Its size fits the least that IPv6 promises to carry.
const fullSegment = 1220

// attempt is one way to get that through.
type attempt struct {
	segment int
	purpose byte
}

// attemptsAtOneSize is for a system that cannot make its segments smaller. A paced link is slow, so one stall must not lead to it.
var attemptsAtOneSize = []attempt{{fullSegment, forLink}, {fullSegment, forLink}, {fullSegment, forPacedLink}}

// thinAttempt has no probe. Its segments fit the least that IPv4 promises to carry.
var thinAttempt = attempt{536, forThinLink}

var errNotAdmitted = errors.New("a public IPv6 address, or a radio that is not listed")

func accept(listener *net.TCPListener) (streams.Conn, error) {
	conn, err := listener.AcceptTCP()
	if err != nil {
		return nil, err
	}
	stream, err := socket.NewStream(conn)
	return &carrier{stream: stream}, err
}

// call opens a connection that closes when ctx ends, unless keep has been called.
//
// A firewall and a long queue look alike for the first seconds, and a dial cannot wait for each firewall. So one that has
// given up leaves the system trying, and a late answer makes the next ones patient.
func (r *Radio) call(ctx context.Context, at endpoint, segment int) (_ socket.Stream, keep func() bool, _ error) {
	patience := connectTimeout
	if r.slowTicksLeft.Load() > 0 || r.paths.to(at.Addr()) == thin {
		patience = slowConnectTimeout
	}
	waiting, stop := context.WithTimeoutCause(ctx, patience, os.ErrDeadlineExceeded)
	defer stop()
	type result struct {
		conn net.Conn
		err  error
	}
	done := make(chan result)
	r.core.Go(func(running context.Context) {
		dialer, began := net.Dialer{Timeout: slowConnectTimeout, KeepAlive: -1, Control: r.prepare(at, segment)}, time.Now()
		conn, err := dialer.DialContext(running, "tcp", byIndex(at.AddrPort).String())
		if err == nil && time.Since(began) > connectTimeout {
			r.slowTicksLeft.Store(slowTicks)
		}
		select {
		case done <- result{conn, err}:
		case <-waiting.Done():
			if err == nil {
				conn.Close()
			}
		}
	})
	select {
	case <-waiting.Done():
		return socket.Stream{}, nil, context.Cause(waiting)
	case got := <-done:
		if got.err != nil {
			return socket.Stream{}, nil, got.err
		}
		stream, err := socket.NewStream(got.conn.(*net.TCPConn))
		return stream, context.AfterFunc(ctx, func() { got.conn.Close() }), err
	}
}

// The system gives a resting link up after restTimeout with no answer, which needs no program at
// the other end. It asks restProbes times in the second half of that.
const restTimeout, restProbes = 12 * time.Second, 6

// Supervise implements streams.Supervised.
func (c *carrier) Supervise(on bool) {
	if c.resting != nil {
		c.resting.put(c, on)
	}
	conn := c.stream.Conn.(*net.TCPConn)
	// If a system refuses, the node still drops a link that leaves a search unanswered.
	timeout := restTimeout
	if c.sparse {
		timeout *= 2
	}
	_ = conn.SetKeepAliveConfig(net.KeepAliveConfig{
		Enable: on, Idle: timeout / 2, Interval: timeout / 2 / restProbes, Count: restProbes,
	})
	if !on {
		timeout = 0
	}
	c.patience.Store(int64(timeout))
	c.fitRetries()
}

// exchange writes a request, and then reads as many bytes as answer holds.
func exchange(conn streams.Conn, request, answer []byte, timeout time.Duration) error {
	err := conn.SetDeadline(time.Now().Add(timeout))
	if err == nil && len(request) > 0 {
		_, err = conn.Write(request)
	}
	if err == nil {
		_, err = io.ReadFull(conn, answer)
	}
	return err
}

func (r *Radio) connect(ctx context.Context, at endpoint, renew func()) (streams.Conn, error) {
	defer r.paths.dialling(at.Addr())()
	for _, try := range attempts {
		known := r.paths.to(at.Addr())
		if known == thin {
			try = thinAttempt
			if r.awaitTurn(ctx, at.Addr(), renew); ctx.Err() != nil {
				return nil, ctx.Err()
			}
		}
		if r.slowTicksLeft.Load() > 0 { // or a dead endpoint would leave the next too little time
			renew()
		}
		began := time.Now()
		stream, keep, err := r.call(ctx, at, try.segment)
		if err != nil {
			return nil, err
		}
		renew()
		took := time.Since(began)
		conn, timeout := &carrier{stream: stream, sparse: known == thin}, min(probeTimeout+2*took, longestProbe)
		if conn.fitRetries(); known == hidden {
			timeout = longestProbe
		}
		midway := time.AfterFunc(longestProbe/2, renew) // or on a busy machine the dial could end before the probe
		err = sendProbe(conn, hello{try.purpose, r.LocalAddr().Port()}, timeout)
		midway.Stop()
		if keep(); err == nil {
			conn.fitRetries()
			r.adopt(conn, at.AddrPort)
			return conn, nil
		}
		_ = stream.Conn.(*net.TCPConn).SetLinger(0) // or the system would go on repeating the probe into a full path
		conn.Close()
		if !errors.Is(err, os.ErrDeadlineExceeded) && time.Since(began) < answerTimeout { // or it has waited in vain too
			return nil, fmt.Errorf("it hung up, as another version would: %w", err)
		}
		if renew(); took >= thinConnect && canShrinkSegments {
			r.paths.note(at.Addr(), thin)
		}
	}
	if r.paths.to(at.Addr()) != thin {
		r.paths.note(at.Addr(), hidden)
	}
	return nil, errors.New("it connects and then is silent: the network may be dropping even small packets")
}

// adopt notes where a connection that is to be a link leads.
func (r *Radio) adopt(conn *carrier, far netip.AddrPort) {
	if r.guests == nil { // or strangers, who have proved nothing yet, could have beacons sent to them
		r.former.linked(far)
	}
	conn.far, conn.resting = far, &r.resting
	conn.marked = slices.ContainsFunc(r.named, func(p *namedPeer) bool { return p.thin && p.hasHost(far.Addr()) })
}

func sendProbe(conn *carrier, h hello, timeout time.Duration) error {
	if h.purpose == forThinLink {
		return exchange(conn, h.encode(), nil, timeout)
	}
	probe := make([]byte, fullSegment)
	if copy(probe, h.encode()); h.purpose == forLink {
		return exchange(conn, probe, probe, timeout)
	}
	if err := exchange(conn, probe[:helloBytes], nil, timeout); err != nil {
		return err
	}
	conn.pace()
	if err := exchange(conn, nil, probe, timeout); err != nil { // first, since a paced write waits for its reader
		return err
	}
	return exchange(conn, probe[helloBytes:], nil, timeout)
}

// readHello returns nil once a connection is ready for a link's handshake.
func (r *Radio) readHello(conn streams.Conn) error {
	caller := conn.(*carrier).stream.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
	if !r.admits(caller) {
		return errNotAdmitted
	}
	var raw [helloBytes]byte
	if err := exchange(conn, nil, raw[:], answerTimeout); err != nil {
		return err
	}
	h, err := parseHello(raw)
	if err != nil {
		return err
	}
	if h.purpose == forBeacons {
		return r.answerBeacons(conn, netip.AddrPortFrom(caller, h.port))
	}
	r.adopt(conn.(*carrier), netip.AddrPortFrom(caller, h.port))
	defer conn.(*carrier).fitRetries()
	switch h.purpose {
	case forThinLink:
		conn.(*carrier).sparse = true
		r.paths.note(caller, thin)
		return nil
	case forPacedLink:
		conn.(*carrier).pace()
	}
	probe := make([]byte, fullSegment)
	return exchange(conn, probe, probe[helloBytes:], answerTimeout)
}
