package wire

import (
	"encoding/binary"
	"slices"

	"floodlight.example/floodlight/internal/mesh/link"
)

// Ties names the phones that a node is linked to, by the low 16 bits of their ids. The zero Ties names none.
type Ties struct {
	count uint8
	ids   [8]uint16
}

// Add names one more, if there is room.
func (t *Ties) Add(id link.ID) {
	if int(t.count) < len(t.ids) {
		t.ids[t.count] = uint16(id)
		t.count++
	}
}

// Has reports whether a phone is named.
func (t *Ties) Has(id link.ID) bool { return slices.Contains(t.ids[:t.count], uint16(id)) }

// AppendTies writes the payload of a FlowTies.
func AppendTies(to []byte, t *Ties) []byte {
	to = append(to, byte(FlowTies))
	for _, id := range t.ids[:t.count] {
		to = binary.BigEndian.AppendUint16(to, id)
	}
	return to
}

// ParseTies reads it, and ignores the ids that it has no room for.
func ParseTies(payload []byte) (t Ties, err error) {
	if len(payload)%2 == 0 {
		return t, ErrMalformed
	}
	for id := range slices.Chunk(payload[1:], 2) {
		t.Add(link.ID(binary.BigEndian.Uint16(id)))
	}
	return t, nil
}
