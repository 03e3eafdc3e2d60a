package basemap

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"html"
	"io"
	"regexp"
	"strings"

	json "github.com/go-json-experiment/json/v1"
)

// The numbers that version 3 of the format gives to kinds of compression and of tile.
const (
	plain, gzipped = 1, 2
	mvt, webp      = 1, 4 // PNG and JPEG are between them
)

const mostSectionBytes = 16 << 20

type section struct{ Offset, Length uint64 }

// header is the start of a file, in its layout.
type header struct {
	Magic                         [7]byte
	Version                       uint8
	Root, Metadata, Leaves, Tiles section
	Counts                        [3]uint64
	Clustered                     uint8
	Compression, TileCompression  uint8
	TileType                      uint8
	MinZoom, MaxZoom              uint8
	Bounds                        [4]int32 // in 10^-7 degrees
}

// readHeader gives errors that follow the file's name.
func readHeader(file io.ReaderAt, size int64) (h header, err error) {
	start := make([]byte, binary.Size(h))
	n, err := file.ReadAt(start, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return h, fmt.Errorf("cannot be read: %w", err)
	}
	_, _ = binary.Decode(start, binary.LittleEndian, &h) // it has the size
	within := func(s section) bool { return s.Offset <= uint64(size) && s.Length <= uint64(size)-s.Offset }
	readable := func(compression uint8) bool { return compression == plain || compression == gzipped }
	switch {
	case bytes.HasPrefix(start, []byte("SQLite format")):
		return h, errors.New("looks like MBTiles; `pmtiles convert` makes a PMTiles file of it")
	case bytes.HasPrefix(start, []byte("PM")) && h.Version != 3:
		return h, errors.New("is not in version 3 of PMTiles")
	case string(h.Magic[:]) != "PMTiles":
		return h, errors.New("is not a PMTiles file")
	case n < len(start) || !within(h.Root) || !within(h.Metadata) || !within(h.Leaves) || !within(h.Tiles):
		return h, fmt.Errorf("is cut short at %d bytes; copy it again", size)
	case h.Tiles.Length == 0:
		return h, errors.New("has no tiles")
	case h.TileType < mvt || h.TileType > webp:
		return h, errors.New("has tiles that are not MVT, PNG, JPEG or WebP")
	case !readable(h.Compression) || h.TileCompression > gzipped:
		return h, errors.New("is compressed with something other than gzip")
	case h.MinZoom > h.MaxZoom || h.Bounds[0] > h.Bounds[2] || h.Bounds[1] > h.Bounds[3]:
		return h, errors.New("has a damaged header: its bounds or zoom levels are the wrong way round")
	}
	return h, nil
}

func (h header) describe(file io.ReaderAt) (about, error) {
	a := about{Vector: h.TileType == mvt, MinZoom: h.MinZoom, MaxZoom: h.MaxZoom}
	for i, bound := range h.Bounds {
		a.Bounds[i] = float64(bound) / 1e7
	}
	root, err := h.read(file, h.Root)
	if err != nil {
		return a, fmt.Errorf("has a damaged directory: %w", err)
	} else if h.Bounds == [4]int32{} {
		a.Bounds = boundsOf(root)
	}
	var metadata struct {
		Attribution string `json:"attribution"`
	}
	text, err := h.read(file, h.Metadata)
	if err == nil {
		err = json.Unmarshal(text, &metadata)
	}
	if err != nil {
		return a, fmt.Errorf("has damaged metadata: %w", err)
	}
	a.Credit = strings.Join(strings.Fields(html.UnescapeString(tags.ReplaceAllString(metadata.Attribution, " "))), " ")
	return a, nil
}

// A credit is HTML, and the pages show only text.
var tags = regexp.MustCompile(`<[^>]*>`)

func (h header) read(file io.ReaderAt, s section) (content []byte, err error) {
	var r io.Reader = io.NewSectionReader(file, int64(s.Offset), int64(s.Length))
	if h.Compression == gzipped {
		if r, err = gzip.NewReader(r); err != nil {
			return nil, err
		}
	}
	return io.ReadAll(io.LimitReader(r, mostSectionBytes))
}
