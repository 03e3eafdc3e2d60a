package gateway

import (
	"math"
	"math/bits"
)

// filter is a Bloom filter of pieces. It never denies one that is in it. Each packet has another
// salt, so what one filter admits by chance, the next denies.
type filter struct {
	bits []byte
	salt uint64
}

const probes = 2

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (f filter) places(hash uint64) (at [probes]uint) {
	mixed := mix(hash + f.salt*0x9e3779b97f4a7c15)
	for i := range at {
		at[i] = uint(mixed>>(21*i)&(1<<21-1)) * uint(8*len(f.bits)) >> 21
	}
	return at
}

func (f filter) add(hash uint64) {
	for _, at := range f.places(hash) {
		f.bits[at/8] |= 1 << (at % 8)
	}
}

func (f filter) admits(hash uint64) bool {
	for _, at := range f.places(hash) {
		if len(f.bits) == 0 || f.bits[at/8]&(1<<(at%8)) == 0 {
			return false
		}
	}
	return true
}

func (f filter) ones() (count int) {
	for _, b := range f.bits {
		count += bits.OnesCount8(b)
	}
	return count
}

// falseRate is the chance that it admits a piece that is not in it.
func (f filter) falseRate() float64 {
	return math.Pow(float64(f.ones())/float64(max(8*len(f.bits), 1)), probes)
}
