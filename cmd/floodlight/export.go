package main

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/export"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/web/api/schema"
)

var exportFormats = []string{"geojson", "csv", "json", "cap"}

type exportFlags struct {
	format, dir, output, from string
	search, near, within      string
	open, untaken, follow     bool
}

func newExportCommand() *cobra.Command {
	var f exportFlags
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Print every call for help, as GeoJSON, CSV, JSON or CAP",
		Long: `Print every call for help that a node holds, with its state, its news and the answers to it.

Open calls come first, and then the latest by their senders' clocks. With --follow or --from,
calls come in the order in which they last changed, and a later line replaces an earlier one
with the same id. Names are whatever the senders typed.`,
		Example: `  floodlight export --output calls.geojson
  floodlight export --format csv --open --output open-calls.csv
  floodlight export --format json --follow | ./dispatch
  floodlight export --format cap --dir alerts --follow`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.format, "format", "geojson", strings.Join(exportFormats, ", "))
	flags.StringVar(&f.dir, "dir", "", "the `folder` for --format cap, which writes a file for each version of a call")
	flags.StringVarP(&f.output, "output", "o", "", "write to this `file`, in UTF-8, and not to standard output")
	flags.BoolVarP(&f.follow, "follow", "f", false, "go on printing each call that is made or changes")
	flags.StringVar(&f.from, "from", "", "only the calls that changed from this `cursor` on: start, end, or the cursor of an earlier line")
	flags.BoolVar(&f.open, "open", false, "leave out the calls that have been closed")
	flags.BoolVar(&f.untaken, "untaken", false, "only open calls that nobody is going to, or has called resolved")
	flags.StringVar(&f.search, "search", "", "only calls that have all of these `words`")
	flags.StringVar(&f.near, "near", "", "only calls near this `position`, such as 38.314,-76.421")
	flags.StringVar(&f.within, "within", "", "how near, in `metres`")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions(exportFormats, cobra.ShellCompDirectiveNoFileComp)))
	return clientCommand(cmd, f.run)
}

func (f *exportFlags) run(cmd *cobra.Command, c *client.Client, _ []string) error {
	query := url.Values{"untaken": {strconv.FormatBool(f.untaken)}, "search": {f.search}, "near": {f.near}, "within_m": {f.within}}
	if f.open {
		query.Set("state", "open")
	}
	filter, err := schema.ParseFilter(query)
	if err != nil {
		return usageErrorf("%w", err)
	}
	x := &export.Export{From: cmp.Or(f.from, "start"), Feed: c.ReadWholeCalls(filter), Note: cmd.PrintErrln}
	if _, err := index.ParseCursor(x.From); err != nil {
		return usageErrorf("--from: %w", err)
	}
	format, err := f.formatter()
	if err != nil {
		return err
	}
	ctx := client.OneRun(cmd.Context())
	status, err := statusOf(ctx, c)
	if err != nil {
		return err
	}
	if x.From == "end" { // which a restart must not move
		x.From = index.At(status.End, status.Now).String()
	}
	write := func(out io.Writer) error {
		if x.Out = format(out); f.follow {
			return keepFollowing(cmd, c, x.Follow)
		}
		noteIfBehind(cmd, status)
		copyCalls := x.All
		if f.from != "" {
			copyCalls = x.Changes
		}
		if err := copyCalls(ctx); err != nil {
			return err
		}
		return x.Out.Close()
	}
	if f.output == "" || f.output == "-" {
		return write(cmd.OutOrStdout())
	}
	return writeOutput(f.output, !f.follow, write)
}

func (f *exportFlags) formatter() (func(io.Writer) *export.Writer, error) {
	switch {
	case (f.format == "cap") != (f.dir != ""):
		return nil, usageErrorf("--format cap and --dir go together, since a CAP document has only one call")
	case f.format == "cap" && (f.follow || f.from != ""):
		return func(out io.Writer) *export.Writer { return export.CAPChanges(out, f.dir, capNotes(f.dir)) }, os.MkdirAll(f.dir, 0o777)
	case f.format == "cap":
		return func(out io.Writer) *export.Writer { return export.CAP(out, f.dir) }, os.MkdirAll(f.dir, 0o777)
	case f.format == "csv":
		return export.CSV, nil
	case f.format == "json":
		return export.JSON, nil
	case f.format != "geojson":
		return nil, usageErrorf("--format is cap, json, geojson or csv, not %q", f.format)
	case f.follow:
		return export.GeoJSONLines, nil
	}
	return export.GeoJSON, nil
}

// capNotes is outside the folder of alerts, whose reader may take all that is there. It is empty if the user has no folder.
func capNotes(dir string) string {
	whole, _ := filepath.Abs(dir) // or all such folders share their notes
	notes, err := userPath(fmt.Sprintf("cap-%.8x", sha256.Sum256([]byte(whole))))
	if err != nil {
		return ""
	}
	return notes
}
