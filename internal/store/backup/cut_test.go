package backup_test

import (
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
)

func TestAFollowerIsToldOnceThatACopyHasCutALogShort(t *testing.T) {
	n := newNode(t).limited(roomy).start().hear(5)
	copied := n.files()
	all, followed := n.hear(5).History(0, 100)
	check, _ := n.Starts().Before(followed)
	n.stop()
	for name, data := range copied {
		if data != "" {
			n.put(name, data)
		}
	}
	n.start()
	for _, e := range all {
		if !n.Has(e.Message.Key) {
			must(0, n.AppendLate(must(message.Parse(e.Message.Raw))))
		}
	}
	again, end := n.sync().History(followed, 100)
	if now, _ := n.Starts().Before(followed); now == check || len(again) == 0 {
		t.Errorf("%d messages come again, and the cursor stands: %v", len(again), now == check)
	}
	check, _ = n.Starts().Before(end)
	defer n.stop().start().stop()
	if now, _ := n.Starts().Before(end); now != check {
		t.Error("the next start refuses the new cursor too")
	}
}

// A node writes its next seal over the last, if no record has come between.
func TestASparesLastSealSpoilsNoLaterBackup(t *testing.T) {
	desk := newNode(t).limited(roomy).start().hear(3)
	spare := newNode(t).limited(roomy).restore(desk.backUp())
	must(0, desk.SetMark(inbox.Mark{Receipt: inbox.Receipt{1}, Cursor: desk.End(), ShownCursor: 1 << 40}))
	history := desk.sync().hear(3).history()
	spare.restore(desk.backUp()).start().hasOnce(history)
	if damaged := spare.Stats().Damaged; damaged > 0 {
		t.Errorf("it counts %d damaged stretches", damaged)
	}
	desk.stop()
	spare.stop()
}
