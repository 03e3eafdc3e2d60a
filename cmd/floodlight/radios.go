package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/mesh/link"
	"floodlight.example/floodlight/internal/support/power"
	"floodlight.example/floodlight/radio/ble"
	"floodlight.example/floodlight/radio/lan"
	"floodlight.example/floodlight/radio/multi"
)

// radios holds the kinds that --radio takes. Each one fits its radio to the node's configuration.
var radios = map[string]func(*radioSetup) error{
	"drill":   fitDrill,
	"lan":     fitLAN,
	"ble":     fitBLE,
	"lan,ble": fitBoth,
	"ble,lan": fitBoth,
	"none":    func(*radioSetup) error { return nil },
}

// publicRadios are those that a user chooses from.
var publicRadios = []string{"lan", "ble", "lan,ble", "none"}

// radioSetup is what a kind of radio has to work with.
type radioSetup struct {
	*floodlight.Config
	flags    *nodeFlags
	argument string     // what follows the colon in --radio KIND:ARGUMENT
	stop     func()     // stops the node cleanly
	lan      *lan.Radio // set if the node has one
}

type lanFlags struct {
	lan.Config
	mbit    float64
	battery bool
	capped  func() bool // by --max-links
}

func (f *lanFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.IntVar(&f.MaxLinks, "max-links", lan.DefaultMaxLinks, "the most links to hold at once")
	flags.StringSliceVar(&f.Peers, "peer", nil, "another node's `host` or host:port, for networks that block discovery (repeatable)")
	flags.StringSliceVar(&f.ThinPeers, "thin-peer", nil, "as --peer, for a `host` whose line is to carry only SOS and check-ins, and to hold back no status (repeatable)")
	flags.StringSliceVar(&f.Meet, "meet", nil, "as --peer, for a meeting node's `host`; the status then has the radio key that it must list (repeatable)")
	flags.StringVar(&f.Admit, "admit", "", "be a meeting node: link only with the radio keys that this `file` lists, and with up to 64 of them")
	flags.StringVar(&f.Listen, "listen", "", fmt.Sprintf("the lan radio's `host:port` (default every interface, on port %d if that is free)", lan.DefaultPort))
	flags.StringSliceVar(&f.Interfaces, "interface", nil, "look for nodes only on the interface of this `name` (repeatable)")
	flags.BoolVar(&f.NoDiscovery, "no-discovery", false, "send no multicast: link only with --peer, and with nodes that name this one")
	flags.Float64Var(&f.mbit, "mbit", lan.DefaultBitsPerSecond/1e6, "a first guess at the lan radio's `rate`, in Mbit/s")
	flags.BoolVar(&f.battery, "battery", false, "the machine runs on a battery, so let it sleep (default as the system says)")
	f.capped = func() bool { return flags.Changed("max-links") }
	f.Battery = func() bool { return f.battery || !flags.Changed("battery") && power.OnBattery() }
}

func (f *lanFlags) check() error {
	if f.MaxLinks < 1 || f.mbit*1e6 < 1 {
		return usageErrorf("--max-links and --mbit must be above zero")
	}
	return nil
}

func fitLAN(s *radioSetup) (err error) {
	cfg := s.flags.lan.Config
	cfg.Dir, cfg.Logger, cfg.BitsPerSecond = s.Dir, s.Logger, int(s.flags.lan.mbit*1e6)
	if cfg.Admit != "" && !s.flags.lan.capped() {
		cfg.MaxLinks = link.MaxSlots
	}
	if err = s.flags.lan.check(); err == nil {
		s.lan, err = lan.New(cfg)
		s.Radio = s.lan
	}
	return err
}

func fitBLE(s *radioSetup) (err error) {
	if s.flags.lan.Admit != "" {
		return usageErrorf("--admit needs --radio lan, since anyone in range can link over Bluetooth")
	}
	if err = s.flags.lan.check(); err == nil {
		s.Radio, err = ble.New(ble.Config{
			Dir: s.Dir, Adapter: s.argument, MaxLinks: s.flags.lan.MaxLinks, Battery: s.flags.lan.Battery, Logger: s.Logger,
		})
	}
	return err
}

func fitBoth(s *radioSetup) error {
	if err := fitLAN(s); err != nil {
		return err
	}
	if err := fitBLE(s); err != nil {
		return err
	}
	s.Radio = multi.New(s.lan, s.Radio)
	return nil
}
