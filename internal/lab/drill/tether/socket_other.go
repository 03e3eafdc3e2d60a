//go:build unix && !linux

package tether

import "syscall"

// shortReadEmpties is false because the end of the stream is how a node learns here that its drill has died.
const shortReadEmpties = false

// ReadNow reads from a non-blocking pipe or socket.
func ReadNow(fd int, to []byte) (int, error) { return syscall.Read(fd, to) }

// WriteNow writes to a non-blocking pipe or socket.
func WriteNow(fd int, from []byte) (int, error) { return syscall.Write(fd, from) }
