package prefetch

// lines prefetches every cache line of a stretch of memory. Go has no intrinsic for it.
func lines(start, bytes uintptr)
