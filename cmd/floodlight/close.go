package main

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
)

func newCloseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "close CALL [NOTE...]",
		Short: "Close a call for help, as a trusted key",
		Long: `Close a call whose caller cannot, as when the phone has drowned. CALL is its code, its id,
or the first 8 or more digits of that. Its duplicates are closed with it.

It counts on the nodes that trust this node's key. The call opens again by itself if its
caller turns out to have sent news that had not arrived here.`,
		Example: `  floodlight close K7M-2QX "Both are at the school"
  floodlight close --undo K7M-2QX`,
		Args: cobra.MinimumNArgs(1),
	}
	undo := cmd.Flags().Bool("undo", false, "open again a call that was closed under this node's trusted name, from any desk or browser")
	return officialCommand(cmd, func(o *official, args []string) error { return o.close(args[0], noteOf(args[1:]), *undo) })
}

func (o *official) close(id, note string, undo bool) error {
	ctx := o.cmd.Context()
	c, err := o.client.Group(ctx, id)
	if err != nil {
		return err
	}
	intent, lastWords := client.Intent{Act: call.Close, Text: note, Version: c.Version}, lastWordsOf(c)
	if undo {
		intent.Act = call.Reopen
	}
	whole := floodlight.ID(c.ID)
	if _, err := o.client.Act(ctx, whole, intent, ""); err != nil {
		return unsentOr(err, "it may have been saved; repeat the command")
	}
	o.noteIfAlone(1)
	switch c, err = o.client.Group(ctx, whole.String()); {
	case err != nil:
		return err
	case undo && c.State == call.StateClosed:
		return fmt.Errorf("this office's close is undone, but the call is still closed by %s", oneLine(c.ClosedBy))
	case !undo && c.State == call.StateOpen:
		return errors.New("the call is still open: news of it came meanwhile, so read that and repeat the command")
	case !undo && c.Missing > 0:
		o.cmd.PrintErrf("Messages of its caller's that have not arrived: %d. It opens again if they have words.\n", c.Missing)
	}
	return o.tell("%s is %s. %s", c.Code, c.State, lastWords)
}

// lastWordsOf is the clerk's only warning of a plea that she had not read.
func lastWordsOf(c client.Group) string {
	text := fmt.Sprintf("Its caller's last word was: %s\n", lastWordOf(&c.Call))
	for _, d := range c.Duplicates {
		text += fmt.Sprintf("That of its duplicate %s was: %s\n", d.Code, lastWordOf(&d))
	}
	return text
}

// lastWordOf quotes the last that a caller wrote, and tells what she has said since without words.
func lastWordOf(c *client.Call) string {
	quoted := c.Latest()
	var since []string
	for _, p := range c.Updates {
		if p.Text != "" || quoted.Act == call.Note && p.Sent.Before(quoted.Sent) {
			break
		}
		since = append(since, "she still needs help")
		if p.Danger == call.Life {
			since = append(since, "a life is in danger")
		}
		if p.Moved {
			since = append(since, "she has moved")
		}
	}
	if slices.Sort(since); len(since) == 0 {
		return oneLine(quoted.Text)
	}
	return fmt.Sprintf("%s (since then: %s)", oneLine(quoted.Text), strings.Join(slices.Compact(since), "; "))
}

// unsentOr says that a refusal sent nothing, and gives advice for any other failure.
func unsentOr(err error, advice string) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status < http.StatusInternalServerError {
		advice = "nothing was sent"
	}
	return fmt.Errorf("%s: %w", advice, err)
}
