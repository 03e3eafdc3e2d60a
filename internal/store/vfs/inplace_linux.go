package vfs

import "golang.org/x/sys/unix"

// noCOW is FS_NOCOW_FL, which btrfs lets only an empty file take.
const noCOW = 0x00800000

func isOnBtrfs(fd uintptr) bool {
	var disk unix.Statfs_t
	return unix.Fstatfs(int(fd), &disk) == nil && uint32(disk.Type) == unix.BTRFS_SUPER_MAGIC
}

// KeepsCutRoom is true of btrfs, which frees an extent only once no part of it is in use.
func (d osFolder) KeepsCutRoom() bool { return isOnBtrfs(d.dir.Fd()) }

// flagsOnBtrfs reports false on any other file system.
func (f osFile) flagsOnBtrfs() (uint32, bool) {
	if !isOnBtrfs(f.Fd()) {
		return 0, false
	}
	flags, err := unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS)
	return flags, err == nil
}

func (f osFile) WriteInPlace() {
	if flags, is := f.flagsOnBtrfs(); is && flags&noCOW == 0 {
		_ = unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCOW)) // or else it stays as it is
	}
}

func (f osFile) IsCopiedOnWrite() bool {
	flags, is := f.flagsOnBtrfs()
	const inline = 0x200 // FIEMAP_EXTENT_DATA_INLINE
	extent, _ := f.firstExtentFlags()
	return is && (flags&noCOW == 0 || extent&inline != 0)
}
