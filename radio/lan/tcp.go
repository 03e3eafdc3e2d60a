package lan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"time"

	"floodlight.example/floodlight/internal/socket"
	"floodlight.example/floodlight/radio/internal/streams"
)

const (
	// connectTimeout lets TCP repeat one lost SYN, and leaves time in the dial for another endpoint.
	connectTimeout = 2500 * time.Millisecond
	// probeTimeout lets the slowest useful path, of 64 kbit/s, carry a probe both ways behind a full queue.
	probeTimeout = 2 * time.Second
	// answerTimeout is the longest wait for a hello or a beacon that is due.
	answerTimeout = 5 * time.Second
	dialTicks     = 7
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

var errNotAdmitted = errors.New("a public IPv6 address")

func accept(listener *net.TCPListener) (streams.Conn, error) {
	conn, err := listener.AcceptTCP()
	if err != nil {
		return nil, err
	}
	stream, err := socket.NewStream(conn)
	return &carrier{stream: stream}, err
}

// call opens a connection that closes when ctx ends, unless keep has been called.
func call(ctx context.Context, at endpoint, segment int) (_ socket.Stream, keep func() bool, _ error) {
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1, Control: tune(at.Addr(), segment, at.via)}
	conn, err := dialer.DialContext(ctx, "tcp", byIndex(at.AddrPort).String())
	if err != nil {
		return socket.Stream{}, nil, err
	}
	stream, err := socket.NewStream(conn.(*net.TCPConn))
	return stream, context.AfterFunc(ctx, func() { conn.Close() }), err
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

func (r *Radio) connect(ctx context.Context, at endpoint) (streams.Conn, error) {
	for _, try := range attempts {
		stream, keep, err := call(ctx, at, try.segment)
		if err != nil {
			return nil, err
		}
		conn := &carrier{stream: stream}
		err = sendProbe(conn, hello{try.purpose, r.LocalAddr().Port()})
		if keep(); err == nil {
			return conn, nil
		}
		conn.Close()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, fmt.Errorf("it hung up, as another version would: %w", err)
		}
	}
	return nil, errors.New("it connects and then is silent: the network may be dropping even small packets")
}

func sendProbe(conn *carrier, h hello) error {
	probe := make([]byte, fullSegment)
	if copy(probe, h.encode()); h.purpose == forLink {
		return exchange(conn, probe, probe, probeTimeout)
	}
	if err := exchange(conn, probe[:helloBytes], nil, probeTimeout); err != nil {
		return err
	}
	conn.pace()
	if err := exchange(conn, nil, probe, probeTimeout); err != nil { // first, since a paced write waits for its reader
		return err
	}
	return exchange(conn, probe[helloBytes:], nil, probeTimeout)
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
	if h.purpose == forPacedLink {
		conn.(*carrier).pace()
	}
	probe := make([]byte, fullSegment)
	return exchange(conn, probe, probe[helloBytes:], answerTimeout)
}
