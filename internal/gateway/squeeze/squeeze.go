// Package squeeze makes short bodies shorter, with an arithmetic coder whose model has already read some typical ones.
//
// Gateways name a piece by its bytes, so all must squeeze a body alike, on any machine and in any release. A library
// promises no such thing, and gains little on 200 bytes. So all arithmetic here is on integers, and neither it nor
// sample.txt may change without a new version of the packet.
package squeeze

import (
	"bytes"
	"unicode/utf8"
)

// end closes a body. UTF-8 has no such byte.
const end = 0xff

// Pack returns a body's shorter form, or nil if it has none.
func Pack(body []byte) []byte {
	const leastBytes = 8
	if len(body) < leastBytes || !utf8.Valid(body) {
		return nil
	}
	var packed []byte
	span := interval{high: 1<<32 - 1}
	m := borrow()
	defer m.giveBack()
	for _, b := range append(bytes.Clone(body), end) {
		for i := 7; i >= 0; i-- {
			bit := int32(b >> i & 1)
			span.narrow(span.split(m.predict()), bit, func(settled byte) { packed = append(packed, settled) })
			m.learn(bit)
		}
	}
	// Unpack reads zeros past the end, and the top bytes of the two bounds differ.
	if packed = append(packed, byte(span.high>>24)); len(packed) >= len(body) {
		return nil
	}
	return packed
}

// Unpack is the reverse of Pack. It returns nil for bytes that would give more than most.
func Unpack(packed []byte, most int) (body []byte) {
	var at uint32
	pull := func(byte) {
		if at <<= 8; len(packed) > 0 {
			at, packed = at|uint32(packed[0]), packed[1:]
		}
	}
	for range 4 {
		pull(0)
	}
	span := interval{high: 1<<32 - 1}
	m := borrow()
	defer m.giveBack()
	for len(body) <= most {
		var b byte
		for range 8 {
			split, bit := span.split(m.predict()), int32(0)
			if at <= split {
				bit = 1
			}
			span.narrow(split, bit, pull)
			m.learn(bit)
			b = b<<1 | byte(bit)
		}
		if b == end {
			return body
		}
		body = append(body, b)
	}
	return nil
}

// interval is the numbers that stand for the bits so far, less the leading bytes that they all share.
type interval struct{ low, high uint32 }

// split is the last number that stands for a 1.
func (i *interval) split(chance int32) uint32 {
	return i.low + uint32(uint64(i.high-i.low)*uint64(chance)/certain)
}

func (i *interval) narrow(split uint32, bit int32, settled func(byte)) {
	if bit == 1 {
		i.high = split
	} else {
		i.low = split + 1
	}
	for i.low>>24 == i.high>>24 {
		settled(byte(i.low >> 24))
		i.low, i.high = i.low<<8, i.high<<8|0xff
	}
}
