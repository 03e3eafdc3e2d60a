package simdisk

import (
	"crypto/ed25519"
	"slices"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/keyset"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
)

// What the real store spends on remembering a message, and on the marks that go with one in its log.
const keysBytes, missedBytes, markBytes = 18, 9, 16

// bounds is what only a disk that does without some messages needs. It follows package retention as the
// real store does, but deletes at the end of a sync, in no time.
type bounds struct {
	limit retention.Limit
	files
	reach     retention.Reach
	forgotten retention.Forgotten
	senders   retention.Senders
	lacking   keyset.List // missed, and not appended since

	// These follow from the rest, and from the log.
	gone, missed  bitset
	givenUp, kept int
	fileBytes     int64 // without the first copies of own messages
	own, written  int64

	full   bool
	losses uint64
}

func cloneBounds(b *bounds) *bounds {
	if b == nil {
		return nil
	}
	c := &bounds{limit: b.limit, files: b.files, reach: b.reach, forgotten: b.forgotten, senders: b.senders}
	c.flags, c.segments = slices.Clone(b.flags), slices.Clone(b.segments)
	c.lacking.Add(slices.Clone(b.lacking.Keys())...)
	return c
}

// Serve says whose disk this is, and its limit, which is zero for none. It comes before a node's first use of it.
func (d *Disk) Serve(origin ed25519.PublicKey, maxBytes int64) {
	if d.origin = origin; maxBytes > 0 {
		d.bound().limit = retention.Limit(maxBytes)
		d.restoreBounds()
	}
}

func (d *Disk) bound() *bounds {
	if d.bounds == nil {
		d.bounds = &bounds{limit: retention.Unlimited}
	}
	return d.bounds
}

// restoreBounds works out what follows from the log.
func (d *Disk) restoreBounds() {
	d.file()
	entries := *d.library.entries.Load()
	d.givenUp, d.kept, d.fileBytes, d.own, d.written = 0, 0, 0, 0, 0
	d.flags = d.flags[:min(len(d.flags), len(d.log))]
	for at, logged := range d.log {
		if d.limit == retention.Unlimited {
			break
		}
		e := entries[logged&numberMask]
		if at == len(d.flags) {
			d.flags = append(d.flags, d.flagsFor(e, false))
		}
		if d.count(e, at); logged&goneFlag != 0 {
			d.kept--
		}
		if logged&(goneFlag|forgottenFlag) == goneFlag {
			d.gone.add(e.number)
			d.givenUp++
		}
	}
	for _, g := range d.segments {
		d.fileBytes += g.total() - g.sizes[format.Own]
	}
	for _, key := range d.lacking.Keys() {
		if e := d.library.find(key); !d.missed.has(e.number) {
			d.missed.add(e.number)
			d.shelve(e, message.Summary.Plus)
		}
	}
}

// count takes an entry of the log.
func (d *Disk) count(e *entry, at int) {
	var bytes sizes
	bytes.add(e, d.flags[at])
	d.kept, d.own, d.written = d.kept+1, d.own+bytes[format.Own], d.written+bytes[format.Log]
	if at >= d.closed.end {
		d.fileBytes += bytes.total() - bytes[format.Own]
	}
}

func (b *bounds) memoryBytes() int64 {
	return int64(b.givenUp)*keysBytes + int64(len(b.lacking.Keys()))*missedBytes
}

// Bytes is the size that a real folder would have. It is kept only for a disk with a limit.
func (d *Disk) Bytes() int64 {
	if d.bounds == nil {
		return 0
	}
	return d.fileBytes + d.own + int64(d.kept)*keysBytes + d.memoryBytes()
}

func (d *Disk) use() retention.Use {
	return retention.Use{Bytes: d.Bytes(), Memory: d.memoryBytes(), Own: d.own, Index: int64(d.kept) * keysBytes}
}

// admit counts a message that is about to be appended, or refuses it.
func (d *Disk) admit(e *entry, late bool) error {
	class := retention.ClassOf(e.Kind(), d.owns(e))
	if class == retention.OwnStatus && !d.limit.OwnStatusFits(d.own) {
		return inbox.ErrDiskFull
	}
	if d.Bytes()+retention.MessageBytes(&e.Message) > d.limit.Ceiling(class)+d.limit.Leeway(class, d.own) {
		d.full = true
		return inbox.ErrDiskFull
	}
	if d.forgotten.Has(e.Key) && !d.owns(e) && d.senders.Doubts(retention.SentOf(&e.Message)) {
		_ = d.Exclude([]message.ID{e.ID}, false) // it may have been handed over before
	}
	if d.limit != retention.Unlimited {
		d.flags = append(d.flags, d.flagsFor(e, late))
		d.count(e, len(d.flags)-1)
	}
	if d.missed.has(e.number) {
		d.unmiss(e)
		d.lacking.Remove(e.Key)
	}
	return nil
}

func (d *Disk) unmiss(e *entry) {
	d.missed.remove(e.number)
	d.shelve(e, message.Summary.Minus)
}

// Drops implements inbox.Store.
func (*Disk) Drops() uint64 { return 0 }

// Losses counts the times that the disk has got room back. It loses writes only in a crash, and the node goes with them.
func (d *Disk) Losses() uint64 {
	if d.bounds == nil {
		return 0
	}
	return d.losses
}

// makeRoom closes the segments that are synced, and deletes and forgets as the policy says.
func (d *Disk) makeRoom() {
	if d.limit == retention.Unlimited {
		return
	}
	d.closeSegments()
	for d.Bytes() > d.limit.Target() {
		if !d.shed() {
			break
		}
	}
	d.forget()
	if d.full && d.Bytes()+int64(message.MaxBytes) <= d.limit.Ceiling(retention.OthersStatus) {
		d.full = false
		d.losses++
	}
}

// forget takes the oldest absent keys out of the set, while there are too many.
func (d *Disk) forget() {
	for more := true; more; {
		more = d.forgetSome()
	}
}

func (d *Disk) forgetSome() (forgot bool) {
	over := d.limit.MemoryUse(d.use())
	if over <= 1 {
		return false
	}
	d.file()
	entries, keys := *d.library.entries.Load(), slices.Clone(d.lacking.Keys())
	for _, logged := range d.log {
		if logged&(goneFlag|forgottenFlag) == goneFlag {
			keys = append(keys, entries[logged&numberMask].Key)
		}
	}
	var absent keyset.List
	absent.Add(keys...)
	if d.forgotten, forgot = retention.Forget(&absent, d.forgotten, d.reaches().Recent, over); !forgot {
		return false
	}
	for at, logged := range d.log {
		if e := entries[logged&numberMask]; logged&(goneFlag|forgottenFlag) == goneFlag && d.forgotten.Has(e.Key) {
			d.log[at] |= forgottenFlag
			d.held.remove(e.number)
			d.gone.remove(e.number)
			d.givenUp--
			d.shelve(e, message.Summary.Minus)
		}
	}
	d.lacking.RemoveFunc(func(key message.Key) bool {
		if d.forgotten.Has(key) {
			d.unmiss(d.library.find(key))
		}
		return d.forgotten.Has(key)
	})
	return true
}

// Outlook implements inbox.Store.
func (d *Disk) Outlook() retention.Outlook {
	if d.bounds == nil {
		return retention.Outlook{Keeps: int64(retention.Unlimited)}
	}
	return d.limit.Outlook(d.use(), d.forgotten, d.senders, d.reaches)
}

// Orders implements inbox.Store. A simulated phone's bodies have no meaning.
func (d *Disk) Orders(from inbox.Cursor) (keys, spent []message.Key, next inbox.Cursor) {
	return nil, nil, from
}

// Miss implements inbox.Store. It drops keys that no disk of the run has had, which only a liar would name.
func (d *Disk) Miss(keys []message.Key) {
	var added []message.Key
	for _, key := range keys {
		if e := d.library.find(key); e != nil && !d.knows(e.number) && !d.bound().forgotten.Has(key) {
			d.missed.add(e.number)
			d.shelve(e, message.Summary.Plus)
			added = append(added, key)
		}
	}
	if len(added) > 0 {
		d.lacking.Add(added...)
		d.forget()
	}
}

// MissedBelow implements inbox.Store.
func (d *Disk) MissedBelow(key message.Key, most int, to []message.Key) []message.Key {
	if d.bounds == nil {
		return to
	}
	return d.lacking.KeysBelow(key, most, to)
}

// Lacking implements inbox.Store.
func (d *Disk) Lacking(in keyset.Span) int {
	if d.bounds == nil {
		return 0
	}
	return in.Count(&d.lacking)
}

// GivenUp implements inbox.Store.
func (d *Disk) GivenUp(from, to inbox.Cursor) (count int) {
	if d.bounds == nil || d.givenUp == 0 && d.forgotten == (retention.Forgotten{}) {
		return 0
	}
	d.file()
	for _, logged := range d.log[min(int(from), len(d.log)):min(int(max(from, to)), len(d.log))] {
		if logged&(goneFlag|twinFlag) == goneFlag {
			count++
		}
	}
	return count
}

// Missed implements inbox.Store.
func (d *Disk) Missed(to inbox.Cursor) int {
	count := d.GivenUp(d.mark.Cursor, to)
	if count == 0 || len(d.excluded) == 0 {
		return count
	}
	entries := *d.library.entries.Load()
	for _, logged := range d.log[d.mark.Cursor:min(int(to), len(d.log))] {
		if logged&(goneFlag|twinFlag) == goneFlag {
			if _, listed := d.excluded[entries[logged&^goneFlag].ID]; listed {
				count--
			}
		}
	}
	return count
}

// Excused implements inbox.Store. A simulated disk knows every id.
func (*Disk) Excused(inbox.Cursor) int { return 0 }
