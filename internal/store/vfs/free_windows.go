package vfs

import "golang.org/x/sys/windows"

func (d osFolder) Free() (bytes int64, known bool) {
	var free uint64
	dir, err := windows.UTF16PtrFromString(d.root.Name())
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(dir, &free, nil, nil)
	}
	return int64(free), err == nil
}

func (d osFolder) DiskBytes() int64 {
	var total uint64
	dir, err := windows.UTF16PtrFromString(d.root.Name())
	if err != nil || windows.GetDiskFreeSpaceEx(dir, nil, &total, nil) != nil {
		return 0
	}
	return int64(total)
}
