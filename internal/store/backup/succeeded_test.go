package backup_test

import "testing"

func TestAKeyThatARestoreReplacedIsSucceededUntilTheFolderIsCopied(t *testing.T) {
	desk, spare := newNode(t).start().stop(), newNode(t).start().work(1).stop()
	key := spare.Identity().Public()
	must(spare.tryRestore(desk.backUp(), true))
	if got := spare.start().stop().SucceededIdentities(); len(got) != 1 || !got[0].Equal(key) {
		t.Errorf("the restored node has succeeded %x", got)
	}
	copied := spare.clone().stop()
	if len(copied.SucceededIdentities())+len(copied.start().stop().SucceededIdentities()) > 0 {
		t.Error("a copy of its folder has too")
	}
}
