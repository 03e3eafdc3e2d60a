package meshtastic

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"floodlight.example/floodlight/internal/gateway"
)

// packetBytes leaves room for the mark, within what the device takes and what its simulated radio passes.
const packetBytes = 225

// modulation is LoRa's: the bandwidth in kHz, the bits of a symbol, and how many bits are sent for four.
type modulation struct{ kHz, spreading, coding float64 }

// presets are by their numbers. The first is Long Fast.
var presets = []modulation{
	{250, 11, 5}, {125, 12, 8}, {62.5, 12, 8}, {250, 10, 5}, {250, 9, 5}, {250, 8, 5}, {250, 7, 5}, {125, 11, 8}, {500, 7, 5}, {500, 11, 8},
}

const noRegion = 0

// duties are of the regions that limit theirs, by their numbers: in Europe, Thailand and Ukraine.
var duties = map[uint64]float64{2: 0.1, 3: 0.1, 12: 0.1, 14: 0.1, 15: 0.01, 29: 0.025, 32: 0.1}

// channelOf reads a device's settings.
func channelOf(lora Message) (gateway.Channel, error) {
	m := modulation{float64(lora.Number(LoRaBandwidth)), float64(lora.Number(LoRaSpreading)), float64(lora.Number(LoRaCoding))}
	preset, region := lora.Number(LoRaPreset), lora.Number(LoRaRegion)
	if lora.Number(LoRaUsesPreset) != 0 && preset < uint64(len(presets)) {
		m = presets[preset]
	}
	switch {
	case region == noRegion:
		return gateway.Channel{}, errors.New("the device sends nothing until its region is set")
	case lora.Number(LoRaSends) == 0:
		return gateway.Channel{}, errors.New("the device has its transmitter turned off")
	case m.kHz < 7 || m.kHz > 2000 || m.spreading < 5 || m.spreading > 12 || m.coding < 5 || m.coding > 8:
		return gateway.Channel{}, fmt.Errorf("the rate of the device's preset %d is not known: choose another, such as Long Fast", preset)
	}
	const preambleSymbols, headBytes = 16 + 4.25 + 8, 16 + 8 + len(mark) + 2 // LoRa's head, the device's, the mark and the check
	symbol := time.Duration(float64(uint(1)<<uint(m.spreading)) / m.kHz * float64(time.Millisecond))
	if symbol > 16*time.Millisecond {
		m.spreading -= 2 // slow symbols carry fewer bits
	}
	c := gateway.Channel{
		BitsPerSecond: m.spreading * 4 / m.coding / symbol.Seconds(), PacketBytes: packetBytes,
		Preamble: time.Duration(preambleSymbols * float64(symbol)), Slot: 6*symbol + 20*time.Millisecond, Duty: cmp.Or(duties[region], 1),
	}
	c.Preamble = c.Airtime(headBytes)
	return c, nil
}
