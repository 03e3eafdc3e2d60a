package backup_test

import (
	"testing"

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
