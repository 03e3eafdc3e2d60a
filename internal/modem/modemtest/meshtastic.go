package modemtest

import (
	"bufio"
	"io"
	"sync"

	mt "floodlight.example/floodlight/internal/modem/meshtastic"
)

// Meshtastic is a channel of Meshtastic devices, on their fastest preset.
type Meshtastic struct {
	mu      sync.Mutex
	devices []*Device
	ids     uint32
}

// Device is one of them. Set its fields before its first use.
type Device struct {
	Number   uint32
	Name     string
	Licensed bool
	NoRegion bool
	Keyless  bool        // no other can write to it alone
	Texts    chan string // what it has been sent

	mesh *Meshtastic
	wire io.Writer
	away bool
}

// Add makes a device.
func (m *Meshtastic) Add(number uint32, name string) *Device {
	m.mu.Lock()
	defer m.mu.Unlock()
	d := &Device{Number: number, Name: name, Texts: make(chan string, 100), mesh: m}
	m.devices = append(m.devices, d)
	return d
}

// Serve is the device's client API, until the wire fails.
func (d *Device) Serve(wire io.ReadWriter) {
	for in := bufio.NewReader(wire); ; {
		to, err := mt.ReadFrame(in)
		if err != nil {
			return
		}
		d.mesh.mu.Lock()
		switch nonce := to.Number(mt.ToWantConfig); {
		case nonce != 0:
			d.wire = wire
			d.tellSettings(nonce)
		case to.Part(mt.ToPacket) != nil:
			d.send(to.Part(mt.ToPacket))
		default:
			d.tell(mt.Message{}.With(mt.FromQueue, nil))
		}
		d.mesh.mu.Unlock()
	}
}

// tell writes a line of the log before each frame, as a serial port may.
func (d *Device) tell(from mt.Message) {
	if d.wire != nil {
		_, _ = d.wire.Write(append([]byte("DEBUG | ??:??:?? 1 [Router] Größe\r\n"), from.Framed()...)) // Serve hears of a failure
	}
}

func number(is bool) uint64 {
	if is {
		return 1
	}
	return 0
}

func (d *Device) tellSettings(nonce uint64) {
	const shortTurbo = 8
	d.tell(mt.Message{}.With(mt.FromOwnInfo, mt.Message{}.WithNumber(mt.NodeNumber, uint64(d.Number))))
	for _, other := range d.mesh.devices {
		user := mt.Message{}.With(mt.UserName, []byte(other.Name)).WithNumber(mt.UserLicensed, number(other.Licensed))
		d.tell(mt.Message{}.With(mt.FromNodeInfo, mt.Message{}.WithNumber(mt.NodeNumber, uint64(other.Number)).With(mt.NodeUser, user)))
	}
	lora := mt.Message{}.WithNumber(mt.LoRaUsesPreset, 1).WithNumber(mt.LoRaPreset, shortTurbo).WithNumber(mt.LoRaRegion, number(!d.NoRegion)).WithNumber(mt.LoRaSends, 1)
	d.tell(mt.Message{}.With(mt.FromConfig, mt.Message{}.With(mt.ConfigLoRa, lora)))
	d.tell(mt.Message{}.WithNumber(mt.FromConfigEnd, nonce))
}

func (d *Device) send(packet mt.Message) {
	const mostPayload, noKey = 233, 39
	to, data := packet.Fixed(mt.PacketTo), packet.Part(mt.PacketData)
	report := func(from uint32, failure uint64) {
		if packet.Number(mt.PacketWantAck) != 0 {
			word := mt.Message{}.WithNumber(mt.DataPort, mt.RoutingPort).With(mt.DataPayload, mt.Message{}.WithNumber(mt.RoutingError, failure))
			d.tell(mt.Message{}.With(mt.FromPacket, mt.Message{}.WithFixed(mt.PacketFrom, from).With(mt.PacketData, word.WithFixed(mt.DataAnswers, packet.Fixed(mt.PacketID)))))
		}
	}
	for _, other := range d.mesh.devices {
		switch {
		case other == d || other.away || to != other.Number && to != mt.Everyone || len(data.Part(mt.DataPayload)) > mostPayload:
			continue
		case to != mt.Everyone && other.Keyless:
			report(d.Number, noKey)
			return
		case data.Number(mt.DataPort) == mt.TextPort:
			select {
			case other.Texts <- string(data.Part(mt.DataPayload)):
			default:
			}
		}
		if other.tell(mt.Message{}.With(mt.FromPacket, append(mt.Message{}.WithFixed(mt.PacketFrom, d.Number), packet...))); to != mt.Everyone {
			report(to, 0)
		}
	}
	report(d.Number, 0) // which says only that some device has passed it on
}

func (d *Device) act(to uint32, port uint64, payload []byte) {
	d.mesh.mu.Lock()
	defer d.mesh.mu.Unlock()
	d.mesh.ids++
	d.send(mt.Message{}.WithFixed(mt.PacketTo, to).WithFixed(mt.PacketID, d.mesh.ids).
		With(mt.PacketData, mt.Message{}.WithNumber(mt.DataPort, port).With(mt.DataPayload, payload)))
}

// Type sends a text.
func (d *Device) Type(to uint32, text string) { d.act(to, mt.TextPort, []byte(text)) }

// Move sends a position, of which so many bits are true.
func (d *Device) Move(lat, lon float64, bits uint64) {
	d.act(mt.Everyone, mt.PositionPort, mt.Message{}.
		WithFixed(mt.PositionLat, uint32(int32(lat*1e7))).WithFixed(mt.PositionLon, uint32(int32(lon*1e7))).WithNumber(mt.PositionBits, bits))
}

// SetAway takes the device out of range of what others send, or brings it back.
func (d *Device) SetAway(away bool) {
	d.mesh.mu.Lock()
	defer d.mesh.mu.Unlock()
	d.away = away
}
