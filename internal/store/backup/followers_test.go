package backup_test

import (
	"os"
	"testing"
)

func TestFollowersOfAFullFolderStartOverOnlyIfARestoreBringsMessages(t *testing.T) {
	for _, brings := range []bool{true, false} {
		n := newNode(t).start()
		if !brings {
			n.perSecond = 1000 // so that the files which it has are as old as those that it has given up
		}
		data := n.work(1).hear(100).backUp()
		if n.hear(200); !brings {
			data = n.backUp()
		}
		end, held := n.End(), len(n.history())
		before, _ := n.Starts().Before(end)
		n.stop().each("spare.*", os.Remove).limited(roomy).restore(data).start()
		if after, _ := n.Starts().Before(end); (len(n.history()) > held) != brings || (after != before) != brings {
			t.Errorf("history had %d messages and has %d, and the cursor is good: %v", held, len(n.history()), after == before)
		}
		n.stop()
	}
}

func TestPlainRestartsAfterARestoreKeepFollowersCursors(t *testing.T) {
	for _, limit := range []int64{0, roomy} {
		n := newNode(t).start()
		n.perSecond = 1000
		data := n.work(1).hear(100).backUp()
		if n.hear(200).stop(); limit != 0 {
			n.limited(limit)
		}
		n.restore(data).start()
		for restart := range 3 {
			end := n.End()
			before, _ := n.Starts().Before(end)
			if after, _ := n.stop().start().Starts().Before(end); after != before {
				t.Errorf("with a limit of %d, restart %d has refused a cursor", n.limit, restart)
			}
		}
		n.stop()
	}
}
