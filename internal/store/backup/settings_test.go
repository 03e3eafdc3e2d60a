package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/store/format"
)

func (n *node) date(name string, ago time.Duration) {
	must(0, os.Chtimes(filepath.Join(n.dir, name), time.Time{}, time.Now().Add(-ago).Truncate(time.Second).Add(time.Second/2)))
}

func keepLater(_ string, _, later []byte) ([]byte, []string) { return later, []string{"thief"} }

func TestAnEditByHandUnderASlowClockRevokes(t *testing.T) {
	n := newNode(t).start().stop()
	n.put("trust/keys.txt", "county\nthief\n")
	archive := opened(n.backUp())
	n.put("trust/keys.txt", "county\n")
	n.date("trust/keys.txt", time.Hour)
	for range 2 {
		done := must(archive.Restore(t.Context(), n.dir, backup.Options{Revoke: keepLater}))
		if len(done.Revoked) == 0 || n.files()["trust/keys.txt"] != "county\n" {
			t.Fatal("the removed key is back")
		}
	}
}

func TestDamageToASettingRevokesNothing(t *testing.T) {
	const name = "trust/keys.txt"
	n := newNode(t).start().stop()
	n.put(name, "county\nsheriff\n")
	n.date(name, time.Hour)
	archive, date := opened(n.backUp()), must(os.Stat(filepath.Join(n.dir, name))).ModTime()
	n.put(name, "county\nshe\x00iff\n")
	must(0, os.Chtimes(filepath.Join(n.dir, name), time.Time{}, date))
	must(archive.Restore(t.Context(), n.dir, backup.Options{Revoke: keepLater}))
	if got := n.files()[name]; got != "county\nsheriff\n" {
		t.Errorf("it has %q", got)
	}
}

func TestASparesEarlierEditRevokesNothing(t *testing.T) {
	desk := newNode(t).start().stop()
	spare := newNode(t).restore(desk.backUp())
	spare.put("trust/keys.txt", "county\n")
	spare.date("trust/keys.txt", time.Hour)
	desk.put("trust/keys.txt", "county\nlater\n")
	if done := must(opened(desk.backUp()).Restore(t.Context(), spare.dir, backup.Options{Revoke: keepLater})); len(done.Revoked) > 0 {
		t.Error("a key that it has never had stays out")
	}
}

func TestARestoreKeepsTheCallersOfBothSides(t *testing.T) {
	n := newNode(t).start().stop()
	n.put("callers", "\nfirst 1\nlost 2")
	data := n.backUp()
	n.put("callers", "\nfirst 1\nlater 3")
	if got := n.restore(data).restore(data).files()["callers"]; got != "\nfirst 1\nlater 3\nlost 2" {
		t.Errorf("they are %q", got)
	}
}

func TestATokenThatWasDeletedBeforeTheBackupGoesAtASpare(t *testing.T) {
	desk := newNode(t).start().stop()
	for _, name := range []string{"https/desk.token", "https/crew.token"} {
		desk.put(name, "secret")
		desk.date(name, time.Hour)
	}
	spare := newNode(t).restore(desk.backUp())
	must(0, os.Remove(filepath.Join(desk.dir, "https/desk.token")))
	data := desk.backUp()
	desk.put("https/desk.token", "made since")
	desk.date("https/desk.token", time.Hour)
	if got, has := spare.restore(data).files()["https/desk.token"]; has {
		t.Errorf("the spare has %q", got)
	}
	if got := desk.restore(data).files()["https/desk.token"]; got != "made since" {
		t.Errorf("the desk has %q", got)
	}
}

func TestARestoreThatStopsBeforeTheKeyMakesNoStation(t *testing.T) {
	desk, spare := newNode(t).start().work(1).stop(), newNode(t)
	desk.put("station/setting.json", "{}")
	archive := opened(desk.backUp())
	spare.put(format.RestoredName+"/in the way", "") // of the last step that goes with the key
	if _, err := archive.Restore(t.Context(), spare.dir, backup.Options{}); err == nil {
		t.Fatal("the restore has not stopped")
	} else if _, has := spare.files()["station/setting.json"]; has {
		t.Error("it was the station before its key was durable")
	}
}

func TestAStartDeletesWhatAKilledRestoreHasStaged(t *testing.T) {
	n := newNode(t).start().stop()
	n.put(format.StageName+"/0", "a key")
	for name := range n.start().stop().files() {
		if strings.HasPrefix(name, format.StageName) {
			t.Errorf("it has %s", name)
		}
	}
}

func TestACopiedFolderDoesNotKeepTheLimitOfAnotherDisk(t *testing.T) {
	const ofLargeDisk = 1 << 55
	n := newNode(t).limited(0).start().stop()
	head := n.head()
	head.Limit = ofLargeDisk
	for _, name := range []string{format.HeadName, format.SpareHeadName} {
		n.put(name, string(head.Bytes()))
	}
	if got := n.start().stop().head().Limit; got >= ofLargeDisk {
		t.Errorf("its limit is %d", got)
	}
}

// The later starts are only in the head, as they are once a full node has given their files up.
func TestABackupFromHundredsOfStartsAgoIsOfTheSameHistory(t *testing.T) {
	n := newNode(t).limited(roomy)
	for range 4 {
		n.start().hear(2).stop()
	}
	data := n.backUp()
	n.start().hear(2).handOver()
	head := n.stop().head()
	last := head.Line[len(head.Line)-1]
	head.Line = head.Line[:2]
	for range format.MostStarts {
		head.Line = append(head.Line, format.Start{ID: format.NewID(), Segment: last.Segment, From: last.From})
	}
	head.Line = append(head.Line, last)
	for _, name := range []string{format.HeadName, format.SpareHeadName} {
		n.put(name, string(head.Bytes()))
	}
	if got := n.restore(data).head(); got.Line[len(got.Line)-1] != last {
		t.Error("the folder has been rolled back")
	}
}
