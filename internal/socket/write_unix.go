//go:build unix && !(linux && (amd64 || arm64))

package socket

import "syscall"

func writeNow(fd uintptr, data []byte) int {
	n, _ := syscall.Write(int(fd), data)
	return max(n, 0)
}
