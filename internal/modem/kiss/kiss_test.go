package kiss

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/modem"
)

type wire struct {
	io.Reader
	io.Writer
}

func (wire) Close() error { return nil }

func over(in []byte, out io.Writer, sign string) *Modem {
	from, _ := ParseCallSign(sign)
	return New(wire{bytes.NewReader(in), out}, from, gateway.Channel{BitsPerSecond: 1200})
}

func framed(t testing.TB, sign string, packet []byte) []byte {
	var out bytes.Buffer
	if err := over(nil, &out, sign).Send(packet); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestFrameIsAX25WithTheCallSign(t *testing.T) {
	want := "\xc0\x00" + "\x8c\x98\x9e\x9e\x88\x40\xe0" + "\x96\x66\x82\x84\x86\x40\x6f" + "\x03\xf0" + "a\xdb\xdc\xdb\xdd" + "\xc0"
	if got := framed(t, "k3abc-7", []byte("a\xc0\xdb")); string(got) != want {
		t.Errorf("it sent % x", got)
	}
	for _, wrong := range []string{"", "NOCALL", "K3ABC-16", "K3ABCDE", "K3 ABC", "K3ABC/P"} {
		if _, err := ParseCallSign(wrong); err == nil {
			t.Errorf("%q passes for a call sign", wrong)
		}
	}
}

func TestOthersTrafficAndEchoesAreNoPackets(t *testing.T) {
	own := framed(t, "K3ABC", []byte("mine"))
	stream := string(own) + "\xc0\x06\xf9\x01\xc0" + "\xc0\x10second port\xc0" + "\xc0\x00" + strings.Repeat("APRS", 9) + "\xc0" + string(framed(t, "", []byte("hers")))
	m := over([]byte(stream), io.Discard, "K3ABC")
	if err := m.Send([]byte("mine")); err != nil {
		t.Fatal(err)
	}
	foreign, _ := m.Receive()
	if hers, err := m.Receive(); foreign.Bytes == 0 || foreign.Packet != nil || string(hers.Packet) != "hers" || hers.From != "" || err != nil {
		t.Errorf("it heard %+v and %+v: %v", foreign, hers, err)
	}
}

func TestWrongSpeedOrModeIsRubbish(t *testing.T) {
	noise := make([]byte, 10_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, stream := range [][]byte{noise, bytes.Repeat([]byte("cmd: ?EH\r\n"), 30)} {
		var err error
		for m := over(stream, io.Discard, ""); err == nil; {
			_, err = m.Receive()
		}
		if !errors.Is(err, modem.ErrRubbish) {
			t.Errorf("%.20q gives %v", stream, err)
		}
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(framed(f, "K3ABC-15", []byte("\xc0\xdb\xdc\xdd")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		for m, err := over(stream, io.Discard, ""), error(nil); err == nil; {
			_, err = m.Receive()
		}
		if packet := stream[:min(len(stream), MaxPacketBytes)]; len(packet) > 0 {
			if got, err := over(framed(t, "W1AW", packet), io.Discard, "").Receive(); !bytes.Equal(got.Packet, packet) || got.From != "W1AW" {
				t.Errorf("%q came back as %+v: %v", packet, got, err)
			}
		}
	})
}
