package lan

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

	"github.com/flynn/noise"

	"floodlight.example/floodlight/radio"
)

// magic begins every beacon and every connection. Its last byte is the version.
const magic = "FLN1"

var (
	errMalformed = errors.New("not the lan radio's protocol, version 1")
	errImpostor  = errors.New("the other end does not hold the key of the address dialled")
)

// A datagram has one size, so that an answer is never larger than what asked for it:
//
//	magic 4 | wants an answer 1 | address 8 | beacon length 1 | beacon, padded to 32
const (
	datagramHeadBytes = len(magic) + 1 + 8 + 1
	datagramBytes     = datagramHeadBytes + beaconBytes
)

type datagram struct {
	from        radio.Addr
	wantsAnswer bool
	beacon      []byte
}

func (d datagram) encode() []byte {
	raw := make([]byte, datagramBytes)
	copy(raw, magic)
	if d.wantsAnswer {
		raw[len(magic)] = 1
	}
	binary.BigEndian.PutUint64(raw[len(magic)+1:], uint64(d.from))
	raw[datagramHeadBytes-1] = byte(copy(raw[datagramHeadBytes:], d.beacon))
	return raw
}

func parseDatagram(raw []byte) (datagram, error) {
	if len(raw) != datagramBytes || string(raw[:len(magic)]) != magic {
		return datagram{}, errMalformed
	}
	flag, from, length := raw[len(magic)], binary.BigEndian.Uint64(raw[len(magic)+1:]), int(raw[datagramHeadBytes-1])
	if flag > 1 || from == 0 || length > beaconBytes {
		return datagram{}, errMalformed
	}
	return datagram{radio.Addr(from), flag == 1, raw[datagramHeadBytes:][:length]}, nil
}

// session is a connection whose other end has proved its address. Its ciphers tie every later byte to
// that proof, so nobody can pass a handshake on and then take the connection over.
type session struct {
	peer       radio.Addr
	seal, open *noise.CipherState
}

// handshakeBytes are the sizes of the three messages of Noise XX, which have no payloads here.
var handshakeBytes = [...]int{32, 96, 64}

// handshake runs either side. dialled is the address that must answer, or zero on the side that listens.
func handshake(conn io.ReadWriter, key noise.DHKey, dialled radio.Addr) (session, error) {
	dialler := dialled != 0
	state, err := noise.NewHandshakeState(noise.Config{
		CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256),
		Pattern:     noise.HandshakeXX, Initiator: dialler, Prologue: []byte(magic), StaticKeypair: key,
	})
	if err != nil {
		return session{}, err
	}
	var fromDialler, toDialler *noise.CipherState
	for step, size := range handshakeBytes {
		var raw []byte
		if mine := (step%2 == 0) == dialler; mine {
			if raw, fromDialler, toDialler, err = state.WriteMessage([]byte(magic), nil); err == nil {
				_, err = conn.Write(raw)
			}
		} else if raw, err = readHandshake(conn, size); err == nil {
			_, fromDialler, toDialler, err = state.ReadMessage(nil, raw)
			if err == nil && dialler && addrOf(state.PeerStatic()) != dialled {
				err = errImpostor
			}
		}
		if err != nil {
			return session{}, err
		}
	}
	if dialler {
		return session{dialled, fromDialler, toDialler}, nil
	}
	return session{addrOf(state.PeerStatic()), toDialler, fromDialler}, nil
}

func readHandshake(conn io.Reader, size int) ([]byte, error) {
	raw := make([]byte, len(magic)+size)
	if _, err := io.ReadFull(conn, raw[:len(magic)]); err != nil {
		return nil, err
	}
	if string(raw[:len(magic)]) != magic {
		return nil, errMalformed
	}
	_, err := io.ReadFull(conn, raw[len(magic):])
	return raw[len(magic):], err
}

// After the handshake, each direction is a stream of records:
//
//	length 2 | sealed( acknowledged bytes, varint | { frame length, varint | frame } )
//
// The first record from the side that listens accepts the dial. One with no frames is a keepalive.
const (
	lengthBytes = 2
	tagBytes    = 16
	// maxQueuedBytes holds a full queue even of one-byte frames, each with its length.
	maxQueuedBytes = 2*radio.QueueBytes + 2*frameBytes
	maxRecordBytes = binary.MaxVarintLen32 + maxQueuedBytes + tagBytes
	maxAckBytes    = 1 << 20
)

func appendFrame(frames, frame []byte) []byte {
	return append(binary.AppendUvarint(frames, uint64(len(frame))), frame...)
}

// sealRecord builds a record in the memory of scratch.
func (s session) sealRecord(scratch []byte, ackBytes int, frames []byte) ([]byte, error) {
	record := append(binary.AppendUvarint(append(scratch[:0], 0, 0), uint64(ackBytes)), frames...)
	record, err := s.seal.Encrypt(record[:lengthBytes], nil, record[lengthBytes:])
	if err == nil {
		binary.BigEndian.PutUint16(record, uint16(len(record)-lengthBytes))
	}
	return record, err
}

func newRecordReader(conn io.Reader) *bufio.Reader {
	return bufio.NewReaderSize(conn, lengthBytes+maxRecordBytes)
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
	record, err := in.Peek(size) // which refuses at once a size beyond the buffer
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
func parseRecord(record []byte, frames [][]byte) (ackBytes int, _ [][]byte, err error) {
	ack, n := binary.Uvarint(record)
	if n <= 0 || ack > maxAckBytes {
		return 0, nil, errMalformed
	}
	for record = record[n:]; len(record) > 0; {
		size, n := binary.Uvarint(record)
		if n <= 0 || size == 0 || size > uint64(min(frameBytes, len(record)-n)) {
			return 0, nil, errMalformed
		}
		end := n + int(size)
		frames, record = append(frames, record[n:end:end]), record[end:]
	}
	return int(ack), frames, nil
}
