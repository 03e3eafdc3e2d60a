// Package meshtastic drives a Meshtastic device through its client API, over TCP or a serial port.
// A gateway's packets are broadcasts on the private port that no device passes on, since gateways relay by themselves.
package meshtastic

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/modem"
)

// mark begins a gateway's payload, since other programs use the private port too.
const mark = "\xf1\x0d"

const (
	// A device is asked for a sign of life in each heartbeat, and has patience to give one.
	heartbeat, patience = 20 * time.Second, 65 * time.Second
	mostNodes           = 4096
)

var errSilent = errors.New("the device does not answer: check that it is a Meshtastic device, and that no other program uses it")

// Config says how to use a device.
type Config struct {
	Channel uint32 // the index, among the device's, of the one that gateways share
	// Amateur refuses a device that is not in its licensed mode, in which it gives a call sign and does not encrypt.
	Amateur bool
	Duty    float64 // if it is not zero, and less than the region's
}

// Modem implements modem.Modem and modem.Texter.
type Modem struct {
	cfg     Config
	wire    io.ReadWriteCloser
	in      *bufio.Reader
	channel gateway.Channel
	own     uint32
	nodes   map[uint32]*node
	early   []modem.Event // what came before the end of the settings

	watchdog *time.Timer
	silent   atomic.Bool
	stop     context.CancelFunc

	mu      sync.Mutex // for writes, and answers
	answers map[uint32]answer
}

type node struct {
	name     string
	licensed bool
	at       *modem.Position
}

type answer struct {
	to     modem.Handheld
	text   string
	number uint32
}

// New reads the device's settings. It closes the wire if that fails.
func New(ctx context.Context, wire io.ReadWriteCloser, cfg Config) (*Modem, error) {
	m := &Modem{cfg: cfg, wire: wire, in: bufio.NewReader(wire), nodes: map[uint32]*node{}, answers: map[uint32]answer{}}
	m.watchdog = time.AfterFunc(patience, func() { m.silent.Store(true); wire.Close() })
	defer context.AfterFunc(ctx, func() { wire.Close() })()
	ctx, m.stop = context.WithCancel(context.WithoutCancel(ctx))
	if err := m.readSettings(ctx); err != nil {
		m.Close()
		return nil, err
	}
	go m.repeat(ctx, heartbeat, Message{}.With(ToHeartbeat, nil))
	return m, nil
}

// repeat writes a message now and then. Receive hears of any failure.
func (m *Modem) repeat(ctx context.Context, every time.Duration, message Message) {
	for m.write(message) == nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(every):
		}
	}
}

func (m *Modem) readSettings(ctx context.Context) (err error) {
	const askEvery = 10 * time.Second // to open a serial port restarts some devices, which then miss the request
	nonce := uint64(1<<20 + rand.Uint32N(1<<30))
	asking, answered := context.WithCancel(ctx)
	defer answered()
	go m.repeat(asking, askEvery, Message{}.WithNumber(ToWantConfig, nonce))
	var from, lora Message
	for from.Number(FromConfigEnd) != nonce {
		if from, err = m.read(); err != nil {
			return err
		}
		if own := from.Part(FromOwnInfo); own != nil {
			m.own = uint32(own.Number(NodeNumber))
			answered()
		}
		if part := from.Part(FromConfig).Part(ConfigLoRa); part != nil {
			lora = part
		}
		if event := m.handle(from); event.Text != nil && len(m.early) < mostNodes {
			m.early = append(m.early, event)
		}
	}
	if m.cfg.Amateur && !m.node(m.own).licensed {
		return errors.New("the device is not in its licensed mode, so it would encrypt and give no call sign")
	}
	m.channel, err = channelOf(lora)
	m.channel.Duty = min(m.channel.Duty, cmp.Or(m.cfg.Duty, 1))
	return cmp.Or(err, m.channel.Check())
}

// Channel implements modem.Modem.
func (m *Modem) Channel() gateway.Channel { return m.channel }

// Close implements modem.Modem.
func (m *Modem) Close() error {
	m.stop()
	m.watchdog.Stop()
	return m.wire.Close()
}

func (m *Modem) write(message Message) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, err := m.wire.Write(message.Framed())
	return err
}

func (m *Modem) read() (Message, error) {
	from, err := ReadFrame(m.in)
	if m.silent.Load() {
		return nil, errSilent
	} else if err == nil {
		m.watchdog.Reset(patience)
	}
	return from, err
}

func packetOf(to, channel uint32, port uint64, payload []byte) Message {
	return Message{}.WithFixed(PacketTo, to).WithNumber(PacketChannel, uint64(channel)).
		With(PacketData, Message{}.WithNumber(DataPort, port).With(DataPayload, payload))
}

// Send implements modem.Modem.
func (m *Modem) Send(packet []byte) error {
	return m.write(Message{}.With(ToPacket, packetOf(Everyone, m.cfg.Channel, PrivatePort, append([]byte(mark), packet...))))
}

// Answer implements modem.Texter. The device chooses how many hops it may take.
func (m *Modem) Answer(to modem.Handheld, text string, number uint32) error {
	const mostAwaited = 256
	id := 1 + rand.Uint32N(1<<32-1)
	m.mu.Lock()
	if len(m.answers) >= mostAwaited {
		clear(m.answers)
	}
	m.answers[id] = answer{to, text, number}
	m.mu.Unlock()
	return m.write(Message{}.With(ToPacket, packetOf(to.Node, to.Channel, TextPort, []byte(text)).WithFixed(PacketID, id).WithNumber(PacketWantAck, 1)))
}

// Receive implements modem.Modem.
func (m *Modem) Receive() (event modem.Event, err error) {
	if len(m.early) > 0 {
		event, m.early = m.early[0], m.early[1:]
	}
	for event.Bytes == 0 && event.Delivered == 0 {
		from, err := m.read()
		if err != nil {
			return event, err
		} else if from.Number(FromRebooted) != 0 {
			return event, errors.New("the device has restarted")
		}
		event = m.handle(from)
	}
	return event, nil
}

func (m *Modem) node(number uint32) *node {
	if m.nodes[number] == nil {
		for other := range m.nodes {
			if len(m.nodes) < mostNodes {
				break
			}
			delete(m.nodes, other)
		}
		m.nodes[number] = &node{}
	}
	return m.nodes[number]
}

func (m *Modem) handle(from Message) (event modem.Event) {
	if info := from.Part(FromNodeInfo); info != nil {
		n := m.node(uint32(info.Number(NodeNumber)))
		n.readUser(info.Part(NodeUser))
		n.readPosition(info.Part(NodePosition))
	}
	packet := from.Part(FromPacket)
	data, sender, to := packet.Part(PacketData), packet.Fixed(PacketFrom), packet.Fixed(PacketTo)
	port, payload := data.Number(DataPort), data.Part(DataPayload)
	if port == RoutingPort {
		event.Delivered = m.settle(data.Fixed(DataAnswers), sender, payload.Number(RoutingError))
	}
	if sender == m.own || sender == 0 {
		return event
	}
	n := m.node(sender)
	event.Bytes, event.From = max(len(payload), len(packet.Part(PacketSealed)), 1), cmp.Or(n.name, fmt.Sprintf("!%08x", sender))
	switch channel := uint32(packet.Number(PacketChannel)); {
	case port == UserPort:
		n.readUser(payload)
	case port == PositionPort:
		n.readPosition(payload)
	case port == PrivatePort && channel == m.cfg.Channel && bytes.HasPrefix(payload, []byte(mark)):
		event.Packet = payload[len(mark):]
	case port == TextPort && (to == m.own || to == Everyone):
		event.Text = &modem.Text{
			Handheld: modem.Handheld{Node: sender, Channel: channel, Public: to == Everyone},
			Number:   packet.Fixed(PacketID), Words: strings.ToValidUTF8(string(payload), "\uFFFD"), Name: n.name, At: n.at,
		}
	}
	return event
}

// settle takes a word on what became of an answer, and returns its number if it need not be sent again.
func (m *Modem) settle(id, from uint32, failure uint64) (number uint32) {
	const unacknowledged = 5
	m.mu.Lock()
	a, awaited := m.answers[id]
	m.mu.Unlock()
	switch {
	case !awaited:
	case failure == 0 && (from == a.to.Node || a.to.Node == Everyone):
		return a.number
	case failure != 0 && failure != unacknowledged && a.to.Public:
		// A device writes to one handheld only if it has that one's key. If this fails, so will the next read.
		_ = m.Answer(modem.Handheld{Node: Everyone, Channel: a.to.Channel}, fmt.Sprintf("!%08x: %s", a.to.Node, a.text), a.number)
	}
	return 0
}

func (n *node) readUser(user Message) {
	n.name, n.licensed = strings.ToValidUTF8(string(user.Part(UserName)), "\uFFFD"), user.Number(UserLicensed) != 0
}

// readPosition takes one in ten-millionths of a degree, of which a device may give only the top bits.
func (n *node) readPosition(position Message) {
	const unit, metresEach = 1e7, 111_320 / 1e7
	at := modem.Position{Lat: float64(int32(position.Fixed(PositionLat))) / unit, Lon: float64(int32(position.Fixed(PositionLon))) / unit}
	if at == (modem.Position{}) {
		return
	}
	if taken := position.Fixed(PositionTime); taken != 0 {
		at.Taken = time.Unix(int64(taken), 0)
	}
	if bits := position.Number(PositionBits); bits > 0 && bits < 32 {
		at.WithinM = int(float64(uint64(1)<<(31-bits)) * metresEach)
	}
	n.at = &at
}
