package backup_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/store/released/samples"
)

// clone is a node from another's disk image, which has taken a key of its own.
func (n *node) clone() *node {
	other := newNode(n.t)
	must(0, os.CopyFS(other.dir, os.DirFS(n.dir)))
	other.start().NewIdentity(func(err error) { must(0, err) })
	other.Tidy()
	return other
}

func TestAFolderThatOnceHadTheBackupsKeyGetsItBack(t *testing.T) {
	desk := newNode(t).start().stop()
	spare := desk.clone().stop()
	if !spare.restore(desk.start().work(1).stop().backUp()).start().stop().Identity().Equal(desk.Identity()) || len(spare.FormerIdentities()) > 0 {
		t.Error("a spare from the desk's image has not become the desk")
	}
	shelter := newNode(t).start().work(1).stop()
	key, own := shelter.Identity(), shelter.backUp()
	must(shelter.tryRestore(desk.backUp(), true))
	must(shelter.start().stop().tryRestore(own, true))
	if !shelter.start().hasOnce(shelter.own).stop().Identity().Equal(key) {
		t.Error("a shelter that stood in for the desk has not got its key back")
	}
}

func TestClonesOfOneImageAreOtherNodes(t *testing.T) {
	image := newNode(t).start().stop()
	north, south := image.clone().work(1).stop(), image.clone().work(1).stop()
	for _, n := range []*node{south, image.start().work(1).stop()} {
		if _, err := n.tryRestore(north.backUp(), false); !errors.Is(err, backup.ErrOtherNode) {
			t.Errorf("another clone's backup gave %v", err)
		}
	}
}

func TestEitherCopyOfTheKeyRestoresItAndNeitherIsRefused(t *testing.T) {
	for _, damaged := range []string{"identity", "identity.spare", "identity*"} {
		desk, spare := newNode(t).start().stop().each(damaged, empty), newNode(t).start().stop()
		_, err := spare.tryRestore(desk.backUp(), false)
		if restored := spare.start().stop().Identity().Equal(desk.Identity()); restored != (err == nil) || restored == (damaged == "identity*") {
			t.Errorf("with %s damaged, the key is restored: %v, and the error is %v", damaged, restored, err)
		}
	}
}

func TestASecondRestoreKeepsTheKeyThatTheFirstSetAside(t *testing.T) {
	n := newNode(t).start().stop()
	key := n.files()["identity"]
	var kept []string
	for name, data := range n.restore(newNode(t).start().stop().backUp()).restore(newNode(t).start().stop().backUp()).files() {
		if strings.Contains(name, backup.ReplacedSuffix) {
			kept = append(kept, data)
		}
	}
	if !slices.Contains(kept, key) {
		t.Error("the folder's first key is gone")
	}
}

func TestAnEarlierReleaseThatCutsItsFilesMeanwhileFailsTheBackup(t *testing.T) {
	n := newNode(t)
	must(0, samples.All()["7fbccfa/killed"].Unpack(n.dir))
	must(backup.Write(t.Context(), io.Discard, n.dir))
	if _, err := backup.Write(t.Context(), &meddler{meanwhile: func() { n.each("log*", empty) }}, n.dir); err == nil {
		t.Error("a backup of files that were cut short passed for whole")
	}
}

func TestANewKeyIsNotWrittenOverTheLastCopyOfTheOldOne(t *testing.T) {
	n := newNode(t).start().stop()
	key := n.Identity()
	n.each("identity", os.Remove).start().stop().each("identity.replaced.*", func(path string) error {
		return os.Rename(path, filepath.Join(n.dir, "identity"))
	})
	if !n.start().stop().Identity().Equal(key) {
		t.Error("no file has the old key")
	}
}

func TestAFileWhoseNameNoBackupCanHaveIsRefusedAtOnce(t *testing.T) {
	n := newNode(t).start().stop()
	if os.WriteFile(filepath.Join(n.dir, "se\xf1as.txt"), nil, 0o600) != nil {
		return // nor can this file system have it
	}
	w := &meddler{meanwhile: func() {}}
	if _, err := backup.Write(t.Context(), w, n.dir); err == nil {
		if _, err := newNode(t).tryRestore(w.bytes, false); err != nil {
			t.Errorf("the backup was made, and its restore gave %v", err)
		}
	} else if !strings.Contains(err.Error(), "as.txt") {
		t.Errorf("the refusal does not name the file: %v", err)
	}
}

func TestOtherNodeGivesBackAKeyThatWasLeftToACopy(t *testing.T) {
	desk := newNode(t).start().stop()
	spare := desk.clone().stop()
	must(spare.tryRestore(desk.backUp(), true))
	if !spare.start().stop().Identity().Equal(desk.Identity()) || len(spare.FormerIdentities()) > 0 {
		t.Error("a spare from the desk's image has not become the desk")
	}
}

// A reader of its inbox finds by that key what it has printed.
func TestAFolderThatHasSentNothingStillNamesTheKeyThatARestoreReplaced(t *testing.T) {
	spare := newNode(t).start().stop()
	key := spare.Identity().Public()
	if !spare.restore(newNode(t).start().stop().backUp()).start().stop().FirstIdentity().Equal(key) {
		t.Error("it does not")
	}
}
