package squeeze

import (
	"bytes"
	_ "embed"
	"slices"
	"sync"
)

// sample has a body on each line, with ␞ for the byte that begins a trailer.
//
//go:embed sample.txt
var sample []byte

const (
	certain   = 1 << 12 // chances are out of this
	mostOdds  = 3071    // odds are in 256ths of a doubling
	contexts  = 9
	tableBits = 20
	mostCount = 30
	fields    = 64
)

// chanceOf is the logistic function, with a straight line for each doubling.
func chanceOf(odds int32) int32 {
	if odds < 0 {
		return certain - chanceOf(-odds)
	}
	odds = min(odds, mostOdds)
	ratio := (256 + odds%256) << (odds / 256)
	return certain - max(1, certain*256/(ratio+256))
}

// counts says how often each bit has followed one context.
type counts [2]uint8

// model predicts each bit from the counts of several contexts, and weighs those by how well they have done in the same field.
type model struct {
	table []counts
	odds  [mostCount + 1][mostCount + 1]int32
	place
	weights [fields][contexts]int32

	slots  [contexts]uint32
	inputs [contexts]int32
	chance int32

	// A body is learned from as it goes, and then forgotten.
	mu     sync.Mutex
	primed [fields][contexts]int32
	undo   []change
}

type change struct {
	slot uint32
	was  counts
}

// place is how far a body has come.
type place struct {
	last    uint64 // its latest bytes
	partial uint32 // the bits of the next, after a 1
	word    uint64 // a hash of the letters since the last other sign
	key     uint64 // of the trailer's latest key, or 0 in the text
	since   uint64 // bytes after that key
}

var shared = sync.OnceValue(func() *model {
	m := &model{table: make([]counts, 1<<tableBits)}
	for zeros := range m.odds {
		for ones := range m.odds[zeros] {
			for want := int32(certain * (4*max(zeros, ones) + 1) / (4*(zeros+ones) + 2)); chanceOf(m.odds[zeros][ones]) < want; {
				m.odds[zeros][ones]++
			}
			if zeros > ones {
				m.odds[zeros][ones] *= -1
			}
		}
	}
	for field := range m.weights {
		for i := range m.weights[field] {
			m.weights[field][i] = 1 << 16 / 4
		}
	}
	for line := range bytes.Lines(bytes.ReplaceAll(sample, []byte("␞"), []byte{0x1e})) {
		m.place = place{partial: 1}
		for _, b := range append(bytes.Clone(bytes.TrimRight(line, "\r\n")), end) {
			for i := 7; i >= 0; i-- {
				m.predict()
				m.learn(int32(b >> i & 1))
			}
		}
		m.undo = m.undo[:0]
	}
	m.primed = m.weights
	return m
})

func borrow() *model {
	m := shared()
	m.mu.Lock()
	m.place = place{partial: 1}
	return m
}

func (m *model) giveBack() {
	for _, c := range slices.Backward(m.undo) {
		m.table[c.slot] = c.was
	}
	m.weights, m.undo = m.primed, m.undo[:0]
	m.mu.Unlock()
}

const golden = 0x9e3779b97f4a7c15

func (m *model) field() *[contexts]int32 { return &m.weights[m.key*golden>>32%fields] }

// predict returns the chance that the next bit is a 1.
func (m *model) predict() int32 {
	var sum int64
	for i, context := range [contexts]uint64{0, m.last << 56, m.last << 48, m.last << 40, m.last << 32, m.last << 16, m.word, m.key, m.key + m.since<<32} {
		hash := (context ^ context>>29 + uint64(i)) * golden
		m.slots[i] = uint32((hash ^ hash>>31 + uint64(m.partial)) * golden >> (64 - tableBits))
		seen := m.table[m.slots[i]]
		m.inputs[i] = m.odds[seen[0]][seen[1]]
		sum += int64(m.inputs[i]) * int64(m.field()[i])
	}
	m.chance = chanceOf(int32(max(-mostOdds, min(sum>>16, mostOdds))))
	return m.chance
}

func (m *model) learn(bit int32) {
	const rate = 11
	for i, slot := range m.slots {
		m.field()[i] += m.inputs[i] * (bit*certain - m.chance) >> rate
		seen := &m.table[slot]
		m.undo = append(m.undo, change{slot, *seen})
		if seen[bit]++; seen[bit] > mostCount {
			seen[0], seen[1] = seen[0]/2, seen[1]/2
		}
	}
	if m.partial = m.partial<<1 | uint32(bit); m.partial > 0xff {
		m.advance(byte(m.partial))
	}
}

func (p *place) advance(b byte) {
	p.last, p.partial, p.since = p.last<<8|uint64(b), 1, p.since+1
	switch lower := b | 0x20; {
	case 'a' <= lower && lower <= 'z' || b >= 0x80:
		p.word = (p.word + uint64(lower)) * golden
	case uint16(p.last) == '"'<<8|':':
		p.key, p.since = p.last>>16&0xffffff, 0
		fallthrough
	default:
		p.word = 0
	}
}
