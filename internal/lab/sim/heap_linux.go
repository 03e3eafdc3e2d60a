package sim

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

// prepareHeap backs the next bytes of the heap with huge pages. A large run touches gigabytes at
// random, and with small pages much of its time goes on misses in the TLB. The pages are touched now,
// on all cores, because in a virtual machine each can take milliseconds, while every worker would wait.
// Some times as much is only advised, which takes no memory, for a heap that outgrows the estimate.
//
// Go has no setting for this, but advice outlives the allocation that it was given for.
func prepareHeap(bytes int64) {
	const pieceBytes, leastBytes, advisedTimes = 32 << 20, 512 << 20, 3
	if bytes < leastBytes {
		return
	}
	pieces := make([][]byte, advisedTimes*bytes/pieceBytes)
	var touching sync.WaitGroup
	for i := range pieces {
		piece := make([]byte, pieceBytes)
		pieces[i] = piece
		if syscall.Madvise(piece, syscall.MADV_HUGEPAGE) != nil {
			break // the run is only slower
		}
		if i >= len(pieces)/advisedTimes {
			continue
		}
		touching.Go(func() {
			for at := 0; at < len(piece); at += os.Getpagesize() {
				piece[at] = 1
			}
		})
	}
	touching.Wait()
	clear(pieces)
	runtime.GC()
}
