package whereabouts

import (
	"fmt"
	"math/bits"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// birth tells a file from a deleted one whose number it has been given, as ext4 does at once.
func birth(path string) string {
	// Android 10 kills an app that asks for a date of birth, and the app's 32-bit node is built for Linux on ARM.
	if runtime.GOOS == "android" || runtime.GOARCH == "arm" {
		return generation(path)
	}
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintln(stat.Btime.Sec, stat.Btime.Nsec)
}

// generation is what ext4 and F2FS draw afresh each time that they give out a file's number, or empty if that is refused.
func generation(path string) string {
	const getVersion = 0x80007601 | bits.UintSize/8<<16 // FS_IOC_GETVERSION, which names the size of a word
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	number, err := unix.IoctlGetInt(int(file.Fd()), getVersion)
	if err != nil {
		return ""
	}
	return fmt.Sprintln(number)
}
