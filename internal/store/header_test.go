package store

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/store/vfs"
)

const formatOne = "testdata/released-04a729d"

func TestUpgradeWhoseLogsHeaderCouldNotBeReadIsNotLaterTakenForARestore(t *testing.T) {
	folder, more := loadFolder(t, formatOne), course(1, 400)
	folder.deadHead = logName
	s := openLimited(t, folder, 1<<20, spacious())
	for _, m := range more {
		must(t, s.Append(m))
		must(t, s.syncNow())
	}
	must(t, s.Close())
	if len(filesLike(folder, logName)) == 0 {
		t.Fatal("the log has only one segment")
	}
	folder.deadHead = ""
	s = openLimited(t, folder, 1<<20, spacious())
	if aside := filesLike(folder, "aside"); len(aside) > 0 {
		t.Errorf("%v are set aside", aside)
	}
	checkHolds(t, s, more)
}

func TestDeadSectorUnderTheFormatKeepsNoSOSOut(t *testing.T) {
	bothDead := goOn(t, flooded(), 0, course(1, 200))
	bothDead.deadHead = logName
	for name, folder := range map[string]*memFolder{"at an upgrade": loadFolder(t, formatOne), "and under the other header": bothDead} {
		t.Run(name, func(t *testing.T) {
			folder.names[formatName].deadHead = true
			for _, m := range ownSOS(1000, 2) {
				s := openLimited(t, folder, 0, spacious())
				must(t, s.Append(m))
				must(t, s.syncNow())
				must(t, s.Close())
			}
			checkHolds(t, openLimited(t, folder, 0, spacious()), ownSOS(1000, 2))
		})
	}
}

func TestUpgradeWithNoRoomForASecondLogLeavesASnapshotAsItWas(t *testing.T) {
	const limit = 1 << 20
	folder, more := flooded(), ownSOS(1000, 5)
	s := mustOpen(t, folder, spacious())
	for _, m := range course(1, 400) {
		s.write(kindMessage, m.Raw)
	}
	must(t, s.Close())
	header := s.log.salt.header(1)
	folder.put(formatName, header)
	copy(folder.names[logName].data, header)
	folder.snapshot = slices.Collect(maps.Values(folder.names))
	shared, before := folder.names[logName], bytes.Clone(folder.names[logName].data)
	folder.fault = func(name string) bool { return name == logName+vfs.DraftSuffix }

	for _, m := range more {
		s = openLimited(t, folder, limit, spacious())
		must(t, s.Append(m))
		must(t, s.Close())
	}
	if !bytes.Equal(bytes.TrimRight(shared.data, "\x00"), bytes.TrimRight(before, "\x00")) {
		t.Error("the snapshot's log has changed")
	}
	if !beginsWith(folder, formatName, s.log.salt.header(Version)) {
		t.Error("nothing turns an older program away")
	}
	checkHolds(t, openLimited(t, folder, limit, spacious()), slices.Concat(course(1, 400), more))
}
