package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/tree"
	"floodlight.example/floodlight/internal/mesh/wire"
)

// stumble has the node stand still for 400 ms at a time, while a neighbour pushes 50 SOS a second.
func (r *rig) stumble(from *puppet, period time.Duration) {
	for end := r.now + period; r.now < end; r.run(5 * step) {
		r.now += 400 * time.Millisecond
		for range 20 {
			from.push(r.message(message.SOS, 20))
		}
		for _, p := range r.puppets {
			p.advertise()
		}
	}
}

// throttledLeaf is a throttled node with a parent, and two neighbours outside the tree.
func throttledLeaf(t *testing.T) (r *rig, parent *puppet, lazy [2]*puppet) {
	r = newRig(t, wifi)
	parent, lazy = r.parent(wire.CaughtUp, 2), [2]*puppet{r.link(wire.CaughtUp), r.link(wire.CaughtUp)}
	for _, p := range lazy {
		p.deaf = true
		p.amend = func(a *wire.Advert) { a.Distance = 40 * tree.Hop }
	}
	r.run(3 * time.Second)
	if r.stumble(parent, 3*time.Second); !r.status().Throttled {
		t.Fatal("it does not know that it is throttled")
	}
	return r, parent, lazy
}

func (p *puppet) askToGather(apart time.Duration) {
	p.say(wire.TypeFlow, wire.AppendGather(nil, apart))
}

// announce has a neighbour save some status and name it, and returns how many of all that it is asked for.
func (p *puppet) announce(count int) (asked *int) {
	var keys []message.Key
	for range count {
		m := p.rig.message(message.Status, 20)
		must(p.rig.t, p.disk.Append(m))
		keys = append(keys, m.Key)
	}
	for some := range slices.Chunk(keys, wire.MaxKeys) {
		p.say(wire.TypeHaveFresh, wire.AppendKeys(nil, some))
	}
	asked = new(int)
	p.overhear = func(kind wire.Type, payload []byte) {
		if keys, _ := wire.ParseKeys(payload, nil); kind == wire.TypeWant {
			*asked += len(keys)
		}
	}
	return asked
}

func TestOnlyRepeatedHoldUpsUnderTrafficThrottleANode(t *testing.T) {
	r := newRig(t, wifi)
	for range 10 {
		r.now += 1400 * time.Millisecond
		r.run(step)
	}
	if r.status().Throttled {
		t.Error("it is throttled with no traffic")
	}
	from := r.link(wire.Child)
	for range 5 {
		r.runLate(from, 3*time.Second, 8*time.Millisecond)
		r.now += 1200 * time.Millisecond
		r.run(step)
		r.now += 500 * time.Millisecond
		if r.run(step); r.status().Throttled {
			t.Error("a pause and a stall have throttled it")
		}
	}
	if r.stumble(from, 1500*time.Millisecond); !r.status().Throttled {
		t.Error("it is not throttled")
	}
	if r.runLate(from, 10*time.Second, 8*time.Millisecond); r.status().Throttled {
		t.Error("it stays throttled")
	}
}

func TestStragglerChargesATollUnlessItsNeighboursAreThrottledToo(t *testing.T) {
	r, parent, lazy := throttledLeaf(t)
	if toll := lazy[0].heard.Toll; toll < 20*tree.Hop {
		t.Errorf("it charges %d", toll)
	}
	parent.askToGather(wire.GatherStep)
	lazy[0].askToGather(wire.GatherStep)
	if r.stumble(parent, 6*time.Second); lazy[1].heard.Toll > 3*tree.Hop || parent.heard.Flags&wire.Pulling != 0 {
		t.Errorf("among its like it charges %d, with the flags %b", lazy[1].heard.Toll, parent.heard.Flags)
	}
}

func TestNodeThatIsOnlyBusyWithBacklogChargesNoToll(t *testing.T) {
	r := newRig(t, wifi)
	parent, lazy := r.parent(wire.CaughtUp, 2), r.link(wire.CaughtUp)
	r.run(3 * time.Second)
	for range 8 {
		parent.pushAged(100, wire.MaxAge)
		r.run(step)
		r.stumble(parent, step)
	}
	if !r.status().Throttled || lazy.heard.Toll > 3*tree.Hop {
		t.Errorf("it is throttled (%t), and charges %d", r.status().Throttled, lazy.heard.Toll)
	}
}

func TestThrottledLeafPullsStatusFromTheTreeAlone(t *testing.T) {
	r, parent, lazy := throttledLeaf(t)
	if parent.heard.Flags&(wire.Pulling|wire.SOSOnly) != wire.Pulling || lazy[0].heard.Flags&wire.SOSOnly == 0 {
		t.Errorf("its parent has the flags %b, and another neighbour %b", parent.heard.Flags, lazy[0].heard.Flags)
	}
	if r.run(12 * time.Second); (parent.heard.Flags|lazy[0].heard.Flags)&(wire.Pulling|wire.SOSOnly) != 0 {
		t.Errorf("with CPU again, it gives the flags %b and %b", parent.heard.Flags, lazy[0].heard.Flags)
	}
}

func TestThrottledNodeThatIsTheOnlyWayIsPushedToAsBefore(t *testing.T) {
	r, parent, _ := throttledLeaf(t)
	child, before := r.link(wire.Child|wire.CaughtUp), parent.held()
	if r.stumble(parent, 12*time.Second); parent.heard.Flags&wire.Pulling != 0 || child.held() < parent.held()-before {
		t.Errorf("its flags are %b, and its child has %d of %d messages", parent.heard.Flags, child.held(), parent.held()-before)
	}
}

func TestThrottledNodeAsksForLittleAtATime(t *testing.T) {
	r, parent, _ := throttledLeaf(t)
	parent.withholds = true
	asked := parent.announce(500)
	if r.run(time.Second); *asked == 0 || *asked > 10 {
		t.Errorf("it has asked for %d", *asked)
	}
}

func TestThrottledLeafAsksForNothingDuringASyncUnlessTheDiskHangs(t *testing.T) {
	r, parent, _ := throttledLeaf(t)
	r.holdSync = true
	r.stumble(parent, time.Second)
	asked := parent.announce(100)
	if r.stumble(parent, time.Second); *asked != 0 || !r.syncing {
		t.Errorf("it has asked for %d", *asked)
	}
	if r.stumble(parent, 8*time.Second); *asked != 100 {
		t.Errorf("it has asked for %d of 100, and waits for a disk that hangs", *asked)
	}
}

func TestThrottledNodeDoesNotBlameALinkForFramesThatItHasYetToRead(t *testing.T) {
	r, parent, lazy := throttledLeaf(t)
	for _, p := range lazy {
		p.say(wire.TypePulse, []byte{wire.Pulse(150 * time.Millisecond)})
	}
	r.run(step)
	lazy[0].silent, lazy[1].silent = true, true
	if r.runLate(parent, 4*time.Second, 0); lazy[0].closed {
		t.Error("it has closed the link")
	}
	if r.runLate(parent, 10*time.Second, 0); !lazy[0].closed {
		t.Error("it keeps a dead link")
	}
}

func TestThrottledNodeSendsFewFrames(t *testing.T) {
	r, parent, lazy := throttledLeaf(t)
	before := lazy[0].frames
	for range 200 {
		parent.push(r.message(message.SOS, 20))
		r.run(20 * time.Millisecond)
	}
	if frames := lazy[0].frames - before; frames > 25 {
		t.Errorf("it sent %d frames in 4 s", frames)
	}
}

func TestThrottledNeighbourIsPromisedFewFramesAndGetsEachSOSAtOnce(t *testing.T) {
	r := newRig(t, wifi)
	from, slow := r.link(wire.Child), r.link(wire.Child)
	var promised time.Duration
	slow.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypePulse {
			promised, _ = wire.ParsePulse(payload)
		}
	}
	slow.say(wire.TypeFlow, []byte{byte(wire.FlowGather), 255}) // more than is granted
	r.runLate(from, 3*time.Second, 8*time.Millisecond)
	r.run(2 * time.Second)
	for range 250 {
		from.push(r.message(message.SOS, 20))
		if r.run(20 * time.Millisecond); slow.held() < from.held() {
			t.Fatalf("it has %d of %d messages", slow.held(), from.held())
		}
	}
	if promised <= wire.MostGathered || promised > link.MaxGap {
		t.Errorf("it is promised a frame every %v", promised)
	}
}

func TestThrottledNodeThatIsNoLongerHeldUpAsksForMore(t *testing.T) {
	r, parent, _ := throttledLeaf(t)
	r.run(3 * time.Second)
	parent.withholds = true
	asked := parent.announce(500)
	if r.run(time.Second); *asked < 30 || !r.status().Throttled {
		t.Errorf("it has asked for %d, and is throttled: %t", *asked, r.status().Throttled)
	}
}

func TestThrottledRootNamesASuccessorThatIsNotThrottled(t *testing.T) {
	for _, alike := range []bool{false, true} {
		r := newRig(t, wifi)
		child, named := r.link(wire.Child), false
		r.link(0)
		r.link(0)
		child.overhear = func(kind wire.Type, payload []byte) {
			named = named || kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowSucceed
		}
		if alike {
			child.askToGather(wire.GatherStep)
		}
		r.run(3 * time.Second)
		if r.stumble(child, 3*time.Second); named == alike {
			t.Errorf("with a child that is throttled (%t), it has named a successor: %t", alike, named)
		}
	}
}

func TestWindowStaysOpenForAThrottledNeighbourThatAnswersLate(t *testing.T) {
	r := newRig(t, wifi)
	from, slow := r.link(wire.Child), r.link(wire.Child)
	slow.askToGather(wire.GatherStep)
	slow.say(wire.TypePulse, []byte{wire.Pulse(link.MaxGap)})
	r.run(time.Second)
	most := 0
	for range 60 {
		slow.silent = true
		for range 20 {
			from.push(r.message(message.SOS, 400))
			r.run(30 * time.Millisecond)
		}
		slow.silent = false
		r.run(step)
		most = max(most, from.held()-slow.held())
	}
	if most > 40 { // what comes in two of its stops
		t.Errorf("it fell %d SOS behind", most)
	}
}

func TestSOSPassAFullWindowToAThrottledNeighbour(t *testing.T) {
	r := newRig(t, wifi)
	from, slow := r.link(wire.Child), r.link(wire.Child)
	slow.askToGather(wire.GatherStep)
	r.run(time.Second)
	slow.acksNothing = true
	for range 100 {
		from.push(r.message(message.Status, 1000))
	}
	r.run(200 * time.Millisecond)
	status := slow.held()
	for range 100 {
		from.push(r.message(message.SOS, 1000))
	}
	if r.run(200 * time.Millisecond); status == 100 || slow.held() < status+45 || slow.held() > status+70 {
		t.Errorf("with no answer it has got %d status, and then %d SOS", status, slow.held()-status)
	}
}

func TestThrottledLeafTakesPushedStatusOnlyAsWordOfIt(t *testing.T) {
	r, parent, _ := throttledLeaf(t)
	parent.withholds = true
	status, sos := r.message(message.Status, 20), r.message(message.SOS, 20)
	parent.push(status)
	parent.push(sos)
	if r.run(step); r.disk.Has(status.Key) || !r.disk.Has(sos.Key) {
		t.Errorf("it has the status (%t), and the SOS (%t)", r.disk.Has(status.Key), r.disk.Has(sos.Key))
	}
	parent.withholds = false
	if r.run(20 * time.Second); !r.disk.Has(status.Key) {
		t.Error("it never fetches the status")
	}
}

// throttledRelay is throttled among its like, with a parent and a child.
func throttledRelay(t *testing.T) (r *rig, parent, child *puppet) {
	r, parent, lazy := throttledLeaf(t)
	child = r.link(wire.Child | wire.CaughtUp)
	for _, p := range []*puppet{parent, child, lazy[0]} {
		p.askToGather(wire.GatherStep)
	}
	r.stumble(parent, 6*time.Second)
	return r, parent, child
}

func TestThrottledRelayPassesOnAnSOSBeforeTheStatusThatCameFirst(t *testing.T) {
	const status = 200
	r, parent, child := throttledRelay(t)
	before, sos := r.status(), r.message(message.SOS, 20)
	for range status {
		parent.push(r.message(message.Status, 400))
	}
	parent.push(sos)
	parent.act()
	r.node.Flush(r.now)
	child.act()
	if checked := r.status().Received - before.Received; !child.disk.Has(sos.Key) || checked > status/4 {
		t.Errorf("its child has the SOS (%t), after %d checks", child.disk.Has(sos.Key), checked)
	}
	if r.run(step); r.status().Received-before.Received != status+1 || parent.closed {
		t.Errorf("in the end it has taken %d messages", r.status().Received-before.Received)
	}
}

func TestThrottledRelayBansForABadRecordBehindAnSOS(t *testing.T) {
	r, parent, _ := throttledRelay(t)
	for range 100 {
		parent.push(r.message(message.Status, 400))
	}
	parent.push(r.message(message.SOS, 20))
	parent.say(wire.TypeMessage, []byte{0})
	if r.run(2 * step); !parent.closed {
		t.Error("the link stays")
	}
	must(t, r.node.Check())
}

func TestThrottledRelayTakesOnlySOSWhileItsApplicationWaitsForTheDisk(t *testing.T) {
	for cause, begin := range map[string]func(*rig) error{
		"a send": func(r *rig) error { return r.send(message.SOS) },
		"a full batch": func(r *rig) error {
			_, err := r.node.Inbox().Take(inbox.Receipt{}, 1)
			return err
		},
	} {
		r, parent, child := throttledRelay(t)
		r.run(step)
		r.holdSync = true
		must(t, begin(r))
		r.run(600 * time.Millisecond)
		before, sos := r.status().Received, r.message(message.SOS, 20)
		for range 100 {
			parent.push(r.message(message.Status, 400))
		}
		parent.push(sos)
		if r.run(10 * step); r.status().Received != before+1 || !child.disk.Has(sos.Key) {
			t.Errorf("during the sync of %s it has taken %d messages, and passed on the SOS (%t)", cause, r.status().Received-before, child.disk.Has(sos.Key))
		}
		if r.run(4 * time.Second); r.status().Received != before+101 {
			t.Errorf("behind a disk that hangs it has taken only %d", r.status().Received-before)
		}
	}
}

func TestThrottledLeafThatIsFarBehindAsksForLessWhileSOSCome(t *testing.T) {
	asks := func(lacked int) int {
		r, parent, _ := throttledLeaf(t)
		for range 10 { // so that it has a rate of old messages
			parent.pushAged(10, wire.MaxAge)
			r.stumble(parent, step)
		}
		parent.withholds = true
		asked := parent.announce(lacked)
		r.run(100 * time.Millisecond)
		return *asked
	}
	if usual, behind := asks(100), asks(1020); behind == 0 || behind > usual*2/3 {
		t.Errorf("it asks for %d at a time, and %d when it is far behind", usual, behind)
	}
}
