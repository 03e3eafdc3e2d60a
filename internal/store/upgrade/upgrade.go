// Package upgrade turns a data folder that an earlier release wrote into one of this format.
//
// It reads all of the folder and writes down a plan. It then writes the new head, from when earlier
// releases refuse the folder, and converts a few megabytes at a time. Each step frees the old bytes
// only once the new ones are durable, and can be repeated after a crash.
//
// What the disk has no room for is left as it is, and shown to the store as if it were converted.
package upgrade

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/released"
	"floodlight.example/floodlight/internal/store/vfs"
)

// PlanName is the file that is there while an upgrade is unfinished. Empty files beside it say which
// steps are done, and which of the new files the store has removed before they were made.
const (
	PlanName      = "upgrade"
	DonePrefix    = PlanName + ".done."
	droppedPrefix = PlanName + ".dropped."
)

var discard = slog.New(slog.DiscardHandler)

// Options may be left zero.
type Options struct {
	MaxBytes int64
	Logger   *slog.Logger
	Judge    Judge
}

// Judge says which messages are standing orders, or words on a call.
type Judge interface {
	Order(body []byte) (retention.Order, bool)
	Trusted() retention.Offices
	About(body []byte) message.ID
}

// Run upgrades a locked folder if it needs that, and returns the folder to use in its place.
func Run(folder vfs.Folder, o Options) (vfs.Folder, error) {
	o.Logger = cmp.Or(o.Logger, discard)
	u, err := begin(folder, o)
	if u != nil {
		for err == nil && !u.finished {
			u.workAhead()
			err = u.step()
		}
		u.stopWorkingAhead()
		if vfs.IsRefusal(err) {
			o.Logger.Warn("the upgrade waits until the disk is writable and has room, as after a snapshot is moved away; the node runs meanwhile", "cause", err)
			var v *view
			if v, err = newView(u, err); err == nil {
				return v, nil
			}
		}
	}
	if err != nil {
		return folder, fmt.Errorf("upgrade the folder: %w", err)
	}
	return folder, nil
}

// upgrade is the work that is left of a plan.
type upgrade struct {
	*plan
	folder vfs.Folder
	logger *slog.Logger

	saved, committed, finished bool
	small                      map[string][]byte // the files that commit is to write
	pending                    []*job
	ahead                      map[*job]*output
	marks                      map[string]bool // the names of those on the disk

	roomAtFirst        int64
	released, regained int64 // of the old files, and of the disk by that
	tight              bool  // the disk has no room to spare for a second folder
	punches            bool  // it can free the middle of a file
}

// begin returns nil if there is nothing to do.
func begin(folder vfs.Folder, o Options) (*upgrade, error) {
	sizes, err := folder.List()
	if err != nil {
		return nil, err
	}
	spare, version, spareErr := format.ReadSmall(folder, format.SpareHeadName, format.HeadMagic)
	_, _, headErr := format.ReadSmall(folder, format.HeadName, format.HeadMagic)
	old := version > 0 && version < format.Version // as after a restore, whatever else is there
	hasHead := !old && (spareErr == nil || headErr == nil)
	if errors.Is(errors.Join(spareErr, headErr), format.ErrNewer) {
		return nil, nil
	}
	u := &upgrade{folder: folder, logger: o.Logger, marks: map[string]bool{}, ahead: map[*job]*output{}}
	for name := range sizes {
		if strings.HasPrefix(name, DonePrefix) || strings.HasPrefix(name, droppedPrefix) {
			u.marks[name] = true
		}
	}
	if _, planned := sizes[PlanName]; !planned {
		removeMarks(folder, u.marks)
	} else if hasHead {
		if u.plan, err = loadPlan(folder); errors.Is(err, format.ErrDamaged) {
			err = nil // what is left is taken in as foreign
		}
	}
	if u.saved = u.plan != nil; !u.saved && err == nil && (old || slices.ContainsFunc(slices.Collect(maps.Keys(sizes)), released.IsData)) {
		if old {
			o.Logger.Info("the data folder is an earlier release's, and is being upgraded; the node answers after that, which can take minutes")
		}
		u.plan, err = makePlan(folder, sizes, hasHead, o)
	}
	if err != nil || u.plan == nil {
		return nil, err
	}
	jobs := u.jobs()
	u.tight, u.punches = !copyFits(jobs, roomIn(folder)), canPunch(folder)
	u.pending = slices.DeleteFunc(jobs, func(j *job) bool { return u.isDone(j, sizes) })
	if u.Head != nil && (!u.saved || bytes.Equal(spare, format.Encode(*u.Head))) { // or else a store has run since
		head := format.Small(format.HeadMagic, format.Version, format.Encode(*u.Head))
		u.small = map[string][]byte{format.SpareHeadName: head, format.HeadName: head, format.SendersName: u.Senders.Bytes()}
	}
	return u, nil
}

func (u *upgrade) doneName(j *job) string {
	return fmt.Sprintf("%s%x.%d", DonePrefix, u.Start, j.segment)
}

// isDone is also true if a job's old bytes have gone and its keys are there. A copy that was made during
// the upgrade may lack the mark.
func (u *upgrade) isDone(j *job, sizes map[string]int64) bool {
	for name, end := range j.reads {
		if sizes[name] < max(end, 1) && sizes[u.name(format.Keys, j.segment, j.segment+1).String()] > 0 {
			return true
		}
	}
	return u.marks[u.doneName(j)]
}

// step does the next thing that there is room for.
func (u *upgrade) step() error {
	if !u.committed {
		return u.commit()
	} else if len(u.pending) == 0 {
		return u.finish()
	}
	j, err := u.next()
	if err != nil {
		return err
	}
	return u.convert(j)
}

func (u *upgrade) commit() error {
	sizes, err := u.folder.List()
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if err == nil && released.IsDerived(name) { // which makes room to begin
			err = u.folder.Remove(name)
		}
	}
	if err != nil {
		return err
	}
	// What a killed node or a restore has left may be only in memory, as may the marks of steps.
	if err = errors.Join(u.folder.SyncFiles(), u.folder.Sync()); err == nil && !u.saved {
		err = u.save(u.folder)
	}
	u.saved = u.saved || err == nil
	for _, name := range slices.Sorted(maps.Keys(u.small)) { // so the one that earlier releases look at is first
		if err == nil {
			err = vfs.Replace(u.folder, name, vfs.Bytes(u.small[name]))
		}
	}
	if err == nil && u.Notes.State.Spent == format.AllSpent {
		err = vfs.Touch(u.folder, format.SpentName)
	}
	for _, name := range u.Unexplained {
		if _, there := sizes[name]; err == nil && there {
			aside := fmt.Sprintf("aside.%x.%s", u.Start, name)
			u.logger.Warn("a file has no record in it, and has been set aside; remove it once nothing is missing", "file", aside)
			err = u.folder.Rename(name, aside)
		}
	}
	if err == nil {
		err = u.release(u.Old)
	}
	u.committed, u.roomAtFirst = err == nil, roomIn(u.folder)
	return err
}

func (u *upgrade) convert(j *job) error {
	var made []string
	var failure error
	err := u.run(j, func(file format.Name, data []byte) {
		if name := file.String(); failure == nil && !u.marks[droppedPrefix+name] {
			failure = vfs.Put(u.folder, name, vfs.Bytes(data))
			made = append(made, name)
		}
	})
	if err = cmp.Or(err, failure); err != nil {
		for _, name := range made {
			_ = u.folder.Remove(name) // it is only for the room
		}
		return err
	}
	if err := u.folder.Sync(); err != nil {
		return err
	}
	if err := u.mark(u.doneName(j)); err != nil {
		return err
	}
	u.pending = slices.DeleteFunc(u.pending, func(o *job) bool { return o == j })
	err = u.release(slices.Sorted(maps.Keys(j.reads)))
	for name, end := range j.reads {
		among := func(o *job) bool { return max(o.from, j.from) < min(o.reads[name], end) }
		if u.readsPast(name, end) && !slices.ContainsFunc(u.pending, among) && !u.folder.Shared(name) {
			_ = vfs.Punch(u.folder, name, j.from, end) // or else it is freed with the later ones
		}
	}
	return err
}

func (u *upgrade) mark(name string) error {
	err := vfs.Touch(u.folder, name)
	if err == nil {
		u.marks[name], err = true, u.folder.Sync()
	}
	return err
}

// release frees as much of some old files as no step needs any more.
func (u *upgrade) release(names []string) error {
	for _, name := range names {
		needed := int64(0)
		for _, j := range u.pending {
			if end, reads := j.reads[name]; reads {
				needed = max(needed, cmp.Or(end, math.MaxInt64))
			}
		}
		size, err := vfs.SizeOf(u.folder, name)
		shared, room := u.folder.Shared(name), roomIn(u.folder)
		switch {
		case errors.Is(err, fs.ErrNotExist) && needed == 0:
			continue
		case needed == 0:
			err = u.folder.Remove(name)
		case size > needed && !shared:
			err = vfs.Cut(u.folder, name, needed)
		default:
			continue
		}
		if err != nil {
			return err
		} else if !shared {
			// Room that comes back late would pass for a clone, and the store would give up messages for it.
			if u.tight && roomIn(u.folder)-room < (size-needed)/2 {
				vfs.CountFreed(u.folder, PlanName)
			}
			u.released, u.regained = u.released+size-needed, u.regained+roomIn(u.folder)-room
		}
	}
	return nil
}

// finish removes the plan once the old files are durably gone, and the marks once it is.
func (u *upgrade) finish() error {
	err := u.release(u.Old)
	if err == nil {
		err = u.folder.Sync()
	}
	if err == nil {
		err = u.folder.Remove(PlanName)
	}
	if err != nil {
		return err
	}
	removeMarks(u.folder, u.marks)
	u.finished = true
	u.logger.Info("the data folder has been upgraded, and earlier releases will refuse it")
	return nil
}

// removeMarks first makes sure that no power cut can bring the plan back without them.
func removeMarks(folder vfs.Folder, marks map[string]bool) {
	if len(marks) == 0 || folder.Sync() != nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(marks)) {
		_ = folder.Remove(name) // or else the next start does
	}
}
