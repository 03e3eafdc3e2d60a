//go:build unix

package lan

import "syscall"

// tryWrite writes what the socket takes at once. Errors are left for a blocking write to report.
func tryWrite(conn syscall.RawConn, data []byte) (written int) {
	_ = conn.Write(func(fd uintptr) bool {
		written, _ = syscall.Write(int(fd), data)
		return true
	})
	return max(written, 0)
}
