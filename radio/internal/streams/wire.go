package streams

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/flynn/noise"

	"floodlight.example/floodlight/radio"
)

// prologue ties a handshake to this version of the records.
const prologue = "floodlight link 2"

var (
	errMalformed = errors.New("the other end sent something malformed")
	errImpostor  = errors.New("the other end does not hold the key of the address dialled")
	errUnlisted  = errors.New("the other end's key is not among those admitted")
	errSelf      = errors.New("the other end has this radio's own key")
)

var cipherSuite = noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)

// session is a connection whose other end has proved its address. Its ciphers tie every later byte to
// that proof, so nobody can pass a handshake on and then take the connection over.
type session struct {
	key        Key
	beacon     []byte // the dialler's, at the end that listened
	seal, open *noise.CipherState
}

// PaddedBeaconBytes is the size of what AppendBeacon writes.
const PaddedBeaconBytes = 1 + BeaconBytes

// AppendBeacon gives every beacon one size: length 1 | beacon, padded to BeaconBytes.
func AppendBeacon(to, beacon []byte) []byte {
	var padded [PaddedBeaconBytes]byte
	padded[0] = byte(copy(padded[1:], beacon))
	return append(to, padded[:]...)
}

// ParseBeacon reads what AppendBeacon wrote.
func ParseBeacon(padded []byte) (beacon []byte, ok bool) {
	if len(padded) != PaddedBeaconBytes || padded[0] > BeaconBytes {
		return nil, false
	}
	return padded[1:][:padded[0]], true
}

// handshakeBytes are the sizes of the three messages of Noise XX. The last carries the dialler's beacon.
var handshakeBytes = [...]int{32, 96, 64 + PaddedBeaconBytes}

// dial is what sets the dialling side of a handshake apart.
type dial struct {
	beacon   []byte
	expected radio.Addr // the only address that may answer, or zero for any
}

// handshake runs the side that listens if d is nil.
func handshake(conn io.ReadWriter, key noise.DHKey, d *dial) (session, error) {
	dialler := d != nil
	state, err := noise.NewHandshakeState(noise.Config{
		CipherSuite: cipherSuite, Pattern: noise.HandshakeXX, Initiator: dialler, Prologue: []byte(prologue), StaticKeypair: key,
	})
	if err != nil {
		return session{}, err
	}
	var fromDialler, toDialler *noise.CipherState
	var payload []byte
	for step, size := range handshakeBytes {
		raw := make([]byte, size)
		if payload = nil; dialler && step == len(handshakeBytes)-1 {
			payload = AppendBeacon(nil, d.beacon)
		}
		if mine := (step%2 == 0) == dialler; mine {
			if raw, fromDialler, toDialler, err = state.WriteMessage(raw[:0], payload); err == nil {
				_, err = conn.Write(raw)
			}
		} else if _, err = io.ReadFull(conn, raw); err == nil {
			payload, fromDialler, toDialler, err = state.ReadMessage(nil, raw)
		}
		switch proven := state.PeerStatic(); {
		case err != nil:
			return session{}, err
		case len(proven) == 0:
		case addrOf(proven) == addrOf(key.Public):
			return session{}, errSelf
		case dialler && d.expected != 0 && addrOf(proven) != d.expected:
			return session{}, errImpostor
		}
	}
	if dialler {
		return session{keyOf(state.PeerStatic()), nil, fromDialler, toDialler}, nil
	}
	beacon, ok := ParseBeacon(payload)
	if !ok {
		return session{}, errMalformed
	}
	return session{keyOf(state.PeerStatic()), beacon, toDialler, fromDialler}, nil
}

// After the handshake, each direction is a stream of records:
//
//	length 2 | sealed( { frame length, varint | frame } )
//
// The first record from the side that listens accepts the dial. One with no frames is a keepalive.
const (
	lengthBytes = 2
	tagBytes    = 16
	// maxPlainBytes is one whole frame. No frame can be read until its record is complete, so a longer
	// record would hold its first frame back on a slow path.
	maxPlainBytes  = binary.MaxVarintLen16 + FrameBytes
	maxRecordBytes = lengthBytes + maxPlainBytes + tagBytes
	// readBytes lets one system call take several records.
	readBytes = 8 * maxRecordBytes
)

func appendFrame(frames, frame []byte) []byte {
	return append(binary.AppendUvarint(frames, uint64(len(frame))), frame...)
}

// appendRecord seals what appendFrame built.
func (s session) appendRecord(to, frames []byte) ([]byte, error) {
	return s.seal.Encrypt(binary.BigEndian.AppendUint16(to, uint16(len(frames)+tagBytes)), nil, frames)
}

// recordBuffered reports whether openRecord can go on without touching the connection.
func recordBuffered(in *bufio.Reader) bool {
	if in.Buffered() < lengthBytes {
		return false
	}
	head, _ := in.Peek(lengthBytes)
	return in.Buffered() >= lengthBytes+int(binary.BigEndian.Uint16(head))
}

// openRecord reads a record and opens it in place. It stays valid until in next reads the connection.
func (s session) openRecord(in *bufio.Reader) ([]byte, error) {
	head, err := in.Peek(lengthBytes)
	if err != nil {
		return nil, err
	}
	size := lengthBytes + int(binary.BigEndian.Uint16(head))
	if size > maxRecordBytes {
		return nil, errMalformed
	}
	record, err := in.Peek(size)
	if err != nil {
		return nil, err
	}
	if _, err := in.Discard(size); err != nil {
		return nil, err
	}
	sealed := record[lengthBytes:]
	return s.open.Decrypt(sealed[:0], nil, sealed)
}

// parseRecord appends the frames of an opened record.
func parseRecord(record []byte, frames [][]byte) ([][]byte, error) {
	for len(record) > 0 {
		size, n := binary.Uvarint(record)
		if n <= 0 || size == 0 || size > uint64(min(FrameBytes, len(record)-n)) {
			return nil, errMalformed
		}
		end := n + int(size)
		frames, record = append(frames, record[n:end:end]), record[end:]
	}
	return frames, nil
}
