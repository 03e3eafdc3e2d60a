package helppoint

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"
	"time"
)

// session is one run of a help point, from taking the adapter to giving it back.
type session struct {
	Network
	*janitor
	failed chan error
}

func begin(ctx context.Context, cfg Config) (_ *session, err error) {
	if runtime.GOOS != "linux" {
		return nil, errors.New("a help point needs Linux")
	}
	a, err := choose(ctx, cfg.Adapter)
	if err != nil {
		return nil, err
	} else if os.Geteuid() != 0 {
		return nil, fmt.Errorf("only root can take over %s; run the command with sudo", a.Name)
	}
	s := &session{Network: Network{Adapter: a.Name, Addr: own.Addr(), WiFi: a.radio != "", Leases: true}, failed: make(chan error, 3)}
	if s.janitor, err = hireJanitor(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			s.end()
		}
	}()
	// A second giver of addresses would break the network that a cable is already on.
	if given := a.address(); !s.WiFi && given.IsValid() {
		s.Addr, s.Leases = given, false
	} else if err := s.take(ctx, a, cfg); err != nil {
		return nil, err
	}
	if err := s.launch(ctx, "started, version", "dnsmasq", s.dnsmasqArgs(cfg)...); err != nil {
		return nil, err
	}
	go s.watch(a)
	return s, nil
}

func (s *session) take(ctx context.Context, a adapter, cfg Config) error {
	if a.managed(ctx) {
		s.later("nmcli", "device", "set", a.Name, "managed", "yes")
		if _, err := output(ctx, "nmcli", "device", "set", a.Name, "managed", "no"); err != nil {
			return err
		}
	}
	// Strangers must not reach the machine's other networks through it.
	if err := errors.Join(s.set(a.radioSwitch("soft"), "0"), s.set("/proc/sys/net/ipv4/conf/"+a.Name+"/forwarding", "0")); err != nil {
		return err
	}
	s.later("ip", "link", "set", a.Name, map[bool]string{true: "up", false: "down"}[a.Flags&net.FlagUp != 0])
	if s.WiFi {
		if err := s.runAccessPoint(ctx, cfg); err != nil {
			return err
		}
	}
	s.later("ip", "address", "del", own.String(), "dev", a.Name)
	_, err := output(ctx, "ip", "address", "replace", own.String(), "dev", a.Name)
	if err == nil {
		_, err = output(ctx, "ip", "link", "set", a.Name, "up")
	}
	return err
}

// set changes one of the kernel's settings, if it has that.
func (s *session) set(path, value string) error {
	old := contents(path)
	if old == "" || old == value {
		return nil
	}
	s.later("sh", "-c", `echo "$0" >"$1"`, old, path)
	return os.WriteFile(path, []byte(value), 0o600)
}

func (s *session) runAccessPoint(ctx context.Context, cfg Config) error {
	settings := fmt.Sprintf("interface=%s\nssid2=%x\nutf8_ssid=1\nhw_mode=g\nchannel=%d\nieee80211n=1\nwmm_enabled=1\n", s.Adapter, cfg.Name, cfg.Channel)
	if cfg.Country != "" {
		settings += "country_code=" + strings.ToUpper(cfg.Country) + "\n"
	}
	s.later("iw", "dev", s.Adapter, "set", "type", "managed") // which a hostapd that is killed does not
	s.later("ip", "link", "set", s.Adapter, "down")
	path := s.runFile("conf")
	s.later("rm", "-f", path)
	if err := os.WriteFile(path, []byte(settings), 0o600); err != nil {
		return err
	}
	return s.launch(ctx, "AP-ENABLED", "hostapd", path)
}

func (s *session) runFile(kind string) string { return "/run/floodlight-" + s.Adapter + "." + kind }

func (s *session) dnsmasqArgs(cfg Config) []string {
	args := []string{
		"--conf-file=/dev/null", "--keep-in-foreground", "--pid-file", "--log-facility=-",
		"--bind-interfaces", "--listen-address=" + s.Addr.String(),
		"--no-resolv", "--no-hosts", "--address=/#/" + s.Addr.String(), "--local=/#/",
	}
	if !s.Leases {
		return args
	}
	// The leases outlast a restart of the node, so no address needs the three seconds of a ping before it is given.
	args = append(args, "--interface="+s.Adapter, "--except-interface=lo", "--dhcp-range=198.18.0.10,198.18.15.250,255.255.240.0,1h",
		"--dhcp-lease-max=4000", "--dhcp-authoritative", "--no-ping", "--quiet-dhcp", "--dhcp-leasefile="+s.runFile("leases"))
	if cfg.State != "" {
		args = append(args, "--dhcp-option-force=114,"+cfg.State)
	}
	return args
}

// watch notices an adapter that is unplugged, or loses its address. The programs would run on without it.
func (s *session) watch(a adapter) {
	for tick := time.Tick(retryEvery); ; {
		select {
		case <-s.gone:
			return
		case <-tick:
		}
		now, err := net.InterfaceByName(a.Name)
		if err != nil || now.Index != a.Index || now.Flags&net.FlagUp == 0 || !a.has(s.Addr) {
			s.failed <- fmt.Errorf("%s has gone, been turned off, or lost the address %v", a.Name, s.Addr)
			return
		}
	}
}
