//go:build !unix

package main

import (
	"errors"

	"github.com/spf13/cobra"
)

var errNeedsUnix = errors.New("drills and the demo need Unix signals and sockets: use Linux, macOS or WSL, or 'floodlight sim'")

func newDrillCommand() *cobra.Command { return unixOnly("drill") }
func newDemoCommand() *cobra.Command  { return unixOnly("demo") }
func fitDrill(*radioSetup) error      { return errNeedsUnix }

func unixOnly(name string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: "Not available on this system", DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error { return errNeedsUnix },
	}
}
