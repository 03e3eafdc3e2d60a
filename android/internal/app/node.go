package app

import (
	"archive/zip"
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/android/internal/news"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/station"
	"floodlight.example/floodlight/internal/dispatch/trust"
	"floodlight.example/floodlight/internal/web/api"
	"floodlight.example/floodlight/internal/web/page"
	"floodlight.example/floodlight/radio/lan"
	"floodlight.example/floodlight/radio/multi"
	"floodlight.example/floodlight/radio/phone"
)

const (
	// TrustEntry is where an APK has its county's keys.
	TrustEntry = "assets/trust.txt"
	// callsBytes is small, since a phone gives an app little memory.
	callsBytes = 24 << 20
	// newsPause lets the parts of a notice arrive together, and bounds the work in a surge.
	newsPause = time.Second
	// newsTime is enough to review the notifications.
	newsTime = 2 * time.Second
)

// node is the mesh's, with its radios, its page and its notifications.
type node struct {
	*station.Station
	bluetooth *phone.Radio
	trusted   call.Trust
	handler   http.Handler

	stirred chan struct{}
	stop    context.CancelFunc
	work    sync.WaitGroup
}

func (a *app) openNode() (_ *node, err error) {
	dir, socket := a.path("node"), a.path("bluetooth.sock")
	n := &node{trusted: a.adoptKeys(dir), stirred: make(chan struct{}, 1)}
	if n.bluetooth, err = phone.New(phone.Config{Dir: dir, Socket: socket, Awake: a.java.awake, Logger: a.log}); err != nil {
		return nil, err
	}
	// The node starts from its fastest radio's rate, and most phones will have only Bluetooth. It measures a faster link by itself.
	slow := n.bluetooth.Limits()
	wifi, err := lan.New(lan.Config{
		Dir: dir, Listen: a.Listen, Networks: a.networks, Logger: a.log,
		BitsPerSecond: slow.BitsPerSecond, Battery: func() bool { return slow.Battery },
	})
	if err != nil {
		return nil, err
	}
	both := wakeful{multi.New(wifi, n.bluetooth), a.java.awake}
	a.java.setDozing(false)
	cfg := floodlight.Config{Dir: dir, Radio: both, Logger: a.log, Dozing: a.java.setDozing, BatteryLow: func() bool { return a.facts.Load().batteryLow }}
	if n.Station, err = station.Open(cfg, callsBytes); err != nil {
		a.java.setDozing(true)
		return nil, err
	}
	a.java.order("bluetooth", socket)
	n.Index.SetTrust(n.trusted)
	n.handler = api.New(n.Node, api.Config{
		Token: a.web.token, Version: a.Version, Calls: n.Index, Writer: n.Writer, Herald: n.Herald,
		Mounts: map[string]http.Handler{"/": page.New(n.Node, n.Index)},
	})
	var ctx context.Context
	ctx, n.stop = context.WithCancel(context.Background())
	n.work.Go(func() { n.stirAtNews(ctx, a.java.awake) })
	n.work.Go(func() { a.notify(ctx, n) })
	return n, nil
}

func (n *node) close() error {
	n.stop()
	n.work.Wait()
	return n.Close()
}

// adoptKeys makes the APK's keys the only ones that the folder trusts, so that an upgrade can also take one away.
func (a *app) adoptKeys(dir string) call.Trust {
	_ = trust.SetAside(dir) // if it fails, Edit says so
	before, _ := trust.Load(dir)
	keys, err := keysOf(a.APK)
	if err != nil {
		a.log.Warn("the app's own keys cannot be read, so it keeps those that it had", "error", err)
		return before
	}
	if !maps.Equal(before, keys) {
		err = trust.Edit(dir, func(kept call.Trust) error {
			clear(kept)
			maps.Copy(kept, keys)
			return nil
		})
	}
	if err != nil {
		a.log.Warn("the county's keys are trusted, but could not be saved", "error", err)
	}
	return keys
}

func keysOf(apk string) (call.Trust, error) {
	archive, err := zip.OpenReader(apk)
	if err != nil {
		return nil, err
	}
	defer archive.Close()
	list, err := archive.Open(TrustEntry)
	if err != nil {
		return nil, err
	}
	defer list.Close()
	return trust.Parse(list)
}

func (a *app) networks() (all []lan.Network, _ error) {
	for _, n := range a.facts.Load().networks {
		if n.handle != "" { // a hotspot's routes hold for every socket
			n.Bind = func(fd uintptr) error { return a.router.bind(fd, n.handle) }
		}
		all = append(all, n.Network)
	}
	return all, nil
}

// stir has the notifications reviewed.
func (n *node) stir() {
	select {
	case n.stirred <- struct{}{}:
	default:
	}
}

func (n *node) stirAtNews(ctx context.Context, awake func(time.Duration)) {
	for end := floodlight.Start; n.Node.Wait(ctx, end) == nil; n.stir() {
		awake(newsPause + newsTime)
		select {
		case <-ctx.Done():
			return
		case <-time.After(newsPause):
		}
		end = n.Node.Status().End
	}
}

func (a *app) notify(ctx context.Context, n *node) {
	watch := news.New(n.Station, a.java, a.path("news.json"))
	for failed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.stirred:
		}
		n.Herald.SetPower(a.facts.Load().supply)
		err := watch.Review(ctx, a.facts.Load().language)
		if err != nil && !failed && ctx.Err() == nil {
			a.log.Warn("notifications may be late, or come twice", "error", err)
		}
		failed = err != nil
	}
}
