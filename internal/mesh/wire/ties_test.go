package wire_test

import (
	"bytes"
	"testing"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func FuzzTies(f *testing.F) {
	for _, ids := range []string{"", "a", "ab", "abcdef", "more ids than a node keeps"} {
		f.Add([]byte(ids))
	}
	f.Fuzz(func(t *testing.T, ids []byte) {
		payload := append([]byte{byte(wire.FlowTies)}, ids...)
		ties, err := wire.ParseTies(payload)
		if (err != nil) != (len(ids)%2 == 1) {
			t.Fatalf("%d bytes of ids gave %v", len(ids), err)
		}
		if err != nil {
			return
		}
		if again := wire.AppendTies(nil, &ties); !bytes.Equal(again, payload[:min(len(payload), 17)]) {
			t.Errorf("%x is written as %x", payload, again)
		}
		if len(ids) > 0 && !ties.Has(7<<16|link.ID(ids[0])<<8|link.ID(ids[1])) {
			t.Error("the first is not named")
		}
	})
}
