package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
)

func (r *rig) passed() (count int) {
	for _, m := range r.saved {
		if r.node.Passed(m.Key) {
			count++
		}
	}
	return count
}

func TestPassedNeedsProof(t *testing.T) {
	r := newRig(t, wifi)
	passed := func(i int) bool { return r.node.Passed(r.saved[i].Key) }
	must(t, r.send(message.SOS))
	r.run(time.Second)
	p := r.link(wire.Child)
	if r.run(5 * time.Second); passed(0) {
		t.Error("a link alone counts as passing a message on")
	}
	p.flags |= wire.CaughtUp
	if r.run(5 * time.Second); passed(0) {
		t.Error("a neighbour that has caught up without the message counts")
	}
	p.session.Start()
	if r.run(2 * time.Second); !passed(0) || p.held() != 1 {
		t.Error("a neighbour that has fetched it does not count")
	}

	p.bytesPerSecond, p.credit = 0, 0
	must(t, r.send(message.Status))
	if r.run(5 * time.Second); passed(1) {
		t.Error("a message that is still in the radio counts as passed")
	}
	p.leave()
	r.link(wire.Child)
	must(t, r.send(message.SOS))
	if r.run(5 * time.Second); passed(1) || !passed(2) {
		t.Errorf("lost with the old link: %v; confirmed on the new: %v", passed(1), passed(2))
	}
}

func TestAnSOSThatTheLastLinkLeftUnconfirmedGoesOnTheNext(t *testing.T) {
	r := newRig(t, wifi)
	p := r.link(wire.Child)
	r.run(time.Second)
	p.bytesPerSecond, p.credit = 0, 0
	must(t, r.send(message.SOS))
	r.run(5 * time.Second)
	p.leave()
	if r.run(time.Second); r.passed() > 0 {
		t.Error("an SOS that was lost with its link counts as passed")
	}
	p = r.link(wire.Child)
	p.bytesPerSecond = 0
	if r.run(time.Second); r.passed() > 0 {
		t.Error("it counts as passed while the new link is stalled")
	}
	p.bytesPerSecond = anyRate
	p.session.Start()
	if r.run(5 * time.Second); r.passed() != 1 || p.held() != 1 {
		t.Errorf("it is not passed, though a new link is up; the neighbour has %d", p.held())
	}
}

func TestEchoesAndAnnouncementsAreNoProof(t *testing.T) {
	r := newRig(t, wifi)
	p := r.link(wire.Child | wire.CaughtUp)
	p.mute = true
	r.run(time.Second)
	must(t, r.send(message.SOS))
	r.run(time.Second)
	p.say(wire.TypeHaveOld, wire.AppendKeys(nil, []message.Key{r.saved[0].Key}))
	questions := 0
	p.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowKeep {
			questions++
		}
	}
	if r.run(2 * time.Minute); r.passed() > 0 || p.held() != 1 || questions > 1 {
		t.Errorf("%d passed to a neighbour that has %d, and was asked %d more times", r.passed(), p.held(), questions)
	}
}

func TestPassedIsFoundAfterLostLinksAndARestart(t *testing.T) {
	r := newRig(t, wifi)
	first := r.link(wire.Child)
	first.mute = true
	r.run(time.Second)
	for range 2000 {
		must(t, r.send(message.SOS))
	}
	r.run(3 * time.Second)
	first.leave()
	stuck := r.link(wire.Child)
	stuck.bytesPerSecond, stuck.credit = 0, 0
	r.run(time.Second)
	r.crash()
	last := r.link(wire.Child, r.saved[1000:]...) // it is still catching up
	if r.run(3 * time.Second); r.passed() != 1000 || r.node.Passed(r.saved[999].Key) {
		t.Errorf("%d are passed, and the neighbour has the last 1000", r.passed())
	}
	must(t, last.disk.Append(r.saved[0])) // by another way
	if r.run(8 * time.Second); !r.node.Passed(r.saved[0].Key) {
		t.Error("one that the neighbour has got since is not passed")
	}
}

func TestPassedIsShownOnlyOnceItWouldSurviveACrash(t *testing.T) {
	r := newRig(t, wifi)
	must(t, r.send(message.SOS)) // which no neighbour gets
	r.run(time.Second)
	r.link(wire.Child)
	r.run(time.Second)
	must(t, r.send(message.SOS))
	for r.passed() == 0 && r.now < 10*time.Second {
		r.run(step)
	}
	if r.crash(); r.node.Passed(r.saved[0].Key) || !r.node.Passed(r.saved[1].Key) {
		t.Error("what was shown as passed is not so after a crash")
	}
}

func TestANeighbourSaysKeptOnlyOfWhatItHasSynced(t *testing.T) {
	r := newRig(t, wifi)
	p := r.link(wire.Child)
	r.run(time.Second)
	ask := func(m *message.Message) {
		p.push(m)
		p.tellKeys(wire.FlowKeep, []message.Key{m.Key, r.message(message.SOS, 50).Key})
		r.run(time.Second)
	}
	all := r.messages(4)
	r.holdSync = true
	ask(all[0])
	if ask(all[1]); len(p.kept) > 0 {
		t.Error("it says so before a sync")
	}
	r.endSync(nil)
	if r.run(time.Second); !slices.Equal(p.kept, []message.Key{all[0].Key}) {
		t.Errorf("after a sync of the first alone it has said so of %v", p.kept)
	}
	r.endSync(errSync)
	r.disk.full, r.holdSync = true, false
	if ask(all[2]); len(p.kept) > 1 {
		t.Error("it says so of what a failed sync lost, or of what it has only in memory")
	}
}

func TestSOSThatALostLinkLeftUnconfirmedPassSoonUnderAnyBacklog(t *testing.T) {
	t.Parallel()
	for name, early := range map[string]bool{"on a new link": false, "on another link": true} {
		r := newRig(t, wifi)
		lost := r.link(wire.Child)
		lost.mute = true
		var p *puppet
		if early {
			p = r.link(0)
			p.deaf = true
		}
		r.run(time.Second)
		lost.bytesPerSecond = 20_000
		for range 4000 {
			must(t, r.send(message.SOS))
		}
		r.run(2 * time.Second)
		if lost.leave(); !early {
			p = r.link(0)
		}
		p.bytesPerSecond, p.credit = 20_000, 0
		p.say(wire.TypeFlow, []byte{byte(wire.FlowRate), wire.EncodeRate(20_000)})
		for _, m := range r.saved[:80] {
			must(t, p.disk.Append(m))
		}
		if r.run(5 * time.Second); r.passed() < 80 {
			t.Errorf("%s, %d of 80 are passed", name, r.passed())
		}
	}
}

func TestNeighbourAnswersForWhatItWritesLater(t *testing.T) {
	r := newRig(t, wifi)
	p, waiting, coming := r.link(wire.Child), r.message(message.SOS, 50), r.message(message.SOS, 50)
	r.disk.full = true
	p.push(waiting)
	p.tellKeys(wire.FlowKeep, []message.Key{waiting.Key})
	p.inquire(1, coming.Key)
	if r.run(2 * time.Second); len(p.kept) > 0 {
		t.Errorf("it has said so of %v", p.kept)
	}
	r.disk.full, r.disk.losses = false, r.disk.losses+1
	p.push(coming)
	if r.run(3 * time.Second); !slices.Contains(p.kept, waiting.Key) || !slices.Contains(p.kept, coming.Key) {
		t.Errorf("of the two that it has written since, it has answered for %v", p.kept)
	}
}

func (p *puppet) inquire(ways uint8, keys ...message.Key) {
	p.say(wire.TypeFlow, wire.AppendInquiry([]byte{byte(wire.FlowInquiry)}, wire.Inquiry{Ways: ways, Keys: keys}))
}

func TestPassedMeansThatTheNeighbourStillHasIt(t *testing.T) {
	t.Parallel()
	r, boat, all := forgetfulRig(t)
	givenUp := all[slices.IndexFunc(all, func(m *message.Message) bool { return r.disk.Has(m.Key) && !r.disk.Holds(m.Key) })]
	forgotten := all[slices.IndexFunc(all, func(m *message.Message) bool { return !r.disk.Has(m.Key) })]
	ask := func() {
		boat.tellKeys(wire.FlowKeep, []message.Key{givenUp.Key, forgotten.Key})
		r.run(4 * time.Second)
	}
	ask()
	town := r.link(0)
	if ask(); len(boat.kept) > 0 {
		t.Fatal("a full phone confirms a message that it has given up, and that no other has")
	}
	must(t, town.disk.Append(forgotten))
	if ask(); !slices.Equal(boat.kept, []message.Key{forgotten.Key}) {
		t.Errorf("with one message in the town, it has confirmed %v", boat.kept)
	}
	r.link(0, givenUp)
	if r.run(time.Second); !slices.Contains(boat.kept, givenUp.Key) {
		t.Error("it has not asked a new link")
	}
}

func TestQuestionThatComesRoundToItsOriginIsNotAnswered(t *testing.T) {
	r := newRig(t, wifi)
	must(t, r.send(message.SOS))
	r.run(time.Second)
	relay := r.link(0)
	relay.inquire(8, r.saved[0].Key)
	if r.run(2 * time.Second); len(relay.kept) > 0 {
		t.Error("the origin vouches for its own message")
	}
}

// Two copies of a folder both wait for word of what it had saved, and each is another phone that holds it.
func TestCopyOfAFolderAnswersForAMessageThatBothCallTheirOwn(t *testing.T) {
	r := newRig(t, wifi)
	must(t, r.send(message.SOS))
	r.run(time.Second)
	twin := r.link(0)
	twin.mute = true
	twin.tellKeys(wire.FlowKeep, []message.Key{r.saved[0].Key})
	if r.run(2 * time.Second); len(twin.kept) != 1 {
		t.Errorf("it confirms %d messages", len(twin.kept))
	}
}

func TestQuestionsAreDividedAmongLinksAndNotRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(300e3)
	from := r.link(wire.Child)
	r.pour(from, r.history(2000))
	var ways []uint8
	for range 2 {
		r.link(0).overhear = func(kind wire.Type, payload []byte) {
			if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowInquiry {
				ways = append(ways, payload[1])
			}
		}
	}
	r.run(time.Second)
	from.inquire(2, r.message(message.SOS, 50).Key)
	for key, i := r.message(message.SOS, 50).Key, 0; i < 100; i++ {
		from.inquire(9, key)
	}
	if r.run(time.Second); !slices.Equal(ways, []uint8{4, 4}) {
		t.Errorf("it passed on questions with %v ways", ways)
	}
}

// journal/bugs/questions-fill-slow-link.md
func TestVainQuestionsThatArePassedOnTakeAHundredthOfASlowLink(t *testing.T) {
	t.Parallel()
	const rate, seconds = 25_000, 20
	r := newRig(t, wifi)
	r.limit(300e3)
	boat := r.link(wire.Child)
	r.pour(boat, r.history(2000))
	slow, bytes := r.link(0), 0
	slow.bytesPerSecond, slow.credit = rate, 0
	slow.say(wire.TypeFlow, []byte{byte(wire.FlowRate), wire.EncodeRate(rate)})
	slow.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowInquiry {
			bytes += len(payload)
		}
	}
	r.run(time.Second)
	for end := r.now + seconds*time.Second; r.now < end; r.run(time.Second / 2) {
		keys := make([]message.Key, wire.MaxKeys)
		for i := range keys {
			keys[i] = message.Key{Stamp: uint64(r.now/time.Millisecond) + uint64(i), Tag: uint64(i)}
		}
		boat.tellKeys(wire.FlowKeep, keys)
	}
	if share := float64(bytes) / (rate * seconds); share > 0.02 {
		t.Errorf("questions that nobody can answer took %.0f%% of the slow link", 100*share)
	}
}

// slowLinkBeyond is a full relay between a boat and a link on which a hundredth is 28 questions a second.
func slowLinkBeyond(t *testing.T) (r *rig, slow *puppet, ask func([]*message.Message), confirmed func([]*message.Message) int) {
	r = newRig(t, wifi)
	r.limit(300e3)
	boat := r.link(wire.Child)
	r.pour(boat, r.history(2000))
	slow = r.link(0)
	slow.say(wire.TypeFlow, []byte{byte(wire.FlowRate), wire.EncodeRate(25_000)})
	r.run(2 * time.Second)
	ask = func(all []*message.Message) {
		for some := range slices.Chunk(all, wire.MaxKeys) {
			var keys []message.Key
			for _, m := range some {
				keys = append(keys, m.Key)
			}
			boat.tellKeys(wire.FlowKeep, keys)
		}
	}
	return r, slow, ask, func(all []*message.Message) int {
		return len(slices.DeleteFunc(slices.Clone(all), func(m *message.Message) bool { return !slices.Contains(boat.kept, m.Key) }))
	}
}

func TestQuestionsThatAreAnsweredAreNotHeldToThatShare(t *testing.T) {
	t.Parallel()
	r, slow, ask, confirmed := slowLinkBeyond(t)
	kept := r.messages(3000)
	for _, m := range kept {
		must(t, slow.disk.Append(m))
	}
	ask(kept)
	if r.run(2 * time.Second); confirmed(kept) != len(kept) {
		t.Errorf("it has confirmed %d of %d", confirmed(kept), len(kept))
	}
}

func TestVainQuestionsHoldUpNoNewOneAndShutOutNoRepeat(t *testing.T) {
	t.Parallel()
	r, slow, ask, confirmed := slowLinkBeyond(t)
	vain := r.messages(1000)
	rounds := func(count int) {
		for range count {
			ask(vain)
			r.run(4 * time.Second)
		}
	}
	rounds(10)
	live := []*message.Message{r.message(message.Status, 50)}
	must(t, slow.disk.Append(live[0]))
	ask(live)
	if r.run(2 * time.Second); confirmed(live) != 1 {
		t.Error("a new question waits behind repeats")
	}
	must(t, slow.disk.Append(vain[0])) // the oldest status
	if rounds(10); confirmed(vain) != 1 {
		t.Error("some questions are never repeated")
	}
}

// journal/bugs/passed-never-asked.md
func TestSOSWhoseFirstQuestionWasInVainPassesDuringAnOverload(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*rig, *puppet){
		"the neighbour gets it by another way": func(r *rig, p *puppet) { must(t, p.disk.Append(r.saved[0])) },
		"a failed sync loses the answer": func(r *rig, p *puppet) {
			r.syncErr = errSync
			p.want([]message.Key{r.saved[0].Key})
			r.run(time.Second)
			r.syncErr = nil
		},
	} {
		r := newRig(t, wifi)
		must(t, r.send(message.SOS))
		r.run(time.Minute)
		p := r.link(wire.Child)
		r.run(time.Minute)
		if p.overload(r, 20*time.Second); r.passed() > 0 || p.heard.Pressure < 4 {
			t.Fatalf("%d passed too soon, at a pressure of %d", r.passed(), p.heard.Pressure)
		}
		befall(r, p)
		if p.overload(r, 8*time.Second); r.passed() != 1 {
			t.Errorf("when %s, it is not passed", name)
		}
	}
}

// overload has a neighbour push status that has been on its way for 8 s.
func (p *puppet) overload(r *rig, period time.Duration) {
	for end := r.now + period; r.now < end; r.run(20 * time.Millisecond) {
		m := r.message(message.Status, 50)
		must(r.t, p.disk.Append(m))
		p.out = wire.AppendMessage(p.out, 8*time.Second, m.Raw)
	}
}

// overloadedWithOwnStatus is a node in an overloaded mesh, whose neighbour lacks all that the node has saved.
func overloadedWithOwnStatus(t *testing.T, count int) (*rig, *puppet) {
	r := newRig(t, wifi)
	for range count {
		must(t, r.send(message.Status))
		r.run(100 * time.Millisecond)
	}
	r.run(time.Minute)
	p := r.link(wire.Child)
	r.run(time.Minute)
	if p.overload(r, 40*time.Second); len(r.saved) != count || r.passed() > 0 || p.heard.Pressure < 4 {
		t.Fatalf("%d of %d passed too soon, at a pressure of %d", r.passed(), len(r.saved), p.heard.Pressure)
	}
	return r, p
}

// journal/bugs/passed-never-asked.md
func TestStatusThatANeighbourHasPassesDuringAnOverload(t *testing.T) {
	t.Parallel()
	for count, within := range map[int]time.Duration{2: 15 * time.Second, 2*wire.MaxKeys + 2: 45 * time.Second} {
		r, p := overloadedWithOwnStatus(t, count)
		for i := 0; i < count; i += 2 {
			must(t, p.disk.Append(r.saved[i]))
		}
		p.overload(r, within)
		for i, m := range r.saved {
			if passed := r.node.Passed(m.Key); passed != (i%2 == 0) {
				t.Fatalf("status %d of %d: passed is %v, and the neighbour has only the even ones", i, count, passed)
			}
		}
	}
}

func TestVainQuestionsAboutStatusInAnOverloadAreRare(t *testing.T) {
	t.Parallel()
	r, p := overloadedWithOwnStatus(t, 2*wire.MaxKeys)
	asked := 0
	p.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowKeep {
			asked++
		}
	}
	if p.overload(r, time.Minute); asked > 6 {
		t.Errorf("it asked %d times in a minute, while messages took 8 s", asked)
	}
}
