package live

import (
	"os"
	"runtime"
	"time"
	"unsafe"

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
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(w.fd), uintptr(unsafe.Pointer(&w.events)), uintptr(len(w.events)), 0, 0, 0)
	if errno != 0 {
		return // the next tick asks again
	}
	for _, event := range w.events[:count] {
		visit(w.pipes[event.Fd])
	}
}

func (w *poller) close() { _ = unix.Close(w.fd) } // nothing was written to it

// rest sleeps for less than Go's timers can. It keeps its thread if the process has another, since to give it
// up and get it back 2,000 times a second costs more than the loop's work. A signal only shortens the sleep.
func rest(length time.Duration) {
	until := unix.NsecToTimespec(length.Nanoseconds())
	if !spareThread {
		_ = unix.Nanosleep(&until, nil)
		return
	}
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&until)), 0, 0)
}

var spareThread = runtime.GOMAXPROCS(0) > 1

// widen lets a pipe hold about what a socket does, since a node may leave it unread for over half a second.
func widen(fd int) {
	_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, 256<<10) // a node reads a narrow one in several turns
}
