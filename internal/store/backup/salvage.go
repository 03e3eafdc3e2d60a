package backup

import (
	"errors"
	"io"

	"floodlight.example/floodlight/internal/store/segment"
)

// salvaged gives zeros for the sectors of a file that cannot be read, since a failing disk needs its backup most.
type salvaged struct {
	file io.ReaderAt
	some *bool // set once there has been one
}

func (s salvaged) ReadAt(b []byte, at int64) (int, error) {
	n, err := s.file.ReadAt(b, at)
	if err == nil || errors.Is(err, io.EOF) {
		return n, err
	}
	for n < len(b) {
		from := at + int64(n)
		sector := b[n:min(len(b), n+int(segment.SectorBytes-from%segment.SectorBytes))]
		if got, err := s.file.ReadAt(sector, from); errors.Is(err, io.EOF) {
			return n + got, err
		} else if err != nil {
			clear(sector)
			*s.some = true
		}
		n += len(sector)
	}
	return n, nil
}
