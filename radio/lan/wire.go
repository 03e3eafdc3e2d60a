package lan

import (
	"encoding/binary"
	"errors"

	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/internal/streams"
)

// The last byte of each is the version of its format.
const (
	datagramMagic = "FLN1"
	helloMagic    = "FLN2"
)

var errMalformed = errors.New("not the lan radio's protocol, or another version of it")

// A datagram has one size, so that an answer is never larger than what asked for it:
//
//	magic 4 | flags 1 | address 8 | padded beacon 33
//
// The lowest flag wants an answer, and the next two are a pairing, which an answer repeats. The others are for later releases, and are ignored.
const (
	datagramHeadBytes = len(datagramMagic) + 1 + 8
	datagramBytes     = datagramHeadBytes + streams.PaddedBeaconBytes
)

type datagram struct {
	from        radio.Addr
	wantsAnswer bool
	pairing
	beacon []byte
}

// pairing marks two datagrams that are sent together, so that the time between them shows the path's rate.
type pairing byte

const (
	single pairing = iota << 1
	firstOfPair
	secondOfPair
)

func (d datagram) encode() []byte {
	flags := byte(d.pairing)
	if d.wantsAnswer {
		flags |= 1
	}
	raw := append(append(make([]byte, 0, datagramBytes), datagramMagic...), flags)
	return streams.AppendBeacon(binary.BigEndian.AppendUint64(raw, uint64(d.from)), d.beacon)
}

func parseDatagram(raw []byte) (datagram, error) {
	if len(raw) != datagramBytes || string(raw[:len(datagramMagic)]) != datagramMagic {
		return datagram{}, errMalformed
	}
	flag, from := raw[len(datagramMagic)], binary.BigEndian.Uint64(raw[len(datagramMagic)+1:])
	beacon, ok := streams.ParseBeacon(raw[datagramHeadBytes:])
	if from == 0 || !ok {
		return datagram{}, errMalformed
	}
	return datagram{radio.Addr(from), flag&1 != 0, pairing(flag) & (firstOfPair | secondOfPair), beacon}, nil
}

// A hello begins each connection:
//
//	magic 4 | purpose 1 | the caller's own port 2
const helloBytes = len(helloMagic) + 1 + 2

// The purposes of a connection.
const (
	forLink = iota
	forBeacons
	forPacedLink
	forThinLink
)

type hello struct {
	purpose byte
	port    uint16
}

func (h hello) encode() []byte {
	return binary.BigEndian.AppendUint16(append([]byte(helloMagic), h.purpose), h.port)
}

func parseHello(raw [helloBytes]byte) (hello, error) {
	purpose := raw[len(helloMagic)]
	if string(raw[:len(helloMagic)]) != helloMagic || purpose > forThinLink {
		return hello{}, errMalformed
	}
	return hello{purpose, binary.BigEndian.Uint16(raw[len(helloMagic)+1:])}, nil
}
