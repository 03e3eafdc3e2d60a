package scenario

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestPacketLinksAreReadAndWritten(t *testing.T) {
	s := clean(files{
		"scenario.toml": "[packet]\nduty = 0.1\n", "packet_links.csv": "a,b,loss,from_s,to_s\n0,1,0.25,,20\n1,0,0,20,\n",
	}).mustRead(t)
	want := []PacketLink{{Contact{Span{0, 20 * time.Second}, 0, 1}, 0.25}, {Contact{Span{20 * time.Second, Seconds(maxTimeS)}, 1, 0}, 0}}
	if !reflect.DeepEqual(s.PacketLinks, want) || s.Packet != (Packet{1200, 230, 300, 100, 0.1}) || s.Packet.Airtime(150) != 1300*time.Millisecond {
		t.Fatalf("read %v and %v", s.PacketLinks, s.Packet)
	}
	dir := t.TempDir()
	if err := s.Write(dir); err != nil {
		t.Fatal(err)
	}
	if again, err := Read(dir); err != nil || !reflect.DeepEqual(again.PacketLinks, want) || again.Packet != s.Packet {
		t.Errorf("it came back as %v: %v", again, err)
	}
}

func TestBadPacketLinksAreRefused(t *testing.T) {
	for want, changes := range map[string]files{
		"line 2: loss must be from 0 to 1":         {"packet_links.csv": "a,b,loss\n0,1,20\n"},
		"line 2: a and b are the same":             {"packet_links.csv": "a,b,loss\n1,1,0\n"},
		"line 3: phones 1 and 0 are in an earlier": {"packet_links.csv": "a,b,loss\n0,1,0\n1,0,0\n"},
		"the header lacks loss":                    {"packet_links.csv": "a,b\n0,1\n"},
		"packet_bytes must be from 32 to 4096":     {"scenario.toml": "[packet]\npacket_bytes = 20\n"},
	} {
		if _, err := clean(changes).read(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
