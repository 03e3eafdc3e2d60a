package vfs

import (
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// firstExtent is the kernel's struct fiemap, followed by one struct fiemap_extent.
type firstExtent struct {
	_, length            uint64
	_, mapped, wanted, _ uint32
	_                    [5]uint64
	flags, _, _, _       uint32
}

func (f osFile) firstExtentFlags() (flags uint32, known bool) {
	const fiemap = 0xc020660b // FS_IOC_FIEMAP
	extent := firstExtent{length: math.MaxUint64, wanted: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), fiemap, uintptr(unsafe.Pointer(&extent)))
	return extent.flags, errno == 0 && extent.mapped == 1
}

func (f osFile) Cloned() (cloned, known bool) {
	const shared = 0x2000 // FIEMAP_EXTENT_SHARED
	flags, known := f.firstExtentFlags()
	return flags&shared != 0, known
}
