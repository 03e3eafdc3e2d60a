package gateway

import (
	"encoding/binary"
	"errors"
)

// A packet is a head, and then whichever sections the head announces, in this order:
//
//	head     sender 12 bits | sections 4 | next 12 | serial 4 | version 2 | tier 2 | pieces 3 | more 1
//	summary  count, a varint | sum 24
//	recent   span 8 | length 8 | filter
//	survey   from 48 | to 48 | length 8 | filter
//	links    count 8 | (gateway 12 | quality 4) each
//	one piece:  age 8 | its bytes
//	several:    (age 8 | name 16) each | their bytes, padded with zeros and added by XOR
//
// A summary always comes with one of the two filters.
const (
	headBytes  = 5
	version    = 1
	sumBytes   = 3
	placeBytes = 6
	labelBytes = 3 // of each of several pieces

	bestQuality = 15
	mostMixed   = 7
	serials     = 16
	sumMask     = 1<<(8*sumBytes) - 1
	lastPlace   = 1<<(8*placeBytes) - 1
)

const (
	hasRecent = 1 << iota
	hasSurvey
	hasLinks
	isNewcomer
)

// id names a gateway on the channel. It is a hint for taking turns: no message depends on it being true, or unique.
type id uint16

const mostID = 1<<12 - 1

const nobody id = 0

func idOf(random uint64) id { return id(1 + random%mostID) }

type packet struct {
	sender   id
	serial   byte
	newcomer bool // it has just started, and knows of no links
	more     bool // it has more to send
	tier     tier
	next     id // who should send next

	digest  *digest
	links   []heardLink // nil for no news
	labels  []label
	payload []byte
}

// digest says which pieces the sender has.
type digest struct {
	count  int
	sum    uint32
	survey bool
	span   age    // unless it is a survey: the filter has all that the sender got within this time
	from   uint64 // a survey's filter has all whose places are in this range, with both ends
	to     uint64
	filter filter
}

type heardLink struct {
	peer    id
	quality byte // up to bestQuality
}

type label struct {
	age  age
	name uint16 // not sent for a single piece
}

var errMalformed = errors.New("not a gateway's packet")

func (p *packet) salt() uint64 { return uint64(p.sender)<<4 | uint64(p.serial) }

func (p *packet) encode() []byte {
	out := make([]byte, headBytes, 64+len(p.payload))
	sections := flag(p.newcomer, isNewcomer) | flag(p.links != nil, hasLinks)
	if d := p.digest; d != nil {
		out = appendUint(binary.AppendUvarint(out, uint64(d.count)), uint64(d.sum), sumBytes)
		if d.survey {
			sections, out = sections|hasSurvey, appendUint(appendUint(out, d.from, placeBytes), d.to, placeBytes)
		} else {
			sections, out = sections|hasRecent, append(out, byte(d.span))
		}
		out = append(append(out, byte(len(d.filter.bits))), d.filter.bits...)
	}
	if p.links != nil {
		out = append(out, byte(len(p.links)))
		for _, l := range p.links {
			out = binary.BigEndian.AppendUint16(out, uint16(l.peer)<<4|uint16(l.quality))
		}
	}
	for _, l := range p.labels {
		if out = append(out, byte(l.age)); len(p.labels) > 1 {
			out = binary.BigEndian.AppendUint16(out, l.name)
		}
	}
	binary.BigEndian.PutUint16(out, uint16(p.sender)<<4|uint16(sections))
	binary.BigEndian.PutUint16(out[2:], uint16(p.next)<<4|uint16(p.serial))
	out[4] = version<<6 | byte(p.tier)<<4 | byte(len(p.labels))<<1 | flag(p.more, 1)
	return append(out, p.payload...)
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func appendUint(to []byte, value uint64, bytes int) []byte {
	return append(to, binary.BigEndian.AppendUint64(nil, value)[8-bytes:]...)
}

// reader gives zeros once it has run out.
type reader struct {
	rest  []byte
	short bool
}

func (r *reader) bytes(n int) (taken []byte) {
	if n > len(r.rest) {
		r.short, r.rest = true, nil
		return nil
	}
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

func (r *reader) uint(bytes int) (value uint64) {
	for _, b := range r.bytes(bytes) {
		value = value<<8 | uint64(b)
	}
	return value
}

// parse returns a packet that shares raw's bytes.
func parse(raw []byte) (*packet, error) {
	r := &reader{rest: raw}
	first, second, third := r.uint(2), r.uint(2), r.uint(1)
	p := &packet{sender: id(first >> 4), newcomer: first&isNewcomer != 0, next: id(second >> 4), serial: byte(second % serials), tier: tier(third >> 4 & 3), more: third&1 != 0}
	if third>>6 != version || p.sender == nobody {
		return nil, errMalformed
	}
	if first&(hasRecent|hasSurvey) != 0 {
		count, n := binary.Uvarint(r.rest)
		if n <= 0 || count >= 1<<31 || first&hasRecent != 0 && first&hasSurvey != 0 {
			return nil, errMalformed
		}
		r.bytes(n)
		d := &digest{count: int(count), sum: uint32(r.uint(sumBytes)), survey: first&hasSurvey != 0}
		if d.survey {
			d.from, d.to = r.uint(placeBytes), r.uint(placeBytes)
		} else {
			d.span = age(r.uint(1))
		}
		d.filter, p.digest = filter{r.bytes(int(r.uint(1))), p.salt()}, d
	}
	if first&hasLinks != 0 {
		p.links = make([]heardLink, r.uint(1))
		for i := range p.links {
			both := r.uint(2)
			p.links[i] = heardLink{id(both >> 4), byte(both & 15)}
		}
	}
	p.labels = make([]label, third>>1&mostMixed)
	for i := range p.labels {
		if p.labels[i].age = age(r.uint(1)); len(p.labels) > 1 {
			p.labels[i].name = uint16(r.uint(2))
		}
	}
	if p.payload = r.rest; r.short || (len(p.labels) == 0) != (len(p.payload) == 0) {
		return nil, errMalformed
	}
	return p, nil
}
