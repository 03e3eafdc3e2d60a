package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/handover"
	"floodlight.example/floodlight/internal/dispatch/talk"
	"floodlight.example/floodlight/internal/web/api/schema"
)

func newThreadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "thread",
		Short: "Write between the desk and its stations and crews, and print the log",
		Long:  `Each station and crew has a thread with the desk, which only it and the desks can read.`,
		Example: `  floodlight thread say 212 inside, need 40 cots and insulin      at a shelter
  floodlight thread read Lincoln School                           at a desk
  floodlight thread say --to "Lincoln School" Cots leave at 16:00
  floodlight thread log --since 12h --output ics309.html`,
	}
	cmd.AddCommand(newThreadSayCommand(), newThreadReadCommand(), newThreadLogCommand(),
		listCommand("list", "Show the threads, and what nobody has read", (*client.Client).Threads, printThread))
	return cmd
}

func newThreadSayCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "say WORDS...", Short: "Write to the desk, or from a desk to a station or a crew", Args: cobra.MinimumNArgs(1)}
	to := cmd.Flags().String("to", "", "at a desk, the `name` or id of a station or a crew")
	open := cmd.Flags().Bool("open", false, "do not seal it: anyone can read it, and it crosses amateur radio")
	key := cmd.Flags().String("key", "", "a retry with the same `key` and words is the same message")
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		id, err := threadCalled(cmd, c, *to)
		if err != nil {
			return err
		}
		*key = cmp.Or(*key, rand.Text()[:10])
		line, err := c.Say(cmd.Context(), id, client.Saying{Text: strings.Join(args, " "), Open: *open}, *key)
		if errors.Is(err, client.ErrCannotSeal) {
			return fmt.Errorf("nothing was sent: %w; add --open for that", err)
		} else if err != nil {
			return unsentOr(err, "it may have been saved; repeat the command with --key "+*key)
		}
		cmd.PrintErrln("Saved. 'floodlight thread read' shows when it has arrived, and when it has been read.")
		_, err = fmt.Fprintln(cmd.OutOrStdout(), line)
		return err
	})
}

func newThreadReadCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "read [NAME...]", Short: "Print a thread, and tell the other side that it has been read"}
	most := cmd.Flags().Int("limit", schema.ThreadLines, "print this `number` of the latest messages at most, up to 10,000")
	peek := cmd.Flags().Bool("peek", false, "give no receipt, so that the pages still alert")
	asJSON := cmd.Flags().Bool("json", false, "print JSON, one message a line")
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, args []string) error {
		id, err := threadCalled(cmd, c, strings.Join(args, " "))
		if err != nil {
			return err
		}
		t, err := c.Thread(cmd.Context(), id, *most)
		if err != nil {
			return err
		} else if t.More {
			cmd.PrintErrln("There are earlier messages, which --limit shows.")
		}
		var seen []client.LineID
		for _, l := range slices.Backward(t.Lines) {
			if seen = append(seen, l.ID); *asJSON {
				err = errors.Join(err, printJSON(cmd.OutOrStdout(), l))
			} else {
				err = errors.Join(err, printThreadLine(cmd.OutOrStdout(), l))
			}
		}
		if err != nil || *peek || t.Unread == 0 {
			return err
		}
		return c.MarkRead(cmd.Context(), id, seen...)
	})
}

// threadCalled takes a name for a believed station or crew before any neighbour who uses it too.
func threadCalled(cmd *cobra.Command, c *client.Client, name string) (client.ThreadID, error) {
	if id, err := talk.ParseID(name); err == nil {
		return id, nil
	}
	screen, err := c.Desk(cmd.Context(), "", client.Filter{}, 0)
	members, rosterErr := c.Roster(cmd.Context())
	if err = cmp.Or(err, rosterErr); err != nil {
		return 0, err
	}
	found := map[bool][]client.ThreadID{}
	offer := func(id client.ThreadID, called string, believed bool) {
		if id != 0 && strings.EqualFold(called, name) && !slices.Contains(found[believed], id) {
			found[believed] = append(found[believed], id)
		}
	}
	for _, m := range members {
		offer(client.ThreadID(m.Code.Tag()), m.As, m.Believed())
	}
	for _, t := range screen.Threads {
		offer(t.ID, t.Name, t.Believed())
	}
	for _, s := range screen.Stations {
		offer(s.Thread, s.Name, s.Believed())
	}
	for _, crew := range screen.Crews {
		offer(crew.Thread, crew.Name, crew.Believed())
	}
	ids := found[found[true] != nil]
	switch len(ids) {
	case 0:
		return 0, fmt.Errorf("no station or crew is called %q; 'floodlight station list' and 'floodlight dispatch crews' show them", name)
	case 1:
		return ids[0], nil
	}
	return 0, fmt.Errorf("%d stations or crews are called %q, so give one of the ids %v", len(ids), name, ids)
}

func printThread(out io.Writer, t client.Thread) error {
	line := fmt.Sprintf("%v  %s (%s): %d unread", t.ID, t.Name, t.Describe(), t.Unread)
	if t.Unreceived > 0 {
		line += fmt.Sprint(", sent with no receipt: ", t.Unreceived)
	}
	_, err := fmt.Fprintln(out, oneLine(line))
	for _, l := range slices.Backward(t.Lines) {
		err = errors.Join(err, printLines(out, "    ", l.Text))
	}
	return err
}

func printThreadLine(out io.Writer, l client.ThreadLine) error {
	notes := handover.Receipt(l, time.Local)
	if l.Open {
		notes += "; not sealed"
	}
	if l.Doubted && !l.FromDesk {
		notes += "; NOT ENROLLED"
	}
	_, err := fmt.Fprintln(out, oneLine(fmt.Sprintf("%s  %s (%s)", l.Sent.Local().Format("2 Jan 15:04"), l.From, notes)))
	return errors.Join(err, printLines(out, "    ", handover.LineText(l)))
}

func newThreadLogCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "log", Short: "Print the node's threads as an ICS 309 communications log", Args: cobra.NoArgs}
	format := cmd.Flags().String("format", "text", "the `format`: text, json, or html, which an --output of .html also chooses")
	output := cmd.Flags().StringP("output", "o", "", "write to this `file`")
	form := handover.ICS309{Zone: time.Local}
	cmd.Flags().StringVar(&form.Incident, "incident", "", "the incident's `name`")
	cmd.Flags().StringVar(&form.Operator, "operator", "", "the operator's `name`")
	cmd.Flags().Func("since", "the period's start: a `time` such as '2027-03-01 06:00', or as long ago as 12h", timeInto(&form.Since))
	cmd.Flags().Func("until", "its end, a `time` likewise", timeInto(&form.Until))
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, _ []string) (err error) {
		if !cmd.Flags().Changed("format") && filepath.Ext(*output) == ".html" {
			*format = "html"
		}
		if form.Log, err = c.Log(cmd.Context(), form.Since, form.Until); err != nil {
			return err
		}
		write, known := map[string]func(io.Writer) error{"text": form.Text, "html": form.HTML, "json": func(out io.Writer) error { return printJSON(out, form.Log) }}[*format]
		if !known {
			return usageErrorf("--format is text, html or json, not %q", *format)
		} else if *output == "" || *output == "-" {
			return write(cmd.OutOrStdout())
		}
		return writeOutput(*output, true, write)
	})
}

func timeInto(t *time.Time) func(string) error {
	return func(text string) error {
		if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
			*t = time.Now().Add(-ago)
			return nil
		}
		for _, layout := range []string{time.RFC3339, "2006-01-02 15:04", time.DateOnly} {
			if parsed, err := time.ParseInLocation(layout, text, time.Local); err == nil {
				*t = parsed
				return nil
			}
		}
		return errors.New("it is a time such as '2027-03-01 06:00', or a span such as 12h")
	}
}
