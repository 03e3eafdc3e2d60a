package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/qrcode"
)

func newEnrolCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enrol",
		Short: "Choose the crews, volunteers and stations that the county believes",
		Long: `Where a county's keys are trusted, only an enrolled crew's word takes a call out of Waiting. Anyone
else shows as a neighbour. An enrolled station vouches for the crews that sign on with its sheet.`,
		Example: `  floodlight enrol code                                     on the crew's node
  floodlight enrol add VPG3-NHN4-N1RQ-QNSV-HDG8 Boat 7      on a desk, with that code
  floodlight enrol revoke Boat 7`,
	}
	cmd.AddCommand(newEnrolCodeCommand(), newEnrolAddCommand(), newRevokeCommand(),
		listCommand("list", "Show who is enrolled, and who is revoked", (*client.Client).Roster, printMember))
	return cmd
}

func newEnrolCodeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "code", Short: "Print the code by which a desk enrols this node, which is no secret", Args: cobra.NoArgs}
	asQR := cmd.Flags().Bool("qr", false, "draw it for the desk's camera too")
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		own, err := c.Enrolment(cmd.Context())
		if err != nil {
			return err
		}
		drawing := ""
		if *asQR {
			if drawing, err = qrcode.Terminal(call.HolderScheme + own.Code.String()); err != nil {
				return err
			}
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s%v\n", drawing, own.Code)
		switch own.Role {
		case "":
			cmd.PrintErrln("This node trusts no county's keys, so it cannot tell whether it is enrolled.")
		case call.RoleNeighbour:
			cmd.PrintErrln("This node has not heard that it is enrolled.")
		default:
			cmd.PrintErrln(oneLine("This node is " + own.Describe() + "."))
		}
		return err
	})
}

func newEnrolAddCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "add CODE NAME...", Short: "Enrol another node, or give it another name or role", Args: cobra.MinimumNArgs(2)}
	var g client.Grant
	cmd.Flags().StringVar((*string)(&g.Role), "role", "", "its `role`: crew, volunteer or station (default crew, and at a station volunteer)")
	cmd.Flags().BoolVar(&g.Enrols, "enrols", false, "let a station enrol volunteers")
	cmd.Flags().BoolVar(&g.Again, "again", false, "undo its revocation, so that all it has said since counts too")
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		if g.Code, err = client.ParseNodeCode(args[0]); err != nil {
			return usageErrorf("%w", err)
		}
		g.Name = strings.Join(args[1:], " ")
		m, err := c.Enrol(cmd.Context(), g)
		if err != nil {
			return unsentOr(err, "it may have been saved; repeat the command")
		}
		return printMember(cmd.OutOrStdout(), m)
	})
}

func newRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke CODE|NAME...", Short: "Stop believing a node: its open jobs go back to Waiting", Args: cobra.MinimumNArgs(1)}
	doubt := cmd.Flags().Bool("doubt", false, "also reopen the calls that it has called resolved, and those that a station's guests have ended")
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		code, err := memberCalled(cmd, c, strings.Join(args, " "))
		if err != nil {
			return err
		}
		m, err := c.Revoke(cmd.Context(), code, *doubt)
		if err != nil {
			return unsentOr(err, "it may have been saved; repeat the command")
		}
		return printMember(cmd.OutOrStdout(), m)
	})
}

// memberCalled takes a name that several have for all of them, even if some are revoked, so that a repeat never revokes another.
func memberCalled(cmd *cobra.Command, c *client.Client, name string) (client.NodeCode, error) {
	if code, err := client.ParseNodeCode(name); err == nil {
		return code, nil
	}
	all, err := c.Roster(cmd.Context())
	if all = slices.DeleteFunc(all, func(m client.Member) bool { return !strings.EqualFold(m.As, name) }); len(all) != 1 {
		return client.NodeCode{}, cmp.Or(err, fmt.Errorf("%d nodes are enrolled as %q; 'floodlight enrol list' shows their codes", len(all), name))
	}
	return all[0].Code, nil
}

func printMember(out io.Writer, m client.Member) error {
	line := fmt.Sprintf("%v  %-9s  %s, by %s", m.Code, m.Role, m.As, m.By)
	if m.Enrols {
		line += ", may enrol volunteers"
	}
	if m.Taken > 0 {
		line += fmt.Sprint(", calls taken unasked: ", m.Taken)
	}
	_, err := fmt.Fprintln(out, oneLine(line))
	return err
}
