package simdisk

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
)

// sizes is the bytes on each shelf.
type sizes [format.Log + 1]int64

func (s *sizes) total() (bytes int64) {
	for _, some := range s {
		bytes += some
	}
	return bytes
}

func (s *sizes) shelves() (has format.Shelves) {
	for shelf, bytes := range s {
		if bytes > 0 {
			has |= 1 << shelf
		}
	}
	return has
}

// add counts a message in its log and in its copies.
func (s *sizes) add(e *entry, flags format.Flags) {
	s[format.Log] += loggedBytes(e)
	for shelf := range format.Log {
		if format.Shelves(1 << shelf).Hold(flags.Copies()) {
			s[shelf] += recordBytes(e)
		}
	}
}

func recordBytes(e *entry) int64 { return format.Record{Kind: format.Message, Payload: e.Raw}.Bytes() }
func loggedBytes(e *entry) int64 { return recordBytes(e) + markBytes }

// stock is the files that a real folder would have of a closed segment.
type stock struct {
	sizes
	from, end int   // in the log
	writtenTo int64 // the disk's written, at that end
	status    int   // of others, in its log
	dates     [format.Log + 1]format.Dates
}

// files is what follows a real folder's files, on a disk with a limit.
type files struct {
	flags    []format.Flags // of each entry of the log
	segments []stock        // the closed ones that have a file left
	closed   stock          // the last to close, as it was then
	ages     retention.Ages
	present  uint32 // the time of the latest live message, which stands in for a clock
}

// flagsFor chooses the copies of a message.
func (d *Disk) flagsFor(e *entry, late bool) (flags format.Flags) {
	if d.owns(e) {
		return 1 << format.Own
	}
	call := e.Kind() == message.SOS
	old := call && d.ages.Old(e.Key, late, int64(d.present))
	if late {
		flags = format.CameLate
	} else {
		d.present = e.Key.UnixSeconds()
	}
	drawn := retention.Lot(binary.BigEndian.Uint64(d.origin)).Draws(d.limit, e.Key.Tag, call)
	return flags | format.Flags(segment.CopiesOf(call, old, drawn))
}

func (d *Disk) closeSegments() {
	for d.written-d.closed.writtenTo >= d.limit.SegmentBytes() {
		d.file()
		entries, g := *d.library.entries.Load(), stock{from: d.closed.end, end: d.closed.end}
		var sample segment.Sample
		for ; g.end < d.synced.logged && g.sizes[format.Log] < d.limit.SegmentBytes(); g.end++ {
			e := entries[d.log[g.end]&numberMask]
			if g.add(e, d.flags[g.end]); e.Kind() == message.Status && !d.owns(e) {
				g.status++
			}
			sample.Add(format.Record{Flags: d.flags[g.end], Arrived: cmp.Or(d.present, math.MaxUint32)}, e.Key)
		}
		if g.sizes[format.Log] < d.limit.SegmentBytes() {
			return
		}
		g.dates, g.writtenTo = sample.Dates(), d.closed.writtenTo+g.sizes[format.Log]
		d.segments, d.closed, d.reach.Recent = append(d.segments, g), g, 0
	}
}

type place struct {
	segment int
	shelf   format.Shelf
}

// describe lists the files that could be deleted.
func (d *Disk) describe() (all []retention.File, places []place) {
	for i := range d.segments {
		g, first := &d.segments[i], retention.Spares
		for _, shelf := range [...]format.Shelf{format.Log, format.SOS, format.Late, format.Lot, format.Spare} {
			if g.sizes[shelf] > 0 {
				f := retention.File{Tier: segment.Tiers[shelf], Bytes: g.sizes[shelf], Date: g.dates[shelf].Date, Since: d.written - g.writtenTo}
				f.Waits, first = f.Tier > first && f.Tier != retention.Spares, min(first, f.Tier)
				all, places = append(all, f), append(places, place{i, shelf})
			}
		}
	}
	return all, places
}

// shed deletes one file, and reports whether there was any.
func (d *Disk) shed() bool {
	all, places := d.describe()
	victim := d.limit.Victim(all, d.present)
	if victim < 0 {
		return false
	}
	d.file()
	entries, gone := *d.library.entries.Load(), places[victim]
	g := &d.segments[gone.segment]
	d.fileBytes, g.sizes[gone.shelf] = d.fileBytes-g.sizes[gone.shelf], 0
	var givenUp []retention.Sent
	for at := g.from; at < g.end; at++ {
		if d.log[at]&goneFlag != 0 || g.shelves().Hold(d.flags[at].Copies()) {
			continue
		}
		if d.log[at] |= goneFlag; at >= int(d.mark.Cursor) {
			d.log[at] |= unhandedFlag
		}
		e := entries[d.log[at]&numberMask]
		d.gone.add(e.number)
		d.givenUp, d.kept, givenUp = d.givenUp+1, d.kept-1, append(givenUp, retention.SentOf(&e.Message))
	}
	d.senders = d.senders.With(givenUp, d.limit)
	if d.reach = (retention.Reach{Since: segment.KeptSince(d.reach.Since, &g.dates, g.shelves())}); g.shelves()&^(1<<format.Own) == 0 {
		d.segments = slices.Delete(d.segments, gone.segment, gone.segment+1)
	}
	return true
}

func (d *Disk) reaches() retention.Reach {
	if d.reach.Recent == 0 {
		all, _ := d.describe()
		held := 0
		for _, g := range d.segments {
			if g.sizes[format.Log] > 0 {
				held += g.status
			}
		}
		d.reach.Recent, d.reach.Earned = retention.Recent(all), retention.Earned(d, held)
	}
	return d.reach
}
