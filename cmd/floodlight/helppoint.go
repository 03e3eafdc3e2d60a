package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/gate"
	"floodlight.example/floodlight/internal/web/helppoint"
	"floodlight.example/floodlight/internal/web/portal"
	"floodlight.example/floodlight/internal/web/shelter"
)

const defaultWiFi = "SOS Help - Ayuda"

// helpPointFlags let people with no app call from a network that the node makes.
type helpPointFlags struct {
	helppoint.Point
	plain net.Listener
}

func (f *helpPointFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.Adapter, "help-point", "", "make an open Wi-Fi whose SOS form opens by itself on any phone, on Linux as root; --help-point=`NAME` picks an adapter, or a cable to an access point")
	flags.Lookup("help-point").NoOptDefVal = helppoint.Auto
	flags.StringVar(&f.Name, "wifi-name", "", "the `name` of the help point's Wi-Fi (default \""+defaultWiFi+"\")")
	flags.IntVar(&f.Channel, "wifi-channel", 6, "its channel, such as 1, 6 or 11")
	flags.StringVar(&f.Country, "wifi-country", "", "the `country` whose rules its radio follows, such as US (default the machine's)")
}

// listen takes port 80, and has the full page served as well.
func (f *helpPointFlags) listen(cmd *cobra.Command, https *httpsFlags) (err error) {
	if f.Adapter == "" {
		if f.Name+f.Country != "" || cmd.Flags().Changed("wifi-channel") {
			return usageErrorf("the --wifi flags need --help-point")
		}
		return nil
	}
	checked := f.Config
	checked.Name = cmp.Or(f.Name, defaultWiFi)
	if err := checked.Check(); err != nil {
		return usageErrorf("%w", err)
	}
	https.addr, https.noRedirect = cmp.Or(https.addr, ":443"), true
	if host, _, _ := net.SplitHostPort(https.addr); host != "" {
		return usageErrorf("a help point serves on every address, so give --https only a port, such as :443")
	}
	if f.plain, err = net.Listen("tcp4", ":80"); err != nil {
		return fmt.Errorf("a help point needs port 80, where phones look for it: %w\nRun it with sudo, and stop any web server on this machine", err)
	}
	return nil
}

// start makes the network. Its sheet has the Wi-Fi's name unless that is an access point's, and was not given.
func (f *helpPointFlags) start(ctx context.Context, out io.Writer, place *shelter.Shelter) error {
	named := f.Name != ""
	f.Name, f.Logger = cmp.Or(f.Name, defaultWiFi), place.Logger
	if doors := place.Doors(); !place.CountyEnd().IsZero() && len(doors) > 0 {
		f.State = doors[0].URL + portal.StatePath[1:]
	}
	place.HelpPoint = func() (point shelter.HelpPoint) {
		if n := f.Network(); n != nil {
			if point.Addr = n.Addr; n.WiFi || named {
				point.WiFi = f.Name
			}
		}
		return point
	}
	if err := f.Start(ctx); err != nil {
		return err
	}
	switch n := f.Network(); {
	case n.WiFi:
		fmt.Fprintf(out, "the help point is the open Wi-Fi %q on %s, and its form is at http://%v/\n", f.Name, n.Adapter, n.Addr)
	case n.Leases:
		fmt.Fprintf(out, "the help point gives out addresses on %s, and its form is at http://%v/\n", n.Adapter, n.Addr)
	default:
		fmt.Fprintf(out, "the help point gives out no addresses on %s, which already has one: have its router name %v as the DNS server\n", n.Adapter, n.Addr)
	}
	return nil
}

// serve runs the help point, if there is to be one, and returns the handler of HTTPS. Only a folder's first start fails
// with its network: a later one may have nobody by it, and must carry SOS.
func (f *helpPointFlags) serve(ctx context.Context, servers *errgroup.Group, out io.Writer, place *shelter.Shelter, handler http.Handler, first bool) http.Handler {
	if f.Adapter == "" {
		return place.WithRoles(handler)
	}
	form := portal.New(portal.Config{API: api.WithRoles(nil, handler), Secret: place.Secret("portal.key"), Hardware: f.Hardware, FullPage: place.URLAt})
	servers.Go(func() error { return gate.ServePlain(ctx, f.plain, form.Plain()) })
	err := f.start(ctx, out, place)
	servers.Go(func() error {
		if err != nil && first {
			return fmt.Errorf("--help-point: %w", err)
		} else if err != nil {
			f.Logger.Error("the help point cannot start, and will be tried again", "cause", err)
		}
		f.Run(ctx)
		return nil
	})
	both := http.NewServeMux()
	both.Handle(portal.Path, form)
	both.Handle(portal.Path+"/", form)
	both.Handle("/", place.WithRoles(handler))
	return both
}
