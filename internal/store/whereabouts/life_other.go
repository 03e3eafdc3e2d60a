//go:build !linux

package whereabouts

// fileLife needs no time, since NTFS and APFS give no file the id of one that was deleted.
func fileLife(path string) string { return fileID(path) }
