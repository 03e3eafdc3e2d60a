// Command floodlight runs a node of the mesh, talks to one, and tests meshes in the lab.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// commands lists the subcommands, one a line, in the order that the help shows them.
func commands() []*cobra.Command {
	return []*cobra.Command{
		// A node and its clients.
		newNodeCommand(),
		newSendCommand(),
		newInboxCommand(),
		newHistoryCommand(),
		newStatusCommand(),
		newBackupCommand(),
		newRestoreCommand(),

		// The county's desk.
		newStationCommand(), newThreadCommand(),
		newDispatchCommand(),
		newSafeCommand(),
		newReportCommand(),
		newExportCommand(),
		newTAKCommand(),
		newNoticeCommand(),
		newCloseCommand(),
		newExerciseCommand(),
		newTrustCommand(), newEnrolCommand(),

		// The simulator.
		newSimCommand(),

		// Real processes.
		newDrillCommand(),
		newDemoCommand(),

		// Scenarios and reports.
		newScenarioCommand(),
	}
}

// Exit codes, beside 0 for success.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitNoNode      = 3
	exitTryLater    = 4
	exitInterrupted = 130
)

// exitError ends the program with a code of its own.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }
func (e *exitError) Unwrap() error { return e.err }

// usageErrorf reports a command line that makes no sense.
func usageErrorf(format string, args ...any) error {
	return &exitError{exitUsage, fmt.Errorf(format, args...)}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels the command's context. A second one ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(execute(ctx, newRootCommand()))
}

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "floodlight",
		Short: "Carry emergency messages between phones, with no towers, servers or internet",
		Example: `  floodlight demo                          watch a small mesh on this machine
  floodlight node                          join the mesh on this Wi-Fi or Ethernet
  floodlight send --sos "Two on the roof"  send an SOS through that node
  floodlight history --follow              watch messages arrive`,
		Version:       version() + commit(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(commands()...)
	root.InitDefaultHelpCmd()
	root.InitDefaultCompletionCmd()
	for _, cmd := range root.Commands() { // cobra would answer any words with the help, and success
		if cmd.Name() == "help" {
			cmd.Args = namesCommand
		} else if !cmd.Runnable() {
			cmd.Args = cobra.NoArgs
			cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
	}
	return root
}

func namesCommand(help *cobra.Command, args []string) error {
	topic, rest, err := help.Root().Find(args)
	if err != nil || !topic.HasSubCommands() {
		return err
	}
	return cobra.NoArgs(topic, rest)
}

// execute runs the command line, prints its error if it has one, and returns the exit code.
func execute(ctx context.Context, root *cobra.Command) int {
	parsed := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		// Cobra checks these only after this hook, where they would pass for the command's own errors.
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		parsed = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		return exitInterrupted
	}
	code := exitFailed
	if exit, ok := errors.AsType[*exitError](err); ok {
		code = exit.code
	} else if !parsed {
		code = exitUsage
	}
	root.PrintErrln("floodlight:", err)
	if code == exitUsage {
		root.PrintErrf("Run '%s --help' for usage.\n", cmd.CommandPath())
	}
	return code
}
