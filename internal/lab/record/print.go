package record

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"floodlight.example/floodlight/internal/lab/report"
)

// Err is nil if every promise was kept, and otherwise names the first violation.
func (r *Report) Err() error {
	for _, p := range r.Promises {
		if !p.Kept {
			return fmt.Errorf("%s was broken %s: %s", p.Rule, times(p.Violations), p.Examples[0].Text)
		}
	}
	return nil
}

func times(n int) string {
	if n == 1 {
		return "once"
	}
	return fmt.Sprintf("%d times", n)
}

// Print writes what became of the SOS, the verdict on each promise, and the figures, for a terminal.
func (r *Report) Print(w io.Writer) error {
	var text strings.Builder
	paragraph := func(lines ...string) {
		for _, line := range lines {
			fmt.Fprintf(&text, "  %s\n", line)
		}
		if len(lines) > 0 {
			text.WriteString("\n")
		}
	}
	fmt.Fprintf(&text, "%q under %s, protocol %s, seed %d: %d phones for %g s\n\n",
		r.Scenario, r.Harness, r.Protocol, r.Seed, r.Phones, r.DurationS)
	calls := []string{"Calls for help: " + report.Headline(r.Result, r.Main) + "."}
	if r.AnyStranded() {
		paragraph(append(calls, r.strandedLines()...)...)
		calls = nil
	}
	if verdict := report.Verdict(r.Result); verdict != "" {
		paragraph(verdict)
	}
	slips := r.Run.World.Notes
	paragraph(slips...)
	paragraph(append(calls, report.AboutCalls(r.Result, r.Main)...)...)
	paragraph(r.islandLines()...)
	paragraph(r.cutOffLines()...)
	paragraph(r.promiseLines()...)
	paragraph(report.Sends(r.Result))
	paragraph(r.figureLines()...)
	var events []string
	for _, event := range report.Events(r.Run.World) {
		events = append(events, event.Text)
	}
	paragraph(events...)
	paragraph(r.Notes[len(slips):]...)
	if r.dir != "" {
		fmt.Fprintf(&text, "For a map, plots and the meaning of each term, open %s\n", filepath.Join(r.dir, report.FileName))
	}
	_, err := io.WriteString(w, text.String())
	return err
}

// mostRows is how many places a terminal gets of each list.
const mostRows = 5

func (r *Report) strandedLines() (lines []string) {
	for _, s := range r.Main.Stranded[:min(mostRows, len(r.Main.Stranded))] {
		lines = append(lines, fmt.Sprintf("  %s. %s", s.Who(), s.Where()))
	}
	return andMore(lines, r.Main.Places)
}

func andMore(lines []string, rows int) []string {
	if rows > mostRows {
		return append(lines, fmt.Sprintf("  and %d more", rows-mostRows))
	}
	return lines
}

func (r *Report) islandLines() []string {
	if r.Islands == nil {
		return nil
	}
	lines, served := []string{r.Islands.Summary()}, r.Islands.Served
	for _, i := range served[:min(mostRows, len(served))] {
		lines = append(lines, fmt.Sprintf("  %s. %s", i.Who(), i.Story()))
	}
	return andMore(lines, len(served))
}

func (r *Report) cutOffLines() []string {
	if r.CutOffs == nil {
		return nil
	}
	lines := []string{r.CutOffs.Summary()}
	for _, c := range r.CutOffs.Worst[:min(mostRows, len(r.CutOffs.Worst))] {
		lines = append(lines, fmt.Sprintf("  %s: %s. %s %s", c.When(), c.Who(), c.Where(), c.Story()))
	}
	return andMore(lines, r.CutOffs.Stretches)
}

func (r *Report) promiseLines() (lines []string) {
	for _, p := range r.Promises {
		switch {
		case p.Untested != "":
			lines = append(lines, fmt.Sprintf("-       %s (not put to the test: %s)", p.Title, p.Untested))
		case p.Kept:
			lines = append(lines, "kept    "+p.Title)
		default:
			lines = append(lines, fmt.Sprintf("BROKEN  %s (%s)", p.Title, times(p.Violations)))
		}
		for _, example := range p.Examples {
			lines = append(lines, "          "+example.Text)
		}
	}
	return lines
}

func (r *Report) figureLines() []string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	row := func(f report.Figure) {
		if r.Watch > 1 {
			f.Value += "\t" + f.Watched
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", f.Name, f.Value, f.Of)
	}
	if r.Watch > 1 {
		row(report.Figure{Value: "watched or not", Watched: fmt.Sprintf("watched (1 in %d)", r.Watch)})
	}
	for _, figure := range report.Figures(r.Result, 3) {
		row(figure)
	}
	_ = table.Flush() // a strings.Builder cannot fail
	return strings.Split(strings.TrimSuffix(text.String(), "\n"), "\n")
}
