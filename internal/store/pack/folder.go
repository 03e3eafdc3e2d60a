package pack

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/vfs"
)

// Folder shows the members of its packs as files, which can be read, replaced and removed.
//
// A file that has been packed stays beside its pack, as a leftover, until Release. So a copy of the folder that
// is under way, and has not heard of the pack, still finds it.
type Folder struct {
	vfs.Folder
	changing chan struct{}   // held, across calls on the disk, by whatever changes a file of own messages
	doubted  map[string]bool // packs

	mu          sync.Mutex
	members     map[string]Member
	counts      map[string]int   // of the entries of each pack, whether or not they are still members
	bytes       map[string]int64 // of each pack
	leftovers   []leftover       // the oldest first
	memberBytes int64
	stale       bool // some entries may not be members
}

type leftover struct {
	name  string
	bytes int64
}

// Over takes over a folder. It shows no member until Load.
func Over(folder vfs.Folder) *Folder {
	return &Folder{
		Folder: folder, changing: make(chan struct{}, 1), doubted: map[string]bool{},
		members: map[string]Member{}, counts: map[string]int{}, bytes: map[string]int64{},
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

// Knows reports whether a pack has been loaded, or made.
func (d *Folder) Knows(name string) bool {
	defer d.lock()()
	return d.counts[name] > 0
}

// Load takes in one pack, unless it Knows that. sizes are those of the files beside it. Where a restore has left
// several files of one name, the one with most to give counts.
func (d *Folder) Load(name string, sizes map[string]int64) error {
	defer d.change()()
	if d.Knows(name) {
		return nil
	}
	file, err := d.Folder.Read(name)
	if err != nil {
		return err
	}
	defer file.Close()
	packBytes, err := file.Size() // which the list may only have guessed
	if err != nil {
		return err
	}
	members, err := Members(file, packBytes)
	for _, m := range members {
		m.in = name
		other, twice := d.members[m.String()]
		size, loose := sizes[m.String()]
		loses := twice && d.worth(other) >= d.worth(m)
		if loose && !loses {
			loses, _ = d.outdone(m) // or else Release asks again
		}
		unlock := d.lock()
		if d.counts[name], d.bytes[name], d.stale = len(members), packBytes, d.stale || twice || loses; !loses {
			if d.put(m); loose && !twice {
				d.leftovers = append(d.leftovers, leftover{m.String(), size})
			}
		}
		unlock()
	}
	return err
}

// worth is how much of a file is sound records, as far as it can be read.
func worth(name format.Name, data []byte) (bytes int64) {
	for r := range name.Scan(func(b []byte, at int64) int { return copy(b, data[at:]) }, 0, int64(len(data))) {
		bytes += r.End - r.Offset
	}
	return bytes
}

// worth needs the right to change. A pack that fails a read may have more than it shows, and so stays as it is.
func (d *Folder) worth(m Member) int64 {
	data, err := readAll(d.open(m))
	if err != nil {
		d.doubted[m.in] = true
	}
	return worth(m.Name, data)
}

// outdone reports whether the file of a member's name has more to give than the member.
func (d *Folder) outdone(m Member) (bool, error) {
	data, err := readAll(d.Folder.Read(m.String()))
	return err == nil && (len(data) > MostMemberBytes || worth(m.Name, data) > d.worth(m)), err
}

// put needs the lock.
func (d *Folder) put(m Member) {
	d.memberBytes += m.Bytes - d.members[m.String()].Bytes
	d.members[m.String()] = m
}

func (d *Folder) member(name string) (m Member, is bool) {
	defer d.lock()()
	m, is = d.members[name]
	return m, is
}

// section is a member that is open for reading.
type section struct {
	vfs.File
	within *io.SectionReader
}

func (s section) ReadAt(b []byte, at int64) (int, error) { return s.within.ReadAt(b, at) }
func (s section) Size() (int64, error)                   { return s.within.Size(), nil }

func (s section) Shift() int64 {
	_, offset, _ := s.within.Outer()
	return offset
}

// ShiftOf is vfs.Shift for a file that need not be open.
func (d *Folder) ShiftOf(name string) int64 {
	m, _ := d.member(name)
	return m.Offset
}

func (d *Folder) open(m Member) (vfs.File, error) {
	file, err := d.Folder.Read(m.in)
	if err != nil {
		return nil, err
	}
	return section{file, io.NewSectionReader(file, m.Offset, m.Bytes)}, nil
}

func readAll(file vfs.File, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, MostMemberBytes+1))
}

// Read implements vfs.Folder.
func (d *Folder) Read(name string) (vfs.File, error) {
	if m, is := d.member(name); is {
		return d.open(m)
	}
	return d.Folder.Read(name)
}

// List implements vfs.Folder.
func (d *Folder) List() (map[string]int64, error) {
	sizes, err := d.Folder.List()
	if err != nil {
		return nil, err
	}
	defer d.lock()()
	for name, m := range d.members {
		sizes[name] = m.Bytes
	}
	return sizes, nil
}

// Rename implements vfs.Folder.
func (d *Folder) Rename(from, to string) error {
	if m, is := d.member(from); is {
		data, _ := readAll(d.open(m)) // it is being set aside for its damage, so as much as can be read
		if err := vfs.Replace(d.Folder, to, vfs.Bytes(data)); err != nil {
			return err
		}
		return d.Remove(from)
	}
	return d.supersede(to, func() error { return d.Folder.Rename(from, to) })
}

// Remove implements vfs.Folder. A member is gone for good only after Purge.
func (d *Folder) Remove(name string) error {
	return d.supersede(name, func() error { return d.Folder.Remove(name) })
}

func (d *Folder) supersede(name string, do func() error) error {
	if !strings.HasPrefix(name, format.Own.String()) {
		return do()
	}
	defer d.change()()
	err := do()
	if err == nil {
		d.drop(name)
	}
	return err
}

func (d *Folder) drop(name string) {
	defer d.lock()()
	if m, is := d.members[name]; is {
		d.memberBytes -= m.Bytes
		delete(d.members, name)
		d.leftovers, d.stale = slices.DeleteFunc(d.leftovers, func(l leftover) bool { return l.name == name }), true
	}
}

// Pack durably makes one pack of some files, which must be written no more. It leaves out any that it cannot read.
// It also takes in other packs, up to so many bytes of them, which Purge then deletes.
func (d *Folder) Pack(names []format.Name, more int64) error {
	defer d.change()()
	var files []content
	live := d.live()
	for _, name := range slices.Sorted(maps.Keys(live)) {
		var size int64
		for _, m := range live[name] {
			size += m.Bytes + 2*entryBytes
		}
		if size > more || d.doubted[name] {
			continue
		}
		if some, err := d.contents(live[name]); err == nil {
			files, more = append(files, some...), more-size
		}
	}
	absorbed := len(files)
	for _, name := range names {
		if data, err := readAll(d.Folder.Read(name.String())); err == nil && len(data) <= MostMemberBytes {
			files = append(files, content{name, data})
		}
	}
	if err := d.write(files); err != nil {
		return err
	}
	defer d.lock()()
	d.stale = d.stale || absorbed > 0
	for _, f := range files[absorbed:] {
		d.leftovers = append(d.leftovers, leftover{f.name.String(), int64(len(f.data))})
	}
	return nil
}

func (d *Folder) write(files []content) error {
	if len(files) == 0 {
		return nil
	}
	name, data := NewName(), encode(files)
	if err := vfs.Replace(d.Folder, name, vfs.Bytes(data)); err != nil {
		return errors.Join(err, d.Folder.Remove(name), d.Folder.Remove(name+vfs.DraftSuffix))
	}
	members, err := Members(bytes.NewReader(data), int64(len(data)))
	defer d.lock()()
	for _, m := range members {
		m.in, d.counts[name], d.bytes[name] = name, len(members), int64(len(data))
		d.put(m)
	}
	return err
}

// Release deletes the oldest leftovers, until so many are left. One that has more than its copy takes the place of that,
// and one that cannot be read stays until the next start.
func (d *Folder) Release(left int) error {
	defer d.change()()
	for len(d.leftovers) > left {
		name := d.leftovers[0].name
		better, unread := d.outdone(d.members[name])
		if better {
			d.drop(name)
			continue
		} else if unread == nil {
			if err := d.Folder.Remove(name); err != nil {
				return err
			}
		}
		unlock := d.lock()
		d.leftovers = d.leftovers[1:]
		unlock()
	}
	return nil
}

// Purge writes again the packs that have more than their members.
func (d *Folder) Purge() (failure error) {
	defer d.change()()
	if !d.stale {
		return nil
	}
	live := d.live()
	for _, name := range slices.Sorted(maps.Keys(d.counts)) {
		if len(live[name]) < d.counts[name] && !d.doubted[name] {
			failure = errors.Join(failure, d.rewrite(name, live[name]))
		}
	}
	defer d.lock()()
	d.stale = failure != nil
	return failure
}

// live gives the members by their packs.
func (d *Folder) live() map[string][]Member {
	live := map[string][]Member{}
	for _, name := range slices.Sorted(maps.Keys(d.members)) {
		live[d.members[name].in] = append(live[d.members[name].in], d.members[name])
	}
	return live
}

func (d *Folder) contents(members []Member) (files []content, _ error) {
	for _, m := range members {
		data, err := readAll(d.open(m))
		if err != nil {
			return nil, err
		}
		files = append(files, content{m.Name, data})
	}
	return files, nil
}

func (d *Folder) rewrite(name string, members []Member) error {
	files, err := d.contents(members)
	if err == nil {
		err = d.Sync() // for the files that have taken the others' place
	}
	if err == nil {
		err = d.write(files)
	}
	if err == nil {
		err = d.Folder.Remove(name)
	}
	if err == nil {
		defer d.lock()()
		delete(d.counts, name)
		delete(d.bytes, name)
	}
	return err
}

// Has reports whether a file is a member.
func (d *Folder) Has(name format.Name) bool {
	_, is := d.member(name.String())
	return is
}

// State is what a Folder has beside the files that it shows.
type State struct {
	Packs, Leftovers int
	Bytes            int64 // of those, and of all in the packs that is no member
	Stale            bool  // Purge has work to do
}

// State makes no call on the disk.
func (d *Folder) State() State {
	defer d.lock()()
	state := State{len(d.counts), len(d.leftovers), -d.memberBytes, d.stale}
	for _, bytes := range d.bytes {
		state.Bytes += bytes
	}
	for _, l := range d.leftovers {
		state.Bytes += l.bytes
	}
	return state
}
