package lan

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/support/socket"
	"floodlight.example/floodlight/radio"
)

// TCP joins small writes into large packets, unless only one is ever under way. So where its segments are too large for the path
// and cannot be made smaller, a link is paced: each end sends a piece, and waits until the other says that it has it.
//
//	length 2 | bytes
//
// A length of zero is that answer. A piece and an answer fit a packet of 576 bytes, with every option of TCP.
const pieceBytes = 480

// carrier is a connection that may come to be paced.
type carrier struct {
	stream   socket.Stream
	paced    atomic.Pointer[net.Conn] // takes its place, if set
	patience atomic.Int64             // see Supervise
	fittedAt time.Time                // the reader's
	sparse   bool                     // its path is thin

	// Set once it is to be a link.
	far     netip.AddrPort // where the other radio listens
	marked  bool           // that is on a thin peer's host
	resting *resting
}

// Sparse implements streams.Sparse.
func (c *carrier) Sparse() bool { return c.sparse }

// Describe implements streams.Described.
func (c *carrier) Describe() (medium radio.MediumID, marked bool) {
	if c.sparse {
		medium = thinMedium
	}
	return medium, c.marked
}

// fitRetries leaves a thin path the time that a full segment may add to its round trip.
func (c *carrier) fitRetries() {
	var least time.Duration
	if c.sparse {
		least = 2 * thinTicks * time.Second
	}
	fitRetries(c.stream.Conn, least, time.Duration(c.patience.Load()))
}

func (c *carrier) conn() net.Conn {
	if paced := c.paced.Load(); paced != nil {
		return *paced
	}
	return &c.stream
}

// Read also has TCP's retries follow the round trip, since the machine is awake anyway when bytes have come.
func (c *carrier) Read(buffer []byte) (int, error) {
	defer c.refit()
	return c.conn().Read(buffer)
}

func (c *carrier) refit() {
	if time.Since(c.fittedAt) >= refitPeriod {
		c.fittedAt = time.Now()
		c.fitRetries()
	}
}

// Hush implements streams.Quiet. A paced link has a reader of its own.
func (c *carrier) Hush(on bool) bool { return c.paced.Load() == nil && c.stream.Hush(on) }

// TryRead implements streams.Quiet.
func (c *carrier) TryRead(buffer []byte) (int, error) {
	defer c.refit()
	return c.stream.TryRead(buffer)
}

func (c *carrier) Write(data []byte) (int, error) { return c.conn().Write(data) }
func (c *carrier) SetDeadline(t time.Time) error  { return c.conn().SetDeadline(t) }

func (c *carrier) TryWrite(data []byte) int {
	if c.paced.Load() != nil {
		return 0
	}
	return c.stream.TryWrite(data)
}

func (c *carrier) Close() error {
	if c.resting != nil {
		c.resting.put(c, false)
	}
	if paced := c.paced.Load(); paced != nil {
		(*paced).Close()
	}
	return c.stream.Close()
}

// pace has all that follows go in pieces, until the connection ends.
func (c *carrier) pace() {
	near, far := net.Pipe()
	c.paced.Store(&near)
	_ = c.stream.SetDeadline(time.Time{}) // it fails only once the stream is closed, which the next read shows
	answers := make(chan struct{}, 1)
	go sendPieces(c.stream.Conn, far, answers)
	go func() {
		receivePieces(c.stream.Conn, far, answers)
		far.Close()
		close(answers)
	}()
}

func sendPieces(tcp io.Writer, from io.Reader, answers <-chan struct{}) {
	piece := make([]byte, 2+pieceBytes)
	for answered := true; answered; _, answered = <-answers {
		size, err := from.Read(piece[2:])
		if err != nil {
			return
		}
		binary.BigEndian.PutUint16(piece, uint16(size))
		if _, err := tcp.Write(piece[:2+size]); err != nil {
			return
		}
	}
}

func receivePieces(tcp io.ReadWriter, to io.Writer, answers chan<- struct{}) {
	piece := make([]byte, pieceBytes)
	for {
		_, err := io.ReadFull(tcp, piece[:2])
		size := int64(binary.BigEndian.Uint16(piece))
		switch {
		case err != nil || size > pieceBytes || size == 0 && len(answers) > 0:
			return
		case size == 0:
			answers <- struct{}{}
			continue
		}
		if _, err := io.ReadFull(tcp, piece[:size]); err != nil {
			return
		}
		if _, err := tcp.Write([]byte{0, 0}); err != nil {
			return
		}
		if _, err := to.Write(piece[:size]); err != nil {
			return
		}
	}
}
