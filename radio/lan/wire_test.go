package lan

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"strings"
	"testing"
)

func TestDatagramOfVersion1(t *testing.T) {
	raw := must(hex.DecodeString("464c4e31" + "01" + "0102030405060708" + "02" + "6869" + strings.Repeat("00", 30)))
	want := datagram{from: 0x0102030405060708, wantsAnswer: true, beacon: []byte("hi")}
	if got, err := parseDatagram(raw); err != nil || !reflect.DeepEqual(got, want) || !bytes.Equal(want.encode(), raw) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestDatagramMayHaveFlagsOfALaterRelease(t *testing.T) {
	raw := datagram{from: 1}.encode()
	raw[len(datagramMagic)] = 0xfe
	if got, err := parseDatagram(raw); err != nil || got.wantsAnswer {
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

func FuzzHello(f *testing.F) {
	f.Add(hello{purpose: forBeacons, port: DefaultPort}.encode())
	f.Fuzz(func(t *testing.T, raw []byte) {
		var head [helloBytes]byte
		copy(head[:], raw)
		if h, err := parseHello(head); err == nil && !bytes.Equal(h.encode(), head[:]) {
			t.Errorf("%+v does not survive encoding", h)
		}
	})
}

func FuzzPeer(f *testing.F) {
	for _, text := range []string{"host", "10.0.0.1:5", "[fe80::1%eth0]:9", "fd00::1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		peers, err := parsePeers([]string{text})
		if err == nil && (peers[0].port == 0 || peers[0].host == "" || peers[0].literal != (len(peers[0].addresses()) == 1)) {
			t.Errorf("got %+v", peers[0])
		}
	})
}
