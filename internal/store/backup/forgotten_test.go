package backup_test

import (
	"os"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
)

// forget has a small node hear so much that it forgets a message.
func (n *node) forget(key message.Key) *node {
	for range 100 {
		if n.hear(100).handOver(); n.Outlook().Forgotten.Has(key) && !n.Has(key) {
			return n
		}
	}
	n.t.Fatal("it never forgets")
	return n
}

func TestASpareKeepsWhatALaterBackupHasForgotten(t *testing.T) {
	t.Parallel()
	desk := newNode(t).limited(200_000).start().hear(20).work(1)
	monday, _ := desk.History(0, 1<<20)
	spare := newNode(t).limited(roomy).restore(desk.backUp())
	end := desk.forget(monday[0].Message.Key).End()
	spare.restore(desk.stop().backUp())
	for range 2 {
		spare.start().Maintain()
		kept, _ := spare.History(0, len(monday))
		for i, e := range monday {
			if kept[i].Message.ID != e.Message.ID || kept[i].At != e.At || spare.Find(e.Message.ID) == nil {
				t.Fatalf("message %d is not found at its place", i)
			}
		}
		if again := spare.handOver(); len(again) > 0 || spare.End() != end || spare.Stats().Messages != len(spare.history()) {
			t.Errorf("%d messages were handed over again, and it says %+v", len(again), spare.Stats())
		}
		spare.stop()
	}
}

// The log is damaged, so it cannot have its old place.
func TestAForgottenMessageThatComesBackAtTheEndIsNotHandedOverAgain(t *testing.T) {
	t.Parallel()
	desk := newNode(t).limited(200_000).start()
	desk.perSecond = 20 // so that no sender's clock seems to have been set back
	desk.hear(5).handOver()
	monday, _ := desk.History(0, 1)
	spare := newNode(t).limited(roomy).restore(desk.backUp()).each("log.*", func(path string) error {
		data := must(os.ReadFile(path))
		if len(data) > 3000 {
			data[3000]++
		}
		return os.WriteFile(path, data, 0o600)
	})
	spare.restore(desk.forget(monday[0].Message.Key).stop().backUp()).start().hasOnce([]message.ID{monday[0].Message.ID})
	if again := spare.handOver(); len(again) > 0 {
		t.Errorf("%d messages were handed over again", len(again))
	}
	spare.stop()
}

// The two have heard the same messages, each into a history of its own.
func TestAStandInKeepsWhatTheDesksBackupHasGivenUpOrForgotten(t *testing.T) {
	t.Parallel()
	desk := newNode(t).limited(200_000).start()
	standIn := newNode(t).limited(roomy).restore(desk.backUp()).start().hear(1)
	first, _ := standIn.History(0, 1)
	end := desk.forget(first[0].Message.Key).End()
	check, _ := desk.Starts().Before(end)
	heard := standIn.hear(int(desk.heard) - 1).history()
	standIn.stop().restore(desk.stop().backUp())
	for range 2 {
		if now, _ := standIn.start().hasOnce(heard).Starts().Before(end); now == check {
			t.Error("a follower of the desk is not told that messages have come again")
		}
		standIn.stop()
	}
}

func TestOwnMessageThatARestoreMovesToTheEndHasNoNewArrivalAndIsNotLate(t *testing.T) {
	t.Parallel()
	desk := newNode(t).start()
	spare := newNode(t).restore(desk.backUp()).start().work(1).stop()
	defer spare.restore(desk.hear(3).stop().start().hear(3).stop().backUp()).start().stop()
	entries, _ := spare.History(0, 1<<20)
	at := slices.IndexFunc(entries, func(e store.Entry) bool { return e.Message.ID == spare.own[0] })
	if _, sentHere := spare.FindSent(spare.own[0]); !sentHere || entries[at].Late || !entries[at].Arrived.IsZero() {
		t.Errorf("it was sent here: %v, and is %+v", sentHere, entries[at])
	}
}
