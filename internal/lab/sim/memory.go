package sim

// LargeGCPercent is the collector's setting for a run of at least LargePhones. Its heap is mostly tables with no
// pointers, so collecting more often is cheap, and saves gigabytes.
const (
	LargePhones    = 10_000
	LargeGCPercent = 40
)
