package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/handover"
	"floodlight.example/floodlight/internal/dispatch/roll"
)

func newStationCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "station",
		Short: "Make the node a station, and see which stations are heard",
		Long: `A station says every few minutes that it is there, which orders it holds, its power and which
stations it hears. A desk that trusts its own key also tells callers that it has their calls.`,
		Example: `  floodlight station set --kind shelter --at 38.314,-76.421 Fairview School
  floodlight station inside 212
  floodlight station list`,
	}
	off := &cobra.Command{Use: "off", Short: "Say that the node is no longer a station", Args: cobra.NoArgs}
	forget := &cobra.Command{Use: "forget FINGERPRINT", Short: "Take a station off every node's list, until it speaks again", Args: cobra.ExactArgs(1)}
	cmd.AddCommand(
		newStationSetCommand(), newStationInsideCommand(), newStationLinksCommand(),
		clientCommand(off, func(cmd *cobra.Command, c *client.Client, _ []string) error {
			if err := c.SetStation(cmd.Context(), client.Setting{}); err != nil {
				return err
			}
			cmd.PrintErrln("This node is no longer a station.")
			return nil
		}),
		listCommand("list", "Show the stations, first those that are silent or lack an order", (*client.Client).Stations, printStation),
		officialCommand(forget, func(o *official, args []string) error { return o.client.ForgetStation(forget.Context(), args[0]) }),
	)
	return cmd
}

func newStationSetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "set NAME...", Short: "Make the node a station, from now on", Args: cobra.MinimumNArgs(1)}
	kind := cmd.Flags().String("kind", string(roll.Shelter), "its `kind`: desk, shelter, boat or other")
	place := cmd.Flags().String("place", "", "where it is, in `words`")
	at := cmd.Flags().String("at", "", "its `position`, as LAT,LON or in the US National Grid")
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		s := client.Setting{Name: strings.Join(args, " "), Kind: roll.Kind(*kind), Place: *place}
		if position, ok := call.ParseTypedPosition(*at); ok {
			s.At = &position
		} else if *at != "" {
			return usageErrorf("--at is %s, not %q", call.PositionForm, *at)
		}
		if err := s.Check(); err != nil {
			return usageErrorf("%w", err)
		}
		if err := c.SetStation(cmd.Context(), s); err != nil {
			return err
		}
		cmd.PrintErrf("This node is now the station %q, of the kind %s.\n", s.Name, s.Kind)
		return nil
	})
}

func newStationInsideCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "inside PEOPLE|unknown", Short: "Tell the desk how many people this station has inside", Args: cobra.ExactArgs(1)}
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		var people *int
		if n, err := strconv.Atoi(args[0]); err == nil {
			people = &n
		} else if args[0] != "unknown" {
			return usageErrorf("give a number of people, or unknown, and not %q", args[0])
		}
		if err := c.SetOccupancy(cmd.Context(), people); err != nil {
			return err
		}
		cmd.PrintErrln("Saved. The station's reports say that from now on.")
		return nil
	})
}

func newStationLinksCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "links", Short: "Show which links are cut, who is beyond them, and whom each station hears", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		doc, err := c.Network(cmd.Context())
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd.OutOrStdout(), doc.Network)
		}
		lines := handover.Net(doc).Cuts()
		for _, s := range doc.Stations {
			lines = append(lines, s.Name+" hears: "+cmp.Or(handover.Net(doc).Hears(s), "nobody that it has reported"))
		}
		for _, line := range lines {
			err = errors.Join(err, printLines(cmd.OutOrStdout(), "", oneLine(line)))
		}
		return err
	})
}

func printStation(out io.Writer, s client.Station) error {
	state := "heard " + handover.Span(s.QuietS) + " ago"
	if s.Silent {
		state = "SILENT for " + handover.Span(s.QuietS)
	}
	if vitals := handover.Vitals(s); vitals != "" {
		state += ", " + vitals
	}
	_, err := fmt.Fprintln(out, oneLine(fmt.Sprintf("%s  %-7s  %s: %s", s.ID, s.Kind, s.Name, state)))
	for _, lack := range handover.Lacks(s) {
		err = errors.Join(err, printLines(out, "    lacks ", lack))
	}
	return err
}
