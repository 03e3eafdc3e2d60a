package live

import (
	"os"

	"golang.org/x/sys/unix"
)

// poller finds the sockets that have something to read, at a cost that does not grow with the quiet ones.
type poller struct {
	fd     int
	pipes  map[int32]*pipe
	events [256]unix.EpollEvent // any more wait for the next tick
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &poller{fd: fd, pipes: map[int32]*pipe{}}, os.NewSyscallError("epoll_create1", err)
}

// watch turns reading on or off. A socket that cannot be watched is as good as broken.
func (w *poller) watch(p *pipe, on bool) {
	if _, was := w.pipes[int32(p.fd)]; was == on {
		return
	}
	operation := unix.EPOLL_CTL_ADD
	if w.pipes[int32(p.fd)] = p; !on {
		operation = unix.EPOLL_CTL_DEL
		delete(w.pipes, int32(p.fd))
	}
	if unix.EpollCtl(w.fd, operation, p.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(p.fd)}) != nil {
		p.broken = true
	}
}

func (w *poller) ready(visit func(*pipe)) {
	count, _ := unix.EpollWait(w.fd, w.events[:], 0) // if it is interrupted, the next tick asks again
	for _, event := range w.events[:max(count, 0)] {
		visit(w.pipes[event.Fd])
	}
}

func (w *poller) close() { _ = unix.Close(w.fd) } // nothing was written to it
