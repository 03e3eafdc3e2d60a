package wire_test

import (
	"math"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func FuzzMattersAsk(f *testing.F) {
	write := func(ask wire.MattersAsk) []byte { return wire.AppendMattersAsk(nil, ask) }
	fuzzCodec(f, wire.ParseMattersAsk, write, wire.MattersAsk{Lack: wire.Lack{Since: 1_800_000_000, Until: 1_800_003_600}, Pages: 3, Afresh: true})
}

func FuzzMatters(f *testing.F) {
	write := func(page wire.Matters) []byte { return wire.AppendMatters(nil, page) }
	fuzzCodec(f, wire.ParseMatters, write, wire.Matters{Last: true, List: []wire.Matter{
		{Replies: sampleKeys[:1], Pleas: sampleKeys[1:], Over: true}, {Replies: sampleKeys[:0], Pleas: sampleKeys[:1]},
	}})
}

func TestLongestPageOfMattersFitsARecord(t *testing.T) {
	var page wire.Matters
	for i := range uint32(wire.MaxKeys) {
		page.List = append(page.List, wire.Matter{Replies: []message.Key{message.NewKey(message.SOS, i%2*math.MaxInt32, 1)}})
	}
	payload := wire.AppendMatters(nil, page)
	if read, err := wire.ParseMatters(payload); err != nil || len(read.List) != wire.MaxKeys || len(payload) > wire.MaxRecordBytes {
		t.Errorf("%d bytes gave %d matters: %v", len(payload), len(read.List), err)
	}
}
