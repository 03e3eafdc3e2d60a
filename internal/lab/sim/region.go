package sim

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"floodlight.example/floodlight/internal/lab/air"
	"floodlight.example/floodlight/internal/lab/prefetch"
	"floodlight.example/floodlight/internal/lab/scenario"
)

// ringWindows is how far ahead a region files signals by window. Frames fall inside; long timers do not.
const ringWindows = 128

// region is the calendar of some phones that are near each other. One worker at a time runs it.
// How phones are split into regions has no effect on the run.
type region struct {
	ring  [ringWindows][]air.Signal
	spare [][]air.Signal
	later air.Queue

	_     cacheLinePad
	mu    sync.Mutex
	inbox [2][]air.Signal // from other regions: one is filled during a window, and read in the next
	_     cacheLinePad
}

type cacheLinePad [64]byte

// file puts a signal in the calendar, which stands at window current.
func (r *region) file(s *air.Signal, current int64, width time.Duration) {
	window := int64(s.At / width)
	if window-current >= ringWindows {
		r.later.Push(s)
		return
	}
	bucket := &r.ring[window%ringWindows]
	if last := len(r.spare) - 1; *bucket == nil && last >= 0 {
		*bucket, r.spare = r.spare[last], r.spare[:last]
	}
	*bucket = append(*bucket, *s)
	prefetch.Tail(*bucket)
}

// take removes a window's signals from the calendar. The caller gives the slice back through recycle.
func (r *region) take(window int64, width time.Duration) []air.Signal {
	inbox := &r.inbox[(window+1)%2]
	if len(*inbox) > 0 {
		for i := range *inbox {
			r.file(&(*inbox)[i], window, width)
		}
		*inbox = (*inbox)[:0]
	}
	end := time.Duration(window+1) * width
	for first := r.later.First(); first != nil && first.At < end; first = r.later.First() {
		s := r.later.Pop()
		r.file(&s, window, width)
	}
	bucket := r.ring[window%ringWindows]
	r.ring[window%ringWindows] = nil
	return bucket
}

func (r *region) recycle(bucket []air.Signal) { r.spare = append(r.spare, bucket[:0]) }

func (r *region) receive(signals []air.Signal, window int64) {
	r.mu.Lock()
	r.inbox[window%2] = append(r.inbox[window%2], signals...)
	r.mu.Unlock()
}

// byPlace orders the phones so that each of count equal stretches is compact, at the middle of the run.
func byPlace(world *scenario.Scenario, count int) []int32 {
	order := make([]int32, len(world.Phones))
	places := make([][2]float64, len(order))
	for i := range order {
		order[i] = int32(i)
		places[i][0], places[i][1] = world.Position(i, world.Duration()/2)
	}
	var split func(first, end int)
	split = func(first, end int) {
		if end-first < 2 {
			return
		}
		part := order[first*len(order)/count : end*len(order)/count]
		axis := longerAxis(part, places)
		slices.SortFunc(part, func(a, b int32) int { return cmp.Compare(places[a][axis], places[b][axis]) })
		split(first, (first+end)/2)
		split((first+end)/2, end)
	}
	split(0, count)
	return order
}

func longerAxis(phones []int32, places [][2]float64) int {
	low, high := places[phones[0]], places[phones[0]]
	for _, p := range phones {
		for axis, at := range places[p] {
			low[axis], high[axis] = min(low[axis], at), max(high[axis], at)
		}
	}
	if high[0]-low[0] >= high[1]-low[1] {
		return 0
	}
	return 1
}
