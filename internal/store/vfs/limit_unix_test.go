//go:build unix

package vfs

import (
	"syscall"
	"testing"
)

func TestPoolLeavesMostFilesToSockets(t *testing.T) {
	var was syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 64, Max: was.Max}); err != nil {
		t.Fatal(err)
	}
	pool := NewPool(nil, 48)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was); err != nil || pool.most > 16 {
		t.Errorf("of 64 files it keeps %d: %v", pool.most, err)
	}
}
