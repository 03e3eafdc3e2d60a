//go:build !unix

package lan

import "syscall"

// tryWrite leaves everything to a blocking write, because Go's sockets here have no other kind.
func tryWrite(syscall.RawConn, []byte) int { return 0 }
