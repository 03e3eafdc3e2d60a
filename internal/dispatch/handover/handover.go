// Package handover puts a desk's report into words, for paper or a terminal.
package handover

import (
	"bufio"
	_ "embed" // for the page
	"fmt"
	"html/template"
	"io"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/support/inert"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// sheet is a report as people read it.
type sheet struct {
	Title    string
	Summary  []string
	Warnings []string
	Tables   []table
	Closing  []string
}

type table struct {
	Title   string
	Columns []string
	Rows    [][]string
}

//go:embed sheet.html
var sheetHTML string

var page = template.Must(template.New("").Funcs(template.FuncMap{"inert": inert.Lines}).Parse(sheetHTML))

// HTML writes a page that needs no other file. Its times are in a zone.
func HTML(out io.Writer, r schema.Report, zone *time.Location) error {
	return page.Execute(out, clerk{r, zone}.sheet())
}

// Text is like HTML. Further lines of people's words are indented, so that none passes for the report's own.
func Text(out io.Writer, r schema.Report, zone *time.Location) error {
	return clerk{r, zone}.sheet().text(out)
}

func (s sheet) text(out io.Writer) error {
	w := bufio.NewWriter(out)
	line := func(text string) { fmt.Fprintln(w, strings.ReplaceAll(inert.Lines(text), "\n", "\n      ")) }
	line(s.Title)
	for _, text := range append(s.Summary, s.Warnings...) {
		line(text)
	}
	for _, t := range s.Tables {
		fmt.Fprintf(w, "\n== %s\n", t.Title)
		for _, row := range t.Rows {
			line("- " + row[0])
			for i, cell := range row[1:] {
				if cell != "" {
					line("    " + t.Columns[i+1] + ": " + cell)
				}
			}
		}
	}
	for _, text := range s.Closing {
		fmt.Fprintln(w)
		line(text)
	}
	return w.Flush()
}
