package helppoint

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const instead = "Plug in a USB Wi-Fi adapter that can be an access point, or cable an access point to this machine and name that port, as in --help-point=eth0"

var offersAccessPoint = regexp.MustCompile(`(?m)^\s*\* AP$`)

type adapter struct {
	net.Interface
	radio string // such as phy0, or empty for a cable
}

func (a adapter) file(name string) string { return filepath.Join("/sys/class/net", a.Name, name) }

func contents(path string) string {
	text, _ := os.ReadFile(path) // a setting that is absent is empty
	return strings.TrimSpace(string(text))
}

// choose finds an adapter by its name. Auto spares one that has joined a network, if there is another.
func choose(ctx context.Context, name string) (best adapter, _ error) {
	all, err := net.Interfaces()
	if err != nil {
		return best, err
	}
	var names []string
	var unfit []error
	for _, each := range all {
		if each.Flags&net.FlagLoopback != 0 {
			continue
		}
		a := adapter{Interface: each}
		a.radio, names = contents(a.file("phy80211/name")), append(names, a.Name)
		if name != a.Name && (name != Auto || a.radio == "") {
			continue
		}
		if err := a.check(ctx); err != nil {
			unfit = append(unfit, err)
		} else if best.Name == "" || best.address().IsValid() && !a.address().IsValid() {
			best = a
		}
	}
	switch {
	case best.Name != "":
		return best, nil
	case unfit != nil:
		return best, errors.Join(unfit...)
	case name == Auto:
		return best, fmt.Errorf("this machine has no Wi-Fi adapter, only %q\n%s", names, instead)
	}
	return best, fmt.Errorf("this machine has no adapter named %q, only %q", name, names)
}

func (a adapter) check(ctx context.Context) error {
	if a.radio == "" {
		return nil
	}
	abilities, err := output(ctx, "iw", "phy", a.radio, "info")
	switch {
	case err != nil:
		return err
	case !offersAccessPoint.MatchString(abilities):
		return fmt.Errorf("%s can only join a network, and cannot be an access point\n%s", a.Name, instead)
	case contents(a.radioSwitch("hard")) == "1":
		return fmt.Errorf("%s is turned off by a switch or key on the machine, or in its firmware's settings", a.Name)
	}
	if joined, _ := output(ctx, "iw", "dev", a.Name, "link"); strings.HasPrefix(joined, "Connected") && !a.managed(ctx) {
		return fmt.Errorf("%s has joined a network under another program, such as wpa_supplicant or iwd; stop that first", a.Name)
	}
	return nil
}

func (a adapter) radioSwitch(kind string) string {
	paths, _ := filepath.Glob(a.file("phy80211/rfkill*/" + kind)) // the pattern is sound
	return strings.Join(paths[:min(len(paths), 1)], "")
}

// managed reports whether NetworkManager runs the adapter.
func (a adapter) managed(ctx context.Context) bool {
	managed, err := output(ctx, "nmcli", "--get-values", "GENERAL.NM-MANAGED", "device", "show", a.Name)
	return err == nil && managed == "yes"
}

func (a adapter) addresses() (all []netip.Addr) {
	found, _ := a.Addrs() // one that has gone has none
	for _, each := range found {
		if p, err := netip.ParsePrefix(each.String()); err == nil && p.Addr().Is4() && p.Addr().IsGlobalUnicast() {
			all = append(all, p.Addr())
		}
	}
	return all
}

func (a adapter) has(addr netip.Addr) bool { return slices.Contains(a.addresses(), addr) }

// address is the one that the adapter has on some other network, if any.
func (a adapter) address() netip.Addr {
	return cmp.Or(slices.DeleteFunc(a.addresses(), func(addr netip.Addr) bool { return addr == own.Addr() })...)
}
