package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/keyset"
	"floodlight.example/floodlight/internal/knownbug"
	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/protocol/wire"
)

func symptomIf(shows bool, format string, args ...any) error {
	if !shows {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// longRun marks a test that takes many thousands of messages through one goroutine.
func longRun(t *testing.T) {
	t.Helper()
	if t.Parallel(); testing.Short() {
		t.Skip("it takes many thousands of messages")
	}
}

func TestKeyThatANeighbourOnlyNamedDoesNotKeepANodeCatchingUp(t *testing.T) {
	r := newRig(t, wifi)
	named := r.message(message.SOS, 50)
	must(t, r.library.NewDisk().Append(named))
	liar := r.link(0)
	liar.disk.Miss([]message.Key{named.Key})
	r.run(5 * time.Second)
	liar.leave()
	r.link(wire.Child)
	r.run(5 * time.Minute)
	knownbug.Shows(t, symptomIf(r.status().CatchingUp, "long after the liar has left, %d messages are unavailable", r.status().Unavailable))
}

func TestNeighbourCannotMakeAMessageSeemPassed(t *testing.T) {
	r := newRig(t, wifi)
	must(t, r.send(message.SOS))
	r.run(time.Second)
	liar := r.link(0)
	liar.tellKeys(wire.FlowKept, []message.Key{r.saved[0].Key})
	r.run(time.Second)
	knownbug.Shows(t, symptomIf(r.passed() > liar.held(), "it is passed on the word of a neighbour that does not have it"))
}

func TestHopelesslySlowPhoneGetsAllThatIsSaved(t *testing.T) {
	s := crowd(5, 130)
	s.Radio.DeviceMbitS, s.Phones[4].MbitS = 4, 0.064
	pour(s, message.Status, 300, 200, 20, 130, 0, 1, 2, 3)
	report, statuses := finally(t, s, 120)
	var symptom error
	if report.Refused == 0 && statuses[4].Received < statuses[3].Received/2 {
		symptom = errors.New("status is still saved while a phone has under half of it")
	}
	knownbug.Shows(t, symptom)
}

func TestNeighbourCannotSlowAnSOSByCallingItOld(t *testing.T) {
	t.Parallel()
	arrives := func(age time.Duration) bool {
		r := newRig(t, wifi)
		from, next := r.link(wire.Child), r.link(wire.Child)
		r.run(settled)
		next.bytesPerSecond = 20_000
		for range 1000 { // a boat's
			from.out = wire.AppendMessage(from.out, justOld, r.message(message.SOS, 1000).Raw)
			r.run(step)
		}
		call := r.message(message.SOS, 50)
		from.out = wire.AppendMessage(from.out, age, call.Raw)
		r.run(30 * time.Second)
		return next.disk.Has(call.Key)
	}
	if !arrives(0) {
		t.Fatal("it is late even with its true age")
	}
	knownbug.Shows(t, symptomIf(!arrives(justOld), "it waits for over 30 s behind a backlog"))
}

// vainKeys makes keys of status that nobody has.
func vainKeys(t *testing.T, r *rig, count int) (keys []message.Key) {
	away := r.library.NewDisk()
	for range count {
		m := r.message(message.Status, 8)
		must(t, away.Append(m))
		keys = append(keys, m.Key)
	}
	return keys
}

// visits has a neighbour come for ten turns of the greatest length.
func visits(r *rig, known []message.Key, holds *message.Message) {
	for range 10 {
		p := r.link(wire.CaughtUp, holds)
		p.disk.Miss(known)
		r.run(4 * time.Second)
		p.leave()
		r.run(4 * time.Second)
	}
}

func TestStatusBehindKeysThatNobodyHasComesInShortTurns(t *testing.T) {
	t.Parallel()
	comes := func(vain int) bool {
		r := newRig(t, bluetooth)
		boats := r.message(message.Status, 8)
		must(t, r.library.NewDisk().Append(boats))
		r.made += 100
		keys := vainKeys(t, r, vain)
		r.disk.Miss(append(keys[:vain:vain], boats.Key))
		visits(r, keys, boats)
		return r.disk.Holds(boats.Key)
	}
	if !comes(100) {
		t.Fatal("it does not come even behind a few")
	}
	knownbug.Shows(t, symptomIf(!comes(3000), "each turn begins again at the same vain keys"))
}

func TestErrandBehindManyVainOnesIsRunInShortTurns(t *testing.T) {
	t.Parallel()
	comes := func(vain int) bool {
		r := newRig(t, bluetooth)
		boats := r.message(message.Status, 8)
		must(t, r.library.NewDisk().Append(boats))
		r.made += 100
		keys := vainKeys(t, r, vain)
		r.disk.Miss(append(keys[:vain:vain], boats.Key))
		desk := r.link(wire.Child)
		for some := range slices.Chunk(append(keys[:vain:vain], boats.Key), wire.MaxKeys) {
			desk.say(wire.TypeErrand, wire.AppendErrand(nil, wire.Errand{Ways: 1, Keys: some}))
		}
		r.run(time.Second)
		visits(r, keys, boats)
		return desk.disk.Holds(boats.Key)
	}
	if !comes(100) {
		t.Fatal("it does not come even behind a few")
	}
	knownbug.Shows(t, symptomIf(!comes(3000), "each turn begins again at the same vain errands"))
}

func TestRecallListsWhatARelayHoldsOnlyInMemory(t *testing.T) {
	r, slow := newRig(t, wifi), slowClocks("slow", 1)[0]
	r.disk.full = true
	r.link(0, slow)
	if r.run(2 * time.Second); r.status().Received != 1 {
		t.Fatal("it has not fetched the message")
	}
	forgetful, replies, listed := r.link(0), 0, 0
	forgetful.overhear = func(kind wire.Type, payload []byte) {
		if a, err := wire.ParseArrivals(payload); kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowArrivals && err == nil {
			replies, listed = replies+1, listed+len(a.Keys)
		}
	}
	forgetful.say(wire.TypeFlow, wire.AppendRecall(nil, wire.Recall{Depth: wire.MaxRecallBytes, Spans: [2]keyset.Span{keyset.OfKind(message.Status, 0)}}))
	if r.run(time.Second); replies != 1 {
		t.Fatalf("it has given %d replies", replies)
	}
	knownbug.Shows(t, symptomIf(listed == 0, "a phone that has forgotten the message's time is not told of it"))
}
