// Package modemtest has fake modems, which share a channel that loses nothing and takes no time.
package modemtest

import (
	"bufio"
	"io"
	"maps"
	"slices"
	"sync"
)

// KISS is a channel of KISS modems.
type KISS struct {
	mu    sync.Mutex
	wires map[io.ReadWriteCloser]bool
	air   []byte
}

// Serve is one modem, until its wire fails.
func (k *KISS) Serve(wire io.ReadWriteCloser) {
	const frameEnd = 0xc0
	k.mu.Lock()
	if k.wires == nil {
		k.wires = map[io.ReadWriteCloser]bool{}
	}
	k.wires[wire] = true
	k.mu.Unlock()
	for in, err := bufio.NewReader(wire), error(nil); err == nil; {
		var frame []byte
		frame, err = in.ReadBytes(frameEnd)
		k.mu.Lock()
		if k.air = append(k.air, frame...); err != nil {
			delete(k.wires, wire)
		}
		others := slices.Collect(maps.Keys(k.wires))
		k.mu.Unlock()
		for _, other := range others {
			if other != wire && err == nil {
				_, _ = other.Write(frame) // its own Serve hears of a failure
			}
		}
	}
}

// Air returns all that has been sent.
func (k *KISS) Air() []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.air)
}
