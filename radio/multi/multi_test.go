package multi

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
	"floodlight.example/floodlight/radio/lan"
	"floodlight.example/floodlight/radio/radiotest"
)

func onLoopback(t *testing.T, dir string, peers ...string) *lan.Radio {
	t.Helper()
	r, err := lan.New(lan.Config{Dir: dir, Listen: "127.0.0.1:0", NoDiscovery: true, Peers: peers})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// The radios meet on A's first part and B's second.
func TestConformance(t *testing.T) {
	t.Parallel()
	radiotest.Run(t, func(t *testing.T) radiotest.Pair {
		meeting, firstDir, secondDir := onLoopback(t, t.TempDir()), t.TempDir(), t.TempDir()
		return radiotest.Pair{
			A: func() radio.Radio { return New(meeting, onLoopback(t, t.TempDir())) },
			B: func() radio.Radio {
				return New(onLoopback(t, firstDir), onLoopback(t, secondDir, meeting.LocalAddr().String()))
			},
			Parallel: true,
		}
	})
}

type slowToFail struct{ radio.Radio }

func (slowToFail) Start(func([]radio.Event)) error {
	time.Sleep(2 * time.Second) // the first part has a scan to deliver by now
	return errors.New("no adapter")
}

func TestFailedStartStopsTheOthersUnderTheNodesLock(t *testing.T) {
	t.Parallel()
	var node sync.Mutex
	node.Lock()
	defer node.Unlock()
	err := New(onLoopback(t, t.TempDir()), slowToFail{onLoopback(t, t.TempDir())}).Start(func([]radio.Event) {
		node.Lock()
		defer node.Unlock()
		t.Error("an event came from a radio that did not start")
	})
	if err == nil {
		t.Error("it started")
	}
}

func TestNodeIsShownOnTheFastestRadioThatWorks(t *testing.T) {
	const fast, slow, other radio.Addr = 10, 11, 21 // the last digit is the part, and the first the node
	n, lastLink := newNeighbours(), radio.Link(0)
	expect := func(why string, heard []radio.Addr, want ...radio.Addr) {
		t.Helper()
		for _, addr := range heard {
			beacon := (&wire.Beacon{ID: link.ID(addr / 10)}).Encode()
			n.heard(int(addr%10), radio.Sighting{Peer: addr, Beacon: beacon[:]})
		}
		var got []radio.Addr
		for _, s := range n.scan() {
			got = append(got, s.Peer)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", why, got, want)
		}
	}
	dial := func(addr radio.Addr, times int, outcome radio.EventKind) {
		for range times {
			lastLink++
			n.dialled(lastLink, addr)
			n.observe(radio.Event{Kind: outcome, Link: lastLink})
		}
	}
	all := []radio.Addr{fast, slow, other}
	for range headStartScans {
		expect("the slow radio is first", all[1:])
	}
	expect("both hear it", all, fast, other)
	for range freshScans - 1 {
		expect("a beacon is lost", all[1:], other)
	}
	expect("the fast radio has lost it", all[1:], slow, other)
	dial(fast, triesInTurn, radio.Down)
	expect("the fast radio cannot link", all, slow, other)
	dial(slow, triesInTurn, radio.Down)
	expect("nor can the slow one", all, fast, other)
	if n.partOf(slow) != 1 || len(n.dials) != 0 {
		t.Errorf("the slow address is on part %d, and %d dials are remembered", n.partOf(slow), len(n.dials))
	}
}

func TestAddressesAreBounded(t *testing.T) {
	n := newNeighbours()
	for addr := range radio.Addr(2 * maxAddresses) {
		n.heard(0, radio.Sighting{Peer: addr + 1})
	}
	held := len(n.addresses)
	for range forgetScans + 2 {
		n.scan()
	}
	if held != maxAddresses || len(n.addresses) != 0 {
		t.Errorf("%d addresses were held, and %d are after a long silence", held, len(n.addresses))
	}
}

func TestEachPartIsAMediumAndSoAreItsOthers(t *testing.T) {
	slow, err := lan.New(lan.Config{Dir: t.TempDir(), BitsPerSecond: 100_000})
	if err != nil {
		t.Fatal(err)
	}
	fast := onLoopback(t, t.TempDir())
	r := New(fast, slow)
	for part, driver := range []radio.Radio{fast, slow} {
		for id := range radio.MediumID(2) {
			named := r.translate(part, []radio.Event{{Kind: radio.Up, Link: 1, Medium: id}})[0].Medium
			if got, want := r.Limits().Medium(named), driver.Limits().Medium(id); got != want || (named == 0) != (part == 0 && id == 0) {
				t.Errorf("medium %d of part %d is number %d, with %+v", id, part, named, got)
			}
		}
	}
}
