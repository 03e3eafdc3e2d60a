//go:build full

package node_test

import (
	"fmt"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/support/draws"
	"floodlight.example/floodlight/internal/support/knownbug"
)

func symptomIf(shows bool, format string, args ...any) error {
	if !shows {
		return nil
	}
	return fmt.Errorf(format, args...)
}

func TestKnownBugKeyThatANeighbourOnlyNamedKeepsANodeCatchingUp(t *testing.T) {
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

func TestKnownBugNeighbourCanMakeAMessageSeemPassed(t *testing.T) {
	r := newRig(t, wifi)
	must(t, r.send(message.SOS))
	r.run(time.Second)
	liar := r.link(0)
	liar.tellKeys(wire.FlowKept, []message.Key{r.saved[0].Key})
	r.run(time.Second)
	knownbug.Shows(t, symptomIf(r.passed() > liar.held(), "it is passed on the word of a neighbour that does not have it"))
}

func TestKnownBugHopelesslySlowPhoneLacksStatusThatIsSaved(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, draws.FirstMiss(t, 40, func(t *testing.T, draw int64) error {
		s := crowd(5, 130)
		s.Seed, s.Radio.DeviceMbitS, s.Phones[4].MbitS = s.Seed+draw, 4, 0.064
		pour(s, message.Status, 300, 200, 20, 130, 0, 1, 2, 3)
		report, statuses := finally(t, s, 120)
		return symptomIf(report.Refused == 0 && statuses[4].Received < statuses[3].Received/2, "status is still saved while a phone has under half of it")
	}))
}

func TestKnownBugHopelesslySlowPhoneCanHaveOthersStatusRefused(t *testing.T) {
	longRun(t)
	knownbug.Shows(t, draws.FirstMiss(t, 300, func(t *testing.T, draw int64) error { return besideAHopelesslySlowPhone(t, draw).refused }))
}

func TestKnownBugNeighbourCanSlowAnSOSByCallingItOld(t *testing.T) {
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

// The neighbour holds messages, and answers a search from an empty disk.
func TestKnownBugNeighbourCanMakeANodeSayThatItHasCaughtUp(t *testing.T) {
	r := newRig(t, wifi)
	liar := r.link(wire.Child, r.messages(3)...)
	hidden := liar.held()
	liar.disk = r.library.NewDisk()
	liar.log = liar.disk
	r.run(30 * time.Second)
	knownbug.Shows(t, symptomIf(!r.status().CatchingUp && r.status().Received == 0, "it is current while its only neighbour hides %d messages", hidden))
}

func TestKnownBugFalseWordOfASlowLineHasStatusRefused(t *testing.T) {
	saved := func(room float64) int {
		r, p := beyondALine(t, room, 2)
		p.answerClaims(0)
		return r.swamp(time.Minute)
	}
	honest, lied := saved(1e6), saved(0)
	knownbug.Shows(t, symptomIf(lied*10 < honest, "one neighbour's word leaves %d status of %d", lied, honest))
}
