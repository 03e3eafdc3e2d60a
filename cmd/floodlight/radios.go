package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/radio/lan"
)

// radios holds the kinds that --radio takes. Each one fits its radio to the node's configuration.
var radios = map[string]func(*radioSetup) error{
	"drill": fitDrill,
	"lan":   fitLAN,
	"none":  func(*radioSetup) error { return nil },
}

// radioSetup is what a kind of radio has to work with.
type radioSetup struct {
	*floodlight.Config
	flags    *nodeFlags
	argument string // what follows the colon in --radio KIND:ARGUMENT
	stop     func() // stops the node cleanly
}

type lanFlags struct {
	lan.Config
	mbit float64
}

func (f *lanFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.IntVar(&f.MaxLinks, "max-links", lan.DefaultMaxLinks, "the most links to hold at once")
	flags.StringSliceVar(&f.Peers, "peer", nil, "another node's `host` or host:port, for networks that block discovery (repeatable)")
	flags.StringVar(&f.Listen, "listen", "", fmt.Sprintf("the radio's IPv4 `host:port` (default every interface, on port %d if that is free)", lan.DefaultPort))
	flags.StringSliceVar(&f.Interfaces, "interface", nil, "look for nodes only on the interface of this `name` (repeatable)")
	flags.BoolVar(&f.NoDiscovery, "no-discovery", false, "send no multicast: link only with --peer, and with nodes that name this one")
	flags.Float64Var(&f.mbit, "mbit", lan.DefaultBitsPerSecond/1e6, "the network's `rate` in Mbit/s, which the node plans with")
}

func fitLAN(s *radioSetup) error {
	cfg := s.flags.lan.Config
	cfg.Dir, cfg.Logger, cfg.BitsPerSecond = s.Dir, s.Logger, int(s.flags.lan.mbit*1e6)
	if cfg.MaxLinks < 1 || cfg.BitsPerSecond < 1 {
		return usageErrorf("--max-links and --mbit must be above zero")
	}
	r, err := lan.New(cfg)
	if err != nil {
		return err
	}
	s.Radio = r
	return nil
}
