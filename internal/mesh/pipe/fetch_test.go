package pipe

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/part"
)

// A relay has dropped two wants. One of those messages comes by another way, long after all that were asked for since.
func TestAStragglerDoesNotLengthenTheWaitForASilentSource(t *testing.T) {
	straggler, lost, last := message.Key{Tag: 1}, message.Key{Tag: 2}, message.Key{Tag: 3}
	f := &fetch{asked: map[message.Key]time.Duration{straggler: time.Second, lost: time.Second, last: 14 * time.Second}}
	p := Pipes{Base: new(part.Base), round: &round{fetches: []*fetch{f}}}
	p.Now = 15 * time.Second
	p.pace(f, last)
	want := f.patience()
	if p.pace(f, straggler); f.patience() != want || want != leastPatience+4*time.Second {
		t.Errorf("it waits %v for the rest, and before the straggler %v", f.patience(), want)
	}
}
