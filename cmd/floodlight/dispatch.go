package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/handover"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func newDispatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dispatch",
		Short: "Triage calls, assign them to crews and join duplicates, as a trusted key",
		Long:  `CALL is a call's code or id, and CREW a crew's name or id.`,
		Example: `  floodlight dispatch triage K7M-2QX life
  floodlight dispatch assign K7M-2QX "Boat 7" Go by the north road
  floodlight dispatch join 4TB-9WD K7M-2QX`,
	}
	cmd.AddCommand(
		directCommand(call.Triage, "life|normal|low|caller", "Override a call's danger, or go by the caller's word again"),
		directCommand(call.Assign, "CREW [WORDS...]", "Give a call to a crew"),
		directCommand(call.Unassign, "CREW", "Take a call from a crew"),
		directCommand(call.Join, "MAIN_CALL", "Say that a call is a duplicate of another"),
		directCommand(call.Split, "", "Undo a join"),
		listCommand("crews", "Show the crews that have signed on", (*client.Client).Crews, printCrew),
	)
	return cmd
}

func directCommand(act call.Act, rest, short string) *cobra.Command {
	cmd := &cobra.Command{Use: strings.TrimSpace(fmt.Sprint(act, " CALL ", rest)), Short: short, Args: cobra.ExactArgs(1 + len(strings.Fields(rest)))}
	if act == call.Assign {
		cmd.Args = cobra.MinimumNArgs(2)
	}
	return officialCommand(cmd, func(o *official, args []string) error {
		c, err := o.client.Group(cmd.Context(), args[0])
		in := client.Intent{Act: act, Version: c.Version}
		switch {
		case err != nil:
		case act == call.Triage && args[1] != "caller":
			in.Danger = call.Danger(args[1])
		case act == call.Split && c.Main == nil && c.JoinedTo == (schema.ID{}) && len(c.Duplicates) > 0:
			err = fmt.Errorf("%s is the main call of its row; split one of its duplicates, such as %s", c.Code, c.Duplicates[0].Code)
		case act == call.Join:
			in.Into = args[1]
		case act == call.Assign || act == call.Unassign:
			in.Crew, err = o.crew(args[1])
			if in.Text = strings.Join(args[2:], " "); err == nil && act == call.Unassign {
				err = checkHasCall(in.Crew, c)
			}
		}
		if err != nil {
			return err
		}
		if _, err := o.client.Act(cmd.Context(), floodlight.ID(c.ID), in, ""); err != nil {
			return unsentOr(err, "it may have been saved; repeat the command")
		}
		o.noteIfAlone(1)
		return o.tell("Sent for %s. %s", c.Code, lastWordsOf(c))
	})
}

// checkHasCall fails if only other crews have a row. The API does not say which crew a volunteer is.
func checkHasCall(crew call.Crew, row client.Group) error {
	members := append([]client.Call{row.Call}, row.Duplicates...)
	var others []string
	for _, c := range members {
		volunteers := c.Coming + c.Neighbours + c.Unconfirmed + c.Lapsed
		for _, a := range c.Assignments {
			if a.Crew == crew {
				return nil
			} else if a.State == call.JobAccepted {
				volunteers--
			}
		}
		if volunteers > 0 || row.Main != nil {
			return nil
		}
		others = append(others, c.AssignmentLines()...)
	}
	if len(others) == 0 {
		return nil
	}
	return fmt.Errorf("that crew does not have %s. %s", row.Code, oneLine(strings.Join(others, ". ")))
}

func (o *official) crew(name string) (id call.Crew, err error) {
	if id.UnmarshalText([]byte(name)) == nil {
		return id, nil
	}
	crews, err := o.client.Crews(o.cmd.Context())
	crews = slices.DeleteFunc(crews, func(c client.Crew) bool { return !strings.EqualFold(c.Name, name) })
	if believed := slices.DeleteFunc(slices.Clone(crews), func(c client.Crew) bool { return !c.Role.Believed() }); len(believed) > 0 {
		crews = believed
	}
	if len(crews) != 1 {
		return 0, cmp.Or(err, fmt.Errorf("%d crews have the name %q; 'floodlight dispatch crews' shows their ids", len(crews), name))
	}
	return crews[0].ID, nil
}

func printCrew(out io.Writer, c client.Crew) error {
	line := fmt.Sprintf("%v  %-8s  %s: heard %s ago", c.ID, c.State, c.Name, handover.Span(c.QuietS))
	if c.Role != "" {
		line += " (" + c.Describe() + ")"
	}
	for _, job := range c.Jobs {
		line += fmt.Sprint(", ", job.Code, " ", job.State)
	}
	_, err := fmt.Fprintln(out, oneLine(line))
	return err
}
