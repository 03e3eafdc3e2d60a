//go:build !linux

package socket

import "errors"

// Hush does nothing on this system, and reports that.
func (Stream) Hush(bool) bool { return false }

// TryRead fails on this system.
func (Stream) TryRead([]byte) (int, error) { return 0, errors.ErrUnsupported }
