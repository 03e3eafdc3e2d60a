package backup

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/dustin/go-humanize"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/ledger"
	"floodlight.example/floodlight/internal/store/ownlog"
	"floodlight.example/floodlight/internal/store/released"
	"floodlight.example/floodlight/internal/store/segment"
)

// headOf returns nil for an earlier release's folder, or if both copies are damaged.
func headOf(read func(name string) []byte) (head *format.Head) {
	for _, name := range []string{format.SpareHeadName, format.HeadName} {
		if value, version, err := format.ParseSmall(read(name), format.HeadMagic); err == nil && version < format.Version {
			return nil
		} else if err == nil {
			head = new(format.Decode[format.Head](value))
		}
	}
	return head
}

func isHead(name string) bool {
	return name == format.SendersName || name == format.SpareHeadName || name == format.HeadName
}

// planHistory adds each file of messages that the folder lacks. The next start knows the limit, and gives up what does not fit.
func (r *restore) planHistory(ctx context.Context) {
	goesOn := r.planHead(ctx)
	first := r.firstSegments()
	for _, f := range r.files.File {
		s := extracting(ctx, f)
		switch name, isRecords := format.ParseName(f.Name); {
		case ownlog.IsName(f.Name) && r.beginsWith(ctx, f, false):
			continue
		case ownlog.IsName(f.Name) && exists(r.path(f.Name)) && ownlog.Worth(f.Name, r.ours(f.Name)) >= ownlog.Worth(f.Name, r.small(f.Name)):
			continue
		case ownlog.IsName(f.Name):
		case isRecords && r.bad[f.Name] != nil && name.Shelf <= format.Piece:
			s = renaming(ctx, f, name)
		case isRecords && r.bad[f.Name] != nil: // a start makes it again
			continue
		case isRecords && r.has(ctx, f, name), !isRecords && (!released.IsData(f.Name) || r.goesOnFrom(ctx, f)):
			continue
		case isRecords && name.Shelf <= format.Piece && exists(r.path(f.Name)):
			s.bytes = max(s.bytes, r.sizes[f.Name])
			s.write = func(to *os.File) error {
				return cmp.Or(extract(ctx, to, f), r.keepRecords(to, segment.File{Name: name, Bytes: r.sizes[f.Name]}))
			}
		case isRecords && goesOn && name.Segment < first[name.Shelf]:
			r.oldest = append(r.oldest, s)
			continue
		case !isRecords && f.Name != "runs" && exists(r.path(f.Name)):
			s.asideAs = fmt.Sprintf("stray.%d.%s", format.NewID(), f.Name)
		}
		r.take(filling, s)
	}
	if len(r.oldest) > 0 && r.gaveUpLaterCalls(first) {
		r.oldest, r.done.Unended = nil, len(r.oldest)
	}
	if len(r.steps[filling])+len(r.oldest) > 0 {
		r.add(keying, writing(format.RestoredName, r.restoredSign()))
	}
	r.itsPast = r.sameNode && goesOn && r.origin() != "" && !r.MadeElsewhere(r.dir) && !r.hasLater()
}

// restoredSign keeps what an earlier try has said.
func (r *restore) restoredSign() []byte {
	for _, s := range slices.Concat(r.steps[filling], r.oldest) {
		if name, ok := format.ParseName(s.name); !ok || name.Shelf == format.Log || name.Shelf == format.SOS || name.Shelf == format.Late {
			return []byte("messages\n")
		}
	}
	return bytes.TrimSuffix(r.ours(format.RestoredName), []byte(format.RestoredSeen))
}

// hasLater reports whether the backup's logs go on after the folder's.
func (r *restore) hasLater() bool {
	return r.endsLater() || slices.ContainsFunc(r.files.File, func(f *zip.File) bool {
		name, _ := format.ParseName(f.Name)
		size, has := r.sizes[f.Name]
		return has && name.Shelf == format.Log && uint64(size) < f.UncompressedSize64
	})
}

// gaveUpLaterCalls reports whether the folder has given up calls and acts from after the backup. The backup's calls
// would then come back without their ends.
func (r *restore) gaveUpLaterCalls(first map[format.Shelf]uint64) bool {
	for _, shelf := range []format.Shelf{format.Log, format.SOS, format.Late} {
		if oldest, some := first[shelf]; some && r.reaches(oldest) {
			return false
		}
	}
	for name, size := range r.sizes {
		if parsed, ok := format.ParseName(name); ok && parsed.Shelf == format.Keys && r.stateIn(name, size).Since[message.SOS] != 0 {
			return true
		}
	}
	return false
}

// stateIn is zero for a file of keys that cannot be read.
func (r *restore) stateIn(name string, size int64) format.State {
	file, err := r.folder.Read(name)
	if err != nil {
		return format.State{}
	}
	defer file.Close()
	_, notes, _ := ledger.Open(file, size)
	return format.Decode[format.Notes](notes).State
}

// firstSegments gives the folder's oldest, for each shelf from which a full node deletes in order.
func (r *restore) firstSegments() map[format.Shelf]uint64 {
	first := map[format.Shelf]uint64{}
	for file := range r.sizes {
		name, ok := format.ParseName(file)
		if _, mayGo := segment.Tiers[name.Shelf]; ok && mayGo {
			if had, some := first[name.Shelf]; !some || name.Segment < had {
				first[name.Shelf] = name.Segment
			}
		}
	}
	return first
}

// fit refuses unless the disk has room for the steps. It then adds as many of some old files as fit, the newest first.
func (r *restore) fit() error {
	free, known := r.folder.Free()
	needed := neededBytes(slices.Concat(r.steps[:]...)...)
	if !known {
		free = math.MaxInt64
	} else if needed > free {
		return fmt.Errorf("there is no room: it needs %s, and the disk has %s", humanize.Bytes(uint64(needed)), humanize.Bytes(uint64(free)))
	}
	segmentOf := func(s step) uint64 { name, _ := format.ParseName(s.name); return name.Segment }
	slices.SortStableFunc(r.oldest, func(a, b step) int { return cmp.Compare(segmentOf(b), segmentOf(a)) })
	const startBytes = 1 << 20 // for the node to start in
	for _, s := range r.oldest {
		if needed += neededBytes(s); needed <= free-startBytes {
			r.take(filling, s)
		} else {
			r.done.LeftOut++
		}
	}
	return nil
}

// planHead chooses the head, and reports whether it is the folder's, whose history then goes on from the backup's.
func (r *restore) planHead(ctx context.Context) (goesOn bool) {
	ours, theirs := headOf(r.ours), headOf(r.small)
	var head *format.Head
	if ours != nil && theirs != nil && ours.Secret == theirs.Secret {
		head = withStartsOf(*ours, theirs.Line)
	} else if theirs == nil && r.sameNode {
		head = ours
	}
	goesOn = head != nil && r.ledToBy(head)
	switch {
	case goesOn && len(head.Line) > len(ours.Line):
		r.writeHead(*head)
	case !goesOn && theirs != nil:
		theirs.Limit = min(theirs.Limit, r.Bytes+r.Bytes/4) // a start raises it to half of this disk
		r.writeHead(*theirs)
	}
	ahead := !goesOn || r.endsLater()
	for _, f := range r.files.File {
		wanted := f.Name == format.SendersName && ahead || isHead(f.Name) && !goesOn && theirs == nil
		if wanted && !r.beginsWith(ctx, f, false) {
			r.take(heading, extracting(ctx, f))
		}
	}
	return goesOn
}

// ledToBy reports whether all the backup's files are of a head's history.
func (r *restore) ledToBy(head *format.Head) bool {
	return !slices.ContainsFunc(r.files.File, func(f *zip.File) bool {
		name, ok := format.ParseName(f.Name)
		return ok && head.Rank(name) < 0
	})
}

func (r *restore) writeHead(head format.Head) {
	for _, name := range []string{format.SpareHeadName, format.HeadName} {
		r.take(heading, writing(name, head.Bytes()))
	}
}

// endsLater reports whether the backup has a segment after all of the folder's.
func (r *restore) endsLater() bool {
	var last uint64
	for file := range r.sizes {
		if name, ok := format.ParseName(file); ok {
			last = max(last, name.Segment)
		}
	}
	return r.reaches(last + 1)
}

// reaches reports whether the backup has some segment, or a later one.
func (r *restore) reaches(segment uint64) bool {
	return slices.ContainsFunc(r.files.File, func(f *zip.File) bool {
		name, ok := format.ParseName(f.Name)
		return ok && name.Segment >= segment
	})
}

// withStartsOf gives a head back the starts of an earlier line that it has dropped, since they had no files left.
// Those are all before one that both lines have, and any after it that began where the head's next did.
func withStartsOf(head format.Head, earlier []format.Start) *format.Head {
	head.Line = slices.Clone(head.Line)
	var dropped []format.Start
	next := 0
	for _, start := range earlier {
		at := slices.IndexFunc(head.Line, func(s format.Start) bool { return s.ID == start.ID })
		if at < 0 {
			dropped = append(dropped, start)
			continue
		}
		head.Line, next, dropped = slices.Insert(head.Line, at, dropped...), at+len(dropped)+1, nil
	}
	old := next > 0 && next <= len(head.Line)-format.MostStarts // so they may have written, and been dropped all the same
	for _, start := range dropped {
		if next < len(head.Line) && (head.Line[next].Segment == start.Segment && head.Line[next].From == start.From ||
			old && head.Line[next-1].Segment <= start.Segment && start.Segment <= head.Line[next].Segment && start.From <= head.Line[next].From) {
			head.Line, next = slices.Insert(head.Line, next, start), next+1
		}
	}
	return &head
}

// has reports whether the folder's file of that name gives all that the backup's does.
func (r *restore) has(ctx context.Context, f *zip.File, name format.Name) bool {
	if name.Shelf != format.Keys {
		return r.beginsWith(ctx, f, true)
	}
	file, err := r.folder.Read(f.Name)
	if err != nil {
		return false
	}
	defer file.Close()
	run, _, err := ledger.Open(file, r.sizes[f.Name])
	if err == nil {
		_, err = ledger.Corrections([]ledger.Layer{run}, ledger.IDs, ledger.ListedNumbers) // which reads all of it
	}
	return err == nil
}

// keepRecords writes the sound records of the folder's file over the backup's. The node may have added
// some since, and the backup's may have been damaged already. It fails if it cannot read where a later one may be.
func (r *restore) keepRecords(to io.WriterAt, from segment.File) error {
	const tries = 3
	var b []byte
	reader := segment.Reader{Folder: r.folder, Tries: tries}
	backedUp := int64(len(bytes.TrimRight(r.small(from.String()), "\x00")))
	for record := range reader.Records(from, 0) {
		if record.Kind == format.Seal && record.End == from.Bytes && backedUp > from.Bytes { // the node has since written another there
			break
		}
		b = from.Append(b[:0], record.Offset, record)
		if _, err := to.WriteAt(b, record.Offset); err != nil {
			return err
		}
	}
	if dead := reader.Dead[from.Name]; len(dead) > 0 {
		if min((slices.Max(slices.Collect(maps.Keys(dead)))+1)*segment.SectorBytes, from.Bytes) > backedUp+format.HeadBytes {
			return fmt.Errorf("%w: %s", ErrUnread, from.String())
		}
	}
	return reader.Err
}
