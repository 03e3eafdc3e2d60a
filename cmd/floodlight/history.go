package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

type historyFlags struct {
	from         string
	last         int
	follow, json bool
	all          bool
	place        // of what has been printed
	passed       func(givenUp int)
}

func newHistoryCommand() *cobra.Command {
	var f historyFlags
	cmd := &cobra.Command{
		Use:   "history",
		Short: "Show the messages that a node holds",
		Long: `Show the messages that a node holds, one a line, in the order that they reached it.
With --last, up to 1,000, those that came late by catch-up are placed by when they were sent.

Each line has the time by the sender's clock, the start of the id, the kind, the sender's
fingerprint and the text. Reading history changes nothing, so any number can do it.

Stations and crews say every few minutes that they are there. Only --all and --json show that.`,
		Example: `  floodlight history
  floodlight history --last 20 --follow
  floodlight history --json --from CURSOR   go on from the "next" of an earlier line`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.IntVarP(&f.last, "last", "n", 0, "show only the latest `N` messages")
	flags.StringVar(&f.from, "from", "start", "begin at this `cursor`, or at start or end")
	flags.BoolVarP(&f.follow, "follow", "f", false, "go on showing messages as they arrive")
	flags.BoolVar(&f.all, "all", false, "also show the stations' and crews' word that they are there")
	flags.BoolVar(&f.json, "json", false, "print JSON, one message a line")
	cmd.MarkFlagsMutuallyExclusive("last", "from")
	return clientCommand(cmd, f.run)
}

func (f *historyFlags) run(cmd *cobra.Command, c *client.Client, _ []string) (err error) {
	if f.bookmark, err = schema.ParseCursor(f.from); err != nil {
		return usageErrorf("--from: %w", err)
	}
	if f.last < 0 {
		return usageErrorf("--last cannot be negative")
	}
	if err = f.show(cmd, c); f.follow && cmd.Context().Err() != nil {
		return nil // an interrupt is how following ends
	}
	return err
}

func (f *historyFlags) show(cmd *cobra.Command, c *client.Client) error {
	ctx := client.OneRun(cmd.Context())
	status, err := statusOf(ctx, c)
	if err == nil && f.bookmark != f.at() {
		_, err = f.check(ctx, cmd, c)
	}
	if err != nil {
		return err
	}
	if f.at() >= status.End.Place() && f.at() == f.bookmark {
		f.bookmark = status.End
	}
	latest, enough, err := f.latest(ctx, c)
	switch {
	case err != nil:
		return err
	case enough:
		f.bookmark, status.End = latest.Next, latest.Next
	case f.last > 0:
		var late bool
		if f.bookmark, late, err = f.stepBack(ctx, c, status.End); late && f.last > floodlight.MaxPage {
			cmd.PrintErrln("These are the last to arrive. Some came by catch-up, which fetches the oldest last, so for the latest use --last 1000 or less.")
		} else if late && err == nil {
			f.bookmark, status.End = latest.Next, latest.Next
			latest.Entries, err = f.topUp(ctx, c, latest)
		} else {
			latest.Entries = nil
		}
	case cmd.Flags().Changed("last"):
		f.bookmark = status.End
	}
	if err != nil {
		return err
	}
	if f.follow { // before anything is printed, since from then on the node may go away
		if err := f.note(ctx, c); err != nil {
			return err
		}
	}
	givenUp := 0
	f.passed = func(count int) { givenUp += count }
	out := bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10)
	for _, entry := range slices.Backward(latest.Entries) {
		if err := f.printEntry(out, entry); err != nil {
			return err
		}
	}
	if err = f.printUpTo(ctx, out, c, status.End); f.follow && (client.Lost(err) || isBusy(err)) {
		err = nil // following takes up from the last line
	}
	if err := errors.Join(err, out.Flush()); err != nil {
		return err
	}
	noteGivenUp(cmd, givenUp)
	f.passed = func(count int) { noteGivenUp(cmd, count) }
	if !f.follow {
		noteIfBehind(cmd, status)
		return nil
	}
	return keepFollowing(cmd, c, func(ctx context.Context) error {
		if _, err := f.check(ctx, cmd, c); err != nil {
			return err
		}
		return f.printNews(ctx, cmd.OutOrStdout(), c)
	})
}

// hides reports whether a message only answers the roll, and is not asked for.
func (f *historyFlags) hides(entry floodlight.Entry) bool {
	if f.all || f.json {
		return false
	}
	body := call.Parse(entry.Body)
	return (body.Act == call.Here || body.Act == call.SignOn) && body.Text == ""
}

// latest returns the messages for --last, as far back as one page reaches.
func (f *historyFlags) latest(ctx context.Context, c *client.Client) (page floodlight.Page, enough bool, err error) {
	if f.last == 0 || f.last > floodlight.MaxPage {
		return floodlight.Page{}, false, nil
	}
	for _, most := range []int{f.last, floodlight.MaxPage} {
		if page, err = c.Latest(ctx, most); err != nil {
			return page, false, err
		}
		whole := len(page.Entries) < most
		if page.Entries = slices.DeleteFunc(page.Entries, f.hides); whole || len(page.Entries) >= f.last {
			page.Entries = page.Entries[:min(f.last, len(page.Entries))]
			return page, true, nil
		}
	}
	return page, false, nil
}

// topUp adds to a page of the latest those that were sent next before them. A catch-up may have left them anywhere.
func (f *historyFlags) topUp(ctx context.Context, c *client.Client, latest floodlight.Page) ([]floodlight.Entry, error) {
	have := map[floodlight.ID]bool{}
	for _, entry := range latest.Entries {
		have[entry.ID] = true
	}
	var older []floodlight.Entry
	for at := latest.Next; ; {
		page, err := c.Newest(ctx, at, floodlight.MaxPage)
		if err != nil || len(page.Entries) == 0 {
			return slices.Concat(latest.Entries, older), err
		}
		older = append(older, slices.DeleteFunc(page.Entries, func(e floodlight.Entry) bool { return have[e.ID] || f.hides(e) })...)
		slices.SortStableFunc(older, func(a, b floodlight.Entry) int { return b.Sent.Compare(a.Sent) })
		older, at = older[:min(len(older), f.last-len(latest.Entries))], page.Next
	}
}

// stepBack returns the cursor that is --last shown messages before another, and whether any of those came late.
func (f *historyFlags) stepBack(ctx context.Context, c *client.Client, at floodlight.Cursor) (_ floodlight.Cursor, late bool, _ error) {
	for count := f.last; ; {
		page, err := c.Newest(ctx, at, floodlight.MaxPage)
		if err != nil || len(page.Entries) == 0 {
			return at, late, err
		}
		for _, entry := range slices.DeleteFunc(page.Entries, f.hides) {
			if late, count = late || entry.Late, count-1; count == 0 {
				return entry.At, late, nil
			}
		}
		at = page.Next
	}
}

func (f *historyFlags) printUpTo(ctx context.Context, out io.Writer, c *client.Client, end floodlight.Cursor) error {
	for entry, err := range c.Between(ctx, f.bookmark, end) {
		if err == nil {
			err = f.printNext(out, entry)
		}
		if err != nil {
			return err
		}
	}
	if f.follow || f.bookmark.Place() >= end.Place() {
		return nil
	}
	count, err := givenUpBetween(ctx, c, f.bookmark, end)
	f.passed(count)
	return err
}

// printNews keeps its place at the last message, so after a break it tells again of those given up since.
func (f *historyFlags) printNews(ctx context.Context, out io.Writer, c *client.Client) error {
	for page, err := range c.FollowPages(ctx, f.bookmark) {
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			if err := f.printNext(out, entry); err != nil {
				return err
			}
		}
		f.passed(page.GivenUp)
	}
	return nil
}

func (f *historyFlags) printNext(out io.Writer, entry floodlight.Entry) error {
	f.passed(entry.GivenUp)
	if err := f.printEntry(out, entry); err != nil {
		return err
	}
	f.pass(entry)
	return nil
}

func (f *historyFlags) printEntry(out io.Writer, entry floodlight.Entry) error {
	if f.hides(entry) {
		return nil
	}
	if f.json {
		return printJSON(out, schema.FromEntry(entry))
	}
	return printMessage(out, entry.Message)
}

// givenUpBetween counts for a stretch that has no message left. A page counts those after the stretch too.
func givenUpBetween(ctx context.Context, c *client.Client, from, to floodlight.Cursor) (int, error) {
	all, reach, err := givenUpAt(ctx, c, from)
	if err != nil || all == 0 {
		return 0, err
	}
	after, again, err := givenUpAt(ctx, c, to)
	if again != reach { // more has gone in between, and too many is better than none
		return all, err
	}
	return all - after, err
}

// givenUpAt counts the messages that are gone from a cursor up to the next that is held, or to the end of history.
func givenUpAt(ctx context.Context, c *client.Client, from floodlight.Cursor) (count int, to floodlight.Cursor, _ error) {
	page, err := c.History(ctx, from, 1)
	if len(page.Entries) > 0 {
		return page.Entries[0].GivenUp, page.Entries[0].At, err
	}
	return page.GivenUp, page.Next, err
}

// noteGivenUp tells a reader that it came too late for some messages.
func noteGivenUp(cmd *cobra.Command, count int) {
	if count > 0 {
		cmd.PrintErrf("The node has given up %s older messages for want of room, so they are left out.\n", humanize.Comma(int64(count)))
	}
}

// noteIfBehind keeps a short list from passing for all that there is.
func noteIfBehind(cmd *cobra.Command, status client.Status) {
	switch {
	case status.Alone:
		cmd.PrintErrln("The node has no links now, so the mesh may have messages that it lacks.")
	case status.CatchingUp:
		cmd.PrintErrln("The node is catching up, so more messages may be on their way.")
	}
}
