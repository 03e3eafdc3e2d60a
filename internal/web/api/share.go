package api

import (
	"errors"
	"fmt"
	"sync"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/mesh/retention"
)

// A node never gives up its guests' messages, so rations alone let one address fill it in the end. An address must
// therefore leave room for others: a part of what it has taken itself, up to so many SOS of the largest size.
// The part is small, since the address may be a router with the whole shelter behind it.
const leftPart, mostLeft = 6, 64

// shares has the bytes that each address has sent since the node started.
type shares struct {
	mu    sync.Mutex
	taken map[string]int64
}

// take counts a message before it is saved, so that sends which overlap cannot pass the share together.
func (s *shares) take(address string, body []byte, roomForSOS func(count int) error) (giveBack func(), err error) {
	bytes := int64(len(body) + retention.RecordBytes)
	toLeave := min(s.add(address, bytes)/leftPart/floodlight.MaxBodyBytes, mostLeft)
	giveBack = func() { s.add(address, -bytes) }
	if toLeave > 0 && errors.Is(roomForSOS(int(toLeave)+1), floodlight.ErrDiskFull) {
		giveBack()
		return nil, fmt.Errorf("%w: its last room is kept for addresses that have sent less than this one", floodlight.ErrDiskFull)
	}
	return giveBack, nil
}

func (s *shares) add(address string, bytes int64) (sum int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sum = s.taken[address] + bytes
	if s.taken[address] = sum; sum == 0 {
		delete(s.taken, address)
	}
	return sum
}
