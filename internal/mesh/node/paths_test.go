package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestAnnouncementsOfBacklogDoNotHoldUpAnSOS(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	boat, far := r.link(wire.Child), r.link(0)
	r.run(5 * time.Second)
	far.bytesPerSecond, far.credit, far.deaf = 8000, 0, true
	announced, told := 0, false
	far.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeHaveOld {
			announced += len(payload)
		}
		told = told || far.standing.Flags&wire.MissedMore != 0
	}
	for i := range 24_000 {
		if boat.out = wire.AppendMessage(boat.out, wire.MaxAge, r.message(message.Status, 8).Raw); i%50 == 0 {
			r.run(step)
		}
	}
	must(t, r.send(message.SOS))
	r.run(10 * step)
	far.want([]message.Key{r.saved[0].Key})
	if r.run(15 * time.Second); far.held() != 1 || !told || far.closed {
		t.Errorf("after %d bytes of announcements it has the SOS: %v, and was told to search: %v", announced, far.held() == 1, told)
	}
}
