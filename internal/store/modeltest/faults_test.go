package modeltest

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

const roomyDisk = 16 << 20

// mount gives the next process a folder, on a disk that is as full and as faulty as it was.
func (l *life) mount(folder *memfs.Folder) {
	d := &disk{Folder: folder, random: rand.New(rand.NewPCG(l.random.Uint64(), 0)), counts: counts{}, dead: map[string]int64{}}
	if folder.Fault, folder.Capacity, folder.Block = d.fault, roomyDisk, l.block; l.disk != nil {
		old := l.disk
		old.set(func() { old.ended = true })
		l.counts.add(old.counts)
		d.spell, d.dead = old.spell, maps.Clone(old.dead)
		folder.Capacity, folder.Quota, folder.Greedy, folder.Inodes = old.Capacity, old.Quota, old.Greedy, old.Inodes
	}
	if l.disk = d; l.pinned {
		folder.Snapshot(l.linked)
	}
}

// endSoon has the process end at one of its next changes to the disk.
func (l *life) endSoon() {
	steps := 1 + l.random.IntN(pick(l, 4, 30, 200))
	l.disk.set(func() { l.disk.endsIn = steps })
}

// crash stops the process where it is, and perhaps the power too.
func (l *life) crash() {
	l.disk.set(func() { l.disk.ended = true })
	l.finishCopy()
	if l.allowForLifts(&l.model) {
		l.harmed, l.shaken = true, true
	}
	l.cutBack(l.durable)
	if l.oneIn(3) {
		l.count("kill")
		if l.disk.hasLostWrites { // which the next start reads from the cache, and cannot know of
			l.harm()
		}
		l.harmed, l.killed = l.harmed || l.disk.everLostWrites, true
		l.mount(l.disk.Killed())
	} else {
		l.count("power cut")
		l.killed = false
		l.dropCached()
		l.mount(l.disk.AfterCut(l.random, pick(l, 0, 0.2, 0.5, 0.9, 0.98)))
	}
}

// stop closes the store, or does not.
func (l *life) stop() {
	if l.oneIn(2) && l.runUntil(time.Second, func() bool { return !l.syncing }) {
		err := l.store.Close()
		if l.count("close"); err == nil && !l.disk.off() {
			l.durable = max(l.durable, l.end())
		}
	}
	l.crash()
}

func (l *life) start() {
	for began := time.Now(); time.Since(began) < 3*patience; time.Sleep(time.Second) {
		if l.crashes && l.oneIn(4) {
			l.endSoon()
		}
		if l.noteCrowding(); l.open() {
			if l.checkStart(); !l.disk.off() {
				return
			}
		}
		if l.disk.off() {
			l.count("crash in recovery")
		}
		l.crash()
	}
	l.fail("the node never starts")
}

func (l *life) restart() {
	l.stop()
	l.start()
}

func (l *life) drawLimit() int64 { return pick[int64](l, 0, 100, 100, 150, 250, 400, 1000) << 10 }

func (l *life) changeLimit() {
	l.stop()
	was := cmp.Or(l.limit, math.MaxInt64)
	l.limit = l.drawLimit()
	l.withinLimit, l.wasLarger = l.withinLimit && l.limit >= was, l.wasLarger || l.limit != 0 && l.limit < was
	l.disturbed = l.disturbed || l.limit < was && l.app.listed > 0 // the list may have to go
	l.start()
}

// noteCrowding notes if own messages have ever left little room for any other.
func (l *life) noteCrowding() {
	l.crowded = l.crowded || l.limit > 0 && l.ownBytes() > l.limit/2
}

func (l *life) cast(s spell) {
	s.prefix = pick(l, "", "", "", "log", "own", "keys", "s")
	s.chance, s.until = pick(l, 0.02, 0.2, 1), time.Now().Add(l.upTo(pick(l, 20*time.Millisecond, time.Second, 4*time.Second)))
	l.note("%s of %q, by a chance of %v, for %v", s.name, s.prefix, s.chance, time.Until(s.until))
	l.disk.set(func() { l.disk.spell = s })
}

var changes = []memfs.Op{memfs.Write, memfs.Truncate, memfs.Sync, memfs.Rename, memfs.Remove}

func (l *life) failReads() {
	l.cast(pick(l,
		spell{name: "failed read", ops: []memfs.Op{memfs.Read}, err: syscall.EIO},
		spell{name: "failed read", ops: []memfs.Op{memfs.Read}, err: syscall.EIO},
		spell{name: "failed open", ops: []memfs.Op{memfs.Open}, err: syscall.EMFILE}))
}

func (l *life) failWrites() {
	l.cast(pick(l,
		spell{name: "failed sync", ops: []memfs.Op{memfs.Sync}, err: syscall.EIO},
		spell{name: "failed write", ops: []memfs.Op{pick(l, changes...)}, err: syscall.EIO},
		spell{name: "failed write", ops: changes, err: pick(l, syscall.EIO, syscall.EROFS)}))
}

func (l *life) hang() {
	l.cast(spell{name: "hung call", ops: pick(l, changes, []memfs.Op{memfs.Read}, []memfs.Op{memfs.Remove})})
}

func (l *life) fill() {
	room := l.random.Int64N(pick[int64](l, 1, 4<<10, 100<<10))
	quota, greedy := l.oneIn(4), l.oneIn(8)
	l.disk.set(func() { l.disk.Capacity, l.disk.Quota, l.disk.Greedy = l.disk.Used()+room, quota, greedy })
	l.note("%d bytes are free of %d; by quota: %v; and what is freed is taken: %v", room, l.disk.Capacity, quota, greedy)
	l.filled, l.hidden = true, l.hidden || quota
	l.runShort()
}

func (l *life) makeRoom() {
	if notice := 2 * time.Second; l.roomyFrom.IsZero() {
		if l.hidden {
			notice += time.Minute
		}
		l.roomyFrom = time.Now().Add(notice)
	}
	l.disk.set(func() { l.disk.Inodes = 0 })
	l.disk.set(func() { l.disk.Capacity, l.disk.Quota, l.disk.Greedy, l.pinned = roomyDisk, false, false, false })
	l.disk.DropSnapshots()
	l.disk.set(func() { l.disk.Peak = 0 }) // which counted them
}

func (l *life) setClock() {
	l.skew, l.wrongClocks = pick[time.Duration](l, -2e5, -1, 0, 1, 2e5)*time.Hour, true
}

func hasOwn(name string) bool { return strings.HasPrefix(name, "own.") || ownlog.IsName(name) }

// damage spoils part of one file, or makes a sector of it unreadable for good.
func (l *life) damage(dead bool) {
	if l.harmed || !l.runUntil(time.Second, func() bool { return !l.syncing }) {
		return
	}
	file := pick(l, l.disk.Names()...)
	if hasOwn(file) { // no store can take back the deletion of a copy that is under way
		l.run(max(time.Until(l.disk.spell.until), 0) + 4*time.Second)
	}
	l.finishCopy()
	data := l.disk.Bytes(file)
	if len(data) == 0 || l.syncing || l.disk.off() || strings.HasSuffix(file, vfs.DraftSuffix) {
		return
	}
	at, sound := l.random.IntN(len(data)), slices.Clone(data)
	if dead {
		l.note("%s is dead at %d", file, at)
		l.disk.set(func() { l.disk.dead[file] = int64(at) })
	} else {
		l.note("%s is spoilt at %d of %d", file, at, len(data))
		l.counts["spoilt bytes"]++
		copy(data[at:], bytes.Repeat([]byte{0xaa}, 2*recordHeadBytes))
		defer l.disk.Put(file, slices.Clone(data))
		copy(data[at:], bytes.Repeat([]byte{0xaa}, 3*recordHeadBytes))
		l.disk.Put(file, data)
	}
	l.harm()
	l.spare(file, sound, at)
	// What a torn write has left in another file of own messages is no second copy.
	left := l.disk.readable(func(other string) bool { return other == file || !hasOwn(other) })
	l.saved = slices.DeleteFunc(l.saved, func(m *message.Message) bool {
		return hasOwn(file) && bytes.Contains(sound, m.Raw) && !bytes.Contains(left, m.Raw)
	})
}

// spare finds the arrivals that the damage at one place of a file is no excuse to lose.
func (l *life) spare(file string, sound []byte, at int) {
	name, _ := format.ParseName(file)
	left := l.disk.readable(func(other string) bool { return other == file })
	if name.Shelf == format.Log { // where damage that no synced seal follows is like a torn write, which ends the log
		sealed, end := 0, 0
		for r := range name.Scan(func(b []byte, from int64) int { return copy(b, left[from:]) }, 0, int64(len(left))) {
			if sealed = end; r.Kind == format.Seal {
				end = int(r.Offset)
			}
		}
		left = left[:max(at, sealed)]
	}
	var records [][]byte // since a message goes with its record's head, which is longer in an upgraded file
	members := map[format.Name][]byte{name: left}
	if ownlog.IsName(file) {
		members = ownlog.Files(file, left)
	}
	for member, data := range members {
		for r := range member.Scan(func(b []byte, from int64) int { return copy(b, data[from:]) }, 0, int64(len(data))) {
			records = append(records, slices.Clone(r.Payload))
		}
	}
	left = bytes.Join(records, nil)
	l.keysHarmed = name.Shelf == format.Keys
	others := l.disk.readable(func(other string) bool {
		return other != file && name.Shelf != format.Log && strings.HasPrefix(other, "log.")
	})
	for i, e := range l.history[:l.after(l.durable)] {
		l.history[i].spared = e.m != nil && (!bytes.Contains(sound, e.m.Raw) || bytes.Contains(left, e.m.Raw) || !l.everShort && bytes.Contains(others, e.m.Raw))
	}
}

// harm follows the destruction of some bytes. A saved message is still owed if any file has it.
func (l *life) harm() {
	left := l.disk.readable(func(string) bool { return true })
	l.saved = slices.DeleteFunc(l.saved, func(m *message.Message) bool { return !bytes.Contains(left, m.Raw) })
	l.harmed, l.shaken, l.disturbed = true, true, true
	l.expose()
}

// backup is a copy of the folder, and what that owed when the copy began.
type backup struct {
	model
	number         int
	files          *memfs.Folder
	left           []string            // to be copied
	links          map[string]vfs.File // of a snapshot, which go on changing with the node's
	harmed, shaken bool
	// lacksOwn says that it has missed a file which was packed to get an inode back. That cannot wait for a copy.
	lacksOwn bool
}

func (l *life) beginCopy() {
	l.finishCopy()
	b := &backup{model: l.clone(), number: len(l.backups), files: memfs.New(), left: l.disk.Names(), harmed: l.harmed, shaken: l.shaken}
	if l.note("copy %d begins", b.number); l.allowForLifts(&b.model) {
		b.harmed, b.shaken = true, true
	}
	l.random.Shuffle(len(b.left), func(i, j int) { b.left[i], b.left[j] = b.left[j], b.left[i] })
	b.cutBack(b.durable)
	b.cachedFrom = 0
	l.copying = b
}

// copySome goes on as cp or tar does: by a list of names that is growing stale.
func (l *life) copySome(count int) {
	b := l.copying
	for ; count > 0 && len(b.left) > 0; count, b.left = count-1, b.left[1:] {
		file := b.left[0]
		if link := b.links[file]; link != nil {
			l.disk.watch(func() {
				data, _ := io.ReadAll(io.NewSectionReader(link, 0, roomyDisk))
				b.files.Put(file, data)
			})
		} else if there, _ := l.disk.Exists(file); there {
			b.files.Put(file, l.disk.Bytes(file))
		} else {
			l.note("the copy misses %s", file)
			l.counts["file missed by a copy"]++
			if name, _ := format.ParseName(file); name.Shelf == format.Order { // which has been mended under another name
				for i, e := range b.history {
					b.history[i].uncopied = e.uncopied || uint64(e.at) == name.Extra
				}
			}
			b.expose()
			b.harmed, b.shaken = true, true
			b.lacksOwn = b.lacksOwn || l.everNoInodes && hasOwn(file)
		}
	}
	if len(b.left) == 0 {
		if b.admit(l.model); b.lacksOwn {
			b.dropUncopied()
		}
		l.backups, l.copying = append(l.backups, b), nil
	}
}

func (b *backup) dropUncopied() {
	var all []byte
	for _, name := range b.files.Names() {
		all = append(all, b.files.Bytes(name)...)
	}
	b.saved = slices.DeleteFunc(b.saved, func(m *message.Message) bool { return !bytes.Contains(all, m.Raw) })
}

func (l *life) finishCopy() {
	if l.copying != nil {
		l.copySome(math.MaxInt)
	}
}

func (l *life) copyStopped() {
	l.stop()
	l.beginCopy()
	l.finishCopy()
	l.start()
}

// snapshot is by hard links, or else a clone.
func (l *life) snapshot() {
	l.beginCopy()
	l.pinned, l.linked = true, !l.oneIn(3)
	if l.disk.Snapshot(l.linked); !l.linked {
		l.finishCopy()
		return
	}
	l.count("hard links")
	l.copying.links = map[string]vfs.File{}
	l.disk.watch(func() {
		for _, file := range l.copying.left {
			l.copying.links[file], _ = l.disk.Read(file)
		}
	})
}

func (l *life) restore(over bool) {
	if len(l.backups) > 0 {
		l.stop()
		l.unpack(pick(l, l.backups...), over)
		l.start()
	}
}

func (l *life) unpack(b *backup, over bool) {
	folder := memfs.New()
	if over {
		folder = l.disk.Copy()
	}
	l.become(b, folder.Unpack(b.files), over)
}

// become goes on with a folder that has a copy's files, and perhaps the present ones too.
func (l *life) become(b *backup, folder *memfs.Folder, over bool) {
	under := l.model
	l.note("copy %d is restored", b.number)
	l.model, l.harmed, l.shaken = b.clone(), b.harmed || over && l.harmed, b.shaken
	l.disturbed, l.withinLimit, l.pinned = true, false, false
	l.mount(folder)
	clear(l.disk.dead)
	l.disk.Inodes = 0 // or the restore would have failed
	if l.disk.Capacity = max(l.disk.Capacity, l.disk.Used()); !over {
		l.count("restore in place of the folder")
		return
	}
	l.count("restore over the folder")
	l.admit(under)
	l.keysHarmed = l.keysHarmed || under.keysHarmed
	for _, e := range l.history { // a batch has counted those as given up, which only the copy's model knows
		if at := under.after(e.at); e.m != nil && e.next <= l.app.at && at < len(under.history) && under.history[at].m == nil {
			l.app.told[e.m.ID] = true
		}
	}
	l.saved = under.saved
	l.harm()
	for _, m := range b.saved {
		if !slices.Contains(l.saved, m) {
			l.saved = append(l.saved, m)
		}
	}
	found := map[string]bool{}
	for _, text := range l.disk.Names() {
		if name, ok := format.ParseName(text); ok && name.Shelf <= format.Piece {
			data := l.disk.Bytes(text)
			for r := range name.Scan(func(b []byte, from int64) int { return copy(b, data[from:]) }, 0, int64(len(data))) {
				found[string(r.Payload)] = true
			}
		}
	}
	for _, e := range slices.Concat(under.history, b.history) {
		if e.m != nil && !e.exposed && found[string(e.m.Raw)] {
			l.unpacked = append(l.unpacked, e.m)
		}
	}
}
