package main

import (
	"bufio"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/calls"
)

func newExportCommand() *cobra.Command {
	var format string
	var export calls.Export
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Print every call for help, as GeoJSON or CSV",
		Long: `Print every call for help that a node holds, with its state and the answers to it.

Open calls come first, and then the latest by their senders' clocks. A call is open until
its own sender closes it. Names are whatever the senders typed.`,
		Example: `  floodlight export > calls.geojson
  floodlight export --format csv --open > open-calls.csv`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().StringVar(&format, "format", "geojson", "geojson or csv")
	cmd.Flags().BoolVar(&export.OnlyOpen, "open", false, "leave out the calls that have been closed")
	_ = cmd.RegisterFlagCompletionFunc("format", cobra.FixedCompletions([]string{"geojson", "csv"}, cobra.ShellCompDirectiveNoFileComp)) // the flag exists
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		write := map[string]func(io.Writer) error{"geojson": export.WriteGeoJSON, "csv": export.WriteCSV}[format]
		if write == nil {
			return usageErrorf("--format is geojson or csv, not %q", format)
		}
		status, err := statusOf(cmd.Context(), c)
		if err != nil {
			return err
		}
		for entry, err := range c.Between(cmd.Context(), floodlight.Start, status.End) {
			if err != nil {
				return err
			}
			export.Add(entry.Message)
		}
		noteIfBehind(cmd, status)
		out := bufio.NewWriter(cmd.OutOrStdout())
		return errors.Join(write(out), out.Flush())
	})
}
