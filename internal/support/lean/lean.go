// Package lean fits Go's runtime to a small program that mostly sleeps.
package lean

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// Go lets garbage grow as large as the live heap, which doubles what every stored message costs in memory.
// A node allows a fixed amount instead, until that would have it collecting all the time.
const (
	garbageBytes      = 3 << 20
	minGarbagePercent = 25
)

// A heap that is under leanBytes keeps to about that, which leaves the process under 30 MB. It has at least leanGarbageBytes.
const (
	leanBytes        = 4 << 20
	leanGarbageBytes = 3 << 19
)

// A burst has up to mostThreads, and burstGarbageBytes.
const (
	mostThreads       = 4
	burstGarbageBytes = 24 << 20
	burstTime         = time.Second
)

// A process that is short of CPU has as much as is live, from thriftyGarbageBytes to a burst's.
// Each collection takes a few milliseconds, however little it frees.
const thriftyGarbageBytes = 8 << 20

var thrifty, limited atomic.Bool

// SpareCPU trades memory for fewer collections, in a process that has called Runtime.
func SpareCPU(on bool) {
	if thrifty.Store(on); on && limited.Load() {
		setGarbage()
	}
}

// spare is what Runtime has set aside.
var spare struct {
	sync.Mutex
	threads int
	burst   *time.Timer // nil unless one is under way
}

// Burst lifts those limits for the next second, for bulk work that somebody waits for.
func Burst() {
	spare.Lock()
	defer spare.Unlock()
	if spare.burst != nil {
		spare.burst.Reset(burstTime)
	}
	if spare.burst != nil || spare.threads == 0 {
		return
	}
	runtime.GOMAXPROCS(spare.threads)
	spare.burst = time.AfterFunc(burstTime, func() {
		spare.Lock()
		defer spare.Unlock()
		runtime.GOMAXPROCS(1)
		spare.burst = nil
	})
}

// Runtime does so, unless the environment says otherwise.
func Runtime() {
	// A node's work is serial anyway, and a second thread costs a wake-up for each event.
	if os.Getenv("GOMAXPROCS") == "" {
		spare.threads = min(runtime.GOMAXPROCS(1), mostThreads)
	}
	if os.Getenv("GOGC") == "" {
		limited.Store(true)
		limitGarbage(struct{}{})
	}
}

// limitGarbage runs again after each collection.
func limitGarbage(struct{}) {
	setGarbage()
	runtime.AddCleanup(new(*byte), limitGarbage, struct{}{})
}

func setGarbage() {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	percent := garbagePercent(live[0].Value.Uint64())
	if thrifty.Load() {
		bytes := max(live[0].Value.Uint64(), garbageBytes)
		percent = max(percent, int(100*min(max(bytes, thriftyGarbageBytes), burstGarbageBytes)/bytes))
	}
	spare.Lock()
	defer spare.Unlock()
	if spare.burst != nil {
		percent = max(percent, int(100*burstGarbageBytes/max(live[0].Value.Uint64(), 2*garbageBytes)))
	}
	debug.SetGCPercent(percent)
}

func garbagePercent(liveBytes uint64) int {
	garbage := uint64(garbageBytes)
	if liveBytes < leanBytes {
		garbage = max(leanBytes-liveBytes, leanGarbageBytes)
	}
	return max(int(100*garbage/max(liveBytes, garbage)), minGarbagePercent)
}
