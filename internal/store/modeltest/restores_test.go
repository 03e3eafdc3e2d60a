package modeltest

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store"
	archive "floodlight.example/floodlight/internal/store/backup"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/pack"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// restoreSteps use the real backup and restore, by way of a real folder.
var restoreSteps = []step{
	{"backup", 3, true, func(l *life) { l.beginCopy(); l.finishCopy() }},
	{"real restore", 1, true, func(l *life) { l.restoreReally(false) }},
	{"real restore onto a spare", 1, true, func(l *life) { l.restoreReally(true) }},
	{"busy day", 1, false, (*life).haveBusyDay},
}

func TestLivesWithRealRestoresKeepEveryPromise(t *testing.T) {
	all := runLives(t, restoresWorld, (seedCount()+1)/2, func(seed uint64) *life { return runLifeFrom(t, seed, nil, false, restoreSteps...) })
	for _, what := range []string{"message kept by a restore", "forgotten message kept by a restore", "message forced out of a restore"} {
		if t.Logf("%9d %s", all[what], what); all[what] == 0 && seedCount() >= enoughSeeds {
			t.Errorf("no life had any %q", what)
		}
	}
}

// haveBusyDay has a small folder hear more than it can remember.
func (l *life) haveBusyDay() {
	for range 12 {
		if l.limit == 0 || l.limit > 150<<10 || l.disk.off() {
			return
		}
		l.run(20 * time.Second)
		for range 3 {
			if !l.disk.off() {
				l.hearLive()
			}
		}
	}
}

// restoreReally puts a backup into the folder. A spare is an earlier copy, and gets a backup of the folder as it is now.
func (l *life) restoreReally(spare bool) {
	if l.finishCopy(); len(l.backups) == 0 {
		return
	}
	l.stop()
	b := pick(l, l.backups...)
	if spare {
		l.beginCopy()
		l.finishCopy()
		l.unpack(b, false)
		b = l.backups[len(l.backups)-1]
	}
	if l.oneIn(2) {
		l.limit = pick(l, 0, l.drawLimit())
		l.wasLarger = l.wasLarger || l.limit != 0
	}
	l.disk.set(func() { l.disk.spell = spell{} })
	l.makeRoom()
	ours, theirs := l.sideOf(l.disk.Folder, l.model), l.sideOf(b.files, b.model)
	l.note("the folder has %d messages, and the backup %d", len(ours.held), len(theirs.held))
	if l.goesOnFrom(b.model) {
		later := *b
		later.model = l.clone()
		later.admit(b.model)
		later.saved, b = b.saved, &later
	}
	sound := !l.harmed && !b.harmed
	l.become(b, l.restored(l.disk.Folder, b.files), true)
	l.unpacked = nil
	l.start()
	l.disk.set(func() { l.disk.endsIn = 0 })
	if l.run(10 * time.Second); l.await("the reading of history", l.checkAll) {
		l.disk.watch(func() { l.checkRestored(ours, theirs) })
		if stats := l.store.Stats(); sound && !l.disk.everLostWrites && stats.Damaged > 0 {
			l.fail("a restore of a sound backup into a sound folder counts damage: %+v", stats)
		}
	}
}

func (m *model) goesOnFrom(earlier model) bool {
	return len(earlier.history) <= len(m.history) && slices.EqualFunc(earlier.history, m.history[:len(earlier.history)], func(a, b entry) bool {
		return a.at == b.at && (a.m == nil || b.m == nil || a.m == b.m)
	})
}

// side is what a node with room would show of a folder.
type side struct {
	model
	held  []store.Entry
	since [2]time.Time
	bytes int64
}

func (l *life) sideOf(folder *memfs.Folder, owed model) side {
	s := open(l.t, folder.Copy())
	defer s.Close()
	held, _ := s.History(0, math.MaxInt)
	return side{owed, held, s.Stats().Since, s.Stats().Bytes}
}

func (l *life) must(err error) {
	if err != nil {
		l.fail("a backup or its restore fails: %v", err)
	}
}

func (l *life) writeOut(folder *memfs.Folder) (dir string) {
	dir = l.t.TempDir()
	for _, name := range folder.Names() {
		l.must(os.WriteFile(filepath.Join(dir, name), folder.Bytes(name), 0o600))
	}
	return dir
}

// restored is a folder once a backup of some files has been restored into it.
func (l *life) restored(folder, files *memfs.Folder) *memfs.Folder {
	var file bytes.Buffer
	_, err := archive.Write(l.t.Context(), &file, l.writeOut(files))
	l.must(err)
	opened, err := archive.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
	l.must(err)
	dir, after := l.writeOut(folder), memfs.New()
	_, err = opened.Restore(l.t.Context(), dir, archive.Options{})
	l.must(err)
	entries, err := os.ReadDir(dir)
	l.must(err)
	for _, entry := range entries {
		data, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if l.must(err); entry.Name() != "lock" {
			after.Put(entry.Name(), data)
		}
	}
	return after
}

// checkRestored wants all that either side held. Where the limit is short, it wants all from the time that status gives.
func (l *life) checkRestored(ours, theirs side) {
	shown := map[message.ID]bool{}
	for _, e := range l.store.After(0, math.MaxInt, true).Entries { // either history may have had a twin first
		shown[e.Message.ID] = true
	}
	stats, forgotten := l.store.Stats(), l.store.Outlook().Forgotten
	roomy := l.limit == 0 || 2*(ours.bytes+theirs.bytes) < l.limit
	for i, e := range slices.Concat(ours.held, theirs.held) {
		m, whose := e.Message, map[bool]string{true: "folder", false: "backup"}[i < len(ours.held)]
		since := stats.Since[m.Kind()]
		switch {
		case shown[m.ID] && forgotten.Has(m.Key):
			l.counts["forgotten message kept by a restore"]++
		case shown[m.ID]:
			l.counts["message kept by a restore"]++
		case l.isOwn(m):
			l.fail("a restore has lost the %s's own message %s", whose, name(m))
		case whose == "backup" && !ours.since[message.SOS].IsZero() && (l.wrongClocks || !timeOf(m).After(ours.since[m.Kind()])):
			l.excuse(olderNotRestored) // its end may have gone
		case roomy:
			l.fail("a restore has lost the %s's message %s at %d, with room for all (forgotten: %v, known: %v)", whose, name(m), e.At, forgotten.Has(m.Key), l.store.Has(m.Key))
		case ours.latest(m.ID) == nil && theirs.latest(m.ID) == nil: // it was never synced, and comes back only if there is room
		case since.IsZero() || timeOf(m).After(since) && !l.wrongClocks:
			l.fail("a restore has lost the %s's message %s at %d, and says that it has all since %x", whose, name(m), e.At, since.Unix())
		default:
			l.counts["message forced out of a restore"]++
		}
	}
}

func timeOf(m *message.Message) time.Time { return time.Unix(int64(m.Key.UnixSeconds()), 0) }

// noteMixture lists the sign of a restore, and the files and packs of another history, before a start.
func (l *life) noteMixture() {
	var heads []format.Head
	for _, file := range []string{format.HeadName, format.SpareHeadName} {
		if value, version, err := format.ParseSmall(l.disk.Bytes(file), format.HeadMagic); err == nil && version >= format.Version {
			heads = append(heads, format.Decode[format.Head](value))
		}
	}
	for _, file := range l.disk.Names() {
		var members []pack.Member
		if name, is := format.ParseName(file); is {
			members = []pack.Member{{Name: name}}
		} else if data := l.disk.Bytes(file); pack.IsName(file) {
			members, _ = pack.Members(bytes.NewReader(data), int64(len(data)))
		}
		foreign := len(heads) > 0 && slices.ContainsFunc(members, func(m pack.Member) bool { return heads[0].Rank(m.Name) < 0 })
		if file == format.RestoredName || foreign {
			l.mixture = append(l.mixture, file)
		}
	}
}

// noteMixed marks the cursors that are given before those files have gone. They may be refused if the files can bring a
// message again: history may have given some up, or one is the node's own. That excuses no loss.
func (l *life) noteMixed() {
	if len(l.mixture) == 0 {
		return
	}
	if l.everShort || l.inheritedGaps || slices.ContainsFunc(l.mixture, hasOwn) {
		for i := range l.after(l.durable) {
			l.history[i].mixed = true
		}
	}
	names := l.disk.Names()
	l.mixture = slices.DeleteFunc(l.mixture, func(file string) bool { return !slices.Contains(names, file) })
}
