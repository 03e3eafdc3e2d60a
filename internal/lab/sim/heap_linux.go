package sim

import (
	"runtime"
	"syscall"
)

// useHugePages asks for huge pages under the next bytes of the heap. A large run touches gigabytes
// at random, and with small pages it spends much of its time on misses in the TLB.
//
// Go has no setting for this, but advice outlives the allocation that it was given for. So this
// allocates without touching, advises, and frees.
func useHugePages(bytes int) {
	const pieceBytes = 256 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		if syscall.Madvise(pieces[i], syscall.MADV_HUGEPAGE) != nil {
			break // the run is only slower
		}
	}
	if len(pieces) > 0 {
		clear(pieces)
		runtime.GC()
	}
}
