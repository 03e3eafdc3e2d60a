package wire_test

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// The files in testdata are samples of each version of the format. Once a version is released they never change.
func fixture(t *testing.T, name string) []byte {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("testdata", name+".hex"))
	if err != nil {
		t.Fatal(err)
	}
	raw, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil {
		t.Fatal(err)
	}
	return raw
}

// checkRecord reads a frame that is one record, and writes it again.
func checkRecord[T any](t *testing.T, name string, kind wire.Type, want T, parse func([]byte) (T, error), write func(T) []byte) {
	t.Helper()
	frame := fixture(t, "version3/"+name)
	gotKind, payload, size, err := wire.Next(frame)
	if err != nil || gotKind != kind || size != len(frame) {
		t.Fatalf("%s is a record of type %d and %d bytes: %v", name, gotKind, size, err)
	}
	if got, err := parse(payload); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%s reads as %+v, not %+v: %v", name, got, want, err)
	}
	if written := wire.AppendRecord(nil, kind, write(want)); !bytes.Equal(written, frame) {
		t.Errorf("%s is now written as %x", name, written)
	}
}

func TestVersion3Records(t *testing.T) {
	params := wire.Params("").With(wire.ParamCompact, 1).With(900, 5, 6)
	checkRecord(t, "hello", wire.TypeHello, wire.Hello{Key: [32]byte{0xab, 31: 0xcd}, Nonce: 7, Params: params}, wire.ParseHello, writeHello)
	checkRecord(t, "pulse", wire.TypePulse, 150*time.Millisecond, wire.ParsePulse, func(gap time.Duration) []byte { return []byte{wire.Pulse(gap)} })
	checkRecord(t, "advert", wire.TypeAdvert, wire.Advert{
		Label: wire.Label{Rank: 8, Root: 0xdeadbeef}, Beat: 70_000, Distance: 4100, Toll: 48, Total: 40_000, Depth: 290, Size: 300, Height: 12, Reach: 400, Span: 420, Exits: 5,
		Flags: wire.Child | wire.CaughtUp | wire.Pulling | wire.Wide, Credit: 140, Adrift: 3, Side: wire.Side{Pressure: 9, Hubs: 0x0123fedc},
		Clock: link.Clock{Stamp: 0x1234, Echo: 0x5678, HeldMs: 201},
		Sides: [wire.SideLanes]wire.Way{{Beat: 70_000, Distance: 4200, Toll: 30, Height: 2, Debt: 64, Flags: wire.Child}, {Beat: 69_999, Adrift: 8, Flags: wire.Graft}},
	}, wire.ParseAdvert, writeAdvert)
	checkRecord(t, "have-fresh", wire.TypeHaveFresh, sampleKeys, parseKeys, writeKeys)
	checkRecord(t, "have-old", wire.TypeHaveOld, sampleKeys[1:], parseKeys, writeKeys)
	checkRecord(t, "want", wire.TypeWant, sampleKeys[:1], parseKeys, writeKeys)
	checkRecord(t, "ask", wire.TypeAsk, sampleAsk, wire.ParseAsk, writeAsk)
	checkRecord(t, "answer", wire.TypeAnswer, sampleAnswer, wire.ParseAnswer, writeAnswer)
	checkRecord(t, "gone", wire.TypeGone, sampleGone, parseGone, writeGone)
	checkRecord(t, "standing", wire.TypeStanding, sampleStanding, wire.ParseStanding, writeStanding)
}

func TestVersion1Message(t *testing.T) {
	kind, payload, _, err := wire.Next(fixture(t, "version1/message"))
	if err != nil || kind != wire.TypeMessage {
		t.Fatal(kind, err)
	}
	age, raw, err := wire.ParseMessage(payload)
	if err != nil || age != 250*time.Millisecond {
		t.Fatal(age, err)
	}
	m, err := message.Parse(raw)
	if err != nil || !m.Verify() {
		t.Fatal("it is no longer a signed message:", err)
	}
	if m.ID.String() != "11584a51a5ec49f6672fbcb3f6eb8fda" || m.Key != message.NewKey(message.SOS, 1_800_000_000, m.ID.Tag()) ||
		!m.Keyed() || string(m.Body()) != "On the roof at Mill Lane" {
		t.Errorf("it reads as %+v, with id %v", m, m.ID)
	}
	// Two versions that summed keys differently would search each other's whole history on every link.
	if sum := m.Key.Summary().Sum; sum != 0xcf467f45da84d46b {
		t.Errorf("its key's summary is %#x", sum)
	}
}

func TestVersion3Beacon(t *testing.T) {
	want := wire.Beacon{
		ID: 0x01020304, Radio: 8, Root: 0xdeadbeef, Mark: 0x1170, Distance: 4100, Room: wire.OneSlot,
		Flags: wire.Settled | wire.Fresh, Piece: 16, Rivals: 4, Toll: 1, FullToll: 48, Bar: 19,
	}
	raw := fixture(t, "version3/beacon")
	if got, err := parseBeacon(raw); err != nil || got != want || !bytes.Equal(writeBeacon(want), raw) {
		t.Errorf("it reads as %+v, %v, and is now written as %x", got, err, writeBeacon(want))
	}
}

func TestEarlierVersionsAreKnownAndRefused(t *testing.T) {
	for version, folder := range map[int]string{1: "version1", 2: "version2"} {
		beacon := fixture(t, folder+"/beacon")
		if _, ok := wire.ParseBeacon(beacon); ok || wire.BeaconVersion(beacon) != version {
			t.Errorf("%s: its beacon is taken: %v, as version %d", folder, ok, wire.BeaconVersion(beacon))
		}
		_, hello, _, _ := wire.Next(fixture(t, folder+"/hello"))
		if _, err := wire.ParseHello(hello); err == nil || hello[0] != byte(version) {
			t.Errorf("%s: its hello is taken", folder)
		}
	}
}
