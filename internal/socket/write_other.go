//go:build !unix

package socket

// writeNow takes nothing, because Go's sockets here have no write that cannot block.
func writeNow(uintptr, []byte) int { return 0 }
