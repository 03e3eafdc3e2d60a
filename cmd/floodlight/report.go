package main

import (
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/handover"
	"floodlight.example/floodlight/internal/web/api/schema"
)

var reportFormats = map[string]func(io.Writer, client.Report, *time.Location) error{
	"text": handover.Text,
	"html": handover.HTML,
	"json": func(out io.Writer, r client.Report, _ *time.Location) error { return printJSON(out, r) },
}

func newReportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report",
		Short: "Print a log for the next shift, or for the review",
		Long: `It has the stations, the orders with their receipts, the crews, their threads, the open calls by danger
and wait, and the ended ones.`,
		Example: `  floodlight report
  floodlight report --output shift.html`,
		Args: cobra.NoArgs,
	}
	format := cmd.Flags().String("format", "text", "the `format`: text, json, or html, which an --output of .html also chooses")
	output := cmd.Flags().StringP("output", "o", "", "write to this `file`")
	limit := cmd.Flags().Int("limit", schema.ReportCalls, "list this `number` of open calls at most, and of ended ones, up to 10,000")
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		if !cmd.Flags().Changed("format") && filepath.Ext(*output) == ".html" {
			*format = "html"
		}
		write, known := reportFormats[*format]
		if !known {
			return usageErrorf("--format is text, html or json, not %q", *format)
		}
		report, err := c.Report(cmd.Context(), *limit)
		if err != nil {
			return err
		} else if *output == "" || *output == "-" {
			return write(cmd.OutOrStdout(), report, time.Local)
		}
		return writeOutput(*output, true, func(out io.Writer) error { return write(out, report, time.Local) })
	})
}
