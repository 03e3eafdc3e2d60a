package modeltest

import (
	"bytes"
	"crypto/ed25519"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/released/samples"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

var (
	firstSeed  = flag.Uint64("first", 0, "the first seed")
	seeds      = flag.Uint64("seeds", usualSeeds, "how many seeds to run")
	storyLines = flag.Int("story", 40, "how many of its last events a failure prints")
	traceFiles = flag.Bool("trace-files", false, "whether the files that each start finds are an event too")
	traced     = flag.String("trace-message", "", "the start of the name of a message whose arrivals are events too")
)

// life is one seed's world.
type life struct {
	t       *testing.T
	seed    uint64
	random  *rand.Rand
	began   time.Time
	story   story
	counts  counts
	excused map[excuse]bool

	knownFault string // part of a failure's words. That failure ends the life, and becomes its symptom
	symptom    error

	model
	mesh
	*process
	disk     *disk
	app      application
	cursors  []entry // all that were ever given out
	arrived  map[message.ID]bool
	places   map[message.ID][]inbox.Cursor // in any history
	regained map[message.Key]bool
	backups  []*backup
	copying  *backup

	local        bool // it has the localSteps too
	block        int64
	everNoInodes bool
	mixture      []string  // see noteMixture
	hidden       bool      // some shortage has not shown in the disk's free room
	shortages    int       // so far
	roomyFrom    time.Time // when the store must have noticed that the latest is over, or zero

	own        ed25519.PublicKey
	limit      int64
	insistedAt time.Time // when it last took an own SOS or a mark
	skew       time.Duration
	background bool // the store does its chores on goroutines

	crashes, wrongClocks bool
	pinned, linked       bool // a snapshot keeps the room of the files, and by hard links
	killed               bool // the last process, whose writes may be only in the cache
	filled               bool // the disk, since the node last recovered
	harmed, shaken       bool // the folder has lost bytes: ever, and since the last start
	disturbed            bool // something has happened after which a receipt may be refused
	crowded              bool // own messages have taken half of a limit
	withinLimit          bool // the folder has met its limit, and must keep to it
	wasLarger            bool // its limit
	inheritedGaps        bool // an earlier release had given messages up
	everShort            bool // it has had a limit, or a full disk
	quiet                bool // the node has recovered, and nothing is going wrong
}

// step is something that may happen next. Each life has all that are usual, and about half of the others.
type step struct {
	name   string
	weight int
	usual  bool
	do     func(*life)
}

var steps = []step{
	{"live messages", 24, true, (*life).hearLive},
	{"sends", 10, true, (*life).sendAny},
	{"take", 10, false, func(l *life) { l.take(pick(l, 1, 7, inbox.MaxBatch)) }},
	{"drain", 4, false, (*life).drain},
	{"pause", 6, true, func(l *life) { l.run(l.upTo(pick(l, 10*time.Millisecond, 3*time.Second))) }},
	{"check", 3, true, func(l *life) { l.checkAll() }},
	{"restart", 2, true, (*life).restart},
	{"repeats", 5, true, (*life).hearAgain},
	{"late messages", 5, false, (*life).hearLate},
	{"missed keys", 6, false, (*life).miss},
	{"word of a neighbour", 2, false, (*life).pass},
	{"unasked resume", 1, false, func(l *life) { l.disturbed = true; l.resume() }},
	{"recovery", 1, false, (*life).checkRecovered},
	{"crash", 6, false, func(l *life) { l.crashes = true; l.endSoon() }},
	{"failing reads", 4, false, (*life).failReads},
	{"failing writes", 4, false, (*life).failWrites},
	{"hanging disk", 2, false, (*life).hang},
	{"damage", 1, false, func(l *life) { l.damage(l.oneIn(2)) }},
	{"full disk", 2, false, (*life).fill},
	{"room", 1, true, (*life).makeRoom},
	{"new limit", 2, false, (*life).changeLimit},
	{"wrong clock", 1, false, (*life).setClock},
	{"running copy", 2, false, (*life).beginCopy},
	{"stopped copy", 1, false, (*life).copyStopped},
	{"snapshot", 1, false, (*life).snapshot},
	{"restore", 1, false, func(l *life) { l.restore(false) }},
	{"unpacking", 1, false, func(l *life) { l.restore(true) }},
}

func (l *life) live(earlier *samples.Sample, more []step) {
	var deck []step
	all := slices.Concat(steps, more)
	if l.local {
		all, l.block = append(all, localSteps...), sectorBytes
	}
	for _, s := range all {
		if s.usual || l.oneIn(2) {
			deck = append(deck, slices.Repeat([]step{s}, s.weight)...)
		}
	}
	l.limit, l.meanBody, l.background, l.withinLimit = l.drawLimit(), pick(l, 20, 200, 600), !l.oneIn(4), true
	if l.mount(memfs.New()); earlier != nil {
		l.inherit(earlier)
	}
	l.start()
	for range pick(l, 30, 80, 200) {
		s := pick(l, deck...)
		l.count(s.name)
		s.do(l)
		if synctest.Wait(); l.disk.off() {
			l.crash()
			l.start()
		}
		if l.noteCrowding(); l.copying != nil && l.copying.links == nil {
			l.copySome(l.random.IntN(60))
		}
	}
	l.crashes = false
	l.checkRecovered()
}

func runLife(t *testing.T, seed uint64) *life { return runLifeFrom(t, seed, nil, false) }

func runLocalLife(t *testing.T, seed uint64) *life { return runLifeFrom(t, seed, nil, true) }

// runLifeFrom begins with an earlier release's folder, or with an empty one if that is nil.
func runLifeFrom(t *testing.T, seed uint64, earlier *samples.Sample, local bool, more ...step) *life {
	return newLife(seed, local).play(t, earlier, more)
}

func newLife(seed uint64, local bool) *life {
	l := &life{seed: seed, local: local, random: rand.New(rand.NewPCG(seed, 0)), counts: counts{}, arrived: map[message.ID]bool{}}
	l.excused = map[excuse]bool{}
	l.known, l.strays, l.regained = map[message.Key]bool{}, map[message.Key]bool{}, map[message.Key]bool{}
	l.byKey, l.missed, l.passed = map[message.Key]*message.Message{}, map[message.Key]bool{}, map[message.Key]bool{}
	l.app.has, l.app.told, l.places = map[message.ID]got{}, map[message.ID]bool{}, map[message.ID][]inbox.Cursor{}
	return l
}

func (l *life) play(t *testing.T, earlier *samples.Sample, more []step) *life {
	t.Run(fmt.Sprint(l.seed), func(t *testing.T) {
		cryptotest.SetGlobalRandom(t, l.seed) // for the key, the receipts and the names of files
		synctest.Test(t, func(t *testing.T) {
			l.t, l.began = t, time.Now()
			defer func() {
				l.mount(memfs.New())
				time.Sleep(patience) // for the goroutines of stores that were never closed
			}()
			defer func() {
				if cause := recover(); cause != nil && l.symptom == nil {
					l.fail("panic: %v\n%s", cause, debug.Stack())
				}
			}()
			l.live(earlier, more)
		})
	})
	return l
}

// mustHappen is what the lives must have among them, beside each step, or they would prove little.
var mustHappen = []string{
	"kill", "power cut", "close", "crash in recovery", "failed read", "failed open", "failed write", "failed sync",
	"hung call", "sync rolled back", "spoilt bytes", "read of a dead sector", "wait for room", "SOS refused",
	"hard links", "file missed by a copy", "restore in place of the folder", "restore over the folder",
	"message taken back", "receipt refused", "resume", "cursor refused", "batch lost", "message skipped", "twin",
	"key forgotten", "own message saved", "message handed over", "given_up known exactly", "whole check", "catch-up",
	"message spared by damage",
}

// enoughSeeds have each of those many times over.
const enoughSeeds = 200

func seedCount() uint64 {
	if testing.Short() {
		return min(*seeds, 8)
	}
	return *seeds
}

func TestLivesKeepEveryPromise(t *testing.T) {
	all := runLives(t, plainWorld, seedCount(), func(seed uint64) *life { return runLife(t, seed) })
	for _, what := range slices.Sorted(maps.Keys(all)) {
		t.Logf("%9d %s", all[what], what)
	}
	wanted := slices.Clone(mustHappen)
	for _, s := range steps {
		wanted = append(wanted, s.name)
	}
	for _, what := range wanted {
		if all[what] == 0 && seedCount() >= enoughSeeds {
			t.Errorf("no life had any %q", what)
		}
	}
}

func TestLivesOnADiskOfBlocksKeepEveryPromise(t *testing.T) {
	all := runLives(t, blocksWorld, seedCount(), func(seed uint64) *life { return runLocalLife(t, seed) })
	for _, what := range []string{"missing file", "failed stat", "sync of an unwritable file", "no inodes", "claim granted", "pack"} {
		if all[what] == 0 && seedCount() >= enoughSeeds {
			t.Errorf("no life had any %q", what)
		}
	}
}

func TestSeedRepeatsExactly(t *testing.T) {
	for seed := range max(seedCount()/16, 1) {
		first, again := runLife(t, *firstSeed+seed), runLife(t, *firstSeed+seed)
		if !slices.Equal(first.story.lines, again.story.lines) || !maps.Equal(first.counts, again.counts) {
			t.Errorf("seed %d has had two different lives", first.seed)
		}
	}
}

type counts map[string]int

func (c counts) add(more counts) {
	for what, count := range more {
		c[what] += count
	}
}

// story is what has happened, with what the store has logged.
type story struct {
	mu    sync.Mutex
	lines []string
}

func (s *story) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	text := strings.TrimSpace(string(line))
	if _, logged, is := strings.Cut(text, " msg="); is {
		text = "  the store logs " + logged
	}
	s.lines = append(s.lines, time.Now().Format("04:05.000 ")+text)
	return len(line), nil
}

func (l *life) note(text string, args ...any) { fmt.Fprintf(&l.story, text, args...) }

func (l *life) trace(m *message.Message, text string, args ...any) {
	if *traced != "" && strings.HasPrefix(name(m)[1:], *traced) {
		l.note("%s %s", name(m), fmt.Sprintf(text, args...))
	}
}

// traceCopies notes where the files have the traced message.
func (l *life) traceCopies() {
	for _, m := range l.sent {
		if *traced == "" || !strings.HasPrefix(name(m)[1:], *traced) {
			continue
		}
		for _, file := range l.disk.Names() {
			if at := bytes.Index(l.disk.Bytes(file), m.Raw); at >= 0 {
				l.trace(m, "is in %s at %d", file, at)
			}
		}
	}
}

func (l *life) count(what string) {
	l.counts[what]++
	l.note("%s (history is at %d)", what, l.end())
}

func (l *life) fail(text string, args ...any) {
	synctest.Wait()
	if l.knownFault != "" && strings.Contains(text, l.knownFault) {
		l.symptom = fmt.Errorf(text, args...)
		panic(l.symptom)
	}
	sizes := l.disk.Sizes()
	last := l.story.lines[max(len(l.story.lines)-*storyLines, 0):]
	if testing.Verbose() {
		l.t.Log("files: ", sizes)
	}
	l.t.Fatalf("seed %d: %s\n%s", l.seed, fmt.Sprintf(text, args...), strings.Join(last, "\n"))
}

func (l *life) oneIn(n int) bool { return l.random.IntN(n) == 0 }

func (l *life) upTo(most time.Duration) time.Duration {
	return time.Duration(l.random.Int64N(int64(most)))
}

func pick[T any](l *life, from ...T) T { return from[l.random.IntN(len(from))] }
