package roll

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/power"
)

// Way is how two stations hear each other.
type Way string

// The ways, the best first.
const (
	Direct  Way = "direct"
	Thin    Way = "thin"    // a link that carries only SOS
	Gateway Way = "gateway" // packet radio
)

var ways = []Way{Direct, Thin, Gateway}

// mostPeers fit into a word.
const mostPeers = 16

// short is the start of a station's fingerprint.
type short uint32

func shortOf(key []byte) short { return short(call.HolderOf(key).Tag() >> 32) }

// peer is a station that another hears, or has lost and not heard of since.
type peer struct {
	who     short
	way     Way
	lost    bool
	lostFor time.Duration
}

// vitals are what a station says of its state, in bytes that docs/developer/bodies.md describes.
type vitals struct {
	power      power.Supply
	inside     *int
	countedAgo time.Duration
	others     int // its neighbours that are no stations
	linkID     uint32
	gatewayID  uint16 // zero if it has no gateway
	peers      []peer
}

const lostBit = 0x80

func (v vitals) encode() string {
	supply, inside := 1, 0
	if v.power.Battery {
		supply = 3 + min(max(v.power.Percent, -1), 100)
	}
	if v.inside != nil {
		inside = 1 + *v.inside
	}
	raw := binary.BigEndian.AppendUint32(nil, v.linkID)
	for _, n := range []int{supply, inside, int(v.countedAgo.Minutes()), v.others, int(v.gatewayID), min(len(v.peers), mostPeers)} {
		raw = binary.AppendUvarint(raw, uint64(max(n, 0)))
	}
	for _, p := range v.peers[:min(len(v.peers), mostPeers)] {
		raw = append(binary.BigEndian.AppendUint32(raw, uint32(p.who)), byte(slices.Index(ways, p.way)))
		if p.lost {
			raw[len(raw)-1] |= lostBit
			raw = binary.AppendUvarint(raw, uint64(min(max(p.lostFor, 0).Seconds(), mostLostS)))
		}
	}
	return string(raw)
}

// mostLostS takes three bytes, and is 24 days.
const mostLostS = 1<<21 - 1

// parseVitals reports false for a word that has none, or too few. It ignores what follows them.
func parseVitals(text string) (v vitals, ok bool) {
	raw, ok := []byte(text), true
	take := func(n int) []byte {
		if ok = ok && len(raw) >= n; !ok {
			return make([]byte, n)
		}
		defer func() { raw = raw[n:] }()
		return raw[:n]
	}
	number := func(most int) int {
		n, length := binary.Uvarint(raw)
		ok = ok && length > 0
		take(max(length, 0))
		return int(min(n, uint64(most)))
	}
	v.linkID = binary.BigEndian.Uint32(take(4))
	if supply := number(103); supply > 1 {
		v.power = power.Supply{Battery: true, Percent: supply - 3}
	}
	if inside := number(call.MaxPeople + 1); inside > 0 {
		v.inside = new(inside - 1)
	}
	v.countedAgo, v.others, v.gatewayID = time.Duration(number(1<<24))*time.Minute, number(math.MaxUint8), uint16(number(math.MaxUint16))
	for range number(mostPeers) {
		entry := take(5)
		p := peer{who: short(binary.BigEndian.Uint32(entry)), way: ways[min(int(entry[4]&^lostBit), len(ways)-1)], lost: entry[4]&lostBit != 0}
		if p.lost {
			p.lostFor = time.Duration(number(mostLostS)) * time.Second
		}
		v.peers = append(v.peers, p)
	}
	return v, ok
}
