//go:build full

package floodlight_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/meshtest"
	"floodlight.example/floodlight/radio"
)

// longPaths delays what a radio hears on its links to some peers. As on a LAN, a dial takes five round trips.
type longPaths struct {
	radio.Radio
	slots  int
	oneWay func(peer radio.Addr) time.Duration

	mu    sync.Mutex
	paths map[radio.Link]*longPath
	// handing is held while an event is delivered. The node calls Dial meanwhile, so it cannot be mu.
	handing sync.Mutex
	stopped bool
}

type longPath struct {
	oneWay time.Duration
	due    time.Time // of the last event
	events []radio.Event
}

func (r *longPaths) Limits() radio.Limits {
	limits := r.Radio.Limits()
	limits.MaxLinks = r.slots
	return limits
}

func (r *longPaths) Dial(peer radio.Addr) radio.Link {
	r.mu.Lock()
	defer r.mu.Unlock()
	link := r.Radio.Dial(peer)
	r.paths[link] = &longPath{oneWay: r.oneWay(peer)}
	return link
}

func (r *longPaths) Start(deliver func([]radio.Event)) error {
	return r.Radio.Start(func(events []radio.Event) {
		deliver(slices.DeleteFunc(events, func(e radio.Event) bool { return r.holds(e, deliver) }))
	})
}

// holds reports whether the event will be delivered later.
func (r *longPaths) holds(e radio.Event, deliver func([]radio.Event)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	ways := time.Duration(1)
	if e.Kind == radio.Asked {
		ways, r.paths[e.Link] = 9, &longPath{oneWay: r.oneWay(e.Peer)}
	}
	path := r.paths[e.Link]
	if path == nil || path.oneWay == 0 || e.Kind == radio.Drained {
		return false
	}
	if due := time.Now().Add(ways * path.oneWay); due.After(path.due) {
		path.due = due
	}
	path.events = append(path.events, e)
	time.AfterFunc(time.Until(path.due), func() {
		r.handing.Lock()
		defer r.handing.Unlock()
		r.mu.Lock()
		first := path.events[:1]
		path.events = path.events[1:]
		r.mu.Unlock()
		if !r.stopped {
			deliver(first)
		}
	})
	return true
}

func (r *longPaths) Stop() error {
	r.handing.Lock()
	r.stopped = true
	r.handing.Unlock()
	return r.Radio.Stop()
}

// lateAtAHub has a hub's ten dependants send 30 SOS a second. Five of them are at a round trip of 1.5 s.
// It counts the times that a node lacked an SOS 30 s after it was saved.
func lateAtAHub(t *testing.T, mesh *meshtest.Mesh, slots int) (late int) {
	const hub, lastDistant, lastNear, seconds, eachSecond = radio.Addr(1), 6, 11, 45, 3
	var nodes []*floodlight.Node
	for addr := hub; addr <= lastNear; addr++ {
		oneWay := func(peer radio.Addr) time.Duration {
			if max(addr, peer) <= lastDistant {
				return 750 * time.Millisecond
			}
			return 0
		}
		nodes = append(nodes, must(mesh.Add(fmt.Sprint(addr), func(cfg *floodlight.Config) {
			cfg.Radio = &longPaths{Radio: cfg.Radio, slots: slots, oneWay: oneWay, paths: map[radio.Link]*longPath{}}
		})))
		mesh.Connect(fmt.Sprint(hub), fmt.Sprint(addr))
	}
	time.Sleep(30 * time.Second)
	var sent [seconds][]floodlight.ID
	for second := range seconds + 30 {
		if second < seconds {
			for _, node := range nodes[1:] {
				sent[second] = append(sent[second], send(t, node, fmt.Sprint(second), eachSecond)...)
			}
		}
		if second >= 30 && second%2 == 0 {
			for _, node := range nodes {
				has := history(node)
				late += len(slices.DeleteFunc(slices.Clone(sent[second-30]), func(id floodlight.ID) bool { return slices.Contains(has, id) }))
			}
		}
		time.Sleep(time.Second)
	}
	return late
}

func TestBusyHubWithASlotForEachDistantDependantIsOnTime(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		if late := lateAtAHub(t, mesh, 10); late > 0 {
			t.Errorf("an SOS was late at a node %d times", late)
		}
	})
}

// The five distant ones keep a slot each, while the near ones take turns at the other two.
func TestBusyHubWithNearAndDistantDependantsIsOnTime(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		if late := lateAtAHub(t, mesh, 7); late > 0 {
			t.Errorf("an SOS was late at a node %d times", late)
		}
	})
}
