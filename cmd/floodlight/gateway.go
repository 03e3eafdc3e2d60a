package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"floodlight.example/floodlight/client"
	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
	"floodlight.example/floodlight/internal/gateway"
	"floodlight.example/floodlight/internal/modem"
	"floodlight.example/floodlight/internal/modem/kiss"
	"floodlight.example/floodlight/internal/modem/meshtastic"
	"floodlight.example/floodlight/internal/modem/port"
)

type gatewayFlags struct {
	modem, callSign       string
	bits, packet, baud    int
	channel               uint32
	dutyPercent, preamble float64
	set                   *pflag.FlagSet
}

func (f *gatewayFlags) addFlags(cmd *cobra.Command) {
	f.set = cmd.Flags()
	f.set.StringVar(&f.modem, "gateway", "", "join other meshes through a slow radio's `modem`: kiss: or meshtastic:, and then a host[:port] or a serial port")
	f.set.StringVar(&f.callSign, "gateway-call-sign", "", "on an amateur band, the operator's `sign`; nothing sealed is then sent")
	f.set.Float64Var(&f.dutyPercent, "gateway-duty", 100, "the most `percent` of any ten minutes for which the modem may send")
	f.set.IntVar(&f.baud, "gateway-baud", 0, "the `speed` of the modem's serial port (default 9600 for kiss, and 115200 for meshtastic)")
	f.set.IntVar(&f.bits, "gateway-bits", 1200, "a KISS modem's `rate` on the air, in bit/s")
	f.set.IntVar(&f.packet, "gateway-packet", 230, "a KISS modem's largest packet, in `bytes`; the same at every gateway")
	f.set.Float64Var(&f.preamble, "gateway-preamble", 400, "the `ms` for which a KISS modem sends before and after a packet")
	f.set.Uint32Var(&f.channel, "gateway-channel", 0, "the `index` of the Meshtastic channel that gateways share")
}

// config is nil if there is to be no gateway.
func (f *gatewayFlags) config() (*gatewayhost.Config, error) {
	kind, address, _ := strings.Cut(f.modem, ":")
	switch {
	case f.modem == "":
		return nil, f.refuse("needs --gateway", "call-sign", "duty", "baud", "bits", "packet", "preamble", "channel")
	case kind != "kiss" && kind != "meshtastic" || address == "":
		return nil, usageErrorf("--gateway must be like kiss:localhost:8001, kiss:/dev/ttyUSB0 or meshtastic:/dev/ttyACM0, not %q", f.modem)
	case !(f.dutyPercent > 0 && f.dutyPercent <= 100) || f.baud < 0:
		return nil, usageErrorf("--gateway-duty must be above 0 and at most 100, and --gateway-baud above 0")
	}
	var sign kiss.CallSign
	var err error
	if f.set.Changed("gateway-call-sign") {
		if sign, err = kiss.ParseCallSign(f.callSign); err != nil {
			return nil, usageErrorf("--gateway-call-sign: %w", err)
		}
	}
	cfg := &gatewayhost.Config{Modem: f.modem, Amateur: f.callSign != ""}
	if kind == "kiss" {
		cfg.Open, err = f.kiss(address, sign)
	} else {
		cfg.Open, err = f.meshtastic(address)
	}
	return cfg, err
}

func (f *gatewayFlags) refuse(why string, names ...string) error {
	for _, name := range names {
		if f.set.Changed("gateway-" + name) {
			return usageErrorf("--gateway-%s %s", name, why)
		}
	}
	return nil
}

func (f *gatewayFlags) kiss(address string, sign kiss.CallSign) (modem.Open, error) {
	const usualPort, usualBaud, slot = "8001", 9600, 100 * time.Millisecond
	channel := gateway.Channel{
		BitsPerSecond: float64(f.bits), PacketBytes: f.packet, Preamble: time.Duration(f.preamble * float64(time.Millisecond)), Slot: slot, Duty: f.dutyPercent / 100,
	}
	switch {
	case f.bits < 50 || !(f.preamble >= 0 && f.preamble <= 10_000):
		return nil, usageErrorf("--gateway-bits must be at least 50, and --gateway-preamble from 0 to 10000")
	case f.packet < gateway.MinPacketBytes || f.packet > kiss.MaxPacketBytes:
		return nil, usageErrorf("--gateway-packet must be from %d to %d", gateway.MinPacketBytes, kiss.MaxPacketBytes)
	}
	if err := kiss.Framed(channel).Check(); err != nil {
		return nil, usageErrorf("--gateway-duty: %w", err)
	}
	return f.through(address, usualPort, usualBaud, func(_ context.Context, wire io.ReadWriteCloser) (modem.Modem, error) {
		return kiss.New(wire, sign, channel), nil
	}), f.refuse("is for a Meshtastic device", "channel")
}

func (f *gatewayFlags) meshtastic(address string) (modem.Open, error) {
	const usualPort, usualBaud, channels = "4403", 115_200, 8
	if f.channel >= channels {
		return nil, usageErrorf("--gateway-channel must be from 0 to %d", channels-1)
	}
	cfg := meshtastic.Config{Channel: f.channel, Amateur: f.callSign != "", Duty: f.dutyPercent / 100}
	return f.through(address, usualPort, usualBaud, func(ctx context.Context, wire io.ReadWriteCloser) (modem.Modem, error) {
		return meshtastic.New(ctx, wire, cfg)
	}), f.refuse("is for a KISS modem: a Meshtastic device has its own setting", "bits", "packet", "preamble")
}

func (f *gatewayFlags) through(address, usualPort string, usualBaud int, drive func(context.Context, io.ReadWriteCloser) (modem.Modem, error)) modem.Open {
	if _, _, err := net.SplitHostPort(address); err != nil && !port.IsSerial(address) {
		address = net.JoinHostPort(strings.Trim(address, "[]"), usualPort)
	}
	return func(ctx context.Context) (modem.Modem, error) {
		wire, err := port.Open(ctx, address, cmp.Or(f.baud, usualBaud))
		if err != nil {
			return nil, err
		}
		return drive(ctx, wire)
	}
}

func hearsGateways(s client.Status) bool { return s.Gateway != nil && len(s.Gateway.Heard) > 0 }

// printGateway adds its rows to the table of a node's status.
func printGateway(table io.Writer, g *gatewayhost.Status) {
	if g == nil {
		return
	} else if g.Fault != "" {
		fmt.Fprintf(table, "gateway\t%s carries nothing for now: %s\n", oneLine(g.Modem), oneLine(g.Fault))
		if g.Waiting > 0 {
			fmt.Fprintf(table, "\tat least %s to send once it works\n", english.Plural(g.Waiting, "packet", ""))
		}
		return
	}
	queue := "nothing waits"
	if g.Waiting > 0 {
		queue = fmt.Sprintf("%s to send, in about %v", english.Plural(g.Waiting, "packet", ""), time.Duration(g.WaitS)*time.Second)
	}
	if g.Lacking > 0 {
		queue += "; other gateways last had " + english.Plural(g.Lacking, "packet", "") + " that this one lacks"
	}
	fmt.Fprintf(table, "gateway\t%s; channel %.1f%% busy, %.1f%% with this modem; %s\n", oneLine(g.Modem), 100*g.Load, 100*g.Sending, queue)
	for _, n := range g.Heard {
		fmt.Fprintf(table, "\thears %s, last %v ago; %.0f%% of packets get through\n", oneLine(n.Name), time.Duration(n.QuietS)*time.Second, 100*n.Quality)
	}
	if len(g.Heard) == 0 {
		fmt.Fprintln(table, "\tIt hears no other gateway yet.")
	}
}
