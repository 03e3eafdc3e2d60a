//go:build (amd64 || arm64) && !android

package vfs

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadAt first asks for what the kernel has cached. That cannot block, so Go's scheduler need not be
// told, and telling it wakes a thread that costs more than the read. Older Android forbids the call.
func (f osFile) ReadAt(b []byte, at int64) (int, error) {
	into := unix.Iovec{Base: unsafe.SliceData(b), Len: uint64(len(b))}
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, f.Fd(), uintptr(unsafe.Pointer(&into)), 1, uintptr(at), 0, unix.RWF_NOWAIT)
	if errno == 0 && int(n) == len(b) {
		return len(b), nil
	}
	return f.File.ReadAt(b, at)
}
