//go:build full

package helppoint

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"floodlight.example/floodlight/internal/support/guest"

	// The guest runs the whole program, so a cached result must not outlive a change to these.
	_ "floodlight.example/floodlight/internal/web/portal"
	_ "floodlight.example/floodlight/internal/web/shelter"
)

// machine has two simulated Wi-Fi adapters, wlan0 and wlan1.
var machine = &guest.Machine{
	Modules:  []string{"veth", "mac80211_hwsim"},
	Tools:    []string{"/usr/sbin/hostapd", "/usr/sbin/dnsmasq", "/sbin/iw", "/sbin/ip"},
	Packages: "hostapd, dnsmasq-base, iw and iproute2",
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// sh calls each tool by its path, or busybox's shell would run its own.
func sh(script string, args ...any) string {
	return strings.TrimSpace(guest.Output(exec.Command("sh", "-ec", "ip() { /bin/ip \"$@\"; }; "+fmt.Sprintf(script, args...))))
}

func enter(t *testing.T) bool {
	if !machine.Enter(t) {
		return false
	}
	sh(`mkdir -p /etc; echo nobody:x:65534:65534::/:/bin/false >/etc/passwd; echo dip:x:30: >/etc/group`)
	t.Setenv("HOME", "/tmp")
	return true
}

// eventually polls, in the guest's time.
func eventually(t *testing.T, what string, within time.Duration, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(within); !done(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", within, what)
		}
	}
}

type node struct {
	*exec.Cmd
	mu   sync.Mutex
	said bytes.Buffer
}

func (n *node) Write(p []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	os.Stderr.Write(p)
	return n.said.Write(p)
}

func (n *node) hasSaid(text string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return strings.Contains(n.said.String(), text)
}

func startNode(t *testing.T, ready string, args ...string) *node {
	t.Helper()
	n := &node{Cmd: exec.Command("floodlight", append([]string{"node"}, args...)...)}
	n.Stdout, n.Stderr = n, n
	must(0, n.Start())
	t.Cleanup(func() { n.stop(syscall.SIGTERM) })
	eventually(t, ready, time.Minute, func() bool { return n.hasSaid(ready) })
	return n
}

func (n *node) stop(signal os.Signal) { _, _ = n.Process.Signal(signal), n.Wait() }

// phone is a network namespace with one adapter, and no settings.
type phone struct {
	pid     int
	adapter string
	lease   map[string]string
}

func newPhone(t *testing.T, adapter string) *phone {
	holder := exec.Command("sleep", "100000")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	must(0, holder.Start())
	t.Cleanup(func() { _, _ = holder.Process.Kill(), holder.Wait() })
	return &phone{pid: holder.Process.Pid, adapter: adapter}
}

func (p *phone) sh(command string, args ...any) string {
	return sh("nsenter -t %d -n /bin/%s", p.pid, fmt.Sprintf(command, args...))
}

func (p *phone) join(t *testing.T, name string) {
	t.Helper()
	p.sh("ip link set %s up", p.adapter)
	eventually(t, "the Wi-Fi "+name, time.Minute, func() bool {
		p.sh("iw dev %s connect '%s' || true", p.adapter, name) // with -w it waits for ever if it misses the event
		return strings.HasPrefix(p.sh("iw dev %s link", p.adapter), "Connected")
	})
	p.takeLease()
}

func (p *phone) takeLease() {
	sh(`printf '#!/bin/sh\n[ $1 != bound ] || env >/tmp/lease\n' >/tmp/bound; chmod +x /tmp/bound`)
	p.sh("udhcpc -i %s -n -q -t 10 -O 114 -s /tmp/bound", p.adapter)
	p.lease = map[string]string{}
	for line := range strings.Lines(contents("/tmp/lease")) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		p.lease[name] = value
	}
	p.sh("ip address replace %s/%s dev %s", p.lease["ip"], p.lease["mask"], p.adapter)
	p.sh("ip route replace default via %s", p.lease["router"])
}

// dial takes an address in figures. Its thread ends with it, since that has left the machine's namespace.
func (p *phone) dial(ctx context.Context, network, address string) (conn net.Conn, err error) {
	var done sync.WaitGroup
	done.Go(func() {
		runtime.LockOSThread()
		space := must(os.Open(fmt.Sprintf("/proc/%d/ns/net", p.pid)))
		defer space.Close()
		must(0, unix.Setns(int(space.Fd()), unix.CLONE_NEWNET))
		conn, err = new(net.Dialer).DialContext(ctx, network, address)
	})
	done.Wait()
	return conn, err
}

// browser keeps nothing between requests, and asks only the name server of the phone's lease.
func (p *phone) browser() *http.Client {
	names := &net.Resolver{PreferGo: true, StrictErrors: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return p.dial(ctx, network, p.lease["dns"]+":53")
	}}
	return &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		host, port, _ := net.SplitHostPort(address)
		found, err := names.LookupHost(ctx, host)
		if err != nil {
			return nil, err
		}
		return p.dial(ctx, network, net.JoinHostPort(found[0], port))
	}}}
}

func read(answer *http.Response, err error) string {
	defer must(answer, err).Body.Close()
	return string(must(io.ReadAll(answer.Body)))
}
