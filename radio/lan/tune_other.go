//go:build !linux

package lan

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"
)

var attempts = attemptsAtOneSize

const canBypassRoutes, canShrinkSegments = false, false

func bypassRoutes(syscall.RawConn, int) error { return errors.ErrUnsupported }

// tune leaves the size of a segment to the system, and to the other end if that runs Linux.
func tune(netip.Addr, int, int) func(_, _ string, raw syscall.RawConn) error { return nil }

func fitRetries(net.Conn, time.Duration, time.Duration) {}
