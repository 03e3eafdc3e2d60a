package capxml

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxBytes is the size of the longest alert. It has room for attached audio.
	MaxBytes = 16 << 20
	// These bound the memory that reading one takes.
	maxMarkup = 250_000
	maxBlocks = 200
)

// read refuses an alert that the public should not see.
func read(in io.Reader) (a Alert, err error) {
	file := bufio.NewReader(&bounded{Reader: in})
	first, _ := file.Peek(1)
	marked := len(first) > 0 && first[0] >= utf8.RuneSelf // by a byte order mark, which overrules the declaration
	decoder := xml.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	decoder.CharsetReader = func(label string, text io.Reader) (_ io.Reader, err error) {
		// A declaration that could be read byte by byte is not in UTF-16, whatever it says.
		if _, name := charset.Lookup(label); !marked && !strings.HasPrefix(name, "utf-16") {
			text, err = charset.NewReaderLabel(label, text)
		}
		return &bounded{Reader: text}, err // decoding can treble it
	}
	decoder = xml.NewTokenDecoder(&unmarked{TokenReader: decoder})
	if err := decoder.Decode(&a); errors.Is(err, io.EOF) {
		return a, errors.New("it has no XML")
	} else if err != nil {
		return a, err
	}
	if a.XMLName.Local != "alert" || a.XMLName.Space != namespace && a.XMLName.Space != "urn:oasis:names:tc:emergency:cap:1.1" {
		return a, fmt.Errorf("expected one <alert> of CAP 1.1 or 1.2, not <%.40s xmlns=%.60q>", a.XMLName.Local, a.XMLName.Space)
	}
	if err := decoder.Decode(new(Alert)); !errors.Is(err, io.EOF) {
		return a, errors.New("more follows the alert; give one alert a file")
	}
	return a, a.check()
}

// bounded fails as soon as an alert is past a limit.
type bounded struct {
	io.Reader
	size, markup int
}

func (b *bounded) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.size, b.markup = b.size+n, b.markup+bytes.Count(p[:n], []byte("<"))+bytes.Count(p[:n], []byte("="))
	switch {
	case b.size > MaxBytes:
		return 0, fmt.Errorf("an alert has at most %d bytes", MaxBytes)
	case b.markup > maxMarkup:
		return 0, fmt.Errorf("an alert has at most %d tags and attributes", maxMarkup)
	}
	return n, err
}

// blocks stops at a limit, since an empty block takes fifty times more memory than text.
type blocks []info

// UnmarshalXML implements xml.Unmarshaler.
func (all *blocks) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	if len(*all) == maxBlocks {
		return fmt.Errorf("an alert has at most %d <info> blocks", maxBlocks)
	}
	*all = append(*all, info{})
	return decoder.DecodeElement(&(*all)[len(*all)-1], &start)
}

func (a *Alert) check() error {
	for _, required := range []struct {
		name string
		text *string
	}{{"identifier", &a.Identifier}, {"sender", &a.Sender}, {"sent", &a.Sent}, {"status", &a.Status}, {"msgType", &a.MsgType}, {"scope", &a.Scope}} {
		if *required.text = strings.TrimSpace(*required.text); *required.text == "" {
			return fmt.Errorf("the alert has no <%s>, which CAP requires", required.name)
		}
	}
	switch {
	case a.Status != "Actual" && a.Status != "Exercise":
		return fmt.Errorf("its <status> is %.40q, and only Actual and Exercise are for the public", a.Status)
	case a.Scope != "Public":
		return fmt.Errorf("its <scope> is %.40q, not Public, and every phone can read a notice", a.Scope)
	case !slices.Contains([]string{"Alert", "Update", "Cancel"}, a.MsgType):
		return fmt.Errorf("its <msgType> is %.40q, not Alert, Update or Cancel", a.MsgType)
	}
	return nil
}

func parseTime(element, text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, strings.TrimSpace(text))
	if err != nil {
		return t, fmt.Errorf("<%s> needs a time with its zone, such as 2027-01-05T14:04:17-05:00, not %.40q", element, text)
	}
	return t, nil
}
