package export

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/support/inert"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// Writer writes calls in one format.
type Writer struct {
	out                *bufio.Writer // which reports a failed write again at each later one
	encode             func(*schema.Call) ([]byte, error)
	separator, closing string
	begun              bool
}

func newWriter(out io.Writer, opening string, encode func(*schema.Call) ([]byte, error)) *Writer {
	w := &Writer{out: bufio.NewWriterSize(out, 64<<10), encode: encode}
	_, _ = w.out.WriteString(opening)
	return w
}

func (w *Writer) write(row []byte) error {
	if w.begun {
		_, _ = w.out.WriteString(w.separator)
	}
	w.begun = true
	_, err := w.out.Write(row)
	return err
}

// Close ends the document.
func (w *Writer) Close() error {
	_, _ = w.out.WriteString(w.closing)
	return w.out.Flush()
}

func encodeJSON(doc any, end string) ([]byte, error) {
	line, err := json.Marshal(doc)
	return append(append(line[:0], inert.Escape(string(line), inert.AsJSON)...), end...), err
}

// JSON writes each call on a line, as the API gives it.
func JSON(out io.Writer) *Writer {
	return newWriter(out, "", func(c *schema.Call) ([]byte, error) { return encodeJSON(c, "\n") })
}

// CSV writes one row a call. It begins with a byte order mark, without which spreadsheets
// garble every script but Latin.
func CSV(out io.Writer) *Writer {
	const header = "\uFEFFid,state,sent,sender,name_unverified,people,lat,lon,text,on_the_way,said_resolved,replies,updates,closed_by,next," +
		"cursor,at_time,within_m,was_at,for_other,lapsed,partial,latest,place,moved,rivals,via,exercise,code,grid,danger,assignments,joined_to," +
		"position_stale\n"
	buffers := sync.Pool{New: func() any { return bufio.NewWriter(nil) }} // or package csv would make one for each row
	return newWriter(out, header, func(c *schema.Call) ([]byte, error) {
		var line bytes.Buffer
		buffer := buffers.Get().(*bufio.Writer)
		defer buffers.Put(buffer)
		buffer.Reset(&line)
		err := csv.NewWriter(buffer).WriteAll([][]string{row(c)})
		return line.Bytes(), err
	})
}

func row(c *schema.Call) []string {
	var people, lat, lon, next, atTime, within, wasAt, joinedTo string
	if c.People > 0 {
		people = strconv.Itoa(c.People)
	}
	if c.At != nil {
		lat, lon = strconv.FormatFloat(c.At.Lat, 'f', -1, 64), strconv.FormatFloat(c.At.Lon, 'f', -1, 64)
	}
	if !c.AtTime.IsZero() {
		atTime = c.AtTime.Format(time.RFC3339)
	}
	if c.WithinM > 0 {
		within = strconv.Itoa(c.WithinM)
	}
	if c.WasAt != nil {
		wasAt = fmt.Sprintf("(%v %v)", c.WasAt.Lat, c.WasAt.Lon)
	}
	if c.Next > 0 {
		next = fmt.Sprint(c.Next)
	}
	if c.JoinedTo != (schema.ID{}) {
		joinedTo = floodlight.ID(c.JoinedTo).String()
	}
	return []string{
		floodlight.ID(c.ID).String(), string(c.State), c.Sent.Format(time.RFC3339), c.Sender, cell(c.Name), people, lat, lon, cell(c.Text),
		strconv.Itoa(c.Coming), strconv.Itoa(c.SaidResolved), cell(strings.Join(c.ReplyLines(), "\n")), cell(strings.Join(c.UpdateLines(), "\n")), cell(c.ClosedBy), next,
		c.Cursor, atTime, within, wasAt, strconv.FormatBool(c.ForOther), strconv.Itoa(c.Lapsed), strconv.FormatBool(c.Partial),
		cell(c.Latest().Text), cell(c.Place), strconv.FormatBool(c.Moved), cell(strings.Join(c.RivalLines(), "\n")), cell(c.Via), cell(c.Exercise),
		c.Code, c.Grid, string(c.Danger), cell(strings.Join(c.AssignmentLines(), "\n")), joinedTo, strconv.FormatBool(c.Stale),
	}
}

// formula finds what a spreadsheet would run: at the start of a cell, or where a spreadsheet that
// splits on semicolons or tabs would start one.
var formula = regexp.MustCompile(`(^|[;\t\n])([\pZ"]*[` + formulaSigns + `])`)

const formulaSigns = "-=+@＝＋－＠"

func cell(text string) string {
	text = inert.Lines(text)
	if !strings.ContainsAny(text, formulaSigns) { // the pattern is slow
		return text
	}
	return formula.ReplaceAllString(text, "$1'$2")
}
