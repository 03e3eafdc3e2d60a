package record

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"floodlight.example/floodlight/internal/lab/scenario"
)

// gzipLevel is the fastest, since the default saves only a seventh more (journal/design/record-size.md).
const gzipLevel = gzip.BestSpeed

const bufferBytes = 1 << 20

// large says that a table is to be gzipped. It is then about as long as a spreadsheet can be, so only a program would read it.
func large(rows int) bool { return rows > 1_000_000 }

// table writes CSV whose fields are numbers, hex and fixed words, so none needs quoting. It does
// not allocate, because handed.csv has millions of rows.
type table struct {
	world *scenario.Scenario
	out   *bufio.Writer
	row   []byte
}

// writeTable replaces the table of that name with one of so many rows, which is gzipped if it is large.
func writeTable(world *scenario.Scenario, dir, name, header string, rows int, fill func(*table)) error {
	path := filepath.Join(dir, name)
	if err := scenario.RemoveTable(path); err != nil {
		return err
	}
	text := func(w io.Writer) error {
		t := &table{world: world, out: bufio.NewWriterSize(w, bufferBytes)}
		t.text(header).end()
		fill(t)
		return t.out.Flush()
	}
	write := text
	if large(rows) {
		path, write = path+".gz", func(w io.Writer) error { return gzipped(w, text) }
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// gzipped compresses on one core what text writes on another, since each takes seconds.
func gzipped(w io.Writer, text func(io.Writer) error) error {
	plain, pipe := io.Pipe()
	defer plain.Close()
	go func() { pipe.CloseWithError(text(pipe)) }()
	out := bufio.NewWriterSize(w, bufferBytes)
	zip, _ := gzip.NewWriterLevel(out, gzipLevel) // the level is valid
	_, err := io.CopyBuffer(zip, plain, make([]byte, bufferBytes))
	return cmp.Or(err, zip.Close(), out.Flush())
}

func (t *table) field(row []byte) *table {
	t.row = row
	t.row = append(t.row, ',')
	return t
}

func (t *table) text(s string) *table   { return t.field(append(t.row, s...)) }
func (t *table) hex(raw []byte) *table  { return t.field(hex.AppendEncode(t.row, raw)) }
func (t *table) number(n int) *table    { return t.count(int64(n)) }
func (t *table) count(n int64) *table   { return t.field(strconv.AppendInt(t.row, n, 10)) }
func (t *table) serial(n uint64) *table { return t.field(strconv.AppendUint(t.row, n, 10)) }

func (t *table) time(at time.Duration) *table {
	return t.field(strconv.AppendFloat(t.row, float64(at)/1e9, 'f', -1, 64))
}

// optional leaves the field empty for a negative number.
func (t *table) optional(n int) *table {
	if n < 0 {
		return t.text("")
	}
	return t.number(n)
}

// phone leaves the field empty for -1.
func (t *table) phone(phone int) *table { return t.optional(t.world.Number(phone)) }

func (t *table) send(s scenario.Send) *table {
	return t.phone(s.Phone).text(s.Kind.String()).number(s.Bytes)
}

func (t *table) end() {
	t.row[len(t.row)-1] = '\n'
	_, _ = t.out.Write(t.row) // Flush returns the first error
	t.row = t.row[:0]
}
