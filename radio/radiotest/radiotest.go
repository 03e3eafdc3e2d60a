// Package radiotest checks a driver against the contract of package radio.
//
// A driver's own test calls Run with a way to make two radios that are in range of each other.
package radiotest

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"floodlight.example/floodlight/radio"
)

// Pair is two phones in range of each other. Other phones may be in range too, if they do not dial.
type Pair struct {
	// A and B each return a radio that has not been started. A second call, after Stop, is a restart.
	A, B func() radio.Radio
	// Silence takes the phones out of range without telling either radio. If it is nil, that check is skipped.
	Silence func()
	// Rotate gives both phones new addresses. If it is nil, that check is skipped.
	Rotate func()
	// Patience is the longest wait for any one thing, and 30 s if it is zero.
	Patience time.Duration
	// Parallel says that pairs do not hear each other, so the checks may run at once.
	Parallel bool
}

// Run runs each check as a subtest, on a pair of its own.
func Run(t *testing.T, newPair func(t *testing.T) Pair) {
	for _, check := range []struct {
		name string
		run  func(t *testing.T, pair Pair, a, b *probe)
	}{
		{"Limits", checkLimits}, {"Beacons", checkBeacons}, {"Filter", checkFilter},
		{"Frames", checkFrames}, {"BackPressure", checkBackPressure}, {"Gathering", checkGathering},
		{"Refusal", checkRefusal}, {"Nobody", checkNobody}, {"Close", checkClose}, {"CancelledDial", checkCancelledDial},
		{"CrossedDials", checkCrossedDials}, {"UnknownLink", checkUnknownLink},
		{"Restart", checkRestart}, {"Rotation", checkRotation}, {"Silence", checkSilence},
	} {
		t.Run(check.name, func(t *testing.T) {
			pair := newPair(t)
			if pair.Parallel {
				t.Parallel()
			}
			patience := cmp.Or(pair.Patience, 30*time.Second)
			check.run(t, pair, newProbe(t, pair.A(), "A", patience), newProbe(t, pair.B(), "B", patience))
		})
	}
}

func checkLimits(t *testing.T, _ Pair, a, b *probe) {
	for _, l := range []radio.Limits{a.limits, b.limits} {
		if l.Addr == 0 || l.MaxLinks < 1 || l.BitsPerSecond < 1 || l.FrameBytes < radio.MinFrameBytes || l.BeaconBytes < radio.MinBeaconBytes {
			t.Errorf("a node cannot work with %+v", l)
		}
	}
	if a.limits.Addr == b.limits.Addr {
		t.Error("two radios share an address")
	}
}

func checkBeacons(_ *testing.T, _ Pair, a, b *probe) {
	hear := func(listener, speaker *probe, fill byte, size int) {
		speaker.setBeacon(bytes.Repeat([]byte{fill}, size))
		listener.awaitBeacon(speaker)
	}
	hear(a, b, 0xff, b.limits.BeaconBytes)
	a.link(b) // beacons go on beside links
	hear(b, a, 7, radio.MinBeaconBytes)
}

func checkFilter(t *testing.T, _ Pair, a, b *probe) {
	const scansToSettle, scansToWatch = 1, 3
	a.awaitBeacon(b)
	a.do(func() { a.radio.SetFilter(radio.Filter{Value: []byte("r"), Mask: []byte{0xff}, Differ: true}) })
	a.awaitScans(scansToSettle)
	a.do(func() { clear(a.heard) })
	a.awaitScans(scansToWatch) // which also shows that an empty scan is reported
	a.do(func() {
		if a.heard[string(b.beacon)] != 0 {
			t.Errorf("the filter let %q through", b.beacon)
		}
	})
	b.setBeacon([]byte("foreign"))
	a.awaitBeacon(b)
}

// traffic is frames of every size, from one byte to the limit.
func traffic(limits radio.Limits, totalBytes int) (frames [][]byte) {
	source := rand.NewChaCha8([32]byte{})
	largest := min(limits.FrameBytes, radio.QueueBytes/2)
	for totalBytes > 0 {
		sizes := [...]int{1, largest, 1 + rand.New(source).IntN(largest)}
		frame := make([]byte, sizes[len(frames)%len(sizes)])
		_, _ = source.Read(frame)
		frames, totalBytes = append(frames, frame), totalBytes-len(frame)
	}
	return frames
}

// airtimeBytes is about two seconds of traffic, within what a test should hold in memory.
func airtimeBytes(limits radio.Limits) int {
	return min(max(limits.BitsPerSecond/4, 2*radio.QueueBytes), 2<<20)
}

func awaitFrames(p *probe, e *end, want [][]byte) {
	p.t.Helper()
	p.await("every frame", func() bool {
		if e.down {
			p.t.Errorf("the link went down after %d of %d frames", len(e.received), len(want))
		} else if len(e.received) >= len(want) && !slices.EqualFunc(e.received, want, bytes.Equal) {
			p.t.Error("frames arrived changed, split, joined, repeated or out of order")
		}
		return e.down || len(e.received) >= len(want)
	})
}

// exchange has b send back, from inside its deliveries, everything that it gets.
func exchange(a, b *probe, near *end, totalBytes int) {
	a.t.Helper()
	frames := traffic(a.limits, totalBytes)
	b.do(func() { b.echo = true })
	a.do(func() { near.waiting = frames })
	awaitFrames(a, near, frames)
}

func checkFrames(_ *testing.T, _ Pair, a, b *probe) {
	near, _ := a.link(b)
	exchange(a, b, near, airtimeBytes(a.limits))
	a.await("Drained for all but a window", func() bool { return near.sent-near.drained < a.limits.WindowBytes() })
}

// checkGathering has frames, and the end of a link, come to a node that collects them, and to one that has stopped doing so.
func checkGathering(t *testing.T, _ Pair, a, b *probe) {
	gatherer, ok := b.radio.(radio.Gatherer)
	if !ok {
		t.Skip("it is no radio.Gatherer")
	}
	near, far := a.link(b)
	for round, on := range []bool{true, false, true} {
		b.do(func() { gatherer.Gather(on) })
		ctx, stop := context.WithCancel(t.Context())
		var collector sync.WaitGroup
		collector.Go(func() {
			for ; on && ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				gatherer.Collect()
			}
		})
		a.do(func() { near.received = nil })
		if exchange(a, b, near, 2*radio.QueueBytes); round == 2 {
			a.do(func() { a.close(near) })
			b.await("Down", func() bool { return far.down })
		}
		stop()
		collector.Wait()
	}
	b.stop()
	gatherer.Collect()
}

// checkBackPressure stalls the receiver. Nothing may be lost, and Drained must stop: a driver may leave
// the system's buffers to the node, which bounds them end to end, but may not queue without limit.
func checkBackPressure(t *testing.T, _ Pair, a, b *probe) {
	const mostHiddenBytes = 16 << 20
	near, far := a.link(b)
	frames := traffic(a.limits, 2*mostHiddenBytes)
	b.stall.Lock()
	a.do(func() { near.waiting = frames })
	time.Sleep(500 * time.Millisecond)
	a.do(func() {
		if near.drained > mostHiddenBytes {
			t.Errorf("%d bytes were Drained while the peer took none; the limit is %d", near.drained, mostHiddenBytes)
		}
		near.waiting = near.waiting[:min(len(near.waiting), 100)] // some must follow the stall
		frames = frames[:near.sentFrames+len(near.waiting)]
	})
	b.stall.Unlock()
	awaitFrames(b, far, frames)
}

func awaitFailure(p *probe, dial *end) {
	p.t.Helper()
	p.await("the dial to fail", func() bool {
		if dial.up {
			p.t.Error("a dial that nobody accepted came up")
		}
		return dial.down || dial.up
	})
}

func checkRefusal(_ *testing.T, _ Pair, a, b *probe) {
	b.do(func() { b.refuse = true })
	awaitFailure(a, a.dial(a.awaitBeacon(b)))
	b.await("Asked", func() bool { return len(b.asked) == 1 })
	b.do(func() { b.refuse = false })
	a.link(b)
}

func checkNobody(_ *testing.T, _ Pair, a, _ *probe) { awaitFailure(a, a.dial(0x6e6f626f6479)) }

func checkClose(_ *testing.T, _ Pair, a, b *probe) {
	near, far := a.link(b)
	a.do(func() { a.close(near) })
	b.await("Down at the end that accepted", func() bool { return far.down })
	near, far = a.link(b)
	b.do(func() { b.close(far) })
	a.await("Down at the end that dialled", func() bool { return near.down })
}

func checkCancelledDial(_ *testing.T, _ Pair, a, b *probe) {
	addr := a.awaitBeacon(b)
	a.do(func() { a.close(a.track(a.radio.Dial(addr), addr)) })
	b.awaitScans(2)
	b.await("the cancelled dial to end, if it was asked", func() bool { return len(b.asked) == 0 || b.asked[0].down })
	near, _ := a.link(b)
	exchange(a, b, near, 1)
}

// checkCrossedDials needs both dials to be reported, because the nodes choose which one survives.
func checkCrossedDials(_ *testing.T, _ Pair, a, b *probe) {
	addrB, addrA := a.awaitBeacon(b), b.awaitBeacon(a)
	a.do(func() { a.refuse = true })
	survivor, loser := a.dial(addrB), b.dial(addrA)
	awaitFailure(b, loser)
	a.await("the other dial to come up", func() bool { return survivor.up && len(a.asked) == 1 })
	exchange(a, b, survivor, radio.QueueBytes)
}

func checkUnknownLink(_ *testing.T, _ Pair, a, b *probe) {
	old, oldFar := a.link(b)
	a.do(func() { a.close(old) })
	b.await("Down", func() bool { return oldFar.down })
	near, _ := a.link(b)
	a.do(func() {
		for _, id := range []radio.Link{old.id, 1 << 60} {
			a.radio.Send(id, []byte("stray"))
			a.radio.Accept(id)
			a.radio.Close(id)
		}
	})
	exchange(a, b, near, 1)
}

func checkRestart(t *testing.T, pair Pair, a, b *probe) {
	near, _ := a.link(b)
	b.stop()
	a.await("Down once the peer has stopped", func() bool { return near.down })
	again := newProbe(t, pair.B(), "B, back", b.patience)
	if again.limits.Addr != b.limits.Addr {
		t.Fatalf("the address changed from %d to %d at a restart", b.limits.Addr, again.limits.Addr)
	}
	near, _ = a.link(again)
	exchange(a, again, near, 1)
}

// checkRotation needs a link to outlive its addresses, and the next caller to be known by its beacon.
func checkRotation(t *testing.T, pair Pair, a, b *probe) {
	if pair.Rotate == nil {
		t.Skip("this pair keeps its addresses")
	}
	near, _ := a.link(b)
	pair.Rotate()
	for timeout := time.Now().Add(a.patience); a.awaitBeacon(b) == near.peer; {
		if time.Now().After(timeout) {
			t.Fatal("the beacon is still heard under its old address")
		}
	}
	exchange(a, b, near, 1)
	if _, far := a.link(b); !bytes.Equal(far.beacon, a.beacon) {
		t.Errorf("Asked gave the beacon %q, and the caller's is %q", far.beacon, a.beacon)
	}
}

func checkSilence(t *testing.T, pair Pair, a, b *probe) {
	if pair.Silence == nil {
		t.Skip("this pair cannot be taken out of range")
	}
	near, far := a.link(b)
	pair.Silence()
	a.await("Down at the end that dialled", func() bool { return near.down })
	b.await("Down at the end that accepted", func() bool { return far.down })
}
