package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Packet is the [packet] table: the one channel that all gateways share.
type Packet struct {
	BitS        float64 `toml:"bit_s"`
	PacketBytes int     `toml:"packet_bytes"`
	PreambleMS  float64 `toml:"preamble_ms"`
	SlotMS      float64 `toml:"slot_ms"`
	Duty        float64 `toml:"duty"`
}

// DefaultPacket is a KISS modem at 1,200 bit/s.
func DefaultPacket() Packet {
	return Packet{BitS: 1200, PacketBytes: 230, PreambleMS: 300, SlotMS: 100, Duty: 1}
}

// Slot is how often a modem tries the channel.
func (p Packet) Slot() time.Duration { return Seconds(p.SlotMS / 1000) }

// Airtime is how long a packet takes.
func (p Packet) Airtime(bytes int) time.Duration {
	return Seconds(p.PreambleMS/1000 + float64(bytes)*8/p.BitS)
}

func (p Packet) check() error {
	return cmp.Or(
		Between("bit_s", p.BitS, 10, 1e7),
		Between("packet_bytes", p.PacketBytes, 32, 4096),
		Between("preamble_ms", p.PreambleMS, 0, 60_000),
		Between("slot_ms", p.SlotMS, 1, 60_000),
		Between("duty", p.Duty, 0.001, 1),
	)
}

// PacketLink says that two gateways hear each other for a period.
type PacketLink struct {
	Contact
	Loss float64
}

// Gateways lists, in order, the phones that have a packet link at any time.
func Gateways(links []PacketLink) (phones []int) {
	for _, l := range links {
		phones = append(phones, l.A, l.B)
	}
	slices.Sort(phones)
	return slices.Compact(phones)
}

func parsePacketLink(r *row) PacketLink {
	return PacketLink{Contact{r.period(3), r.phone(0), r.phone(1)}, r.number(2)}
}

func (s *Scenario) checkPacketLink(l PacketLink) error {
	return cmp.Or(s.checkContact(l.Contact), Between("loss", l.Loss, 0, 1))
}

// checkPacketPairs refuses a pair that would have two losses at once. One row may begin as another ends.
func (s *Scenario) checkPacketPairs() error {
	earlier := map[[2]int][]Span{}
	for row, l := range s.PacketLinks {
		pair := [2]int{min(l.A, l.B), max(l.A, l.B)}
		if slices.ContainsFunc(earlier[pair], func(e Span) bool { return e.From < l.To && l.From < e.To }) {
			return &rowError{packetLinksTable.name, row, fmt.Errorf("phones %d and %d are in an earlier row for some of this time", s.Number(l.A), s.Number(l.B))}
		}
		earlier[pair] = append(earlier[pair], l.Span)
	}
	return nil
}
