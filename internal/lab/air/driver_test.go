package air

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/radio"
)

func (p *probe) drainedBytes() (sum int) {
	for _, e := range p.of(radio.Drained) {
		sum += e.Bytes
	}
	return sum
}

func TestHiddenBufferReportsFramesLongBeforeTheyGo(t *testing.T) {
	const hidden = 64 << 10
	s := row(0, 50)
	s.Radio.DeviceMbitS, s.Radio.HiddenBufferBytes = 0.2, hidden // a frame takes 100 ms
	b := newBench(t, s)
	link, sender, receiver := b.link(0, 1), b.phones[0], b.phones[1]
	sender.saturate(link)
	if b.run(0); sender.drainedBytes() != hidden {
		t.Errorf("%d bytes had drained before any was on the air", sender.drainedBytes())
	}
	b.run(10 * time.Second)
	got := len(receiver.of(radio.Received))
	near(t, "the frames that crossed", float64(got), 98, 1)
	near(t, "the bytes reported and not received", float64(sender.drainedBytes()-got*len(millisecondFrame)), hidden, 2500)

	sender.onEvent = nil
	sender.Send(link, []byte("last"))
	b.run(5 * time.Second)
	frames := receiver.of(radio.Received)
	last := frames[len(frames)-1]
	if !bytes.Equal(last.Frame, []byte("last")) || last.at < 15500*ms || sender.drainedBytes() != (len(frames)-1)*len(millisecondFrame)+4 || sender.misuses != nil {
		t.Errorf("the last frame is %.8q at %v, with %d bytes reported and misuses %v", last.Frame, last.at, sender.drainedBytes(), sender.misuses)
	}
	for range radio.QueueBytes/len(millisecondFrame) + 1 {
		sender.Send(link, millisecondFrame)
	}
	if len(sender.misuses) != 1 || !errors.Is(sender.misuses[0], ErrQueueOverrun) {
		t.Errorf("a node that overran its queue was told %v", sender.misuses)
	}
}

func TestBeaconChangesOnlyEveryFewSeconds(t *testing.T) {
	s := row(0, 50)
	s.Radio.BeaconUpdateS = 4
	b := newBench(t, s)
	for second := range byte(10) {
		b.phones[1].SetBeacon([]byte{second})
		b.run(time.Second)
	}
	b.run(3 * time.Second)
	var heard []byte
	for _, scan := range b.phones[0].of(radio.Scanned) {
		heard = append(heard, scan.Sightings[0].Beacon[0])
	}
	if want := []byte{0, 0, 0, 0, 3, 3, 3, 3, 7, 7, 7, 7, 9}; !slices.Equal(heard, want) {
		t.Errorf("heard %v, want %v", heard, want)
	}
}

func TestSoftwareFilterComesAfterTheDraw(t *testing.T) {
	b := crowd(t, 0, 0)
	b.model.radio.SoftwareFilter = true
	b.phones[0].SetFilter(radio.Filter{Value: []byte{77}, Mask: []byte{0xff}})
	b.run(500 * time.Second)
	found := 0
	for _, scan := range b.phones[0].of(radio.Scanned) {
		if found += len(scan.Sightings); len(scan.Sightings) > 0 && scan.Sightings[0].Beacon[0] != 77 {
			t.Fatalf("heard %v through the filter", scan.Sightings)
		}
	}
	near(t, "the share of scans that find one beacon of a hundred", float64(found)/500, 0.24, 0.06)
}

func TestAddressesRotateAndLinksOutliveThem(t *testing.T) {
	s := row(0, 50)
	s.Radio.AddressRotationS = 10
	b := newBench(t, s)
	caller, called := b.phones[0], b.phones[1]
	caller.SetBeacon([]byte("caller"))
	called.SetBeacon([]byte("called"))
	b.run(30 * time.Second)
	var addrs []radio.Addr
	for _, scan := range caller.of(radio.Scanned) {
		addrs = append(addrs, scan.Sightings[0].Peer)
	}
	if addrs = slices.Compact(addrs); len(addrs) < 3 || len(addrs) > 4 || slices.Contains(addrs, called.Limits().Addr) {
		t.Errorf("in 30 s phone %x was heard as %x", called.Limits().Addr, addrs)
	}
	caller.Dial(addrs[0])
	link := caller.Dial(b.model.addrAt(1, b.now))
	b.run(30 * time.Second)
	caller.Send(link, []byte("still here"))
	b.run(time.Second)
	caller.expect(radio.Down, 32*time.Second)
	if asked := called.of(radio.Asked); len(asked) != 1 || string(asked[0].Beacon) != "caller" || len(called.of(radio.Received)) != 1 {
		t.Errorf("the called phone was asked %+v, and got %d frames", asked, len(called.of(radio.Received)))
	}
}
