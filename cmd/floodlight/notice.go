package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/support/textfile"
)

func newNoticeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "notice",
		Short: "Send, update, withdraw and list official notices",
		Long: `A notice shows as verified, above the calls, on each node that trusts this node's key:
see 'floodlight trust'. It may be about 60 KB long, and is named by its topic.`,
		Example: `  floodlight notice send --topic mill-lane --until 6h "Leave Mill Lane now"
  floodlight notice update mill-lane "Leave Mill Lane by the north road"
  floodlight notice withdraw mill-lane "The water has gone down"
  floodlight notice cap warning.xml`,
	}
	cmd.AddCommand(newNoticeSendCommand(), newNoticeUpdateCommand(), newNoticeWithdrawCommand(), newNoticeCAPCommand(),
		listCommand("list", "Show the notices of the keys that the node trusts", (*client.Client).Notices, printNotice))
	cmd.AddCommand(newAnswerCommands()...)
	return cmd
}

// noticeFlags give a notice's text, its end and its priority.
type noticeFlags struct{ file, until, priority string }

var priorities = map[string]call.Priority{"high": call.High, "normal": call.Normal, "low": call.Low}

func (f *noticeFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.file, "file", "", "take the text from this `file`, or from standard input if it is -")
	cmd.Flags().StringVar(&f.until, "until", "", "when it expires: a `time` such as 6h or 2027-01-05T18:00:00-05:00, or never")
	cmd.Flags().StringVar(&f.priority, "priority", "", "its `place` among the notices in force: high, normal or low")
}

// fill leaves the order's end and priority as they are, unless their flags are given.
func (f *noticeFlags) fill(order *client.Order, stdin io.Reader, args []string) error {
	if (f.file == "") == (len(args) == 0) {
		return usageErrorf("give the notice's text, or --file, but not both")
	}
	if priority, known := priorities[f.priority]; known {
		order.Priority = &priority
	} else if f.priority != "" {
		return usageErrorf("--priority is high, normal or low, not %q", f.priority)
	}
	if order.Text = strings.Join(args, " "); f.file != "" {
		in, err := openInput(f.file, stdin)
		if err != nil {
			return err
		}
		defer in.Close()
		if order.Text, err = textfile.Read(in, 2*call.MaxParts*floodlight.MaxBodyBytes); err != nil {
			return fmt.Errorf("%s: %w", f.file, err)
		}
	}
	switch order.Text = strings.TrimSpace(order.Text); {
	case order.Text == "":
		return errors.New("the notice's text is empty")
	case !utf8.ValidString(order.Text):
		return usageErrorf("the text is not valid UTF-8")
	case strings.Contains(order.Text, "urn:oasis:names:tc:emergency:cap"):
		return usageErrorf("this is a CAP alert; send it with 'floodlight notice cap'")
	case f.until == "never":
		order.Forever = true
	case f.until != "":
		end, err := time.Parse(time.RFC3339, f.until)
		if span, _ := time.ParseDuration(f.until); span > 0 {
			order.ForS = max(int64(span.Seconds()), 1)
		} else if err != nil || end.Before(time.Now()) {
			return usageErrorf("--until is a time to come, such as 6h or 2027-01-05T18:00:00-05:00, not %q", f.until)
		}
		order.Until = end
	}
	return nil
}

func newNoticeSendCommand() *cobra.Command {
	var f noticeFlags
	cmd := &cobra.Command{Use: "send [TEXT...]", Short: "Send a notice, and print its topic"}
	topic := cmd.Flags().String("topic", "", "a `name` by which to update or withdraw it (default one made from the text)")
	f.add(cmd)
	return officialCommand(cmd, func(o *official, args []string) error { return o.announce(o.client.SendNotice, &f, *topic, args) })
}

func newNoticeUpdateCommand() *cobra.Command {
	var f noticeFlags
	cmd := &cobra.Command{Use: "update TOPIC [TEXT...]", Short: "Replace a notice's text", Args: cobra.MinimumNArgs(1)}
	f.add(cmd)
	return officialCommand(cmd, func(o *official, args []string) error {
		return o.announce(o.client.UpdateNotice, &f, args[0], args[1:])
	})
}

func newNoticeWithdrawCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "withdraw TOPIC [REASON...]", Short: "Withdraw a notice", Args: cobra.MinimumNArgs(1)}
	return officialCommand(cmd, func(o *official, args []string) error {
		_, err := o.order(o.client.WithdrawNotice, client.Order{Topic: args[0], Text: noteOf(args[1:])})
		return err
	})
}

// ours keeps the notices of the node's office.
func (o *official) ours(all []client.Notice) []client.Notice {
	return slices.DeleteFunc(all, func(n client.Notice) bool { return n.Verified != o.name })
}

// onTopic returns the zero Notice if the office has said nothing on it.
func (o *official) onTopic(topic string) (client.Notice, error) {
	all, err := o.client.NoticesOn(o.cmd.Context(), topic)
	for _, n := range o.ours(all) {
		if n.Topic == topic {
			return n, nil
		}
	}
	return client.Notice{}, err
}

func (o *official) notice(topic string) (client.Notice, error) {
	n, err := o.onTopic(topic)
	switch {
	case err != nil:
	case n.Act != call.Announce:
		err = fmt.Errorf("the node has no notice %q from %s; 'floodlight notice list' shows the topics", topic, o.name)
	case n.ReplacedBy != "":
		err = fmt.Errorf("the notice %q has been replaced by %q; 'floodlight notice list' shows those in force", topic, n.ReplacedBy)
	}
	return n, err
}

type orderFunc = func(context.Context, client.Order) (client.Notice, error)

func (o *official) announce(send orderFunc, f *noticeFlags, topic string, words []string) error {
	order := client.Order{Topic: topic}
	if err := f.fill(&order, o.cmd.InOrStdin(), words); err != nil {
		return err
	}
	n, err := o.order(send, order)
	if err == nil {
		_, err = fmt.Fprintln(o.cmd.OutOrStdout(), oneLine(n.Topic))
	}
	return err
}

func (o *official) order(send orderFunc, order client.Order) (client.Notice, error) {
	n, err := send(o.cmd.Context(), order)
	switch {
	case errors.Is(err, act.ErrStands):
		return n, fmt.Errorf("the notice %q stands; replace it with 'floodlight notice update'", order.Topic)
	case errors.Is(err, call.ErrNotFound) || errors.Is(err, act.ErrNotSeen):
		return n, fmt.Errorf("%w; 'floodlight notice list' shows the topics", err)
	case err != nil:
		return n, unsentOr(err, "some of it may have been saved; repeat the command")
	}
	o.noteIfAlone(1)
	return n, nil
}

func printNotice(out io.Writer, n client.Notice) error {
	state := "stands"
	switch {
	case n.Withdrawal != nil:
		state = strings.TrimSuffix("withdrawn: "+n.Withdrawal.Text, ": ")
	case n.Until.IsZero():
	case n.Until.Before(time.Now()):
		state = "expired at " + n.Until.Local().Format(zonedTime)
	default:
		state += " until " + n.Until.Local().Format(zonedTime)
	}
	if n.EndUnsure {
		state = "may still stand: " + state + " by its desk's clock, which the node cannot check yet"
	}
	if n.Partial && n.Withdrawal == nil {
		state += ", unless there is later word of it that the node lacks"
	}
	if n.Stray {
		state = "cancels an alert that the node lacks; " + state
	}
	if n.Updated && n.Withdrawal == nil {
		state = "updated, " + state
	}
	fmt.Fprintln(out, oneLine(fmt.Sprintf("%s  %s  %s  %s", localTime(n.Sent), n.Topic, n.Verified, state)))
	return errors.Join(printLines(out, "    ", n.Text), printDoubts(out, n))
}
