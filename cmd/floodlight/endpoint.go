package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/web/api/schema"
)

// answerTimeout is how long a command waits for an answer that the node should give at once.
const answerTimeout = 30 * time.Second

// endpoint is where a node's API is, for the node and for its clients alike.
type endpoint struct {
	addr, token string
}

// addFlags leaves the environment to resolve, so that the help never shows a token.
func (e *endpoint) addFlags(cmd *cobra.Command) {
	cmd.Flags().SortFlags = false
	cmd.Flags().StringVar(&e.addr, "api", "", "the `address` of the node's API, HOST:PORT or unix:PATH (default $FLOODLIGHT_API, or "+client.DefaultAddr+")")
	cmd.Flags().StringVar(&e.token, "token", "", "the API's `secret`, needed beyond loopback (default $FLOODLIGHT_TOKEN)")
}

func (e *endpoint) resolve() {
	e.addr = cmp.Or(e.addr, os.Getenv("FLOODLIGHT_API"), client.DefaultAddr)
	e.token = cmp.Or(e.token, os.Getenv("FLOODLIGHT_TOKEN"))
}

// clientCommand gives cmd the flags that find a node, and makes it call run with a client of that node.
func clientCommand(cmd *cobra.Command, run func(cmd *cobra.Command, c *client.Client, args []string) error) *cobra.Command {
	var e endpoint
	e.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		e.resolve()
		c, err := client.New(e.addr, e.token)
		if err != nil {
			return usageErrorf("%w", err)
		}
		defer c.Close()
		return advise(run(cmd, c, args))
	}
	return cmd
}

// advise adds what to do about the errors that every client command can meet.
func advise(err error) error {
	refusal, refused := errors.AsType[*client.Error](err)
	switch {
	case errors.Is(err, client.ErrNoNode):
		return &exitError{exitNoNode, fmt.Errorf("%w\nStart one with 'floodlight node', or say where it is with --api", err)}
	case refused && refusal.Status == http.StatusUnauthorized:
		return errors.New("the node needs its token, and none or a wrong one was given; set FLOODLIGHT_TOKEN or --token")
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("the node gave no answer in %v", answerTimeout)
	}
	return err
}

func statusOf(ctx context.Context, c *client.Client) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	return c.Status(ctx)
}

// reconnectDelay is the pause between tries to reach a node that went away.
const reconnectDelay = 500 * time.Millisecond

// keepFollowing calls follow again whenever it loses the node, until ctx ends or it fails otherwise.
// A quick restart between two requests counts as losing it. A node that has no place for one more viewer is asked again,
// and so is one whose disk has failed or is full, since that may pass.
func keepFollowing(cmd *cobra.Command, c *client.Client, follow func(context.Context) error) error {
	ctx := cmd.Context()
	var lostAt, diskNotedAt time.Time
	for {
		err := follow(client.OneRun(ctx))
		if ctx.Err() != nil {
			return nil // an interrupt is how following ends
		}
		// The node may still hold the request whose connection broke.
		ownRequest := errors.Is(err, floodlight.ErrInboxBusy) && time.Since(lostAt) < schema.MaxWait
		switch {
		case isAway(err):
			cmd.PrintErrln("The node went away. Waiting for it to come back.")
		case isDiskFault(err):
			if time.Since(diskNotedAt) > time.Minute {
				diskNotedAt = time.Now()
				cmd.PrintErrf("The node's disk has failed or is full: %v. Waiting for it to work again.\n", err)
			}
		case !isBusy(err) && !ownRequest:
			return err
		}
		for again := true; again; again = isAway(err) || isBusy(err) {
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(reconnectDelay):
				_, err = statusOf(ctx, c)
			}
		}
		if !ownRequest {
			lostAt = time.Now()
		}
	}
}

// isAway includes a node that is paused, or too slow to answer.
func isAway(err error) bool { return client.Lost(err) || errors.Is(err, context.DeadlineExceeded) }

func isDiskFault(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && (refusal.Status == http.StatusInternalServerError || refusal.Status == http.StatusInsufficientStorage)
}

func isBusy(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.Status == http.StatusServiceUnavailable
}
