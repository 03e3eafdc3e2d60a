package main

import (
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/trust"
	"floodlight.example/floodlight/internal/store/vfs"
)

func newTrustCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "trust",
		Short: "Choose the keys whose notices are official",
		Long: `Choose the keys that this node trusts. Their notices show as verified, and they can close calls.

The list is a file in the data folder, and a running node follows it. It cannot be changed
through the API, so a phone that uses the node's page cannot add to it.`,
		Example: `  floodlight trust key "County EOC" > county.txt   on the county's node
  floodlight trust add --file county.txt           on every node, that one too`,
	}
	cmd.AddCommand(newTrustKeyCommand(), newTrustAddCommand(), newTrustRemoveCommand(), newTrustListCommand())
	return cmd
}

func newTrustKeyCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "key NAME...",
		Short: "Print the running node's key with a name, for other nodes to trust",
		Args:  cobra.MinimumNArgs(1),
	}, func(cmd *cobra.Command, c *client.Client, args []string) error {
		status, err := statusOf(cmd.Context(), c)
		if err != nil {
			return err
		}
		key, name, err := trust.ParseLine(status.Identity + " " + strings.Join(args, " "))
		if err != nil {
			return usageErrorf("%w", err)
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), trust.Format(client.Trust{key: name}))
		return err
	})
}

func newTrustAddCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "add [KEY NAME...]", Short: "Trust a key, or give it another name"}
	file := cmd.Flags().String("file", "", "add every key in this `file`, which has a key and its name on each line")
	return folderCommand(cmd, func(cmd *cobra.Command, dir string, args []string) error {
		added, err := keysToAdd(*file, args)
		if err != nil {
			return err
		}
		if err := editTrust(cmd, dir, func(keys client.Trust) error { maps.Copy(keys, added); return nil }); err != nil {
			return err
		}
		for key, name := range added {
			cmd.PrintErrf("%s now trusts %s as %s.\n", dir, floodlight.Fingerprint(key[:]), name)
		}
		return nil
	})
}

func editTrust(cmd *cobra.Command, dir string, change func(client.Trust) error) error {
	if err := checkOwner(dir); err != nil {
		return err
	}
	if err := trust.Edit(dir, change); err != nil {
		return err
	}
	if !vfs.InUse(dir) {
		cmd.PrintErrf("No node is running on %s, so this holds from its next start.\n", dir)
	}
	return nil
}

func keysToAdd(file string, args []string) (client.Trust, error) {
	if (file == "") == (len(args) == 0) {
		return nil, usageErrorf("give a key and its name, or --file, but not both")
	}
	if file == "" {
		key, name, err := trust.ParseLine(strings.Join(args, " "))
		if err != nil {
			return nil, usageErrorf("%w", err)
		}
		return client.Trust{key: name}, nil
	}
	keys, err := trust.ParseFile(file)
	if err == nil && len(keys) == 0 {
		err = fmt.Errorf("%s has no keys", file)
	}
	return keys, err
}

func newTrustRemoveCommand() *cobra.Command {
	return folderCommand(&cobra.Command{
		Use:   "remove KEY|FINGERPRINT|NAME",
		Short: "Stop trusting a key: its notices go, and the calls that it closed open again",
		Args:  cobra.MinimumNArgs(1),
	}, func(cmd *cobra.Command, dir string, args []string) error {
		which := strings.Join(args, " ")
		removed := client.Trust{}
		err := editTrust(cmd, dir, func(keys client.Trust) error {
			for key, name := range keys {
				if strings.EqualFold(which, name) || strings.EqualFold(which, fmt.Sprintf("%x", key)) || strings.EqualFold(which, floodlight.Fingerprint(key[:])) {
					removed[key] = name
					delete(keys, key)
				}
			}
			if len(removed) == 0 {
				return fmt.Errorf("%s has no %q", trust.Path(dir), which)
			}
			return nil
		})
		if err != nil {
			return err
		}
		for key, name := range removed {
			cmd.PrintErrf("%s no longer trusts %s as %s.\n", dir, floodlight.Fingerprint(key[:]), name)
		}
		return nil
	})
}

func newTrustListCommand() *cobra.Command {
	return folderCommand(&cobra.Command{
		Use:   "list",
		Short: "Print the trusted keys, in the form that add --file reads",
		Args:  cobra.NoArgs,
	}, func(cmd *cobra.Command, dir string, _ []string) error {
		keys, fault := trust.Load(dir)
		if fault != nil && len(keys) > 0 {
			fault = fmt.Errorf("%w\nThe keys that are printed still count, and no others", fault)
		}
		_, err := fmt.Fprint(cmd.OutOrStdout(), trust.Format(keys))
		return errors.Join(fault, err)
	})
}
