package index

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/skew"
	"floodlight.example/floodlight/internal/store/vfs"
)

// When the node's clock is set, what arrived before has a time by another clock. The index reads such arrivals as the
// clock of today would have stamped them. journal/bugs/setting-desks-clock-ends-order.md has the reasons.

const (
	shiftsFolder, shiftsFile = "clock", "shifts.json"
	mostShifts               = 256
	// mostWitnesses bounds the messages that are asked how far back a clock was wrong.
	mostWitnesses = 50 * floodlight.MaxPage
	// sleepIsNoStep says that the node's stopwatch runs while the machine sleeps.
	sleepIsNoStep = runtime.GOOS == "linux" || runtime.GOOS == "android"
)

// shift moves the arrivals in a stretch of history.
type shift struct {
	From, To floodlight.Cursor // To is a bookmark, so that no other history is moved
	ByS      int64
	When     second // by the clock as it was set
	// brief is for a step back that nothing bears out. It counts until the next step or start.
	brief bool
}

// shifted is a Source whose arrivals are all by one clock.
type shifted struct {
	Source
	steps  func() []floodlight.ClockStep
	dir    string // empty if there is to be no file
	shifts atomic.Pointer[[]shift]
	set    chan struct{} // see Index.ClockSet

	revised func() // is called once a pause has turned out to be none

	stopped []floodlight.ClockStep // the one since the last run, if any

	mu     sync.Mutex
	judged int               // of the steps
	lastBy time.Duration     // of those
	floor  floodlight.Cursor // the clock's steps since this place are all known
	pause  *pause
	boot   bootNote // but for its Last

	saving sync.Mutex
	saved  *[]shift
	noted  bootNote
}

func newShifted(source Source, dataDir string, began floodlight.Cursor) *shifted {
	s := &shifted{Source: source, floor: began, set: make(chan struct{}, 1), saved: new([]shift)}
	s.steps = func() []floodlight.ClockStep { return nil }
	if node, ok := source.(interface{ ClockSteps() []floodlight.ClockStep }); ok {
		s.steps = node.ClockSteps
	}
	if dataDir != "" {
		s.dir = filepath.Join(dataDir, shiftsFolder)
		*s.saved = slices.DeleteFunc(readNote[[]shift](s.dir, shiftsFile), func(sh shift) bool {
			return sh.To.Place() > began || source.Bookmark(sh.To) != sh.To
		})
	}
	s.shifts.Store(s.saved)
	return s
}

// readNote gives the zero value for a file that is missing or damaged.
func readNote[T any](dir, name string) (none T) {
	var note T
	if text, err := os.ReadFile(filepath.Join(dir, name)); err != nil || json.Unmarshal(text, &note) != nil {
		return none
	}
	return note
}

func (s *shifted) keep(shifts []shift) { s.shifts.Store(new(shifts[max(len(shifts)-mostShifts, 0):])) }

func (s *shifted) lasting() []shift {
	return slices.DeleteFunc(slices.Clone(s.all()), func(sh shift) bool { return sh.brief })
}

func (s *shifted) all() []shift { return *s.shifts.Load() }

func (s *shifted) History(from floodlight.Cursor, most int) (floodlight.Page, error) {
	page, err := s.Source.History(from, most)
	move(page.Entries, s.all())
	return page, err
}

func (s *shifted) Newest(before floodlight.Cursor, most int) (floodlight.Page, error) {
	page, err := s.Source.Newest(before, most)
	move(page.Entries, s.all())
	return page, err
}

// sift is floodlight.WithTwins.Sift, for any Source.
func (s *shifted) sift(before floodlight.Cursor, most int, wanted func(body []byte) bool) (floodlight.Page, error) {
	node, quick := s.Source.(floodlight.WithTwins)
	if !quick {
		return s.Newest(before, floodlight.MaxPage)
	}
	page, err := node.Sift(before, most, wanted)
	move(page.Entries, s.all())
	return page, err
}

func move(entries []floodlight.Entry, shifts []shift) {
	for _, sh := range shifts {
		for i := range entries {
			if e := &entries[i]; sh.From <= e.At && e.At < sh.To.Place() && !e.Arrived.IsZero() {
				e.Arrived = e.Arrived.Add(time.Duration(sh.ByS) * time.Second)
			}
		}
	}
}

// follow takes in the steps that the node has seen.
func (s *shifted) follow(now func() time.Time) error {
	steps := slices.Concat(s.stopped, s.steps())
	if len(steps) == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; s.judged < len(steps); s.judged++ {
		if err := s.judge(steps[s.judged], now()); err != nil {
			return err
		}
	}
	if s.pause != nil && s.doubtPause(now()) {
		s.boot.Floor = s.Bookmark(s.floor)
		s.revised()
	}
	return nil
}

func (s *shifted) judge(step floodlight.ClockStep, now time.Time) error {
	shifts, whole := s.lasting(), s.shiftFor(step, s.floor, now)
	next, undoes := whole, s.lastBy != 0 && (step.By+s.lastBy).Abs() <= skew.Slack
	var agreed map[sender]bool
	if !undoes {
		var err error
		if next.From, agreed, err = s.wrongSince(step, s.floor, s.judged == 0, shifts); err != nil {
			return err
		}
	}
	if step.By < 0 && s.floor < next.From {
		shifts = append(shifts, shift{s.floor, next.From, next.ByS, next.When, true})
	}
	if s.floor, s.lastBy, s.pause = next.From, step.By, nil; undoes || next.From < step.At {
		shifts = append(shifts, next)
	} else if step.By > 2*skew.Slack {
		s.pause = &pause{otherwise: whole, witnesses: agreed, since: now, next: step.At, left: mostWitnesses}
	}
	s.boot.BeganS, s.boot.StepS, s.boot.Floor = s.boot.BeganS+next.ByS, next.ByS, s.Bookmark(s.floor)
	s.keep(shifts)
	return nil
}

func inSeconds(d time.Duration) int64 { return int64(d.Round(time.Second) / time.Second) }

func (s *shifted) shiftFor(step floodlight.ClockStep, from floodlight.Cursor, now time.Time) shift {
	return shift{From: from, To: s.Bookmark(step.At), ByS: inSeconds(step.By), When: secondOf(now)}
}

// shiftEarlier takes in a step between two runs.
func (s *shifted) shiftEarlier(step floodlight.ClockStep, now time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, _, err := s.wrongSince(step, step.At, true, s.all())
	if err == nil && from < step.At {
		s.shifts.Store(new(append(slices.Clip(s.all()), s.shiftFor(step, from, now))))
	}
	return err
}

// sameRun reports whether one start of the node led up to both a bookmark and a message.
func (s *shifted) sameRun(bookmark floodlight.Cursor, e floodlight.Entry) bool {
	return s.Bookmark(e.Next) == e.Next.Checked(uint64(bookmark))
}

// wrongSince is the place from which the clock was wrong by as much as a step has moved it. Others' messages tell that
// from a pause, in which time did pass, and from a right clock that is set wrong. It asks back to a place, and with
// earlier also in the runs before that. It also gives those that had agreed with the old clock since that place.
func (s *shifted) wrongSince(step floodlight.ClockStep, from floodlight.Cursor, earlier bool, shifts []shift) (floodlight.Cursor, map[sender]bool, error) {
	status := s.Status()
	w, since := newWitnesses(step.By, step.At), step.At // w is for the stretch that begins at from
	agreed, sure := w.agreed, step.By > 0 && sleepIsNoStep
	var run floodlight.Cursor // a bookmark in that stretch, if it is an earlier run
	for before, left := step.At, mostWitnesses; left > 0; left -= floodlight.MaxPage {
		page, err := s.Source.Newest(before, floodlight.MaxPage)
		if err != nil {
			return 0, nil, err
		}
		move(page.Entries, shifts)
		for _, e := range page.Entries {
			if e.At < from && (run == 0 || !s.sameRun(run, e)) {
				if since = w.verdict(from, since, sure); since != from || !earlier {
					return since, agreed, nil
				}
				w, run, sure = newWitnesses(step.By, since), s.Bookmark(e.Next), false
			}
			if from = min(from, e.At); !e.Arrived.IsZero() && !e.Origin.Equal(status.Identity) {
				w.hear(e)
			}
		}
		if before = page.Next; len(page.Entries) < floodlight.MaxPage {
			break
		}
	}
	return w.verdict(from, since, sure), agreed, nil
}

// witnesses is what others' messages in one run of the node say of its clock. They are heard from the last to the first.
type witnesses struct {
	by       time.Duration
	wrong    bool              // one was dated as the clock has since been set
	earliest floodlight.Cursor // of those
	// agreed has the senders that agreed with the old clock: true if only before earliest, and false if theirs was as wrong.
	agreed map[sender]bool
}

func newWitnesses(by time.Duration, end floodlight.Cursor) *witnesses {
	return &witnesses{by: by, earliest: end, agreed: map[sender]bool{}}
}

func (w *witnesses) hear(e floodlight.Entry) {
	lead := time.Duration(skew.Of(e))
	switch old, set := lead.Abs(), (lead - w.by).Abs(); {
	case min(old, set) > skew.Slack:
	case set < old && (!e.Late || w.by > 0): // a late one may just be old
		w.wrong, w.earliest = true, e.At
		for other := range w.agreed {
			w.agreed[other] = false
		}
	case !e.Late:
		if _, known := w.agreed[senderOf(e.Origin)]; !known {
			w.agreed[senderOf(e.Origin)] = true
		}
	}
}

// verdict is where the clock began to be wrong in a stretch. With no witness, that is its start only if the step is sure.
func (w *witnesses) verdict(from, end floodlight.Cursor, sure bool) floodlight.Cursor {
	for _, wasRight := range w.agreed {
		if wasRight {
			return w.earliest
		}
	}
	if w.wrong || sure {
		return from
	}
	return end
}

// save keeps the shifts for later runs, unless they are kept already. So it does the note on the boot, if that is
// wanted or there is one.
func (s *shifted) save(wantsBoot bool) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	lasting, boot := s.lasting(), s.boot
	s.mu.Unlock()
	if s.dir != "" && !slices.Equal(lasting, *s.saved) {
		if err := s.writeNote(shiftsFile, lasting); err != nil {
			return err
		}
		s.saved = &lasting
	}
	if boot.Last = lastOf(lasting); boot.ID != "" && boot != s.noted && (wantsBoot || s.noted.ID == boot.ID) {
		if err := s.writeNote(bootFile, boot); err != nil {
			return err
		}
		s.noted = boot
	}
	return nil
}

func (s *shifted) writeNote(name string, note any) error {
	folder, err := vfs.Lock(s.dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	return vfs.Replace(folder, name, func(w io.Writer) error { return json.MarshalWrite(w, note) })
}

// doubt has the followers that last asked before the latest shift hear of every open call again, as its claims may have moved.
func (s *shifted) doubt(d doubted, now time.Time) doubted {
	if all := s.all(); len(all) > 0 {
		return doubted{math.MaxUint32, max(d.When, min(all[len(all)-1].When, secondOf(now))+1)}
	}
	return d
}

// ClockSet gets a value after the node's clock has been set. It serves one reader.
func (x *Index) ClockSet() <-chan struct{} { return x.clock.set }

// ClockWasSet reports whether any arrival is moved for that.
func (x *Index) ClockWasSet() bool { return len(x.clock.all()) > 0 }

// followSteps does not wait for a reader, so that a step outlasts a crash. It tries again while the disk fails.
func (x *Index) followSteps() {
	const pause = 10 * time.Second
	for ; !x.closed.Load(); time.Sleep(pause) {
		if x.clock.follow(x.options.Now) != nil {
			continue
		}
		select {
		case x.clock.set <- struct{}{}:
		default:
		}
		if x.clock.save(false) == nil {
			return
		}
	}
}
