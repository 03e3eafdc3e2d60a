package store

import (
	"floodlight.example/floodlight/internal/mesh/retention"
)

// CouldFitSOS reports whether so many of the owner's SOS, with bodies of some size, would fit once all had gone that can.
func (s *Store) CouldFitSOS(count, bodyBytes int) bool {
	const besideBody = 512 // more than a record's header and its place in the ledger take
	return s.couldFit(int64(count*(bodyBytes+besideBody)), retention.OwnSOS)
}
