// Package kiss drives a modem that speaks KISS, such as Dire Wolf, a hardware TNC or MeshCore's.
// Each packet goes in an AX.25 UI frame, from a call sign to FLOOD.
package kiss

import (
	"bufio"
	"bytes"
	"io"
	"sync/atomic"

	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/modem"
)

// MaxPacketBytes leaves a frame within the 255 bytes of a LoRa modem.
const MaxPacketBytes = 255 - headBytes

const (
	frameEnd      = 0xc0
	escape        = 0xdb
	escapedEnd    = 0xdc
	escapedEscape = 0xdd

	dataCommand     = 0 // on the modem's first port
	hardwareCommand = 6 // MeshCore's reports

	longestFrame = 2048
	// mostRubbish is how many bytes may make no sense, with no sound frame between them.
	mostRubbish = 256
)

// Modem implements modem.Modem.
type Modem struct {
	wire    io.ReadWriteCloser
	in      *bufio.Reader
	head    []byte
	channel gateway.Channel
	rubbish int
	last    atomic.Pointer[[]byte] // the frame that was sent last
}

// Framed is what is left of a radio's channel beside each frame's own bytes.
func Framed(channel gateway.Channel) gateway.Channel {
	const checkAndFlags, stuffing = 4, 63.0 / 62
	channel.BitsPerSecond /= stuffing
	channel.Preamble = channel.Airtime(headBytes + checkAndFlags)
	return channel
}

// New starts to use the wire to a radio.
func New(wire io.ReadWriteCloser, from CallSign, channel gateway.Channel) *Modem {
	return &Modem{wire: wire, in: bufio.NewReader(wire), head: head(from), channel: Framed(channel)}
}

// Channel implements modem.Modem.
func (m *Modem) Channel() gateway.Channel { return m.channel }

// Close implements modem.Modem.
func (m *Modem) Close() error { return m.wire.Close() }

// Send implements modem.Modem.
func (m *Modem) Send(packet []byte) error {
	frame, out := append(bytes.Clone(m.head), packet...), []byte{frameEnd, dataCommand}
	m.last.Store(&frame)
	for _, b := range frame {
		switch b {
		case frameEnd:
			out = append(out, escape, escapedEnd)
		case escape:
			out = append(out, escape, escapedEscape)
		default:
			out = append(out, b)
		}
	}
	_, err := m.wire.Write(append(out, frameEnd))
	return err
}

// Receive implements modem.Modem.
func (m *Modem) Receive() (modem.Event, error) {
	for m.rubbish < mostRubbish {
		raw, err := m.readFrame()
		if err != nil {
			return modem.Event{}, err
		}
		frame, sound := unescape(raw)
		switch {
		case sound && len(frame) == 0, sound && frame[0]&0x0f == hardwareCommand:
		case !sound || frame[0]&0x0f != dataCommand:
			m.rubbish += len(raw)
		case frame[0] == dataCommand && !m.isEcho(frame[1:]):
			m.rubbish = 0
			from, packet := readHead(frame[1:])
			return modem.Event{Bytes: max(len(frame)-1-headBytes, 1), From: from, Packet: packet}, nil
		}
	}
	return modem.Event{}, modem.ErrRubbish
}

// readFrame returns what comes before the next end. It gives up early on what does not begin as a frame, such as a TNC's prompt.
func (m *Modem) readFrame() (raw []byte, err error) {
	for len(raw) < longestFrame && (len(raw) < mostRubbish || raw[0]&0x0f == dataCommand) {
		b, err := m.in.ReadByte()
		if err != nil || b == frameEnd {
			return raw, err
		}
		raw = append(raw, b)
	}
	return nil, modem.ErrRubbish
}

// isEcho knows a frame that the modem hands back as it sends it.
func (m *Modem) isEcho(frame []byte) bool {
	last := m.last.Load()
	return last != nil && bytes.Equal(*last, frame)
}

func unescape(raw []byte) (frame []byte, sound bool) {
	for i := 0; i < len(raw); i++ {
		if raw[i] != escape {
			frame = append(frame, raw[i])
			continue
		}
		switch i++; {
		case i < len(raw) && raw[i] == escapedEnd:
			frame = append(frame, frameEnd)
		case i < len(raw) && raw[i] == escapedEscape:
			frame = append(frame, escape)
		default:
			return nil, false
		}
	}
	return frame, true
}
