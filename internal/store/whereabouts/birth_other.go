//go:build !linux || android

package whereabouts

// birth is not needed on NTFS or APFS, which give no file the id of a deleted one. Older Android forbids the call for it.
func birth(string) string { return "" }
