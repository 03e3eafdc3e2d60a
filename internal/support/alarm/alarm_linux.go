package alarm

import (
	"os"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"floodlight.example/floodlight/internal/support/socket"
)

// timerFile makes raw system calls, for the reason that package socket does.
type timerFile struct {
	file *os.File
	raw  syscall.RawConn
}

// faked reports whether the clock is that of testing/synctest, which has no monotonic reading.
func faked() bool {
	now := time.Now()
	return now == now.Round(0) //nolint:staticcheck // Equal would ignore that reading
}

// Stopwatch returns a function that gives the time since this call.
func Stopwatch() func() time.Duration {
	began, ok := sinceBoot()
	if !ok || faked() {
		return goStopwatch()
	}
	return func() time.Duration {
		now, _ := sinceBoot()
		return now - began
	}
}

// Boot names the machine's boot, and says when that was by its clock. So the time moves whenever the clock is set.
// The name is empty if the system does not tell.
func Boot() (name string, began time.Time) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a container may count from elsewhere
	since, ok := sinceBoot()
	if err != nil || !ok || faked() {
		return "", time.Time{}
	}
	return strings.Join(strings.Fields(string(id)+string(offsets)), " "), time.Now().Round(0).Add(-since)
}

func sinceBoot() (_ time.Duration, ok bool) {
	var t unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano()), errno == 0
}

// New returns an alarm that is not set.
func New(ring func()) Alarm {
	if faked() {
		return newGoTimer(ring)
	}
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return newGoTimer(ring)
	}
	t := timerFile{file: os.NewFile(uintptr(fd), "alarm")}
	t.raw, _ = t.file.SyscallConn() // fails only for a nil file
	go func() {
		for t.raw.Read(expired) == nil {
			ring()
		}
	}()
	return t
}

func expired(fd uintptr) bool {
	var count [8]byte
	_, err := socket.ReadNow(int(fd), count[:])
	return err == nil
}

func (t timerFile) Set(after time.Duration) {
	// One that had gone off by the end of its own call would be called again at once, and on one thread no socket would be read meanwhile.
	const least = 20 * time.Microsecond
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(after, least).Nanoseconds())}
	_ = t.raw.Control(func(fd uintptr) { // fails only after Close
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

func (t timerFile) Close() { t.file.Close() }
