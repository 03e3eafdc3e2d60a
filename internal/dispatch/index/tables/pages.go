package tables

import (
	"errors"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/ncruces/go-sqlite3/vfs"
)

const pageBytes = 16 << 10

// diskFile is an *os.File, unless a test makes it fail.
type diskFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
}

// pages is all that SQLite sees of the system: one file, with no locks and no journal beside it.
// It is read by system calls and never mapped, since Go cannot hand a thread on during a page fault, so a
// read that hung would stop the whole node. Writes wait in memory for flush, so none fails under SQLite.
type pages struct {
	file      diskFile
	size      int64
	unwritten map[int64]*[pageBytes]byte // by offset
	spare     []*[pageBytes]byte
}

// ReadAt is for a stretch within one page.
func (p *pages) ReadAt(into []byte, at int64) (int, error) {
	if page := p.unwritten[at-at%pageBytes]; page != nil {
		return copy(into, page[at%pageBytes:]), nil
	}
	return p.file.ReadAt(into, at)
}

func (p *pages) WriteAt(page []byte, at int64) (int, error) {
	switch last := len(p.spare) - 1; {
	case len(page) != pageBytes || at%pageBytes != 0:
		return 0, errors.ErrUnsupported
	case p.unwritten[at] != nil:
	case last >= 0:
		p.unwritten[at], p.spare = p.spare[last], p.spare[:last]
	default:
		p.unwritten[at] = new([pageBytes]byte)
	}
	p.size = max(p.size, at+pageBytes)
	return copy(p.unwritten[at][:], page), nil
}

// flush may run beside reads. Call flushed if it succeeds.
func (p *pages) flush() error {
	for _, at := range slices.Sorted(maps.Keys(p.unwritten)) {
		if _, err := p.file.WriteAt(p.unwritten[at][:], at); err != nil {
			return err
		}
	}
	return nil
}

func (p *pages) flushed() {
	p.spare = slices.AppendSeq(p.spare, maps.Values(p.unwritten))
	clear(p.unwritten)
}

func (p *pages) copyTo(out *os.File) error {
	page := make([]byte, pageBytes)
	for at := int64(0); at < p.size; at += pageBytes {
		if _, err := p.ReadAt(page, at); err != nil {
			return err
		}
		if _, err := out.Write(page); err != nil {
			return err
		}
	}
	return nil
}

// Truncate only ever undoes a transaction, none of which has been flushed.
func (p *pages) Truncate(size int64) error {
	p.size = size
	maps.DeleteFunc(p.unwritten, func(at int64, _ *[pageBytes]byte) bool { return at >= size })
	return nil
}

func (p *pages) Open(_ string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if flags&vfs.OPEN_MAIN_DB == 0 {
		return nil, flags, errors.ErrUnsupported
	}
	return p, flags, nil
}

func (p *pages) Size() (int64, error)                          { return p.size, nil }
func (*pages) Delete(string, bool) error                       { return nil }
func (*pages) Access(string, vfs.AccessFlag) (bool, error)     { return false, nil }
func (*pages) FullPathname(name string) (string, error)        { return name, nil }
func (*pages) Close() error                                    { return nil }
func (*pages) Sync(vfs.SyncFlag) error                         { return nil }
func (*pages) Lock(vfs.LockLevel) error                        { return nil }
func (*pages) Unlock(vfs.LockLevel) error                      { return nil }
func (*pages) CheckReservedLock() (bool, error)                { return false, nil }
func (*pages) SectorSize() int                                 { return pageBytes }
func (*pages) DeviceCharacteristics() vfs.DeviceCharacteristic { return 0 }
