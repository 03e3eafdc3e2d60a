package socket

import (
	"errors"
	"io"
	"syscall"
)

// hushedBytes is how much must wait on a hushed stream before it wakes the process.
const hushedBytes = 32 << 10

// Hush says whether bytes arrive without waking the process, and reports whether that holds. Only TryRead may be used meanwhile.
func (s Stream) Hush(on bool) bool {
	least := 1
	if on {
		least = hushedBytes
	}
	var err error
	failure := s.raw.Control(func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, least) })
	return failure == nil && err == nil
}

// TryRead reads what has arrived, which may be nothing.
func (s Stream) TryRead(buffer []byte) (n int, err error) {
	if failure := s.raw.Control(func(fd uintptr) { n, err = ReadNow(int(fd), buffer) }); failure != nil {
		return 0, failure
	} else if errors.Is(err, syscall.EAGAIN) {
		return 0, nil
	} else if n == 0 {
		return 0, io.EOF
	}
	return max(n, 0), err
}
