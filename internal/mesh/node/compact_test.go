package node_test

import (
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/compact"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// A node of a later release may name other versions, or none, among tags that this one does not know.
func TestBodiesAreCompactOnlyForANeighbourThatReadsThem(t *testing.T) {
	body := []byte(strings.Repeat("Two on the roof. ", 4))
	for versions, want := range map[string]int{"": len(body), "\x02": len(body), "\x01\x02": len(compact.Shrink(nil, body))} {
		r := newRig(t, wifi)
		r.params = r.params.With(900, compact.Version).With(wire.ParamCompact, []byte(versions)...)
		from, p := r.link(wire.Child|wire.CaughtUp), r.link(wire.Child|wire.CaughtUp)
		got := 0
		p.overhear = func(kind wire.Type, payload []byte) {
			if _, sent, _ := wire.ParseMessage(payload); kind == wire.TypeMessage {
				got = len(sent) - message.OverheadBytes
			}
		}
		r.run(time.Second)
		m := r.message(message.SOS, len(body))
		copy(m.Body(), body)
		m, err := message.Parse(m.Raw)
		must(t, err)
		from.out = new(wire.Packer).Append(from.out, 0, m, compact.Shrink(nil, body))
		if r.run(time.Second); got != want || !p.disk.Holds(m.Key) {
			t.Errorf("with the versions %q the body took %d bytes, want %d", versions, got, want)
		}
	}
}
