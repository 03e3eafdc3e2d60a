package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/act"
)

// official speaks through a node that trusts its own key.
type official struct {
	cmd    *cobra.Command
	client *client.Client
	status client.Status
	name   string // of its office
}

// officialCommand is clientCommand for what only a trusted key can say.
func officialCommand(cmd *cobra.Command, run func(o *official, args []string) error) *cobra.Command {
	return clientCommand(cmd, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		o := &official{cmd: cmd, client: c}
		if o.status, err = statusOf(cmd.Context(), c); err != nil {
			return err
		}
		keys, err := c.Trust(cmd.Context())
		if err != nil {
			return err
		}
		for key, name := range keys {
			if fmt.Sprintf("%x", key) == o.status.Identity {
				o.name = name
				return run(o, args)
			}
		}
		return fmt.Errorf("nothing was sent: the node's own key is not among those that it trusts\n"+
			"On this node, and on each that should believe it, run: floodlight trust add %s NAME", o.status.Identity)
	})
}

// say sends each body as an SOS, which is never refused for a full mesh. Saying the same again adds nothing.
func (o *official) say(bodies ...[]byte) error {
	for saved := 0; saved < len(bodies); {
		count, err := o.sayFirst(bodies[saved:])
		if err != nil {
			return fmt.Errorf("%d of %d messages are known to be saved; repeat the command: %w", saved, len(bodies), err)
		}
		saved += count
	}
	o.noteIfAlone(len(bodies))
	return nil
}

// sayFirst sends the first body, or the whole long notice that it begins, and returns how many that was.
func (o *official) sayFirst(bodies [][]byte) (int, error) {
	ctx, cancel := context.WithTimeout(o.cmd.Context(), answerTimeout)
	defer cancel()
	if count := act.PartsAt(bodies); count > 0 {
		err := o.client.SendParts(ctx, bodies[:count])
		// A node that has not been restarted since its upgrade must still take an order.
		if refusal, is := errors.AsType[*client.Error](err); !is || refusal.Status != http.StatusNotFound {
			return count, err
		}
	}
	_, err := o.client.Send(ctx, floodlight.KindSOS, bodies[0], act.OfficialKey)
	return 1, err
}
