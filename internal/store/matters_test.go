package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

// lister is a phone whose owner lists the calls that are open.
type lister struct {
	*phone
	folder *memfs.Folder
	limit  int64
	made   int
	open   [][]*message.Message
	silent bool
}

func newLister(t *testing.T, limit int64) *lister {
	l := &lister{folder: flooded(), limit: limit}
	l.phone = newPhone(t, l.reopen(t))
	return l
}

func (l *lister) reopen(t *testing.T) *Store {
	s, err := OpenFolder(l.folder, Options{MaxBytes: l.limit, Orders: byRole{}, Lists: true, Clock: func() time.Time { return time.Unix(floodStart, 0) }})
	must(t, err)
	return s
}

func (l *lister) restart(t *testing.T) {
	must(t, l.store.Close())
	l.start(l.reopen(t))
	l.answer()
}

func (l *lister) answer() {
	if asks, _ := l.store.AsksMatters(); !asks || l.silent {
		return
	}
	var matters [][]inbox.Cursor
	for _, call := range l.open {
		var places []inbox.Cursor
		for _, m := range call {
			if number, _ := l.store.locate(m.Key); number != 0 {
				places = append(places, inbox.Cursor(number))
			}
		}
		matters = append(matters, places)
	}
	l.store.KeepMatters(matters, true)
}

func (l *lister) say(call message.ID, role segment.Role) *message.Message {
	l.made++
	m := wordOn(call, role, l.made, uint32(floodStart-100_000+l.made), 200)
	if l.storeAll([]*message.Message{m}, false); l.made%8 == 0 {
		l.answer()
	}
	return m
}

func (l *lister) call() *message.Message { return l.say(message.ID{}, segment.First) }

// turnOver brings calls that nobody lists, until they have filled the folder twice.
func (l *lister) turnOver() {
	for range l.limit / 200 {
		l.call()
	}
}

func TestFullFolderKeepsWhatIsListedAndLetsGoOfWhatHasEnded(t *testing.T) {
	t.Parallel()
	for seed := range seeds(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, l := rand.New(rand.NewPCG(seed, 0)), newLister(t, 1<<20)
			var ended [][]*message.Message
			for range 10_000 {
				switch dice := random.IntN(2000); {
				case dice < 12 && len(l.open) < 30 || l.made < 8: // the first of a segment too
					l.open = append(l.open, nil)
					l.open[len(l.open)-1] = []*message.Message{l.call()}
				case dice < 16 && len(l.open) > 0:
					i := random.IntN(len(l.open))
					l.open[i] = append(l.open[i], l.say(l.open[i][0].ID, segment.Plea+segment.Role(random.IntN(2))))
				case dice < 22 && len(l.open) > 0:
					i := random.IntN(len(l.open))
					ended = append(ended, append(l.open[i], l.say(l.open[i][0].ID, segment.Reply)))
					l.open = slices.Delete(l.open, i, i+1)
				case dice == 22:
					l.restart(t)
				default:
					l.call()
				}
			}
			l.turnOver()
			l.restart(t)
			open := slices.Concat(l.open...)
			if held := heldBy(l.store, open); len(held) < len(open) || l.folder.Peak > l.limit {
				t.Errorf("it holds %d of the %d messages of open calls, and has taken %d bytes", len(held), len(open), l.folder.Peak)
			}
			left := 0
			for _, call := range ended {
				if _, value := l.store.locate(call[0].Key); l.store.Holds(call[0].Key) && !value.Copies().Has(format.Lot) {
					if left++; !l.store.Holds(call[len(call)-1].Key) {
						t.Error("a call has outlasted its end")
					}
				}
			}
			if left > 1 { // the first two of a segment share a piece for good
				t.Errorf("it holds %d of the %d calls that ended long ago", left, len(ended))
			}
			if entries, _ := l.store.History(0, 1<<20); len(entries) != l.store.Stats().Messages {
				t.Errorf("it has %d messages, and counts %d", len(entries), l.store.Stats().Messages)
			}
		})
	}
}

// The power goes at any step of the chores that follow a message, while open calls move to pieces and those are made again.
func TestOpenCallsOutlastPowerCuts(t *testing.T) {
	t.Parallel()
	for seed := range seeds(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, l := rand.New(rand.NewPCG(seed, 1)), newLister(t, 1<<20)
			cuts := 0
			for range 9000 {
				switch dice := random.IntN(100); {
				case dice < 4 && len(l.open) < 120:
					l.open = append(l.open, nil)
					l.open[len(l.open)-1] = []*message.Message{l.call()}
				case dice < 6 && len(l.open) > 60:
					i := random.IntN(len(l.open))
					l.say(l.open[i][0].ID, segment.Reply)
					l.open = slices.Delete(l.open, i, i+1)
				default:
					l.folder.Fault = func(op memfs.Op, name string, _, _ int64) error {
						if strings.HasPrefix(name, "piece") && op != memfs.Read && l.folder.CutAt == 0 && random.IntN(30) == 0 {
							l.folder.CutAt = l.folder.Steps + random.IntN(6)
						}
						return nil
					}
					l.call()
				}
				if l.folder.Fault = nil; l.folder.CutAt != 0 {
					l.folder, cuts = l.folder.AfterCut(random, 0.5), cuts+1
					l.start(l.reopen(t))
					l.answer()
				}
			}
			open := slices.Concat(l.open...)
			if held := heldBy(l.store, open); len(held) < len(open) || cuts < 5 {
				t.Errorf("after %d cuts it holds %d of the %d open calls", cuts, len(held), len(open))
			}
		})
	}
}

func TestListThatIsTooLongKeepsItsHeadAndLeavesRoomForNewCalls(t *testing.T) {
	t.Parallel()
	l := newLister(t, 1<<20)
	var all []*message.Message
	for range 8000 {
		m := l.call()
		all, l.open = append(all, m), append(l.open, []*message.Message{m})
	}
	if head, tail := heldBy(l.store, all[:300]), heldBy(l.store, all[7500:]); len(head) < 300 || len(tail) < 500 || l.folder.Peak > l.limit {
		t.Errorf("it holds %d of the first 300 and %d of the last 500, and has taken %d bytes", len(head), len(tail), l.folder.Peak)
	}
}

func TestCallDoesNotOutlastItsEndWhenListsStopComing(t *testing.T) {
	t.Parallel()
	l := newLister(t, 1<<20)
	call := l.call()
	l.open = [][]*message.Message{{call}}
	l.turnOver()
	l.silent = true
	end := l.say(call.ID, segment.Reply)
	for range 2 {
		l.turnOver()
		upkeep(l.store, listRounds)
	}
	if last := l.call(); !l.store.Holds(call.Key) || !l.store.Holds(end.Key) || !l.store.Holds(last.Key) {
		t.Errorf("it holds the call: %v; its end: %v; a new one: %v", l.store.Holds(call.Key), l.store.Holds(end.Key), l.store.Holds(last.Key))
	}
}

func TestOwnSOSTakeTheRoomOfMatters(t *testing.T) {
	t.Parallel()
	saves := func(lists bool) (saved int) {
		l := newLister(t, 400<<10)
		for range 2000 {
			if m := l.call(); lists {
				l.open = append(l.open, []*message.Message{m})
			}
		}
		for l.save(ownMessage(uint64(1e6+saved), message.SOS, floodStart, 200)) {
			saved++
		}
		return saved
	}
	if with, without := saves(true), saves(false); with < without*19/20 {
		t.Errorf("it saves %d of its own, and %d with no list", with, without)
	}
}

func TestSurveyFollowsACallFromAFileThatHasGone(t *testing.T) {
	t.Parallel()
	l := newLister(t, 1<<20)
	call := l.call()
	l.open = [][]*message.Message{{call}}
	survey := l.store.Surveys(0)[0]
	finds := func() (found bool) {
		must(t, survey.Read(func(e Entry) { found = found || e.Message.ID == call.ID }))
		return found
	}
	if _, changed := l.store.Resurvey(survey); changed || !finds() {
		t.Fatal("it has changed already, or lacks the call")
	}
	l.turnOver()
	var changed bool
	if survey, changed = l.store.Resurvey(survey); !changed || !finds() {
		t.Errorf("it has changed: %v", changed)
	}
}

// The open calls are all over a history of eight times the new limit. The owner sends before any list has come.
func TestStartUnderALowerLimitKeepsOpenCalls(t *testing.T) {
	t.Parallel()
	for _, group := range []int{100, 3000} {
		l := newLister(t, 1<<30)
		var all []*message.Message
		for i := range 30_000 {
			if all = append(all, wordOn(message.ID{}, segment.First, i, uint32(floodStart-100_000+i), 200)); i%500 == 7 {
				l.open = append(l.open, all[i:i+1])
			}
		}
		l.endure(all, group)
		must(t, l.store.Close())
		before := l.folder.Used()
		l.limit, l.folder.Peak = before/8, 0
		l.start(l.reopen(t))
		own := ownSOS(0, 5)
		l.savesAll(own)
		upkeep(l.store, 2*listRounds)
		l.answer()
		upkeep(l.store, 3)
		want := slices.Concat(slices.Concat(l.open...), own, all[len(all)-100:])
		if held := heldBy(l.store, want); len(held) < len(want) || l.folder.Used() > l.limit || l.folder.Peak > before+l.limit {
			t.Errorf("it holds %d of %d messages in %d bytes, for a limit of %d. It had %d, and at most %d",
				len(held), len(want), l.folder.Used(), l.limit, before, l.folder.Peak)
		}
		l.made, l.folder.Peak = len(all), 0
		if l.turnOver(); l.folder.Peak > l.limit {
			t.Errorf("it has since taken %d bytes", l.folder.Peak)
		}
	}
}
