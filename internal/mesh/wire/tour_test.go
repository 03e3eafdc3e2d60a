package wire_test

import (
	"encoding/hex"
	"testing"

	"floodlight.example/floodlight/internal/mesh/wire"
)

func FuzzTour(f *testing.F) {
	fuzzCodec(f, wire.ParseTour, func(t wire.Tour) []byte { return wire.AppendTour(nil, t) }, wire.Tour{Number: 7, Ahead: []byte{1, 2}, Body: []byte{3}})
}

func FuzzTime(f *testing.F) {
	fuzzCodec(f, wire.ParseTime, func(unixSeconds int64) []byte { return wire.AppendTime(nil, unixSeconds) }, 1_800_000_000)
}

func TestTourHasTheBytesOfTheReleaseThatMakesIt(t *testing.T) {
	reply := wire.Tour{Reply: true, Number: 9, Ahead: []byte{4}, Behind: []byte{5, 6}, Body: wire.AppendWho(nil, wire.Who{ID: 1, Links: 2, Remnant: 3})}
	const want = "0701" + "00000009" + "0102" + "040506" + "00000001" + "0000000000000002" + "00000003"
	if got := hex.EncodeToString(wire.AppendTour(nil, reply)); got != want {
		t.Errorf("it is %s", got)
	}
}
