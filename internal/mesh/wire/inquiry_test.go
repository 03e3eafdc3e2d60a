package wire_test

import (
	"testing"

	"floodlight.example/floodlight/internal/mesh/wire"
)

func FuzzInquiry(f *testing.F) {
	fuzzCodec(f, wire.ParseInquiry, func(e wire.Inquiry) []byte { return wire.AppendInquiry(nil, e) }, wire.Inquiry{Ways: 40, Keys: sampleKeys})
}
