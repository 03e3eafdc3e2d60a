package scenario

import (
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// asText reads UTF-8, or whatever a byte order mark announces.
func asText(source io.Reader, maxBytes int) io.Reader {
	return &lineReader{source: transform.NewReader(source, unicode.BOMOverride(transform.Nop)), maxBytes: maxBytes}
}

// lineReader ends every line with a plain newline. It fails once a stream passes a limit, so that
// no file, zipped or not, can fill the memory.
type lineReader struct {
	source                  io.Reader
	maxBytes                int
	bytes, lines, lineBytes int
	afterReturn             bool
}

func (l *lineReader) Read(p []byte) (int, error) {
	n, err := l.source.Read(p)
	text := p[:0]
	for _, c := range p[:n] {
		secondHalf := l.afterReturn && c == '\n'
		if l.afterReturn = c == '\r'; secondHalf {
			continue
		}
		if c == '\r' || c == '\n' {
			c, l.lines, l.lineBytes = '\n', l.lines+1, 0
		} else if l.lineBytes++; l.lineBytes > MaxLineBytes {
			return 0, fmt.Errorf("line %d is longer than the limit of %d bytes", l.lines+1, MaxLineBytes)
		}
		text = append(text, c)
	}
	switch l.bytes += n; {
	case l.bytes > l.maxBytes:
		return 0, fmt.Errorf("longer than the limit of %d bytes", l.maxBytes)
	case l.lines > MaxRows:
		return 0, fmt.Errorf("longer than the limit of %d lines", MaxRows)
	}
	return len(text), err
}
