package backup_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/storetest"
)

const roomy = 64 << 20

func (n *node) limited(bytes int64) *node {
	n.limit = bytes
	return n
}

func (n *node) sync() *node {
	err := n.BeginSync()()
	n.EndSync(must(err, err))
	n.Tidy()
	return n
}

// hear takes so many of others' messages, by default a second apart. One in five is an SOS.
func (n *node) hear(count int) *node {
	for i := range count {
		n.heard++
		must(0, n.Append(storetest.Unsigned(n.heard, message.Kind(n.heard%5/4), uint32(1e9+n.heard/max(n.perSecond, 1)), 2000)))
		if i%5 == 4 {
			n.sync()
		}
	}
	return n.sync()
}

func (n *node) handOver() (ids []message.ID) {
	batch, end := n.Unhanded(inbox.MaxBatch, nil)
	must(0, n.SetMark(inbox.Mark{Receipt: inbox.Receipt{1, byte(end), byte(end >> 8)}, Cursor: end}))
	for _, m := range batch {
		ids = append(ids, m.ID)
	}
	n.sync()
	return ids
}

// kill leaves the files as they are while the store is open.
func (n *node) kill() *node {
	dir := n.t.TempDir()
	must(0, os.CopyFS(dir, os.DirFS(n.dir)))
	n.stop().dir = dir
	return n
}

func (n *node) each(pattern string, do func(path string) error) *node {
	for _, path := range must(filepath.Glob(filepath.Join(n.dir, pattern))) {
		must(0, do(path))
	}
	return n
}

func empty(path string) error { return os.Truncate(path, 0) }

func (n *node) calls() (ids []message.ID) {
	entries, _ := n.History(0, 1<<20)
	for _, e := range entries {
		if e.Message.Kind() == message.SOS {
			ids = append(ids, e.Message.ID)
		}
	}
	return ids
}

var lives = flag.Uint64("lives", 12, "how many seeds TestRestoresInAnyOrderKeepAllThatEitherSideHeld plays")

func TestRestoresInAnyOrderKeepAllThatEitherSideHeld(t *testing.T) {
	t.Parallel()
	type saved struct {
		data []byte
		held []message.ID
	}
	for seed := range *lives {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			desk := newNode(t).limited(roomy).start().work(1)
			backups := []saved{{desk.backUp(), desk.history()}}
			spare := newNode(t).limited(roomy).restore(backups[0].data).start()
			spare.heard = 10_000
			for range 14 {
				n := []*node{desk, spare}[random.IntN(2)]
				end := []func() *node{n.stop, n.kill}[random.IntN(2)]
				switch held := n.history(); random.IntN(7) {
				case 0:
					n.work(1)
				case 1:
					n.hear(1 + random.IntN(9))
				case 2:
					end().start().hasOnce(held)
				case 3, 4:
					backups = append(backups, saved{n.backUp(), held})
				default:
					end()
					for range 1 + random.IntN(2) {
						b := backups[random.IntN(len(backups))]
						n.restore(b.data)
						held = append(held, b.held...)
					}
					n.start().hasOnce(held)
				}
			}
			desk.stop()
			spare.stop()
		})
	}
}

func TestARestoreBringsBackALogThatAStartFoundEmpty(t *testing.T) {
	t.Parallel()
	n := newNode(t).limited(roomy).start().hear(10)
	n.handOver()
	history := n.hear(3).history()
	data := n.backUp()
	n.kill().each("log.*", empty).start().stop().restore(data).start().hasOnce(history)
	defer n.stop()
	if got := n.handOver(); !slices.Equal(got, history[10:]) {
		t.Errorf("%d messages were handed over, and 3 had not been before", len(got))
	}
}

func TestASpareThatGetsEachDaysBackupKeepsTheLatestCalls(t *testing.T) {
	t.Parallel()
	desk := newNode(t).start().hear(900)
	spare := newNode(t).restore(desk.backUp())
	calls := desk.hear(500).calls()
	spare.restore(desk.stop().backUp()).start().hasOnce(calls[len(calls)/5:]).stop() // the oldest are the lot's
}

func TestAFolderWithRoomKeepsWhatItsBackupHasGivenUp(t *testing.T) {
	t.Parallel()
	desk := newNode(t).start().hear(900)
	desk.handOver() // which can push a file out
	monday := desk.history()
	spare := newNode(t).limited(roomy).restore(desk.backUp())
	desk.hear(500).handOver()
	tuesday := desk.history()
	spare.restore(desk.backUp())
	desk.stop()
	for range 2 {
		spare.start().Maintain()
		spare.hasOnce(monday).hasOnce(tuesday)
		if again := spare.handOver(); len(again) > 0 || spare.Stats().Damaged > 0 || spare.Stats().Messages != len(spare.history()) {
			t.Errorf("%d messages were handed over again, and it says %+v", len(again), spare.Stats())
		}
		spare.stop()
	}
}

func TestARestoreMendsAHalfFullFolder(t *testing.T) {
	t.Parallel()
	n := newNode(t).start().hear(100)
	history := n.history()
	data := n.stop().backUp()
	n.each("log.*", os.Remove).each("sos*", os.Remove).restore(data).start().hasOnce(history).stop()
}

func TestAFullBackupPushesOutNoNewerCallsOfTheFolders(t *testing.T) {
	t.Parallel()
	desk, spare := newNode(t).start().hear(100), newNode(t)
	spare.heard, desk.heard = 100, 150
	calls := spare.start().hear(50).calls()
	spare.stop().restore(desk.hear(200).stop().backUp()).start().hasOnce(calls).stop()
}

func TestABackupWithFilesOfAnIdleStartIsOfTheSameHistory(t *testing.T) {
	t.Parallel()
	n := newNode(t).start().hear(1).kill().start().stop().start().hear(5)
	data := n.backUp()
	n.stop().start().hear(1500).stop().start().handOver()
	calls, mark := n.calls(), n.Mark()
	if n.stop().restore(data).start().hasOnce(calls[len(calls)/5:]).stop(); n.Mark() != mark {
		t.Error("the receipt has changed")
	}
}

func TestMessagesUnderTheRestoredKeyAreNeverGivenUp(t *testing.T) {
	t.Parallel()
	lost := newNode(t).start()
	data := lost.backUp()
	spare := newNode(t).start()
	for _, id := range lost.work(8).own {
		must(0, spare.AppendLate(lost.Find(id)))
	}
	lost.stop()
	spare.sync().stop().restore(data).start().hear(1200).hasOnce(lost.own).stop()
}

func (n *node) head() format.Head {
	value, _, err := format.ParseSmall([]byte(n.files()[format.HeadName]), format.HeadMagic)
	return format.Decode[format.Head](must(value, err))
}

func TestARestoredFolderDoesNotKeepTheLimitOfAnotherDisk(t *testing.T) {
	t.Parallel()
	const ofLargeDisk = 1 << 55
	n := newNode(t).limited(0).start().stop()
	head := n.head()
	head.Limit = ofLargeDisk
	for _, name := range []string{format.HeadName, format.SpareHeadName} {
		n.put(name, string(format.Small(format.HeadMagic, format.Version, format.Encode(head))))
	}
	if got := newNode(t).limited(0).restore(n.backUp()).start().stop().head().Limit; got >= ofLargeDisk {
		t.Errorf("its limit is %d", got)
	}
}
