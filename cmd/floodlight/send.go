package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/api/schema"
)

const savedAlone = "Saved. The node has no links now, and will pass the message on when it finds one."

var beginsWithSOS = regexp.MustCompile(`(?i)^[^\pL\pN]*s\.?o\.?s([^\pL\pN]|$)`)

type sendFlags struct {
	sos, json       bool
	kind, file, key string
	at              string
	details         call.Body
}

func newSendCommand() *cobra.Command {
	var f sendFlags
	cmd := &cobra.Command{
		Use:   "send [TEXT...]",
		Short: "Send a message through a running node",
		Long: `Send a status or an SOS of up to 2,048 bytes, and print its id.

The id comes once the message is safe on the node's disk. From then on the mesh carries
it to every node that can be reached, now or later.`,
		Example: `  floodlight send --sos "Two on the roof at Mill Lane"
  floodlight send --sos --for-other --at 38.314,-76.421 --people 2 "My neighbours cannot walk"
  floodlight send "Shelter at the school is open"
  floodlight send --key boat-7-report-12 "Fuel low"   safe to repeat
  floodlight send --file reading.bin`,
	}
	flags := cmd.Flags()
	flags.BoolVar(&f.sos, "sos", false, "send an SOS: short for --kind sos")
	flags.StringVar(&f.kind, "kind", "status", "the message's `kind`: sos or status")
	flags.StringVar(&f.file, "file", "", "send the bytes of this `file` as they are, or of standard input if it is -")
	flags.StringVar(&f.key, "key", "", "an idempotency `key`: a repeat with the same key, kind and body is the same message")
	flags.BoolVar(&f.json, "json", false, "print JSON")
	flags.StringVar(&f.at, "at", "", "the `position`, such as 38.314,-76.421")
	flags.Func("people", "the `number` of people who need help", func(text string) (err error) {
		f.details.People, err = strconv.Atoi(text) // IntVar would take 010 for 8
		return err
	})
	flags.StringVar(&f.details.Name, "name", "", "a `name` to go with the message")
	flags.BoolVar(&f.details.ForOther, "for-other", false, "the call is for someone else")
	cmd.MarkFlagsMutuallyExclusive("sos", "kind")
	for _, detail := range []string{"at", "people", "name", "for-other"} {
		cmd.MarkFlagsMutuallyExclusive("file", detail)
	}
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("kind", cobra.FixedCompletions([]string{"sos", "status"}, cobra.ShellCompDirectiveNoFileComp)))
	return clientCommand(cmd, f.run)
}

func (f *sendFlags) run(cmd *cobra.Command, c *client.Client, args []string) error {
	kind, err := floodlight.ParseKind(f.kind)
	if err != nil {
		return usageErrorf("%w", err)
	}
	if f.sos {
		kind = floodlight.KindSOS
	}
	// Taking the word for text would send an emergency as a mere status.
	if len(args) > 0 && beginsWithSOS.MatchString(args[0]) && !f.sos && !cmd.Flags().Changed("kind") {
		return usageErrorf("to send an SOS, add --sos; to send a status that begins with that word, add --kind status")
	}
	if kind != floodlight.KindSOS && (f.details.ForOther || f.details.People != 0) {
		return usageErrorf("--people and --for-other describe a call for help, so add --sos")
	}
	body, err := f.body(cmd.InOrStdin(), args)
	if err != nil {
		return err
	}
	// Every send has a key, so that one whose answer is lost can be repeated.
	if f.key == "" {
		f.key = rand.Text()
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), answerTimeout)
	defer cancel()
	id, err := c.Send(ctx, kind, body, f.key)
	if err != nil {
		return f.explain(err)
	}
	if f.json {
		return printJSON(cmd.OutOrStdout(), schema.Saved{ID: schema.ID(id)})
	}
	if _, err := fmt.Fprintln(cmd.OutOrStdout(), id); err != nil {
		return err
	}
	if status, err := c.Status(ctx); err == nil && status.Alone && !hearsGateways(status) {
		cmd.PrintErrln(savedAlone)
	}
	return nil
}

func (f *sendFlags) explain(err error) error {
	if _, full := errors.AsType[*floodlight.MeshFullError](err); full {
		return &exitError{exitTryLater, fmt.Errorf("not saved: %w", err)}
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code != schema.CodeInternal || errors.Is(err, client.ErrNoNode) {
		return fmt.Errorf("not saved: %w", err)
	}
	code, cause := exitFailed, advise(err).Error()
	if errors.Is(err, context.Canceled) {
		code, cause = exitInterrupted, "interrupted"
	}
	return &exitError{code, fmt.Errorf("%s\nThe message may have been saved. To be sure of it, repeat the command with --key %s", cause, f.key)}
}

func (f *sendFlags) body(stdin io.Reader, args []string) ([]byte, error) {
	text := strings.Join(args, " ")
	switch {
	case (f.file == "") == (len(args) == 0):
		return nil, usageErrorf("give the message's text, or --file, but not both")
	case text == "-":
		return nil, usageErrorf("to send standard input, use --file -")
	case !utf8.ValidString(text):
		return nil, usageErrorf("the text is not valid UTF-8; to send other bytes, use --file")
	case f.file == "":
		return f.withDetails(text)
	}
	in, err := openInput(f.file, stdin)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	body, err := io.ReadAll(io.LimitReader(in, floodlight.MaxBodyBytes+1))
	if len(body) > floodlight.MaxBodyBytes {
		return nil, fmt.Errorf("not saved: %w", floodlight.ErrTooLong)
	}
	return body, err
}

// withDetails leaves a text alone if there are none, as a script may have written its own trailer.
func (f *sendFlags) withDetails(text string) ([]byte, error) {
	body := f.details
	if f.at != "" {
		at, withinM, ok := call.ParseCoarsePosition(f.at, nil)
		if body.At, body.WithinM = &at, withinM; !ok {
			return nil, usageErrorf("--at is %s, not %.40q", call.PositionForm, f.at)
		}
	}
	if body == (call.Body{}) {
		return []byte(text), nil
	}
	if call.Parse([]byte(text)).Text != text {
		return nil, usageErrorf("the text has a trailer, so give the details in that")
	}
	body.Text = text
	if err := body.CheckDetails(); err != nil {
		return nil, usageErrorf("%w", err)
	}
	return body.Encode(), nil
}

// openInput opens a file, or standard input for "-".
func openInput(path string, stdin io.Reader) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(stdin), nil
	}
	return os.Open(path)
}
