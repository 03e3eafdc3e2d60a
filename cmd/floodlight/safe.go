package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/handover"
)

func newSafeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "safe",
		Short: "Check somebody in as safe, or find her by name",
		Example: `  floodlight safe add "Ann Lee" At her sister on Hill Road
  floodlight safe find ann lee`,
	}
	add := &cobra.Command{Use: "add NAME [WORDS...]", Short: "Tell the whole mesh that somebody is safe", Args: cobra.MinimumNArgs(1)}
	find := &cobra.Command{Use: "find NAME...", Short: "Show who has checked in under a name, which nobody has verified", Args: cobra.MinimumNArgs(1)}
	cmd.AddCommand(clientCommand(add, func(cmd *cobra.Command, c *client.Client, args []string) error {
		id, err := c.CheckIn(cmd.Context(), args[0], strings.Join(args[1:], " "), "")
		if err == nil {
			cmd.PrintErrf("Checked in under the name %q.\n", args[0]) // an unquoted surname goes as words, which no search finds
			_, err = fmt.Fprintln(cmd.OutOrStdout(), id)
		}
		return err
	}), clientCommand(find, findPeople))
	return cmd
}

func findPeople(cmd *cobra.Command, c *client.Client, args []string) (err error) {
	found := client.People{Reading: true}
	for found.Reading {
		if found, err = c.People(cmd.Context(), strings.Join(args, " ")); err != nil {
			return err
		}
	}
	if len(found.People) == 0 {
		return errors.New("the node has no check-in under that name")
	}
	for _, p := range found.People {
		line := strings.TrimSuffix(fmt.Sprintf("%s, %s ago, via %s", p.Name, handover.Span(p.AgoS), p.Via), ", via ")
		err = errors.Join(err, printLines(cmd.OutOrStdout(), "", oneLine(line)), printLines(cmd.OutOrStdout(), "    ", p.Text))
		if p.CalledSince {
			err = errors.Join(err, printLines(cmd.OutOrStdout(), "  ", "An SOS has come since then, under this name or from the same phone or screen. It may be somebody else's."))
		}
	}
	cmd.PrintErrln("Each is only as new as its time. A later SOS from another place, under another name, a private one or none, is not shown here.")
	if found.More {
		cmd.PrintErrln("There are more. Give more of the name.")
	}
	return err
}
