//go:build unix && !linux

package live

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// poller finds the sockets that have something to read.
type poller struct {
	pipes []*pipe
	fds   []unix.PollFd
}

func newPoller() (*poller, error) { return &poller{}, nil }

// watch turns reading on or off.
func (w *poller) watch(p *pipe, on bool) {
	if w.pipes = slices.DeleteFunc(slices.Clone(w.pipes), func(other *pipe) bool { return other == p }); on {
		w.pipes = append(w.pipes, p)
	}
}

func (w *poller) ready(visit func(*pipe)) {
	pipes := w.pipes
	w.fds = w.fds[:0]
	for _, p := range pipes {
		w.fds = append(w.fds, unix.PollFd{Fd: int32(p.fd), Events: unix.POLLIN})
	}
	_, _ = unix.Poll(w.fds, 0) // if it is interrupted, the next tick asks again
	for i, fd := range w.fds {
		if fd.Revents != 0 {
			visit(pipes[i])
		}
	}
}

func (w *poller) close() {}

// rest sleeps for less than Go's timers can. A signal only shortens the sleep.
func rest(length time.Duration) {
	until := unix.NsecToTimeval(length.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &until)
}

// widen can do nothing here, so a node reads its pipe in several turns.
func widen(int) {}
