//go:build !linux

package whereabouts

// birth is not needed on NTFS or APFS, which give no file the id of a deleted one.
func birth(string) string { return "" }
