package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/radio"
)

// stream brings a message every 4 ms, and returns the longest that each neighbour was without one.
func (r *rig) stream(from *puppet, period time.Duration) (longest map[*puppet]time.Duration) {
	longest = map[*puppet]time.Duration{}
	var keys []message.Key
	for end := r.now + period; r.now < end; {
		m := r.message(message.Kind(len(keys)%2), 100)
		from.push(m)
		keys = append(keys, m.Key)
		if len(keys)%32 == 0 {
			for _, p := range r.puppets {
				p.say(wire.TypePulse, []byte{wire.Pulse(time.Second)})
			}
		}
		r.run(2 * step)
		for _, p := range r.puppets {
			behind := 0
			for behind < len(keys) && !p.disk.Has(keys[len(keys)-1-behind]) {
				behind++
			}
			longest[p] = max(longest[p], time.Duration(behind)*2*step)
		}
	}
	return longest
}

func TestOnlySubtreesWithSlackGetBatches(t *testing.T) {
	r := newRig(t, wifi)
	from, trunk, leaf := r.link(wire.Child), r.link(wire.Child), r.link(wire.Child|wire.Slack)
	r.run(3 * time.Second)
	r.stream(from, 2*time.Second)
	trunk.frames, leaf.frames = 0, 0
	behind := r.stream(from, 4*time.Second)
	if trunk.frames < 1000 || behind[trunk] > 0 {
		t.Errorf("a long path got 1,000 messages in %d frames, and was %v behind", trunk.frames, behind[trunk])
	}
	if leaf.frames > 125 || behind[leaf] > 60*time.Millisecond {
		t.Errorf("a leaf got 1,000 messages in %d frames, and was %v behind", leaf.frames, behind[leaf])
	}
	if r.run(60 * time.Millisecond); leaf.held() != from.held() {
		t.Errorf("%d messages stayed held after the last", from.held()-leaf.held())
	}
	r.run(10 * time.Second)
	lone := r.message(message.Status, 100)
	from.push(lone)
	if r.run(2 * step); !leaf.disk.Has(lone.Key) {
		t.Error("a message was held on a quiet mesh")
	}
}

func TestANodeWithSlackTakesABatchInOneGo(t *testing.T) {
	const batches, size, apart = 100, 12, 44 * time.Millisecond
	r := newRig(t, wifi)
	parent, child := r.link(0), r.link(wire.Child|wire.Slack)
	parent.leads = true
	r.run(4 * time.Second)
	r.stream(parent, 2*time.Second)
	r.syncs, r.groups = 0, nil
	for range batches {
		for range size {
			parent.push(r.message(message.Status, 300))
		}
		first, had := parent.out[:4096], child.held()
		parent.out = parent.out[len(first):]
		r.node.Radio(r.now, &radio.Event{Kind: radio.Received, Link: parent.id, Frame: first})
		r.node.Flush(r.now)
		if r.run(2 * step); child.held() != had+size {
			t.Fatalf("%d of a batch of %d were passed on at once", child.held()-had, size)
		}
		r.run(apart - 2*step)
	}
	if want := batches / 5; r.syncs < want-1 || r.syncs > want+1 || !slices.Equal(r.groups, slices.Repeat([]int{size}, batches)) {
		t.Errorf("%d batches took %d syncs, and were checked in groups of %v", batches, r.syncs, r.groups)
	}
}

func TestALeafHearsSeldomOnALazyLinkUntilItNeedsIt(t *testing.T) {
	r := newRig(t, wifi)
	from, trunk, leaf := r.link(wire.Child), r.link(0), r.link(wire.Slack)
	trunk.deaf, leaf.deaf = true, true
	r.run(3 * time.Second)
	r.stream(from, 2*time.Second)
	trunk.frames, leaf.frames = 0, 0
	if r.stream(from, 4*time.Second); trunk.frames < 39 || leaf.frames > 16 {
		t.Errorf("in 4 s a long path's spare link had %d frames, and a leaf's %d", trunk.frames, leaf.frames)
	}
	for before := leaf.frames; leaf.frames == before; {
		r.stream(from, 2*step)
	}
	r.stream(from, 250*time.Millisecond)
	leaf.flags, leaf.deaf = wire.Child|wire.Slack, false
	leaf.advertise()
	if r.run(4 * step); leaf.held() < 30 {
		t.Errorf("a new child got %d of the last 60 messages at once", leaf.held())
	}
}

func TestFramesThatComeTogetherAreCheckedTogether(t *testing.T) {
	r := newRig(t, wifi)
	a, b := r.link(0), r.link(0)
	r.run(time.Second)
	all := r.messages(7)
	var streams [2][]byte
	for i, m := range all {
		streams[i%2] = wire.AppendRecord(wire.AppendMessage(streams[i%2], 0, m.Raw), wire.TypePulse, []byte{9})
	}
	first, second := streams[0], streams[1]
	frame := func(p *puppet, part []byte) radio.Event {
		return radio.Event{Kind: radio.Received, Link: p.id, Frame: slices.Clone(part)}
	}
	r.node.RadioAll(r.now, []radio.Event{frame(a, first[:10])})
	r.node.RadioAll(r.now, []radio.Event{
		frame(a, first[10:len(first)-9]), frame(b, second[:len(second)-9]), {Kind: radio.Received, Link: 99, Frame: second},
		frame(a, first[len(first)-9:]), frame(b, second[len(second)-9:]),
	})
	if !slices.Equal(r.groups, []int{4, 3}) || slices.ContainsFunc(all, func(m *message.Message) bool { return !r.disk.Has(m.Key) }) {
		t.Errorf("groups of %v were checked, and %d of 7 messages kept", r.groups, r.status().Received)
	}
}

func TestTheLastPhonesOfALargeClusterSyncSooner(t *testing.T) {
	for flags, want := range map[wire.AdvertFlags]int{0: 20, wire.Wide: 66} {
		r := newRig(t, wifi)
		parent := r.link(flags)
		parent.leads, parent.reach = true, 100
		r.run(4 * time.Second)
		r.syncs = 0
		if r.stream(parent, 2*time.Second); r.syncs < want-2 || r.syncs > want+2 {
			t.Errorf("with flags %d, 2 s of messages took %d syncs", flags, r.syncs)
		}
	}
}

func TestAnSOSIsSyncedAtOnceUnlessTheMeshIsBusy(t *testing.T) {
	r := newRig(t, wifi)
	from := r.link(0)
	r.run(4 * time.Second)
	syncsFor := func(kind message.Kind) int {
		r.syncs = 0
		for range 10 {
			from.push(r.message(kind, 100))
			r.run(30 * time.Millisecond)
		}
		return r.syncs
	}
	if status, sos := syncsFor(message.Status), syncsFor(message.SOS); status > 4 || sos < 10 {
		t.Errorf("ten status took %d syncs, and ten SOS %d", status, sos)
	}
	r.stream(from, 2*time.Second)
	if sos := syncsFor(message.SOS); sos > 4 {
		t.Errorf("ten SOS took %d syncs on a busy mesh", sos)
	}
}

func TestANodeOnALongPathSyncsByItsOwnSlack(t *testing.T) {
	for reach, want := range map[uint32]int{50: 16, 80: 21, 99: 40} {
		r := newRig(t, wifi)
		parent, onward := r.link(0), r.link(wire.Child)
		parent.leads, parent.span, parent.reach = true, 100, reach
		onward.amend = func(a *wire.Advert) { a.Height = 99 - reach }
		r.run(4 * time.Second)
		r.stream(parent, 2*time.Second)
		r.syncs = 0
		if behind := r.stream(parent, 4*time.Second); r.syncs < want-1 || r.syncs > want+1 || behind[onward] > 0 {
			t.Errorf("%d hops along a path of 100, 4 s took %d syncs, and the next node was %v behind", reach, r.syncs, behind[onward])
		}
	}
}
