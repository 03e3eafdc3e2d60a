package ownlog

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	quick "math/rand/v2"
	"slices"
	"sync"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/segment"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Folder shows the files that its logs have beside its own. A real file of the same name, which only mending makes, comes first.
type Folder struct {
	vfs.Folder
	changing chan struct{} // held, across calls on the disk, by whatever changes a log

	mu      sync.Mutex
	logs    map[string]*log
	members map[string][]Entry
	inside  map[string]bool // logs of segments that are to be written here too
	active  *log            // this run's, or nil
	head    []byte          // the latest that is only here, or nil
}

type log struct {
	name      string
	end, size int64 // of its entries, and of the file
	fresh     bool  // this run has named it, so no copy from before has that name
}

// Over takes over a folder. It shows nothing of a log until Load.
func Over(folder vfs.Folder) *Folder {
	return &Folder{
		Folder: folder, changing: make(chan struct{}, 1),
		logs: map[string]*log{}, members: map[string][]Entry{}, inside: map[string]bool{},
	}
}

func (d *Folder) lock() (unlock func()) {
	d.mu.Lock()
	return d.mu.Unlock
}

func (d *Folder) change() (done func()) {
	d.changing <- struct{}{}
	return func() { <-d.changing }
}

// Knows reports whether a log has been loaded, or made.
func (d *Folder) Knows(name string) bool {
	defer d.lock()()
	return d.logs[name] != nil
}

// Load takes in a log. With writesOff, it passes over the sectors that fail.
func (d *Folder) Load(name string, writesOff bool) error {
	defer d.change()()
	if d.Knows(name) {
		return nil
	}
	file, err := d.Folder.Read(name)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	data, l := make([]byte, size), &log{name: name, size: size}
	if _, err := file.ReadAt(data, 0); err != nil && size > 0 {
		if !writesOff {
			return err
		}
		for at := int64(0); at < size; at += segment.SectorBytes {
			_, _ = file.ReadAt(data[at:min(at+segment.SectorBytes, size)], at)
		}
		l.end = size
	}
	var entries []Entry
	var head []byte
	for e := range Entries(name, data) {
		if e.in, l.end = l, max(l.end, e.At+e.Bytes); e.Shelf == headShelf && e.Segment == d.headOnDisk() {
			if _, _, err := format.ParseSmall(data[e.At:][:e.Bytes], format.HeadMagic); err == nil {
				head = data[e.At:][:e.Bytes]
			}
		} else if there, _ := d.Folder.Exists(e.String()); e.Shelf != headShelf && !there {
			entries = append(entries, e)
		}
	}
	defer d.lock()()
	for _, e := range entries {
		d.members[e.String()] = append(d.members[e.String()], e)
	}
	if d.logs[name] = l; head != nil {
		d.head = head
	}
	return nil
}

func (d *Folder) headOnDisk() uint64 {
	for _, name := range []string{format.HeadName, format.SpareHeadName} {
		if value, version, err := format.ReadSmall(d.Folder, name, format.HeadMagic); err == nil {
			return Digest(format.Small(format.HeadMagic, version, value))
		}
	}
	return 0
}

// Head returns the folder's head, if a log has a later one than its files.
func (d *Folder) Head() []byte {
	defer d.lock()()
	return d.head
}

// PutHead durably saves a head for which the disk has no room.
func (d *Folder) PutHead(head []byte) error {
	defer d.change()()
	file, _, err := d.add(format.Name{Shelf: headShelf, Segment: d.headOnDisk()}, 0, [][]byte{head})
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Admit has a segment's log written here, as its file of own messages is.
func (d *Folder) Admit(name format.Name) {
	defer d.lock()()
	d.inside[name.String()] = true
}

// choose returns the log to write in. A run has one of its own if the disk allows, so that a copy from before it,
// once unpacked over the folder, replaces none of its messages. It needs the right to change.
func (d *Folder) choose() (*log, error) {
	if d.active != nil && d.active.fresh {
		return d.active, nil
	}
	l := &log{name: newName(), fresh: true}
	var roomiest *log
	for _, name := range slices.Sorted(maps.Keys(d.logs)) {
		if old := d.logs[name]; !d.Shared(name) && (roomiest == nil || old.size-old.end > roomiest.size-roomiest.end) {
			roomiest = old
		}
	}
	var err error
	free, known := d.Free()
	switch {
	case roomiest != nil && roomiest.end == 0:
		if err = d.Folder.Rename(roomiest.name, l.name); err == nil {
			unlock := d.lock()
			delete(d.logs, roomiest.name)
			unlock()
			l.size = roomiest.size
		}
	case roomiest != nil && roomiest.size > roomiest.end && known && free < 2*(roomiest.size-roomiest.end):
		l = roomiest
	default:
		var file vfs.File
		if file, err = d.Folder.Open(l.name); err == nil {
			vfs.WriteInPlace(file)
			err = file.Close()
		}
	}
	if vfs.IsFull(err) && roomiest != nil {
		l, err = roomiest, nil
	}
	if err != nil {
		return nil, err
	}
	unlock := d.lock()
	d.logs[l.name] = l
	unlock()
	if err := d.Sync(); err != nil {
		return nil, err
	}
	defer d.lock()()
	d.active = l
	return l, nil
}

// add writes some records after the last entry, and returns the log, which is not synced. It needs the right to change.
func (d *Folder) add(name format.Name, offset int64, records [][]byte) (vfs.File, []Entry, error) {
	l, err := d.active, error(nil)
	if l == nil {
		if l, err = d.choose(); err != nil {
			return nil, nil, err
		}
	}
	file, err := d.Folder.Open(l.name)
	if err != nil {
		return nil, nil, err
	}
	var b []byte
	var entries []Entry
	for _, record := range records {
		e := Entry{name, offset, int64(len(record)), l.end + int64(len(b)) + HeadBytes, l}
		b, entries, offset = e.append(b, saltOf(l.name), record), append(entries, e), offset+e.Bytes
	}
	n, err := file.WriteAt(b, l.end)
	defer d.lock()()
	l.size = max(l.size, l.end+int64(n))
	entries = slices.DeleteFunc(entries, func(e Entry) bool { return e.At > l.size })
	if l.end = min(l.end+int64(len(b)), l.size); err != nil {
		return nil, entries, errors.Join(err, file.Close())
	}
	return file, entries, nil
}

// erase durably takes some entries out of their logs, in place. It needs the right to change.
func (d *Folder) erase(entries []Entry) (err error) {
	for _, e := range slices.Backward(entries) {
		if d.Shared(e.in.name) && e.in != d.active { // a snapshot may have the file only there
			continue
		}
		file, err := d.Folder.Open(e.in.name)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(make([]byte, HeadBytes), e.At-HeadBytes)
		if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		unlock := d.lock()
		if e.At+e.Bytes >= e.in.end {
			e.in.end = e.At - HeadBytes
		}
		unlock()
	}
	return nil
}

// Provide keeps so many bytes set aside in this run's log, and none in the others.
func (d *Folder) Provide(bytes int64) error {
	defer d.change()()
	active, err := d.choose()
	if err == nil {
		err = d.resize(active, active.end+bytes)
	}
	for _, name := range slices.Sorted(maps.Keys(d.logs)) {
		if l := d.logs[name]; err == nil && l != active && l.size > l.end && !d.Shared(name) {
			err = d.resize(l, l.end)
		}
	}
	return errors.Join(err, d.dropEmpty())
}

// resize lengthens a log with bytes that no file system can compress.
func (d *Folder) resize(l *log, size int64) error {
	file, err := d.Folder.Open(l.name)
	if err != nil {
		return err
	}
	if size <= l.size {
		err = file.Truncate(size)
	} else {
		var seed [32]byte
		_, _ = rand.Read(seed[:]) // it never fails
		_, err = io.CopyN(io.NewOffsetWriter(file, l.size), quick.NewChaCha8(seed), size-l.size)
	}
	size, sizeErr := file.Size()
	if err = errors.Join(err, sizeErr, file.Sync(), file.Close()); sizeErr == nil {
		defer d.lock()()
		l.size = size
	}
	return err
}

// dropEmpty deletes the earlier logs that have no file left. It needs the right to change.
func (d *Folder) dropEmpty() error {
	unlock := d.lock()
	empty := maps.Clone(d.logs)
	for _, entries := range d.members {
		for _, e := range entries {
			delete(empty, e.in.name)
		}
	}
	unlock()
	for _, name := range slices.Sorted(maps.Keys(empty)) {
		if d.active != nil && d.active.fresh && name != d.active.name {
			if err := d.Folder.Remove(name); err != nil {
				return err
			}
			unlock := d.lock()
			delete(d.logs, name)
			unlock()
		}
	}
	return nil
}

func (d *Folder) entriesOf(name string) (entries []Entry, is bool) {
	defer d.lock()()
	entries, is = d.members[name]
	return entries, is
}

func sizeOf(entries []Entry) (size int64) {
	for _, e := range entries {
		size = max(size, e.Offset+e.Bytes)
	}
	return size
}

// Read implements vfs.Folder.
func (d *Folder) Read(name string) (vfs.File, error) {
	if _, is := d.entriesOf(name); is {
		return &member{folder: d, name: name}, nil
	}
	return d.Folder.Read(name)
}

// Open implements vfs.Folder.
func (d *Folder) Open(text string) (vfs.File, error) {
	unlock := d.lock()
	if name, ok := format.ParseName(text); ok && name.Shelf == format.Own || d.inside[text] {
		defer unlock()
		d.members[text] = slices.Clip(d.members[text])
		return &member{folder: d, name: text}, nil
	}
	unlock()
	return d.Folder.Open(text)
}

// List implements vfs.Folder.
func (d *Folder) List() (map[string]int64, error) {
	sizes, err := d.Folder.List()
	if err != nil {
		return nil, err
	}
	defer d.lock()()
	for name, entries := range d.members {
		sizes[name] = sizeOf(entries)
	}
	return sizes, nil
}

// Rename implements vfs.Folder.
func (d *Folder) Rename(from, to string) error {
	if entries, is := d.entriesOf(from); is { // it is being set aside for its damage, so as much as can be read
		data, _ := io.ReadAll(io.NewSectionReader(&member{folder: d, name: from}, 0, sizeOf(entries)))
		if err := vfs.Replace(d.Folder, to, vfs.Bytes(data)); err != nil {
			return err
		}
		return d.Remove(from)
	}
	err := d.Folder.Rename(from, to)
	if err == nil {
		defer d.lock()()
		delete(d.members, to)
	}
	return err
}

// Remove implements vfs.Folder.
func (d *Folder) Remove(name string) error {
	entries, is := d.entriesOf(name)
	if !is {
		return d.Folder.Remove(name)
	}
	defer d.change()()
	if err := d.Sync(); err != nil { // for the file that has taken its place
		return err
	}
	if err := d.erase(entries); err != nil {
		return err
	}
	unlock := d.lock()
	delete(d.members, name)
	unlock()
	return d.dropEmpty()
}

// State is what the logs take beside the files that they show.
type State struct {
	Logs           int
	Reserve, Waste int64 // that is set aside, and that is not
	Settled        bool  // this run has a log of its own, and no other has room set aside
}

// State makes no call on the disk.
func (d *Folder) State() State {
	defer d.lock()()
	state := State{Logs: len(d.logs), Settled: d.active != nil && d.active.fresh}
	for _, l := range d.logs {
		if state.Waste += l.size; l == d.active || d.active == nil {
			state.Reserve = max(state.Reserve, l.size-l.end)
		}
	}
	for _, entries := range d.members {
		state.Waste -= sizeOf(entries)
	}
	state.Waste = max(state.Waste-state.Reserve, 0)
	return state
}

// member is a file in the logs.
type member struct {
	folder   *Folder
	name     string
	unsynced vfs.File // the log
	deleted  bool
}

func (m *member) ReadAt(b []byte, offset int64) (n int, _ error) {
	entries, _ := m.folder.entriesOf(m.name)
	n = int(min(max(sizeOf(entries)-offset, 0), int64(len(b))))
	clear(b[:n])
	entries = slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.Offset >= offset+int64(n) || e.Offset+e.Bytes <= offset })
	for len(entries) > 0 { // one read for those that adjoin
		count := 1
		for count < len(entries) && entries[count].in == entries[0].in && entries[count].At == entries[count-1].At+entries[count-1].Bytes+HeadBytes {
			count++
		}
		first, last := entries[0], entries[count-1]
		raw := make([]byte, last.At+last.Bytes-first.At)
		file, err := m.folder.Folder.Read(first.in.name)
		if err != nil {
			return 0, errors.Join(vfs.ErrAway, errors.New(err.Error()))
		}
		_, err = file.ReadAt(raw, first.At)
		if _ = file.Close(); err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		for _, e := range entries[:count] {
			from := max(e.Offset, offset)
			copy(b[from-offset:n], raw[e.At-first.At:][from-e.Offset:e.Bytes])
		}
		entries = entries[count:]
	}
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

// WriteAt takes whole records.
func (m *member) WriteAt(b []byte, offset int64) (int, error) {
	d := m.folder
	defer d.change()()
	var records [][]byte
	for rest := b; len(rest) > 0; {
		length := format.HeadBytes + int(le.Uint16(rest[1:]))
		records, rest = append(records, rest[:length]), rest[length:]
	}
	name, _ := format.ParseName(m.name)
	file, entries, err := d.add(name, offset, records)
	unlock := d.lock()
	d.members[m.name] = append(d.members[m.name], entries...)
	if unlock(); err != nil {
		return 0, err
	}
	_ = m.Close()
	m.unsynced = file
	return len(b), nil
}

func (m *member) Truncate(size int64) error {
	d := m.folder
	defer d.change()()
	entries, _ := d.entriesOf(m.name)
	stays := len(entries)
	for stays > 0 && entries[stays-1].Offset >= size {
		stays--
	}
	if err := d.erase(entries[stays:]); err != nil {
		return err
	}
	defer d.lock()()
	d.members[m.name] = slices.Clip(entries[:stays])
	return nil
}

func (m *member) Size() (int64, error) {
	entries, _ := m.folder.entriesOf(m.name)
	return sizeOf(entries), nil
}

func (m *member) Sync() error {
	if m.unsynced == nil {
		return nil
	}
	err := m.unsynced.Sync()
	m.deleted = vfs.Deleted(m.unsynced)
	return cmp.Or(err, m.Close())
}

func (m *member) Deleted() bool { return m.deleted }

func (m *member) Close() (err error) {
	if m.unsynced != nil {
		err, m.unsynced = m.unsynced.Close(), nil
	}
	return err
}
