package wire

import "math/bits"

// Circle is the phones in one phone's range, as a Bloom filter of their tags.
type Circle [32]byte

// Add puts a phone in.
func (c *Circle) Add(tag uint16) { c[tag/8%32] |= 1 << (tag % 8) }

// Has reports whether a phone may be in.
func (c *Circle) Has(tag uint16) bool { return c[tag/8%32]&(1<<(tag%8)) != 0 }

// Fill is the chance that Has is wrong about a stranger.
func (c *Circle) Fill() float64 {
	set := 0
	for _, b := range c {
		set += bits.OnesCount8(b)
	}
	return float64(set) / float64(8*len(c))
}

// ParseCircle reads a circle record. Later versions may add fields at the end.
func ParseCircle(payload []byte) (c Circle, err error) {
	if copy(c[:], payload) < len(c) {
		return Circle{}, ErrMalformed
	}
	return c, nil
}
