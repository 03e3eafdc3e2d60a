package main

import (
	"context"
	"errors"
	"fmt"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/mesh/idset"
	"floodlight.example/floodlight/internal/web/api/schema"
)

type inboxFlags struct {
	state        string
	follow, json bool
	used         string // the name of the usual ledger, once there has been one
}

func newInboxCommand() *cobra.Command {
	var f inboxFlags
	cmd := &cobra.Command{
		Use:   "inbox",
		Short: "Take the messages that the node has not handed over yet",
		Long: `Print the messages that the node has not handed over yet. None is ever printed twice,
even after a crash, or when the node's folder is restored from an old copy.

A node has one inbox, and this command empties it. If another application reads that
inbox, or you only want to look, use 'floodlight history'.`,
		Example: `  floodlight inbox
  floodlight inbox --follow --json | ./dispatch`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.BoolVarP(&f.follow, "follow", "f", false, "go on taking messages as they arrive")
	flags.BoolVar(&f.json, "json", false, "print JSON, one message a line")
	flags.StringVar(&f.state, "state", "", "the `file` that remembers what was printed (default one for each node, under floodlight/inbox in your configuration folder)")
	return clientCommand(cmd, f.run)
}

func (f *inboxFlags) run(cmd *cobra.Command, c *client.Client, _ []string) error {
	// A closed pipe must be an error and not a death, so that what was not printed is kept for the next run.
	signal.Ignore(syscall.SIGPIPE)
	status, err := statusOf(cmd.Context(), c)
	if err != nil {
		return err
	}
	if !f.follow {
		return f.read(cmd.Context(), cmd, c, status)
	}
	return keepFollowing(cmd, c, func(ctx context.Context) error {
		// The node that comes back may be another one.
		if status, err = statusOf(ctx, c); err != nil {
			return err
		}
		return f.read(ctx, cmd, c, status)
	})
}

// knowsReceipt asks by a poll. What that hands over is reported as skipped when the receipt is shown again, and is printed then.
func knowsReceipt(ctx context.Context, c *client.Client) func(floodlight.Receipt) (bool, error) {
	return func(receipt floodlight.Receipt) (bool, error) {
		_, err := c.Poll(ctx, receipt, 1, 0)
		if errors.Is(err, floodlight.ErrUnknownReceipt) {
			return false, nil
		}
		return err == nil, err
	}
}

func (f *inboxFlags) read(ctx context.Context, cmd *cobra.Command, c *client.Client, status client.Status) error {
	path := f.state
	if path == "" {
		dir, err := userPath("inbox")
		if err != nil {
			return fmt.Errorf("%w; name a file with --state", err)
		}
		lock, err := lockNode(dir, status)
		if err != nil {
			return err
		}
		defer lock.Close()
		if path, err = usualLedger(dir, f.used, cmd.Flag("api").Value.String(), status, knowsReceipt(ctx, c)); err != nil {
			return err
		}
		f.used = filepath.Base(path)
	}
	l, err := openLedger(path)
	if err != nil {
		return err
	}
	defer l.close()
	if l.unsure > 0 {
		cmd.PrintErrf("The last run was cut off while it printed %d messages. They are not repeated, but 'floodlight history' has them.\n", l.unsure)
		if err := l.keep(l.receipt); err != nil {
			return err
		}
	}
	if f.state == "" {
		if err := l.followKeys(path, status); err != nil {
			return err
		}
	}
	r := &inboxReader{inboxFlags: f, cmd: cmd, client: c, ledger: l, out: lineWriter{out: cmd.OutOrStdout()}}
	if err := r.drain(ctx); err != nil {
		return err
	}
	if r.printed == 0 {
		cmd.PrintErrln("No new messages.")
	}
	noteIfBehind(cmd, status)
	return nil
}

// inboxReader is one spell of reading one node's inbox.
type inboxReader struct {
	*inboxFlags
	cmd     *cobra.Command
	client  *client.Client
	ledger  *ledger
	out     lineWriter
	printed int
}

func (r *inboxReader) drain(ctx context.Context) error {
	// Beginning with a receipt makes every later gap this command's own, and so safe to print.
	if r.ledger.receipt == (floodlight.Receipt{}) {
		if err := r.resume(ctx); err != nil {
			return err
		}
	}
	for wait := time.Duration(0); ; {
		batch, err := r.client.Poll(ctx, r.ledger.receipt, floodlight.MaxBatch, wait)
		if errors.Is(err, floodlight.ErrUnknownReceipt) {
			r.cmd.PrintErrln("The node does not know the last receipt: its folder is an old copy, or another program has read the inbox. Telling it what was printed.")
			if err = r.resume(ctx); err == nil {
				continue
			}
		}
		if err == nil {
			err = r.deliver(ctx, batch)
		}
		if err != nil || !r.follow && len(batch.Messages) < floodlight.MaxBatch {
			return err
		}
		if r.follow {
			wait = schema.FollowWait
		}
	}
}

func (r *inboxReader) resume(ctx context.Context) error {
	have, err := r.ledger.ids()
	if err != nil {
		return err
	}
	receipt, err := r.client.Resume(ctx, r.ledger.receipt, have)
	if errors.Is(err, floodlight.ErrDiskFull) && len(have) > 0 { // it has no room for so long a list
		if err = r.ledger.sift(); err == nil {
			receipt, err = r.client.Resume(ctx, r.ledger.receipt, nil)
		}
	}
	if err != nil {
		return err
	}
	return r.ledger.keep(receipt)
}

func (r *inboxReader) deliver(ctx context.Context, batch floodlight.Batch) error {
	if noteGivenUp(r.cmd, batch.GivenUp); batch.MaybeGivenUp > 0 {
		r.cmd.PrintErrf("The node has forgotten %s older messages, and cannot tell whether they were printed.\n", humanize.Comma(int64(batch.MaybeGivenUp)))
	}
	if !batch.Skipped.Empty() {
		if err := r.recoverGap(ctx, batch.Skipped); err != nil {
			return err
		}
	}
	if batch.Receipt == r.ledger.receipt {
		return nil
	}
	return r.ledger.deliver(batch.Messages, batch.Receipt, r.show)
}

// recoverGap prints from history what the node handed over and this command never printed.
func (r *inboxReader) recoverGap(ctx context.Context, gap floodlight.Gap) error {
	ids, err := r.ledger.ids()
	if err != nil {
		return err
	}
	have, again := idset.Of(ids), map[floodlight.ID]bool{}
	var missed []floodlight.Message
	last, givenUp := gap.From, 0
	for entry, err := range r.client.Between(ctx, gap.From, gap.To) {
		if err != nil {
			return err
		}
		if last, givenUp = entry.Next, givenUp+entry.GivenUp; !have.Has(entry.ID) && !again[entry.ID] {
			again[entry.ID] = true
			missed = append(missed, entry.Message)
		}
	}
	atEnd, err := givenUpBetween(ctx, r.client, last, gap.To)
	if err != nil {
		return err
	}
	noteGivenUp(r.cmd, givenUp+atEnd)
	for some := range slices.Chunk(missed, floodlight.MaxBatch) {
		if err := r.ledger.deliver(some, r.ledger.receipt, r.show); err != nil {
			return err
		}
	}
	return nil
}

func (r *inboxReader) show(m floodlight.Message) (err error) {
	if r.ledger.torn && hasEarlierOutput(r.out.out) {
		if _, err := fmt.Fprintln(&r.out); err != nil {
			return err
		}
	}
	if r.printed++; r.json {
		err = printJSON(&r.out, schema.FromMessage(m))
	} else {
		err = printMessage(&r.out, m)
	}
	r.ledger.torn = r.out.torn
	return err
}
