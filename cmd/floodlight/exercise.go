package main

import (
	"bufio"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/act"
)

func newExerciseCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "exercise", Short: "Start an exercise, end it, or undo the ending"}
	undo := &cobra.Command{
		Use:   "undo [NOTE...]",
		Short: "Open again the calls of the latest exercise that was ended",
		Long: `Open again the calls that the latest "exercise end" closed, whether it ran on this node or on
another that is trusted under the same name. Repeating it goes on to the exercise before that.`,
	}
	cmd.AddCommand(newStartCommand(), newEndCommand(), officialCommand(undo, (*official).undoExercise))
	return cmd
}

func newStartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start [TEXT...]",
		Short: "Declare an exercise, as a trusted key",
		Long: `Send a notice that declares an exercise. Pages that trust this node's key then say that it
is practice, mark their calls so, and offer a real SOS beside that.`,
		Example: `  floodlight exercise start --for 2h "Send a practice SOS from where you stand"`,
	}
	lasts := cmd.Flags().Duration("for", act.ExerciseTime, "how long it lasts, unless it is ended before")
	return officialCommand(cmd, func(o *official, args []string) error {
		e, err := o.client.StartExercise(o.cmd.Context(), noteOf(args), o.status.Now.Add(*lasts))
		if err != nil {
			return unsentOr(err, "it may have started; repeat the command")
		}
		o.noteIfAlone(1)
		return o.tell("Exercise %s runs until %s. To end it: floodlight exercise end\n", e.ID, localTime(e.Until))
	})
}

type endFlags struct {
	unmarked     bool
	search, seen string
	except       []string
	dryRun, yes  bool
}

func newEndCommand() *cobra.Command {
	var f endFlags
	cmd := &cobra.Command{
		Use:   "end [NOTE...]",
		Short: "End an exercise and close its calls, as a trusted key",
		Long: `Show the open practice calls, ask, end the exercise and close them. Nothing is deleted.
If the exercise was never declared, no call is marked as practice: add --unmarked to pick from all.

A call that arrives after the preview stays open, and so does one whose caller has said
anything that this node had not seen. It counts on the nodes that trust this node's key.`,
		Example: `  floodlight exercise end "The exercise is over"
  floodlight exercise end --except K7M-2QX
  floodlight exercise end --unmarked --search drill --yes`,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.search, "search", "", "only calls that have all of these `words`")
	flags.StringSliceVar(&f.except, "except", nil, "leave this `call` open; may be repeated")
	flags.BoolVar(&f.unmarked, "unmarked", false, "also the calls that are not marked as practice")
	flags.BoolVar(&f.dryRun, "dry-run", false, "only show the preview")
	flags.BoolVarP(&f.yes, "yes", "y", false, "close the calls without asking")
	flags.StringVar(&f.seen, "seen", "", "close the calls of the earlier preview that printed this `cursor`, without asking")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "yes")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "seen")
	return officialCommand(cmd, f.run)
}

func (f *endFlags) run(o *official, args []string) error {
	ctx, which := o.cmd.Context(), client.Exercise{Search: f.search, Unmarked: f.unmarked}
	for _, id := range f.except {
		call, err := o.client.Call(ctx, id)
		if err != nil {
			return fmt.Errorf("nothing was sent: --except: %w", err)
		}
		which.Except = append(which.Except, floodlight.ID(call.ID))
	}
	if f.seen == "" {
		preview, err := o.client.PreviewExercise(ctx, which)
		if err != nil {
			return err
		}
		if err := o.showPreview(preview); err != nil {
			return err
		}
		if preview.Open == 0 && (preview.Exercise == nil || preview.Exercise.By != o.name) {
			if !f.dryRun { // an exercise that has run out here may still run by other nodes' clocks
				_, err = o.client.EndExercise(ctx, which, preview.Seen, noteOf(args))
			}
			return err
		}
		if f.seen = preview.Seen; f.dryRun {
			return o.tell("To close these and no others, repeat the command with --seen %s in place of --dry-run.\n", f.seen)
		}
		if !f.yes && !o.agrees("End the exercise, and close them all?") {
			return fmt.Errorf("nothing was sent; to close these without being asked, add --seen %s", f.seen)
		}
	}
	closed, err := o.client.EndExercise(ctx, which, f.seen, noteOf(args))
	if err != nil {
		return unsentOr(err, "some calls may be closed; to close the rest, repeat the command with --seen "+f.seen)
	}
	left, err := o.client.PreviewExercise(ctx, client.Exercise{Unmarked: true})
	if err != nil {
		return err
	}
	o.noteIfAlone(closed)
	return o.tell("Calls closed: %d. Still open: %d. To undo it: floodlight exercise undo\n", closed, left.Open)
}

func (o *official) showPreview(preview client.Preview) error {
	noteIfBehind(o.cmd, o.status)
	var text strings.Builder
	unmarked := 0
	for _, c := range preview.Latest {
		mark, words := "practice", c.Text
		if c.Exercise == "" {
			mark = "UNMARKED"
			unmarked++
		}
		if i := slices.IndexFunc(c.Updates, func(p client.Post) bool { return p.Text != "" }); i >= 0 {
			words += " / " + c.Updates[i].Text
		}
		fmt.Fprintf(&text, "%s  %s  %s  %s\n", c.Code, localTime(c.Sent), mark, oneLine(words))
	}
	if unmarked > 0 {
		fmt.Fprintf(&text, "Not marked as practice, so they may be real: %d\n", unmarked)
	} else if !preview.Unmarked {
		text.WriteString("Calls that are not marked as practice stay open, unless you add --unmarked.\n")
	}
	return o.tell("%sOpen calls to close: %d\n", text.String(), preview.Open)
}

// agrees takes anything but a yes for a no, and so the end of the input and an interrupt too.
func (o *official) agrees(question string) bool {
	o.cmd.PrintErr(question, " [y/N] ")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(o.cmd.InOrStdin()).ReadString('\n')
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case word := <-answer:
		return word == "y" || word == "yes"
	case <-o.cmd.Context().Done():
		return false
	}
}

func (o *official) undoExercise(args []string) error {
	opened, err := o.client.UndoExercise(o.cmd.Context(), noteOf(args))
	switch {
	case err != nil:
		return err
	case opened == 0:
		return errors.New(`nothing was sent: no call is closed by this office's "exercise end"`)
	}
	o.noteIfAlone(opened)
	return o.tell("Calls opened again: %d\n", opened)
}

func (o *official) noteIfAlone(sent int) {
	if o.status.Alone && !hearsGateways(o.status) && sent > 0 {
		o.cmd.PrintErrln(savedAlone)
	}
}

func (o *official) tell(format string, args ...any) error {
	_, err := fmt.Fprintf(o.cmd.OutOrStdout(), format, args...)
	return err
}

func noteOf(args []string) string { return strings.ToValidUTF8(strings.Join(args, " "), "\uFFFD") }
