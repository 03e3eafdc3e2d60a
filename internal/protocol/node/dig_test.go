package node_test

import (
	"testing"
	"time"

	"floodlight.example/floodlight/internal/message"
	"floodlight.example/floodlight/internal/protocol/wire"
)

func TestSlowClocksMessageIsFoundUnderAnyAmountOfLaterOnes(t *testing.T) {
	t.Parallel()
	r, from, all := smallForgetfulRig(t)
	from.leave()
	slow := slowClocks("slow", 1)[0]
	r.link(0, append([]*message.Message{slow}, all...)...)
	r.run(time.Minute)
	if !r.disk.Has(slow.Key) {
		t.Error("it never comes, since it is not among the relay's latest arrivals")
	}
}

func TestRestoredFullNodeGetsItsOwnCallBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, wifi)
	r.limit(300e3)
	backup := r.disk.Backup()
	must(t, r.send(message.SOS))
	r.run(time.Second)
	r.disk.Restore(backup)
	r.crash()
	r.made = 100 // the call is older than all that follows
	r.link(wire.Child, append(r.saved[:1:1], r.history(3000)...)...)
	if r.run(3 * time.Minute); r.status().Received == 0 {
		t.Fatal("it has not caught up")
	}
	if !r.disk.Holds(r.saved[0].Key) {
		t.Error("it has done without its own call, which its neighbour has")
	}
}

func TestDiggingIsSlowEndsAndFetchesNoHistoryThatWouldPushOutTheNew(t *testing.T) {
	t.Parallel()
	r, from, all := smallForgetfulRig(t)
	from.leave()
	before, questions := r.status().Received, 0
	relay := r.link(0, append(slowClocks("slow", 300), all...)...)
	relay.overhear = func(kind wire.Type, payload []byte) {
		if q, err := wire.ParseRecall(payload); kind == wire.TypeFlow && wire.Flow(payload[0]) == wire.FlowRecall && err == nil && q.Deep {
			questions++
		}
	}
	if r.run(10 * time.Second); questions == 0 || questions > 10 || r.status().CatchingUp {
		t.Errorf("in ten seconds it has asked %d questions, and its status is %+v", questions, r.status())
	}
	if r.run(2 * time.Minute); questions != (300+len(all))/wire.MaxArrivals+1 || r.status().Received != before {
		t.Errorf("it has asked %d questions, and has fetched %d", questions, r.status().Received-before)
	}
}
