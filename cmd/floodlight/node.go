package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/http"
	"net/url"
	"os/signal"
	"regexp"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/gatewayhost"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/support/lean"
	"floodlight.example/floodlight/internal/support/logqueue"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/basemap"
	"floodlight.example/floodlight/internal/web/gate"
	"floodlight.example/floodlight/internal/web/page"
	"floodlight.example/floodlight/internal/web/shelter"
	"floodlight.example/floodlight/radio/lan"
)

type nodeFlags struct {
	endpoint
	dataFolder
	radio       string
	maxBytes    string
	callsMemory string
	mapFile     string
	lan         lanFlags
	https       httpsFlags
	helpPoint   helpPointFlags
	gateway     gatewayFlags
}

func newNodeCommand() *cobra.Command {
	var f nodeFlags
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run a node of the mesh, with its page and its HTTP API",
		Long: `Run a node of the mesh until it is interrupted.

It finds other nodes on the same Wi-Fi or Ethernet by itself, stores and relays their
messages, and serves a page and an HTTP API on this machine. The first line that it
prints is "listening on ADDRESS", once it is ready.`,
		Example: `  floodlight node
  floodlight node --peer 192.168.1.20              where the network blocks discovery
  floodlight node --data two --api 127.0.0.1:7912  a second node on this machine
  floodlight node --https :8443                    serve a shelter's residents and crews
  sudo floodlight node --help-point                an open Wi-Fi, for people with no app`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runNode(cmd, &f) },
	}
	flags := cmd.Flags()
	f.addFlag(cmd)
	f.addFlags(cmd)
	flags.StringVar(&f.radio, "radio", "lan", "the `kind` of radio: lan; ble[:hciN] for Bluetooth on Linux; lan,ble for both; or none to run alone")
	flags.StringVar(&f.maxBytes, "max-bytes", "", "the most that the data folder may hold, as a `size` such as 500MB (default half of the disk's free space)")
	flags.StringVar(&f.callsMemory, "calls-memory", humanize.IBytes(index.DefaultMaxBytes), "about the most memory for the index of calls, as a `size`; it changes only the speed")
	flags.StringVar(&f.mapFile, "map", "", "the map that the pages draw, as a PMTiles `file` (default a bare grid)")
	f.https.addFlags(cmd)
	f.helpPoint.addFlags(cmd)
	f.lan.addFlags(cmd)
	f.gateway.addFlags(cmd)
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("radio", cobra.FixedCompletions(publicRadios, cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

func runNode(cmd *cobra.Command, f *nodeFlags) error {
	lean.Runtime()
	f.resolve()
	cfg, err := f.config()
	if err != nil {
		return err
	}
	if err := checkRunner(f.dir); err != nil {
		return err
	}
	// Whoever reads the node's output may stop, or go away.
	signal.Ignore(syscall.SIGPIPE)
	out, log := logqueue.New(cmd.OutOrStdout()), logqueue.New(cmd.ErrOrStderr())
	defer out.Close()
	defer log.Close()
	cfg.Logger = slog.New(slog.NewTextHandler(log, nil))
	slog.SetDefault(cfg.Logger) // for the HTTP server
	callsBytes, err := parseSize("--calls-memory", f.callsMemory)
	if err != nil {
		return err
	}
	kind, argument, _ := strings.Cut(f.radio, ":")
	fit, ok := radios[kind]
	if !ok {
		return usageErrorf("--radio must be one of %q, not %q", publicRadios, f.radio)
	}
	gatewayConfig, err := f.gateway.config()
	if err != nil {
		return err
	}
	var pageOptions []page.Option
	if f.mapFile != "" {
		ground, err := basemap.Open(f.mapFile)
		if err != nil && !store.IsIn(f.dir) { // a later start may have nobody by it, and must carry SOS
			return fmt.Errorf("--map: %w", err)
		} else if err != nil {
			cfg.Logger.Warn("the pages have no map until the file of --map is mended", "cause", err)
			ground = basemap.Await(f.mapFile)
		}
		defer ground.Close()
		pageOptions = append(pageOptions, page.WithMap(ground))
	}

	// Listening comes first, so that a node with a bad address never joins the mesh.
	listener, err := gate.Listen(f.addr, f.token)
	switch {
	case errors.Is(err, gate.ErrNeedsToken):
		return usageErrorf("--api %s: %w; set FLOODLIGHT_TOKEN or --token, or use 127.0.0.1", f.addr, err)
	case gate.InUse(err):
		return fmt.Errorf("%s is in use, perhaps by a node that is already running\nA second node needs its own --api and --data", f.addr)
	case err != nil:
		return fmt.Errorf("cannot serve on --api %s: %w", f.addr, err)
	}
	defer listener.Close()
	if err := f.helpPoint.listen(cmd, &f.https); err != nil {
		return err
	}
	public, shelterConfig, err := f.https.listen()
	if err != nil {
		return err
	}
	if public != nil {
		defer public.Close()
	}

	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	setup := radioSetup{Config: &cfg, flags: f, argument: argument, stop: stop}
	if err := fit(&setup); err != nil {
		return err
	}
	first := !store.IsIn(f.dir)
	s, err := station.OpenAttended(cfg, int(min(callsBytes, math.MaxInt)))
	if errors.Is(err, floodlight.ErrFolderInUse) {
		return fmt.Errorf("%w\nA second node needs its own --data", err)
	} else if err != nil {
		return fmt.Errorf("cannot start the node: %w", err)
	}
	var gateway func() gatewayhost.Status
	if gatewayConfig != nil {
		gateway = s.StartGateway(*gatewayConfig, cfg.Logger).Status
		pageOptions = append(pageOptions, page.WithRadio(func() bool { return len(gateway().Lately()) > 0 }))
	}
	mounts := map[string]http.Handler{"/": page.New(s.Node, s.Index, pageOptions...)}
	var place *shelter.Shelter
	if public != nil {
		shelterConfig.Dir, shelterConfig.Logger = f.dir, cfg.Logger
		place = shelter.Open(shelterConfig)
		maps.Copy(mounts, place.Sheets())
	}
	served := api.Config{
		Token: f.token, Version: version(), Dir: f.dir, Station: f.https.station, Mounts: mounts, Gateway: gateway,
		Calls: s.Index, Writer: s.Writer, Herald: s.Herald, Trust: s.Trusted.Keys, TrustFault: s.Trusted.Fault,
	}
	if place != nil {
		served.DeskToken = func() string { return place.Tokens()[api.Desk] }
	}
	if f.https.cert != "" {
		served.CertificateEnd = place.CountyEnd
	}
	handler := api.New(s.Node, served)
	announce(out, f, listener, setup.lan, s.Node.Status())
	servers, ctx := errgroup.WithContext(ctx)
	servers.Go(func() error { return gate.Serve(ctx, listener, f.guarded(handler, cfg.Logger)) })
	if place != nil {
		secure := f.helpPoint.serve(ctx, servers, out, place, handler, first)
		announceShelter(out, place, func(path string) string { return f.link(listener, path) })
		servers.Go(func() error { return f.https.serve(ctx, public, secure, place) })
	}
	err = servers.Wait()
	if closeErr := s.Close(); closeErr != nil { // no answer rests on what a stop writes
		cfg.Logger.Warn("the node has stopped, but not cleanly", "cause", closeErr)
	}
	return err
}

// guarded keeps a short token to the node's machine. To refuse to start would stop the node from carrying SOS.
func (f *nodeFlags) guarded(handler http.Handler, log *slog.Logger) http.Handler {
	if !api.Guessable(f.token) {
		return handler
	}
	log.Warn("the token is short enough to guess, so the API answers only at localhost")
	return api.OnlyOwnMachine(handler)
}

func (f *nodeFlags) config() (cfg floodlight.Config, err error) {
	if err := f.find(); err != nil {
		return cfg, err
	}
	if cfg.Dir = f.dir; f.maxBytes != "" {
		cfg.MaxBytes, err = parseSize("--max-bytes", f.maxBytes)
	}
	return cfg, err
}

// decimalComma finds a comma that does not mark off thousands. ParseBytes drops every one.
var decimalComma = regexp.MustCompile(`^0*,|,(\d{0,2}(\D|$)|\d{4})`)

func parseSize(flag, text string) (int64, error) {
	if decimalComma.MatchString(text) {
		return 0, usageErrorf("%s takes a decimal point, as in 1.5GB, not %q", flag, text)
	}
	size, err := humanize.ParseBytes(text)
	if err != nil || int64(size) <= 0 {
		return 0, usageErrorf("%s must be a size such as 500MB, not %q", flag, text)
	}
	return int64(size), nil
}

func announce(out io.Writer, f *nodeFlags, listener net.Listener, radio *lan.Radio, status floodlight.Status) {
	fmt.Fprintln(out, "listening on", gate.Address(listener))
	fmt.Fprintf(out, "node %s, radio %s, %d messages in %s\n", status.Fingerprint, f.radio, status.Messages, f.dir)
	if radio != nil {
		fmt.Fprintln(out, "its radio is on", radio.LocalAddr())
	}
	if _, ok := listener.Addr().(*net.TCPAddr); ok {
		fmt.Fprintln(out, "its page is at", f.link(listener, "/"))
		if strings.ContainsAny(f.token, "%&#;") || strings.HasSuffix(f.token, "+") {
			fmt.Fprintln(out, "the token has signs that must be percent-encoded in a link")
		}
	}
}

// link is how the node's owner opens a path of the API. For a Unix socket it is the path alone.
func (f *nodeFlags) link(listener net.Listener, path string) string {
	tcp, ok := listener.Addr().(*net.TCPAddr)
	switch {
	case !ok:
		return path
	case f.token == "":
		return gate.Address(listener) + path
	}
	link := url.URL{Scheme: "http", Host: tcp.String(), Path: path, RawQuery: "token=YOUR-TOKEN"}
	if tcp.IP.IsUnspecified() {
		link.Host = fmt.Sprint("THIS-MACHINE:", tcp.Port)
	}
	return link.String()
}
