package vfs

import "os"

// Free is Folder.Free for a folder that is not the node's.
func Free(dir string) (bytes int64, known bool) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return 0, false
	}
	defer root.Close()
	folder, err := root.Open(".")
	if err != nil {
		return 0, false
	}
	defer folder.Close()
	return osFolder{root: root, dir: folder}.Free()
}

// DiskBytes is the size of a folder's disk, or zero if that is not known.
func DiskBytes(folder Folder) int64 {
	if disk, tells := folder.(interface{ DiskBytes() int64 }); tells {
		return disk.DiskBytes()
	}
	return 0
}
