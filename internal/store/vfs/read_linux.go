//go:build (amd64 || arm64) && !android

package vfs

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The ways in which a file system reads.
const (
	mayFail  = iota // rather than wait
	inMemory        // it never waits
	mayWait         // it has no other reads
	either          // of those two
)

// ReadCached fills b if the kernel has it all cached. That cannot block, so Go's scheduler need not be
// told, and telling it wakes a thread that costs more than the read. Older Android forbids the call.
func (f osFile) ReadCached(b []byte, at int64) (whole bool) {
	raw, err := f.SyscallConn() // unlike Fd, it is safe beside Close
	if err != nil || f.reads.Load() >= mayWait {
		return false
	}
	flags := uintptr(unix.RWF_NOWAIT)
	if f.reads.Load() == inMemory {
		flags = 0
	}
	_ = raw.Control(func(fd uintptr) { // a closed file gives nothing
		into := unix.Iovec{Base: unsafe.SliceData(b), Len: uint64(len(b))}
		n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(at), 0, flags)
		if whole = errno == 0 && int(n) == len(b); errno == unix.EOPNOTSUPP {
			f.reads.Store(either)
		}
	})
	return whole
}

func (f osFile) ReadAt(b []byte, at int64) (int, error) {
	if f.ReadCached(b, at) {
		return len(b), nil
	}
	if raw, err := f.SyscallConn(); err == nil && f.reads.CompareAndSwap(either, mayWait) { // to ask may wait too
		_ = raw.Control(func(fd uintptr) {
			if system := new(unix.Statfs_t); unix.Fstatfs(int(fd), system) == nil && system.Type == unix.TMPFS_MAGIC {
				f.reads.Store(inMemory)
			}
		})
	}
	return f.File.ReadAt(b, at)
}
