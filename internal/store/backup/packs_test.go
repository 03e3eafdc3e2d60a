package backup_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARestoreBringsBackPacksAndKeepsLaterOnes(t *testing.T) {
	t.Parallel()
	n := newNode(t).start().work(50).stop()
	data, packs := n.backUp(), must(filepath.Glob(filepath.Join(n.dir, "pack.*")))
	n.start().work(50).stop()
	must(0, os.Remove(packs[0]))
	must(0, os.Truncate(packs[1], 1000))
	n.restore(data).start().hasOnce(n.own).stop()
}
