package backup_test

import (
	"bytes"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/store/released/samples"
)

func unpacked(t *testing.T, sample string) *node {
	n := newNode(t)
	must(0, samples.All()[sample].Unpack(n.dir))
	return n
}

func opened(data []byte) *backup.Archive {
	return must(backup.Open(bytes.NewReader(data), int64(len(data))))
}

func TestAnEarlierReleasesBackupIsReplacedOnlyByOneWithItsMessages(t *testing.T) {
	for _, commit := range []string{"e548390", "7fbccfa"} {
		n := unpacked(t, commit+"/killed").limited(roomy)
		old := opened(n.backUp())
		if err := opened(n.start().stop().backUp()).MayReplace(old); err != nil {
			t.Errorf("the backup of %s is kept though its folder was only upgraded: %v", commit, err)
		}
		err := opened(unpacked(t, commit+"/forked").backUp()).MayReplace(old)
		if err == nil || !strings.Contains(err.Error(), "the folder lacks") {
			t.Errorf("a backup of %s that lacks messages gives %v", commit, err)
		}
	}
}

func TestAnEarlierReleasesLogStaysIfItGoesOnFromTheBackups(t *testing.T) {
	n := unpacked(t, "7fbccfa/killed")
	log := n.files()["log"]
	n.put("log", log[:2000]+strings.Repeat("\x00", len(log)-2000)) // that release writes zeros ahead
	data := n.backUp()
	n.put("log", log)
	if n.restore(data).files()["log"] != log {
		t.Error("that release would no longer find its later messages")
	}
}
