package lan

import (
	"bytes"
	"encoding/hex"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/flynn/noise"
)

func TestDatagramOfVersion1(t *testing.T) {
	raw := must(hex.DecodeString("464c4e31" + "01" + "0102030405060708" + "02" + "6869" + strings.Repeat("00", 30)))
	want := datagram{from: 0x0102030405060708, wantsAnswer: true, beacon: []byte("hi")}
	if got, err := parseDatagram(raw); err != nil || !reflect.DeepEqual(got, want) || !bytes.Equal(want.encode(), raw) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzDatagram(f *testing.F) {
	f.Add(datagram{from: 1, beacon: []byte("beacon")}.encode())
	f.Fuzz(func(t *testing.T, raw []byte) {
		if d, err := parseDatagram(raw); err == nil && !reflect.DeepEqual(must(parseDatagram(d.encode())), d) {
			t.Errorf("%+v does not survive encoding", d)
		}
	})
}

func FuzzRecord(f *testing.F) {
	f.Add(appendFrame(appendFrame([]byte{5}, []byte("one")), make([]byte, 200)))
	f.Fuzz(func(t *testing.T, record []byte) {
		ackBytes, frames, err := parseRecord(record, nil)
		if err != nil {
			return
		}
		again := []byte{0}
		for _, frame := range frames {
			again = appendFrame(again, frame)
		}
		_, second, err := parseRecord(again, nil)
		if err != nil || ackBytes < 0 || ackBytes > maxAckBytes || !slices.EqualFunc(frames, second, bytes.Equal) {
			t.Errorf("ack %d and frames %x do not survive encoding: %v", ackBytes, frames, err)
		}
	})
}

// No recorded bytes can finish a handshake or open as a record, since each session has fresh keys.
func FuzzStream(f *testing.F) {
	key := must(loadKey(f.TempDir()))
	suite := noise.NewCipherSuite(noise.DH25519, noise.CipherAESGCM, noise.HashSHA256)
	f.Add(slices.Concat([]byte(magic), key.Public, []byte(magic), make([]byte, 64)), false)
	f.Add(slices.Concat([]byte(magic), key.Public, make([]byte, 64)), true)
	f.Add(append([]byte{0, 17}, make([]byte, 17)...), false)
	f.Fuzz(func(t *testing.T, stream []byte, dialler bool) {
		conn := struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(stream), io.Discard}
		dialled := addrOf(key.Public)
		if !dialler {
			dialled = 0
		}
		if _, err := handshake(conn, key, dialled); err == nil {
			t.Error("the handshake succeeded")
		}
		s := session{open: noise.UnsafeNewCipherState(suite, [32]byte(key.Private), 0)}
		if _, err := s.openRecord(newRecordReader(bytes.NewReader(stream))); err == nil {
			t.Error("a record opened")
		}
	})
}
