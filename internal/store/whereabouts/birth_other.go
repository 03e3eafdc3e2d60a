//go:build !linux || android || arm

package whereabouts

// birth is not needed on NTFS or APFS, which give no file the id of a deleted one.
// Android 10 kills an app that makes the call for it, and the app's 32-bit node is built for Linux on ARM.
func birth(string) string { return "" }
