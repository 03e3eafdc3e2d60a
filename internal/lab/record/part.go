package record

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"

	"floodlight.example/floodlight/internal/lab/judge"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// A part is a gob stream: a partHead, then a partPhone for each phone with anything to report, then
// one with Last set. Parts pass between copies of one binary, and are no lasting format.
type partHead struct {
	World  [sha256.Size]byte
	Faults []scenario.Fault
	Notes  []string
}

type partPhone struct {
	Last    bool
	Phone   int
	Columns []judge.Copy // those that the earlier entries did not list
	Saves   map[int]judge.Save
	Log     judge.PhoneLog
}

// fingerprint covers what a part's numbers mean.
func (r *Recorder) fingerprint() [sha256.Size]byte {
	return sha256.Sum256(fmt.Append(nil, r.world.Settings, len(r.world.Phones), r.world.Sends))
}

// WritePart saves all that has been reported or merged so far. It may be called again and again
// while the run goes on; each part then includes the one before.
func (r *Recorder) WritePart(w io.Writer) error {
	buffered := bufio.NewWriter(w)
	out := gob.NewEncoder(buffered)
	r.mu.Lock()
	head := partHead{Faults: slices.Clone(r.faults), Notes: slices.Clone(r.notes)}
	r.mu.Unlock()
	head.World = r.fingerprint()
	if err := out.Encode(head); err != nil {
		return err
	}
	sendsOf := map[int][]int{}
	for i, send := range r.world.Sends {
		sendsOf[send.Phone] = append(sendsOf[send.Phone], i)
	}
	listed := 0
	for number := range r.phones {
		entry := r.copyPhone(number, sendsOf[number])
		if log := &entry.Log; len(entry.Saves)+len(log.First)+len(log.Others)+len(log.Held)+len(log.Links) == 0 &&
			log.SentBytes+log.ReceivedBytes == 0 {
			continue
		}
		entry.Columns = r.columns.snapshot()[listed:]
		listed += len(entry.Columns)
		if err := out.Encode(entry); err != nil {
			return err
		}
	}
	return errors.Join(out.Encode(partPhone{Last: true}), buffered.Flush())
}

// copyPhone keeps a slow disk or socket from holding up the phone's reports.
func (r *Recorder) copyPhone(number int, sends []int) partPhone {
	p := r.lock(number)
	defer p.mu.Unlock()
	entry := partPhone{Phone: number, Log: p.PhoneLog, Saves: map[int]judge.Save{}}
	entry.Log.First, entry.Log.Links = slices.Clone(p.First), slices.Clone(p.Links) // the rest is only appended to
	for _, send := range sends {
		if r.saves[send].Outcome != judge.Unknown {
			entry.Saves[send] = r.saves[send]
		}
	}
	return entry
}

var errDamagedPart = errors.New("the part of the record is damaged")

// MergePart adds a part, as if its reports had been made here, so merge only the last part of each
// recorder. Several recorders may cover one phone at different times. After an error, nothing has
// been added.
func (r *Recorder) MergePart(source io.Reader) error {
	in := gob.NewDecoder(source)
	var head partHead
	if err := in.Decode(&head); err != nil {
		return fmt.Errorf("%w: %w", errDamagedPart, err)
	}
	if head.World != r.fingerprint() {
		return errors.New("the part of the record is from another scenario or seed")
	}
	entries, copies, err := r.readEntries(in)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(head.Faults, func(f scenario.Fault) bool { return !r.isPhone(f.Phone) }) {
		return errDamagedPart
	}
	for _, entry := range entries {
		r.mergePhone(entry, copies)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.faults, r.notes = append(r.faults, head.Faults...), append(r.notes, head.Notes...)
	return nil
}

func (r *Recorder) isPhone(number int) bool { return number >= 0 && number < len(r.phones) }

func (r *Recorder) readEntries(in *gob.Decoder) (entries []partPhone, copies []judge.Copy, err error) {
	for len(entries) <= len(r.phones) {
		var entry partPhone
		if err := in.Decode(&entry); err != nil {
			return nil, nil, fmt.Errorf("%w: %w", errDamagedPart, err)
		}
		if entry.Last {
			return entries, copies, nil
		}
		if copies = append(copies, entry.Columns...); !r.sound(entry, len(copies)) {
			break
		}
		entries = append(entries, entry)
	}
	return nil, nil, errDamagedPart
}

func (r *Recorder) sound(entry partPhone, columns int) bool {
	for send, save := range entry.Saves {
		if send < 0 || send >= len(r.saves) || r.world.Sends[send].Phone != entry.Phone || save.Outcome > judge.Refused {
			return false
		}
	}
	unlisted := entry.Log.First[min(columns, len(entry.Log.First)):]
	return r.isPhone(entry.Phone) && columns <= r.columns.capacity &&
		!slices.ContainsFunc(unlisted, func(at judge.Tick) bool { return at != 0 }) &&
		!slices.ContainsFunc(entry.Log.Links, func(e judge.LinkEvent) bool { return !r.isPhone(int(e.Peer)) || e.Change > Free })
}

func (r *Recorder) mergePhone(entry partPhone, copies []judge.Copy) {
	p := r.lock(entry.Phone)
	defer p.mu.Unlock()
	for got := range entry.Log.HandOvers(copies) {
		c := r.columns.find(got.ID)
		if c == nil {
			c = r.columns.add(got.Copy, nil)
		}
		r.hand(p, got.At, c, got.Copy)
	}
	for send, save := range entry.Saves {
		r.saves[send] = save
	}
	p.Held = append(p.Held, entry.Log.Held...)
	p.Links = append(p.Links, entry.Log.Links...)
	slices.SortStableFunc(p.Links, func(a, b judge.LinkEvent) int { return cmp.Compare(a.At, b.At) })
	p.SentBytes += entry.Log.SentBytes
	p.ReceivedBytes += entry.Log.ReceivedBytes
}
