//go:build unix

package tether

import (
	"bytes"
	"errors"
	"io"
	"os"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"floodlight.example/floodlight/radio"
)

func FuzzCut(f *testing.F) {
	f.Add(Record{Send, 3, 4, []byte("frame"), 1}.Append(nil))
	f.Fuzz(func(t *testing.T, stream []byte) {
		record, rest, ok := Cut(stream)
		if record.Filter(); ok && !bytes.Equal(append(record.Append(nil), rest...), stream) || !ok && len(rest) != len(stream) {
			t.Errorf("%x was cut into %+v and %x", stream, record, rest)
		}
	})
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T) (node *Radio, events, calls *os.File, lost chan struct{}) {
	var down, up [2]int
	check(t, errors.Join(syscall.Pipe(down[:]), syscall.Pipe(up[:])))
	events, calls, lost = os.NewFile(uintptr(down[1]), "events"), os.NewFile(uintptr(up[0]), "calls"), make(chan struct{})
	_, err := events.Write(Record{Kind: Hello, Data: []byte(`{"MaxLinks":5}`)}.Append(Record{Kind: Clock, Number: uint64(24 * time.Hour)}.Append(nil)))
	check(t, err)
	node, err = Open(down[0], up[1], func() { close(lost) })
	check(t, err)
	t.Cleanup(func() { check(t, node.Stop()); events.Close(); calls.Close() })
	return node, events, calls, lost
}

func TestEventsSurviveAnySplit(t *testing.T) {
	node, drill, _, lost := open(t)
	if node.Limits().MaxLinks != 5 || time.Until(node.Now()) < 23*time.Hour {
		t.Errorf("limits %+v, clock %v", node.Limits(), node.Now())
	}
	got := make(chan radio.Event, 1)
	check(t, node.Start(func(events []radio.Event) {
		for _, e := range events {
			e.Frame, e.Beacon = slices.Clone(e.Frame), slices.Clone(e.Beacon)
			got <- e
		}
	}))
	for _, want := range []radio.Event{
		{Kind: radio.Scanned, Sightings: []radio.Sighting{{Peer: 1, SignalDBm: -60.5, Beacon: []byte("a")}, {Peer: 2, Beacon: []byte("bc")}}},
		{Kind: radio.Asked, Link: 4, Peer: 2},
		{Kind: radio.Asked, Link: 6, Peer: 3, Beacon: []byte("caller")},
		{Kind: radio.Received, Link: 4, Frame: []byte("frame")},
		{Kind: radio.Drained, Link: 4, Bytes: 99},
	} {
		for one := range slices.Chunk(AppendEvent(nil, &want), 1) {
			_, err := drill.Write(one)
			check(t, err)
			time.Sleep(100 * time.Microsecond)
		}
		if e := <-got; !reflect.DeepEqual(e, want) {
			t.Errorf("got %+v, want %+v", e, want)
		}
	}
	check(t, drill.Close())
	<-lost
}

func TestGatheredEventsWaitToBeCollected(t *testing.T) {
	node, drill, _, lost := open(t)
	got := make(chan int, 1)
	check(t, node.Start(func(events []radio.Event) { got <- len(events) }))
	send := func() {
		_, err := drill.Write(AppendEvent(nil, &radio.Event{Kind: radio.Drained, Link: 4, Bytes: 99}))
		check(t, err)
	}
	watched := func() bool {
		node.mu.Lock()
		defer node.mu.Unlock()
		_, err := node.watched.Stat()
		return err == nil
	}
	for range 2 {
		for node.Gather(true); watched(); <-got { // the reader finds out at its next event
			send()
			time.Sleep(time.Millisecond)
			node.Collect()
		}
		for range 3 {
			send()
			time.Sleep(time.Millisecond)
		}
		if node.Collect(); <-got != 3 {
			t.Error("they did not come together")
		}
		send()
		node.Gather(false)
		<-got
	}
	node.Gather(true)
	check(t, drill.Close())
	node.Collect()
	<-lost
}

func TestAFullPipeNeitherBlocksNorReorders(t *testing.T) {
	node, _, drill, _ := open(t)
	var want []byte
	for i := range 1000 {
		frame := bytes.Repeat([]byte{byte(i)}, 4000)
		node.Send(2, frame)
		node.Flush()
		want = Record{Kind: Send, Link: 2, Data: frame}.Append(want)
	}
	got := make([]byte, len(want))
	if _, err := io.ReadFull(drill, got); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the frames were changed on the way: %v", err)
	}
}
