package floodlight

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/support/alarm"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/inproc"
)

// gatheringRadio holds a radio's deliveries back while its node is gathering.
type gatheringRadio struct {
	radio.Radio
	deliver func([]radio.Event)

	turn sync.Mutex
	held []radio.Event

	mu        sync.Mutex
	on        bool
	collected int // frames
}

func (r *gatheringRadio) Start(deliver func([]radio.Event)) error {
	r.deliver = deliver
	return r.Radio.Start(func(events []radio.Event) {
		r.turn.Lock()
		defer r.turn.Unlock()
		for _, e := range events {
			e.Frame = slices.Clone(e.Frame)
			r.held = append(r.held, e)
		}
		r.mu.Lock()
		on := r.on
		if r.mu.Unlock(); !on {
			r.release()
		}
	})
}

func (r *gatheringRadio) release() {
	if held := r.held; len(held) > 0 {
		r.held = nil
		r.deliver(held)
	}
}

func (r *gatheringRadio) Gather(on bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.on = on
}

func (r *gatheringRadio) Collect() {
	r.turn.Lock()
	defer r.turn.Unlock()
	r.mu.Lock()
	r.collected += len(r.held)
	r.mu.Unlock()
	r.release()
}

type lateAlarm struct{ alarm.Alarm }

func (a lateAlarm) Set(after time.Duration) { a.Alarm.Set(after + 10*time.Millisecond) }

func TestBusyNodesCollectTheirFramesAndLackNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rounds = 500
		var air inproc.Air
		var nodes [2]*Node
		var radios [2]*gatheringRadio
		air.SetRange(1, 2, true)
		for i := range nodes {
			radios[i] = &gatheringRadio{Radio: air.NewRadio(inproc.DefaultLimits(radio.Addr(i + 1)))}
			n, err := Open(Config{Dir: t.TempDir(), Radio: radios[i]})
			if err != nil {
				t.Fatal(err)
			}
			defer n.Close()
			n.mu.Lock()
			nodes[i], n.timer = n, lateAlarm{n.timer}
			n.mu.Unlock()
		}
		time.Sleep(10 * time.Second)
		var senders sync.WaitGroup
		for round := range rounds {
			senders.Go(func() {
				if _, err := nodes[round%2].Send(t.Context(), KindSOS, fmt.Append(nil, round), ""); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		senders.Wait()
		time.Sleep(time.Second / 2)
		for i, n := range nodes {
			if s := n.Status(); s.Messages != rounds || len(s.Closed) > 0 {
				t.Errorf("node %d has %d messages, and has closed %v", i, s.Messages, s.Closed)
			}
		}
		time.Sleep(5 * time.Second)
		collected := 0
		for i, r := range radios {
			r.mu.Lock()
			if collected += r.collected; r.on {
				t.Errorf("node %d still gathers with no traffic", i)
			}
			r.mu.Unlock()
		}
		if collected < rounds/10 {
			t.Errorf("they have collected only %d events", collected)
		}
	})
}
