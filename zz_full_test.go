//go:build full

package floodlight_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
	"floodlight.example/floodlight/radio"
)

// unanswered is a radio whose own dials get no connection, as when the peer is behind a firewall.
type unanswered struct {
	radio.Radio
	deliver func([]radio.Event)
	dials   radio.Link
	timers  []*time.Timer
}

func (r *unanswered) Start(deliver func([]radio.Event)) error {
	r.deliver = deliver
	return r.Radio.Start(func(events []radio.Event) {
		for i := range events {
			events[i].Unreached = events[i].Kind == radio.Asked
		}
		deliver(events)
	})
}

func (r *unanswered) Dial(radio.Addr) radio.Link {
	r.dials++
	down := radio.Event{Kind: radio.Down, Link: 1<<62 + r.dials, Unreached: true}
	r.timers = append(r.timers, time.AfterFunc(5*time.Second, func() { r.deliver([]radio.Event{down}) }))
	return down.Link
}

func (r *unanswered) Stop() error {
	for _, t := range r.timers {
		t.Stop()
	}
	return r.Radio.Stop()
}

type hubCase struct {
	slots, far, near, ms int
	every, each          int
	wall                 bool
}

func TestZZ(t *testing.T) {
	for _, c := range []hubCase{
		{7, 5, 5, 1500, 1, 3, false}, {7, 3, 7, 1500, 1, 3, false}, {7, 1, 9, 600, 1, 5, false}, {7, 5, 5, 600, 1, 3, false}, {7, 8, 2, 1200, 5, 1, false}, {7, 6, 6, 1500, 5, 1, false}, {7, 10, 0, 1200, 5, 1, false}, {4, 3, 12, 1000, 5, 1, false}, {4, 5, 5, 600, 5, 1, false},
		{7, 14, 0, 600, 10, 1, true}, {7, 14, 0, 200, 10, 1, true}, {7, 0, 14, 0, 10, 1, true}, {7, 28, 0, 200, 10, 1, true}, {7, 14, 0, 1000, 10, 1, true},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
				var nodes []*floodlight.Node
				for addr := radio.Addr(1); int(addr) <= 1+c.far+c.near; addr++ {
					oneWay := func(peer radio.Addr) time.Duration {
						if int(max(addr, peer)) <= 1+c.far {
							return time.Duration(c.ms) * time.Millisecond / 2
						}
						return 0
					}
					nodes = append(nodes, must(mesh.Add(fmt.Sprint(addr), func(cfg *floodlight.Config) {
						cfg.Radio = &longPaths{Radio: cfg.Radio, slots: c.slots, oneWay: oneWay, paths: map[radio.Link]*longPath{}}
						if c.wall && addr > 1 {
							cfg.Radio = &unanswered{Radio: cfg.Radio}
						}
					})))
					mesh.Connect("1", fmt.Sprint(addr))
				}
				time.Sleep(30 * time.Second)
				sent := map[floodlight.ID]int{}
				worst := 0
				for second := range 120 {
					if second < 45 {
						for i, node := range nodes[1:] {
							if (second+i)%c.every == 0 {
								for _, id := range send(t, node, fmt.Sprint(second), c.each) {
									sent[id] = second
								}
							}
						}
					}
					if second%3 == 0 {
						n := map[floodlight.ID]int{}
						for _, node := range nodes {
							for _, id := range history(node) {
								n[id]++
							}
						}
						for id, at := range sent {
							if n[id] == len(nodes) {
								delete(sent, id)
							} else {
								worst = max(worst, second-at)
							}
						}
						if second > 45 && len(sent) == 0 {
							break
						}
					}
					time.Sleep(time.Second)
				}
				_ = slices.Max[[]int]
				fmt.Println("R", c, worst)
			})
		})
	}
}
