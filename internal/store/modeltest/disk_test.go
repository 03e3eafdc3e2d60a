package modeltest

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

const sectorBytes = 4 << 10

// spell is a time in which some calls on the disk go wrong.
type spell struct {
	name   string
	ops    []memfs.Op
	prefix string // of the files
	chance float64
	err    error // or else they hang
	until  time.Time
}

// disk is the folder as one process has it. Its fields may be used while all other goroutines are blocked.
type disk struct {
	*memfs.Folder
	mu     sync.Mutex
	random *rand.Rand
	counts counts
	lifts

	spell            spell
	dead             map[string]int64 // an offset in the sector of a file that cannot be read
	unwritable       string           // a file whose syncs all fail
	excuses          int              // of those, that may still cost a send
	endsIn           int              // changes until the process ends, if not 0
	ended            bool
	rival            bool // while it is Greedy, that needs no call of Free
	watched          bool // the test itself is reading, which takes no time and never fails
	failures         int
	hungUntil        time.Time
	failedAt         time.Time
	folderSyncFailed bool
	// hasLostWrites says that a sync has failed as on Linux, and the store has not had a good one since.
	hasLostWrites, everLostWrites bool
}

func (d *disk) set(change func()) {
	synctest.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

// watch runs some of the test's own reads.
func (d *disk) watch(reads func()) {
	var was bool
	d.set(func() { was, d.watched = d.watched, true })
	defer d.set(func() { d.watched = was })
	reads()
}

func (d *disk) state() (ended, watched bool, failures int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.ended, d.watched, d.failures
}

func (d *disk) off() bool {
	ended, _, _ := d.state()
	return ended
}

// fault first sleeps for a time that hardly any other call has. So calls go on one at a time, in a fixed order.
func (d *disk) fault(op memfs.Op, name string, from, to int64) error {
	if _, watched, _ := d.state(); watched && op <= memfs.Read {
		return nil
	} else if op == memfs.Stat {
		_, err := d.decide(op, name, from, to)
		return err
	}
	most := 100 * time.Microsecond
	if op == memfs.Sync {
		most = 5 * time.Millisecond
	}
	call := uint64(crc32.ChecksumIEEE([]byte(name)))<<32 + uint64(from+to)<<3 + uint64(op)
	time.Sleep(1 + time.Duration(format.Mix(call^uint64(time.Now().UnixNano()))%uint64(most)))
	hangs, err := d.decide(op, name, from, to)
	if time.Sleep(hangs); d.off() && op > memfs.Read {
		return memfs.ErrPowerCut
	}
	return err
}

func (d *disk) decide(op memfs.Op, name string, from, to int64) (hangs time.Duration, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if op > memfs.Read && d.endsIn > 0 {
		d.endsIn--
		d.ended = d.ended || d.endsIn == 0
	}
	if d.ended {
		return 0, nil
	}
	if d.noteLift(op, name); d.rival && d.Greedy && op == memfs.Write {
		d.Free()
	}
	if op == memfs.Read && d.hitsDead(name, from, to) {
		d.failures, d.failedAt = d.failures+1, time.Now()
		d.counts["read of a dead sector"]++
		return 0, syscall.EIO
	}
	if op == memfs.Sync && name == d.unwritable && name != "" {
		d.counts["sync of an unwritable file"]++
		if d.excuses--; d.excuses >= 0 {
			d.failures, d.failedAt = d.failures+1, time.Now()
		}
		return 0, syscall.EIO
	}
	s := d.spell
	if !time.Now().Before(s.until) || !slices.Contains(s.ops, op) || !strings.HasPrefix(name, s.prefix) || d.random.Float64() >= s.chance {
		if op == memfs.Rename || op == memfs.Write && d.hitsDead(name, from, to) { // the disk finds another sector
			delete(d.dead, strings.TrimSuffix(name, vfs.DraftSuffix))
		}
		return 0, nil
	}
	d.failures, d.failedAt = d.failures+1, time.Now()
	d.counts[s.name]++
	switch {
	case s.err == nil:
		hangs = time.Duration(d.random.Int64N(int64(2 * time.Second)))
		d.hungUntil = time.Now().Add(max(hangs, time.Until(d.hungUntil)))
		return hangs, nil
	case op == memfs.Sync && name != "" && d.random.IntN(2) == 0:
		d.Used() // which orders this after the folder's last use of the field
		d.FailSyncs, d.hasLostWrites, d.everLostWrites = 1, true, true
		return 0, nil
	}
	d.folderSyncFailed = d.folderSyncFailed || op == memfs.Sync && name == ""
	return 0, s.err
}

func (d *disk) hitsDead(name string, from, to int64) bool {
	at, is := d.dead[name]
	return is && from/sectorBytes <= at/sectorBytes && at/sectorBytes*sectorBytes < to
}

// bytesOf sums the files whose names begin in some way.
func (d *disk) bytesOf(prefix string) (total int64) {
	sizes := d.Sizes()
	for name, size := range sizes {
		if strings.HasPrefix(name, prefix) {
			total += size
		}
	}
	return total
}

// stayingFiles counts those that a store cannot simply delete.
func (d *disk) stayingFiles() int {
	return len(d.unremembered()) + len(slices.DeleteFunc(d.Names(), func(text string) bool {
		name, ok := format.ParseName(text)
		return ok && name.Shelf != format.Own && name.Shelf != format.Keys && name.Shelf != format.Order || strings.HasSuffix(text, vfs.DraftSuffix)
	}))
}

// unremembered is the files of the segments that no file of keys covers.
func (d *disk) unremembered() map[string]bool {
	all := map[string]bool{}
	sizes := d.Sizes()
	covered := map[uint64]bool{}
	for text := range sizes {
		if name, _ := format.ParseName(text); name.Shelf == format.Keys && text == name.String() {
			for segment := name.Segment; segment < name.Extra; segment++ {
				covered[segment] = true
			}
		}
	}
	for text := range sizes {
		if name, ok := format.ParseName(text); ok && !covered[name.Segment] && name.Shelf != format.Own {
			all[text] = true
		}
	}
	return all
}

// readable is all that some files can still give.
func (d *disk) readable(wanted func(name string) bool) []byte {
	var all [][]byte
	for _, name := range d.Names() {
		if strings.HasSuffix(name, vfs.DraftSuffix) || !wanted(name) {
			continue
		}
		data := d.Bytes(name)
		if at, is := d.dead[name]; is {
			from := min(int(at/sectorBytes*sectorBytes), len(data))
			clear(data[from:min(from+sectorBytes+recordHeadBytes, len(data))])
		}
		all = append(all, data)
	}
	return bytes.Join(all, nil)
}

// recordHeadBytes is more than a record has before its message. Damage there costs the message too.
const recordHeadBytes = 32 + 24
