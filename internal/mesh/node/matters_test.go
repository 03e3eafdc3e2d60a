package node_test

import (
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/catchup"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store/storetest"
)

// dripRate is the bits a second of a radio on which a dripping puppet is about as quick as it could be.
const dripRate = 50_000

// asks is a Ranker that only notes what it is asked.
type asks struct {
	tickets []uint64
	lacks   []wire.Lack
}

func (a *asks) Rank(ticket uint64, lack wire.Lack) {
	a.tickets, a.lacks = append(a.tickets, ticket), append(a.lacks, lack)
}

func newRankingRig(t *testing.T, bitsPerSecond int) (*rig, *asks) {
	r, asked := newRig(t, bitsPerSecond), new(asks)
	r.ranker = asked
	r.start(bitsPerSecond)
	return r, asked
}

func listOf(matters []wire.Matter) catchup.List {
	return func() (m wire.Matter, more bool) {
		if more = len(matters) > 0; more {
			m, matters = matters[0], matters[1:]
		}
		return m, more
	}
}

// names has a puppet answer asks for matters. It returns the asks so far.
func (p *puppet) names(matters ...wire.Matter) *[]wire.MattersAsk {
	var all []wire.MattersAsk
	before := p.overhear
	p.overhear = func(kind wire.Type, payload []byte) {
		if before != nil {
			before(kind, payload)
		}
		if kind != wire.TypeFlow || wire.Flow(payload[0]) != wire.FlowAskMatters {
			return
		}
		ask, err := wire.ParseMattersAsk(payload)
		must(p.rig.t, err)
		all = append(all, ask)
		for range ask.Pages {
			page := wire.Matters{List: matters[:min(len(matters), 100)]}
			matters = matters[len(page.List):]
			page.Last = len(matters) == 0
			if p.say(wire.TypeFlow, wire.AppendMatters(nil, page)); page.Last {
				return
			}
		}
	}
	return &all
}

// calls adds so many SOS to a puppet's disk.
func (p *puppet) calls(count int) (keys []message.Key) {
	for range count {
		m := p.rig.message(message.SOS, 100)
		must(p.rig.t, p.disk.Append(m))
		keys = append(keys, m.Key)
	}
	return keys
}

func (r *rig) arrivals() (keys []message.Key) {
	r.disk.Arrivals(0, func(m *message.Message) bool { keys = append(keys, m.Key); return true })
	return keys
}

// The oldest 150 of 3,000 calls are open, and 50 of those have claims. The link brings 20 messages a second.
func TestNamedMattersComeFirstAndRepliesBeforeTheirPleas(t *testing.T) {
	t.Parallel()
	r, _ := newRankingRig(t, dripRate)
	from, run := r.dripping()
	keys := from.calls(3000)
	var matters []wire.Matter
	for i, key := range keys[:150] {
		if matters = append(matters, wire.Matter{Pleas: []message.Key{key}}); i%3 == 0 {
			matters[i].Replies = keys[1000+i : 1001+i]
		}
	}
	from.names(matters...)
	run(25 * time.Second)
	came := r.arrivals()
	for i, m := range matters {
		at := slices.Index(came, m.Pleas[0])
		if at < 0 {
			t.Fatalf("call %d is not among the first %d to come", i, len(came))
		}
		if len(m.Replies) > 0 && !slices.Contains(came[:at], m.Replies[0]) {
			t.Errorf("call %d came before its claim", i)
		}
	}
}

func TestPleaIsNotHurriedWhileItsReplyIsWithheld(t *testing.T) {
	t.Parallel()
	r, _ := newRankingRig(t, dripRate)
	from, run := r.dripping()
	keys, absent := from.calls(3000), r.message(message.SOS, 100).Key
	from.names(wire.Matter{Replies: []message.Key{absent}, Pleas: keys[:1]}, wire.Matter{Replies: keys[2:3], Pleas: keys[1:2]})
	if run(40 * time.Second); r.disk.Has(keys[0]) || !r.disk.Has(keys[1]) {
		t.Errorf("it has the call whose claim is missing: %v; and the next: %v", r.disk.Has(keys[0]), r.disk.Has(keys[1]))
	}
}

func TestEndIsHurriedOnlyToANodeThatHasTheCall(t *testing.T) {
	t.Parallel()
	r, _ := newRankingRig(t, dripRate)
	held := r.message(message.SOS, 100)
	must(t, r.disk.Append(held))
	from, run := r.dripping()
	must(t, from.disk.Append(held))
	keys := from.calls(3000)
	asked := from.names(wire.Matter{Replies: keys[:1], Pleas: []message.Key{held.Key}, Over: true}, wire.Matter{Replies: keys[2:3], Pleas: keys[1:2], Over: true})
	if run(15 * time.Second); !r.disk.Has(keys[0]) || r.disk.Has(keys[1]) || r.disk.Has(keys[2]) {
		t.Errorf("of the two ends and the call that it lacked, it has %v %v %v", r.disk.Has(keys[0]), r.disk.Has(keys[2]), r.disk.Has(keys[1]))
	}
	if lack := (*asked)[0].Lack; lack.Until != held.Key.UnixSeconds() || lack.Since > keys[0].UnixSeconds() {
		t.Errorf("it said that it lacks %+v", lack)
	}
}

func TestNodeThatIsALittleBehindAsksForNoList(t *testing.T) {
	t.Parallel()
	r, _ := newRankingRig(t, wifi)
	from := r.link(wire.Child)
	keys, asked := from.calls(100), from.names()
	if r.run(5 * time.Second); len(*asked) > 0 || !r.disk.Has(keys[0]) {
		t.Errorf("it asked %+v", *asked)
	}
}

// One neighbour names thousands of messages that do not exist, and another never answers, as earlier releases do not.
func TestLyingOrSilentNeighbourOnlyChangesTheOrder(t *testing.T) {
	for _, lies := range []bool{true, false} {
		r, _ := newRankingRig(t, wifi)
		from := r.link(wire.Child)
		keys := from.calls(3000)
		var matters []wire.Matter
		for range 5000 {
			matters = append(matters, wire.Matter{Replies: []message.Key{r.message(message.SOS, 8).Key}, Pleas: keys[:1]})
		}
		if lies {
			from.names(matters...)
		}
		if r.run(20 * time.Second); len(r.arrivals()) != len(keys) || r.status().CatchingUp {
			t.Errorf("lies %v: it has %d of %d, and its status is %+v", lies, len(r.arrivals()), len(keys), r.status())
		}
	}
}

func TestFullNodeFetchesMattersThatAreTooOldUpToAShareOfItsRoom(t *testing.T) {
	t.Parallel()
	r, _ := newRankingRig(t, wifi)
	r.limit(1e6)
	old := make([]*message.Message, 20000)
	var matters []wire.Matter
	for i := range old {
		old[i] = r.message(message.SOS, 100)
		matters = append(matters, wire.Matter{Pleas: []message.Key{old[i].Key}})
	}
	r.pour(r.link(wire.Child), r.history(8000))
	if !r.disk.Outlook().TooOld(old[0].Key) {
		t.Fatal("it would fetch them anyway")
	}
	before := r.status().Received
	r.link(0, old...).names(matters...)
	r.run(20 * time.Second)
	if came := r.status().Received - before; !r.disk.Has(old[0].Key) || !r.disk.Has(old[300].Key) || came > 8000 {
		t.Errorf("%d came, and the first is among them: %v", came, r.disk.Has(old[0].Key))
	}
}

func TestHolderNamesPageByPageWhatIsNewsAndListsOnlyOnceInAWhile(t *testing.T) {
	t.Parallel()
	r, asked := newRankingRig(t, wifi)
	to, matters := r.link(wire.Child), make([]wire.Matter, 1000)
	for i := range matters {
		matters[i].Pleas = []message.Key{r.message(message.SOS, 8).Key}
	}
	var named []wire.Matter
	pages, ended := 0, false
	to.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowMatters {
			page, err := wire.ParseMatters(payload)
			must(t, err)
			named, pages, ended = append(named, page.List...), pages+1, page.Last
		}
	}
	lack := wire.Lack{Since: matters[499].Pleas[0].UnixSeconds()}
	ask := func(pages int, afresh bool) {
		to.say(wire.TypeFlow, wire.AppendMattersAsk(nil, wire.MattersAsk{Lack: lack, Pages: pages, Afresh: afresh}))
		r.run(time.Second / 2)
	}
	ask(2, true)
	if ask(2, true); len(asked.lacks) != 1 || asked.lacks[0] != lack || pages > 0 {
		t.Fatalf("the host was asked %+v, and %d pages went", asked.lacks, pages)
	}
	r.node.Ranked(r.now, asked.tickets[0], listOf(matters))
	if r.run(time.Second / 2); pages != 2 {
		t.Fatalf("%d pages went, for 2 that were asked for", pages)
	}
	if ask(6, false); !ended || len(named) != 501 || named[0].Pleas[0] != matters[499].Pleas[0] {
		t.Errorf("it named %d, and ended: %v", len(named), ended)
	}
	if r.node.AwaitsRanking(asked.tickets[0]) {
		t.Error("it wants a list for a neighbour that has had it")
	}
}

func TestSpentOrdersAreNamedOnlyToANeighbourThatIsShortOfRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	standing, spent := r.message(message.SOS, 100).Key, r.message(message.SOS, 100).Key
	r.disk.orders, r.disk.spent = []message.Key{standing}, []message.Key{spent}
	var named []message.Key
	to := r.link(wire.Child)
	to.overhear = func(kind wire.Type, payload []byte) {
		if kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowOrders {
			keys, _ := wire.ParseKeys(payload[1:], nil)
			named = append(named, keys...)
		}
	}
	if r.run(3 * time.Second); !slices.Equal(named, []message.Key{standing}) {
		t.Fatalf("to one with room it named %v", named)
	}
	to.say(wire.TypeStanding, wire.AppendStanding(nil, wire.Standing{Flags: wire.Short}))
	if r.run(3 * time.Second); !slices.Equal(named[1:], []message.Key{spent, standing}) {
		t.Errorf("once that was short, it named %v", named[1:])
	}
}

// A call that came from beyond a gap could have its end in the gap.
func TestCatchUpThatRunsOutOfRoomLeavesNoGapAmongItsSOS(t *testing.T) {
	t.Parallel()
	r, _ := newRankingRig(t, wifi)
	r.limit(4e6)
	from := r.link(wire.Child)
	keys := from.calls(30_000)
	var asked []message.Key
	from.withholds, from.overhear = true, func(kind wire.Type, payload []byte) {
		if kind == wire.TypeWant {
			some, _ := wire.ParseKeys(payload, nil)
			asked = append(asked, some...)
		}
	}
	for ; r.now < 10*time.Second; r.run(step) { // 2,000 come a second, and for a second the disk takes none
		for i := 0; i < 4 && len(asked) > 0; i, asked = i+1, asked[1:] {
			from.out = wire.AppendMessage(from.out, wire.MaxAge, from.disk.Get(asked[0]).Raw)
		}
		if full := r.now/time.Second == 1; full != r.disk.full {
			r.disk.full, r.disk.losses = full, r.disk.losses+1
		}
	}
	slices.SortFunc(keys, message.Key.Compare)
	oldest := slices.IndexFunc(keys, r.disk.Has)
	if lacked := slices.DeleteFunc(keys[max(oldest, 0):], r.disk.Has); oldest <= 0 || oldest > 25_000 || len(lacked) > 0 {
		t.Errorf("it has had the SOS from number %d on, but for %d", oldest, len(lacked))
	}
}

// The list comes late, and what it names is pushed out of memory while the disk is busy. No search would bring that again.
func TestMatterThatANewcomersDiskNeverSawIsFetchedAgain(t *testing.T) {
	t.Parallel()
	r, _ := newRankingRig(t, wifi)
	r.limit(1e6)
	from := r.link(wire.Child)
	keys := from.calls(20_000)
	r.run(5 * time.Second)
	r.disk.full = true
	from.say(wire.TypeFlow, wire.AppendMatters(nil, wire.Matters{List: []wire.Matter{{Pleas: keys[:1]}}, Last: true}))
	r.run(time.Second)
	for range 3000 {
		from.out = wire.AppendMessage(from.out, wire.MaxAge, r.message(message.SOS, 8).Raw)
	}
	if r.run(time.Second); r.disk.Has(keys[0]) {
		t.Fatal("it had the call anyway")
	}
	r.disk.full, r.disk.losses = false, r.disk.losses+1
	if r.run(10 * time.Second); !r.disk.Has(keys[0]) {
		t.Errorf("it lacks the call, and its status is %+v", r.status())
	}
}

// The link brings 20 messages a second, so the 3,000 that the node has missed take minutes.
func TestNodeIsCheckingUntilItHasWhatIsNamedOrEverySOS(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ calls, named, status int }{
		"a list":                      {calls: 3000, named: 150},
		"an empty list":               {calls: 300},
		"too few to ask for one":      {calls: 100, status: 3000},
		"only status has been missed": {status: 3000},
	} {
		r, _ := newRankingRig(t, dripRate)
		from, run := r.dripping()
		awaited := from.calls(c.calls)
		var matters []wire.Matter
		if c.named > 0 {
			awaited = awaited[:c.named]
			for _, key := range awaited {
				matters = append(matters, wire.Matter{Replies: []message.Key{key}})
			}
		}
		for range c.status {
			must(t, from.disk.Append(r.message(message.Status, 100)))
		}
		from.names(matters...)
		lacks := func() bool {
			return slices.ContainsFunc(awaited, func(key message.Key) bool { return !r.disk.Has(key) })
		}
		for end := r.now + time.Minute; lacks(); run(50 * time.Millisecond) {
			if !r.node.Checking() || r.now > end {
				t.Fatalf("%s: at %v it lacks some, and is checking: %v", name, r.now, r.node.Checking())
			}
		}
		if run(2 * time.Second); r.node.Checking() || r.status().CatchingUp != (c.named+c.status > 0) {
			t.Errorf("%s: it has them all, and is checking: %v; catching up: %v", name, r.node.Checking(), r.status().CatchingUp)
		}
	}
}

// The node has no room for a moment, in the middle of a search.
func TestPipeLeavesNoGapAmongTheSOSOfANodeThatIsShortOfRoom(t *testing.T) {
	t.Parallel()
	r, _ := newRankingRig(t, wifi)
	r.limit(4e6)
	relay := r.link(wire.Child).stand(wire.Short, allHidden)
	var all []*message.Message
	for i := range uint32(8000) {
		all = append(all, storetest.Unsigned(uint64(1e6+i), message.SOS, puppetSeconds-8000+i, 100))
	}
	far := r.diskOf(all...)
	var asked []message.Key
	var shortAt time.Duration
	unasked := keysOf(all)
	relay.supply(func(q wire.Piped) bool {
		if q.Type == wire.TypeWant {
			keys, _ := wire.ParseKeys(q.Body, nil)
			unasked = slices.DeleteFunc(unasked, func(key message.Key) bool { return slices.Contains(keys, key) })
			if asked = append(asked, keys...); len(unasked) > 0 && keys[0].Compare(unasked[len(unasked)-1]) < 0 {
				t.Fatalf("at %v it asks for an SOS from beyond a gap", r.now)
			}
		}
		return q.Type == wire.TypeWant
	}, far)
	for ; r.now < 10*time.Second; r.run(step) {
		for i := 0; i < 4 && len(asked) > 0; i, asked = i+1, asked[1:] {
			relay.out = wire.AppendMessage(relay.out, wire.MaxAge, far.Get(asked[0]).Raw)
		}
		if shortAt == 0 && len(unasked) < len(all)*3/4 {
			shortAt = r.now
			r.limit(300e3)
		} else if r.now == shortAt+150*time.Millisecond {
			r.limit(4e6)
		}
	}
	if len(unasked) > len(all)/2 {
		t.Errorf("it has left %d of %d", len(unasked), len(all))
	}
}
