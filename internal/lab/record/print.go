package record

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"floodlight.example/floodlight/internal/lab/judge"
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

// Print writes the verdict on each promise, and the figures, for a terminal.
func (r *Report) Print(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%q under %s, protocol %s, seed %d: %d phones for %g s\n\n",
		r.Scenario, r.Harness, r.Protocol, r.Seed, r.Phones, r.DurationS)
	for _, p := range r.Promises {
		if p.Kept {
			fmt.Fprintf(&text, "  kept    %s\n", p.Title)
			continue
		}
		fmt.Fprintf(&text, "  BROKEN  %s (%s)\n", p.Title, times(p.Violations))
		for _, example := range p.Examples {
			fmt.Fprintf(&text, "            %s\n", example.Text)
		}
	}
	fmt.Fprintf(&text, "\n  Sends: %d saved, %d refused, %d unknown. Hand-overs: %d. Most owed at once: %d.\n\n",
		r.Saved, r.Refused, r.Unknown, r.HandOvers, r.MostOwed)
	r.printFigures(&text)
	text.WriteString("\n")
	if r.MostOwed == 0 {
		text.WriteString("  Reach was not put to the test: that takes a run of 60 s, and a message saved 30 s before its end.\n")
	}
	for _, note := range r.Notes {
		fmt.Fprintf(&text, "  %s\n", note)
	}
	if r.dir != "" {
		fmt.Fprintf(&text, "\nFor a map and plots, open %s\n", filepath.Join(r.dir, report.FileName))
	}
	_, err := io.WriteString(w, text.String())
	return err
}

func (r *Report) printFigures(text *strings.Builder) {
	var rows strings.Builder
	row := func(name string, value func(f *judge.Figures) string) {
		fmt.Fprintf(&rows, "  %s\t%s", name, value(&r.Figures))
		if r.Watch > 1 {
			fmt.Fprintf(&rows, "\t%s", value(&r.Watched))
		}
		rows.WriteString("\n")
	}
	if r.Watch > 1 {
		fmt.Fprintf(&rows, "  \tall phones\twatched (1 in %d)\n", r.Watch)
	}
	row("spread p99", func(f *judge.Figures) string { return seconds(f.SpreadP99S, f.SpreadMessages) })
	row("spread p50", func(f *judge.Figures) string { return seconds(f.SpreadP50S, f.SpreadMessages) })
	row("SOS spread p99", func(f *judge.Figures) string { return seconds(f.SOSSpreadP99S, f.SOSMessages) })
	row("floor p99", func(f *judge.Figures) string { return seconds(f.FloorP99S, f.SpreadMessages) })
	row("heal p99", func(f *judge.Figures) string { return seconds(f.HealP99S, f.HealReturns) })
	row("airtime ratio", func(f *judge.Figures) string { return fmt.Sprintf("%.2f", f.AirtimeRatio) })
	row("coverage", func(f *judge.Figures) string { return fmt.Sprintf("%.2f%%", 100*f.Coverage) })
	fmt.Fprintf(&rows, "  save p99\t%s\n  slots per phone\t%.1f\n", seconds(r.SaveP99S, r.Saved), r.SlotsPerPhone)
	aligned := tabwriter.NewWriter(text, 0, 0, 3, ' ', 0)
	_, _ = io.WriteString(aligned, rows.String()) // a strings.Builder cannot fail
	_ = aligned.Flush()
}

func seconds(value float64, samples int) string {
	if samples == 0 {
		return "none measured"
	}
	return fmt.Sprintf("%.3f s", value)
}
