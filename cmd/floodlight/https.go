package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/web/gate"
	"floodlight.example/floodlight/internal/web/shelter"
)

// httpsFlags open a node to residents, crews and the desk.
type httpsFlags struct {
	addr, name, cert, key, station string
	noRedirect                     bool
}

func (f *httpsFlags) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.addr, "https", "", "serve residents, crews and the desk over HTTPS at this `host:port`, such as :443")
	flags.StringVar(&f.name, "https-name", "", "the `host` by which phones know this machine (default the certificate's name, or the machine's address)")
	flags.StringVar(&f.cert, "https-cert", "", "the county's certificate and its chain, as a PEM `file` (default one that the node makes)")
	flags.StringVar(&f.key, "https-key", "", "the certificate's key, as a PEM `file` (default the certificate's file)")
	flags.BoolVar(&f.noRedirect, "https-no-redirect", false, "with port 443, leave port 80 alone, on which a typed address is otherwise sent on")
	flags.StringVar(&f.station, "https-station", "", "the `name` of this place, such as \"Lincoln School\", which its residents' calls then give (default that of 'floodlight station set')")
}

// listen returns no listener unless --https is given.
func (f *httpsFlags) listen() (listener net.Listener, cfg shelter.Config, err error) {
	switch err := shelter.CheckName(f.name); {
	case *f == httpsFlags{}:
		return nil, cfg, nil
	case f.addr == "":
		return nil, cfg, usageErrorf("the other --https flags need an address, such as --https :443")
	case f.key != "" && f.cert == "":
		return nil, cfg, usageErrorf("--https-key needs --https-cert")
	case len(f.station) > call.MaxPlaceBytes || !utf8.ValidString(f.station):
		return nil, cfg, usageErrorf("--https-station is a text of at most %d bytes", call.MaxPlaceBytes)
	case err != nil:
		return nil, cfg, usageErrorf("--https-name: %w", err)
	}
	if listener, err = net.Listen("tcp", f.addr); err != nil {
		return nil, cfg, fmt.Errorf("cannot serve on --https %s: %w\nGive a HOST:PORT that is free and needs no privilege, such as :8443", f.addr, err)
	}
	cfg.Addr, cfg.Name = listener.Addr().(*net.TCPAddr), f.name
	cfg.CertFile, cfg.KeyFile = f.cert, f.key
	return listener, cfg, nil
}

// serve answers until ctx ends.
func (f *httpsFlags) serve(ctx context.Context, listener net.Listener, handler http.Handler, s *shelter.Shelter) error {
	go s.Watch(ctx)
	if s.Addr.Port == 443 && !f.noRedirect {
		go func() {
			plain, err := net.ListenTCP("tcp", &net.TCPAddr{IP: s.Addr.IP, Zone: s.Addr.Zone, Port: 80})
			if err == nil {
				err = gate.ServeRedirects(ctx, plain)
			}
			if err != nil {
				s.Logger.Warn("an address that is typed without https:// will not be sent on", "cause", err)
			}
		}()
	}
	return gate.ServeTLS(ctx, listener, handler, s.Certificate)
}

func announceShelter(out io.Writer, s *shelter.Shelter, link func(path string) string) {
	for _, door := range s.Doors() {
		fmt.Fprintln(out, "residents' page is at", door.URL)
	}
	fmt.Fprintf(out, "print their sheet from %s, the crews' from %s and the desk's from %s\n",
		link(shelter.SheetPath), link(shelter.SheetPath+"/crew"), link(shelter.SheetPath+"/desk"))
}
