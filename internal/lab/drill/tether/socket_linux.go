package tether

import (
	"syscall"
	"unsafe"
)

// shortReadEmpties saves the read that would only say EAGAIN. The end of the stream can hide behind the
// last bytes, but here the kernel kills a node whose drill has died.
const shortReadEmpties = true

// ReadNow reads from a non-blocking pipe or socket. Unlike syscall.Read it does not tell the Go scheduler, which
// would wake the runtime's monitor thread for every frame.
func ReadNow(fd int, to []byte) (int, error) { return now(syscall.SYS_READ, fd, to) }

// WriteNow is the same for writing.
func WriteNow(fd int, from []byte) (int, error) { return now(syscall.SYS_WRITE, fd, from) }

func now(call uintptr, fd int, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}
