package backup

import (
	"bytes"
	"io"
	"syscall"
	"testing"

	"floodlight.example/floodlight/internal/store/segment"
)

// badSecondSector fails every read that touches it.
type badSecondSector struct{ *bytes.Reader }

func (f badSecondSector) ReadAt(b []byte, at int64) (int, error) {
	if at < 2*segment.SectorBytes && at+int64(len(b)) > segment.SectorBytes {
		return 0, syscall.EIO
	}
	return f.Reader.ReadAt(b, at)
}

func TestABadSectorCostsABackupOnlyItsOwnBytes(t *testing.T) {
	data, unread := bytes.Repeat([]byte("sound"), segment.SectorBytes), false
	var got bytes.Buffer
	_, err := copyAll(t.Context(), &got, io.NewSectionReader(salvaged{badSecondSector{bytes.NewReader(data)}, &unread}, 0, int64(len(data))+9))
	clear(data[segment.SectorBytes : 2*segment.SectorBytes])
	if err != nil || !unread || !bytes.Equal(got.Bytes(), data) {
		t.Errorf("it gave %d of %d bytes and %v, and told of the sector: %v", got.Len(), len(data), err, unread)
	}
}
