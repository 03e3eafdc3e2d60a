//go:build !linux

package sim

func prepareHeap(int64) {}
