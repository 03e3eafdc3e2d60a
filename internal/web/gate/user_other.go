//go:build !linux

package gate

import (
	"errors"
	"net"
)

func userAt(_, _ *net.TCPAddr) (uid int, err error) { return 0, errors.ErrUnsupported }
