package sendqueue_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/sendqueue"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func TestGatheredRecordsShareOneFrame(t *testing.T) {
	r := newRig(t, bluetooth)
	r.SetGathering(true)
	start, due := r.now, link.Never
	for range 4 {
		r.now += 100 * time.Millisecond
		r.Control(0, wire.TypeWant, make([]byte, 13))
		due = r.Flush(r.now)
	}
	if frames := len(r.ends[0].frames); frames != 0 || due > start+time.Second/2 {
		t.Fatalf("%d frames have gone, and the next is due after %v", frames, due-start)
	}
	if r.Flush(due); len(r.ends[0].frames) != 1 {
		t.Fatalf("%d frames went when it was due", len(r.ends[0].frames))
	}
	if r.carry(0); len(r.ends[0].got) != 4 {
		t.Errorf("%d of 4 records came", len(r.ends[0].got))
	}
}

func TestWhatIsNeverGathered(t *testing.T) {
	for name, act := range map[string]func(r *rig){
		"a fresh SOS":    func(r *rig) { r.Serve(r.now, 0, r.message(message.SOS, 1, 20).Key, sendqueue.Stamp{Born: r.now}) },
		"a full frame":   func(r *rig) { r.Control(0, wire.TypeWant, make([]byte, 600)) },
		"a bridge":       func(r *rig) { r.SetBridges(link.Only(0)) },
		"after the wave": func(r *rig) { r.SetGathering(false) },
	} {
		r := newRig(t, bluetooth)
		r.SetGathering(true)
		r.Control(0, wire.TypeWant, make([]byte, 13))
		r.Flush(r.now)
		before := len(r.ends[0].frames)
		act(r)
		if r.Flush(r.now); before != 0 || r.Unsent(0) {
			t.Errorf("%s: %d frames went before, and records still wait: %t", name, before, r.Unsent(0))
		}
	}
}
