// Package textfile reads small files that people write by hand.
package textfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read takes UTF-8, or whatever a byte order mark announces, and ends every line with a plain newline.
// If only some bytes are wrong, the text comes with the error, for a caller that can use its sound lines.
func Read(in io.Reader, maxBytes int) (string, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(in, unicode.BOMOverride(transform.Nop)), int64(maxBytes)+1))
	switch {
	case err != nil:
		return "", err
	case len(text) > maxBytes:
		return "", fmt.Errorf("it is longer than the limit of %d bytes", maxBytes)
	case bytes.HasPrefix(text, []byte(`{\rtf`)):
		return "", errors.New("it is rich text (RTF); save it as plain text")
	case !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0:
		err = errors.New("it is not text in UTF-8; save it as that")
	}
	return strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), err
}
