//go:build full

package helppoint

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// probes are what systems ask for once they have joined. Each takes a redirect to mean a portal, and opens it.
var probes = []string{
	"http://captive.apple.com/hotspot-detect.html",
	"http://connectivitycheck.gstatic.com/generate_204",
	"http://www.google.com/gen_204",
	"http://www.msftconnecttest.com/connecttest.txt",
	"http://www.msftconnecttest.com/redirect",
	"http://www.msftncsi.com/ncsi.txt",
	"http://detectportal.firefox.com/canonical.html",
	"http://nmcheck.gnome.org/check_network_status.txt",
}

var (
	hiddenField = regexp.MustCompile(`type="hidden" name="(\w+)" value="([^"]*)"`)
	formAction  = regexp.MustCompile(`<form method="post" action="([^"]+)"`)
	callCode    = regexp.MustCompile(`class="code">([^<]+)`)
)

// findPortal sends each probe, and returns where they all lead.
func (p *phone) findPortal(t *testing.T) (form *url.URL) {
	t.Helper()
	prober := p.browser()
	prober.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	for _, probe := range probes {
		answer, err := prober.Get(probe)
		body := read(answer, err)
		to := must(answer.Location())
		if answer.StatusCode != http.StatusFound || body == "" || strings.Contains(body, "Success") || form != nil && *to != *form {
			t.Fatalf("%s got %s to %v, with %q", probe, answer.Status, to, body)
		}
		form = to
	}
	return form
}

// call returns the page that follows.
func (p *phone) call(form *url.URL, text string) string {
	page, fields := read(p.browser().Get(form.String())), url.Values{"text": {text}, "life": {"on"}}
	for _, found := range hiddenField.FindAllStringSubmatch(page, -1) {
		fields.Set(found[1], found[2])
	}
	return read(p.browser().PostForm(must(form.Parse(formAction.FindStringSubmatch(page)[1])).String(), fields))
}

func networkNow() string {
	return sh(`ip -brief -4 address; ip -brief link | tr -s ' ' | cut -d' ' -f1,4; iw dev | grep type; cat /proc/sys/net/ipv4/conf/*/forwarding /sys/class/rfkill/*/soft
		pidof hostapd dnsmasq || true; cat /tmp/managed || true`)
}

func TestPhoneWithNothingSetUpCallsOverRealWiFiAndReadsTheAnswer(t *testing.T) {
	if !enter(t) {
		return
	}
	p := newPhone(t, "wlan1")
	sh("iw phy phy1 set netns %d", p.pid)
	// The adapter is as on a laptop that is turned off for a flight, routes, and has NetworkManager.
	sh(`echo 1 >/sys/class/net/wlan0/phy80211/$(ls /sys/class/net/wlan0/phy80211 | grep rfkill)/soft; echo 1 >/proc/sys/net/ipv4/ip_forward
		printf '#!/bin/sh\nif [ $2 = set ]; then echo $5 >/tmp/managed; else cat /tmp/managed; fi\n' >/bin/nmcli; chmod +x /bin/nmcli; echo yes >/tmp/managed`)
	before := networkNow()
	checkNetwork := func() {
		t.Helper()
		if now := networkNow(); now != before {
			t.Errorf("the network was\n%s\nand is now\n%s", before, now)
		}
	}

	const name = "Ayuda; Peñasco"
	startNode(t, "its radio is on", "--data", "/tmp/desk", "--listen", "127.0.0.1:5001", "--no-discovery")
	args := []string{"--data", "/tmp/point", "--api", "127.0.0.1:7912", "--peer", "127.0.0.1:5001", "--help-point", "--wifi-name", name}
	point := startNode(t, "the help point is the open Wi-Fi", args...)
	if now := sh("cat /tmp/managed /proc/sys/net/ipv4/conf/wlan0/forwarding"); now != "no\n0" {
		t.Errorf("the adapter's manager and its routing are %q", now)
	}
	if sheet := sh("wget -qO- http://127.0.0.1:7912/sheet"); !strings.Contains(sheet, "QR code that joins") || !strings.Contains(sheet, "Wi-Fi: "+name) {
		t.Errorf("the sheet does not lead to the Wi-Fi: %s", sheet)
	}

	p.join(t, name)
	form := p.findPortal(t)
	if netip.MustParseAddr(form.Host).IsPrivate() || p.lease["opt114"] != "" {
		t.Errorf("Android would open no portal at %v, or an API with no certificate is offered: %v", form, p.lease)
	}
	code := callCode.FindStringSubmatch(p.call(form, "Two on the roof"))[1]
	eventually(t, "the desk to have the call", 30*time.Second, func() bool { return strings.Contains(sh("floodlight export --format csv"), "Two on the roof") })
	sh(`wget -qO- --header 'Content-Type: application/json' --post-data '{"act": "note", "text": "A boat is near"}' http://127.0.0.1:7911/v1/calls/%s/acts`, code)

	// She comes back with nothing kept, after the help point's program has failed, and then its node.
	for _, mishap := range []func(){
		func() {},
		func() {
			sh("kill -9 $(pidof hostapd)")
			eventually(t, "the Wi-Fi again", time.Minute, func() bool { return point.hasSaid("the help point is running") })
		},
		func() {
			point.stop(syscall.SIGKILL)
			eventually(t, "the janitor to end", time.Minute, func() bool { return !strings.Contains(sh("cat /proc/[0-9]*/cmdline || true"), "undo=") })
			checkNetwork()
			point = startNode(t, "the help point is the open Wi-Fi", args...)
		},
	} {
		p.sh("iw dev wlan1 disconnect")
		mishap()
		p.join(t, name)
		eventually(t, "her answer", 30*time.Second, func() bool { return strings.Contains(read(p.browser().Get(probes[0])), "A boat is near") })
	}

	p.sh("ip link set wlan1 down")
	p.sh("ip link set wlan1 address 02:00:00:00:77:77")
	p.sh("ip address flush dev wlan1")
	sh("ip neigh flush all")
	if p.join(t, name); strings.Contains(read(p.browser().Get(probes[0])), "roof") {
		t.Error("another phone is shown her call")
	}
	point.stop(syscall.SIGTERM)
	checkNetwork()
}

func TestHelpPointBehindAnAccessPointAndWithoutAnAdapter(t *testing.T) {
	if !enter(t) {
		return
	}
	p := newPhone(t, "phone")
	sh("ip link add eth0 type veth peer name phone netns %d", p.pid)
	p.sh("ip link set phone up")
	roots := countyCertificate("help.example.org", "/tmp/county.pem")

	point := startNode(t, "gives out addresses on eth0", "--data", "/tmp/point", "--help-point=eth0", "--https-cert", "/tmp/county.pem")
	p.takeLease()
	form := p.findPortal(t)
	if page := p.call(form, "Trapped upstairs"); !strings.Contains(page, "Saved at this help point") {
		t.Errorf("the call was not saved: %s", page)
	}
	if strings.Contains(read(p.browser().Get(form.String())), "Trapped") {
		t.Error("the next phone behind a router would be shown her call")
	}
	trusting := p.browser()
	trusting.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: roots}
	answer, err := trusting.Get(string(must(hex.DecodeString(p.lease["opt114"]))))
	const state = `{"captive":true,"user-portal-url":"https://help.example.org/help"}` + "\n"
	if got := read(answer, err); got != state || answer.Header.Get("Content-Type") != "application/captive+json" {
		t.Errorf("the portal's state is %q, with %v", got, answer.Header)
	}
	if page := read(trusting.Get("https://help.example.org/help")); !strings.Contains(page, "Send SOS") || strings.Contains(page, "overhear") {
		t.Errorf("over HTTPS the form is %s", page)
	}
	point.stop(syscall.SIGTERM)

	// A router has given both their addresses.
	sh("ip address add 192.0.2.1/24 dev eth0; ip link set eth0 up")
	point = startNode(t, "have its router name 192.0.2.1", "--data", "/tmp/point", "--help-point=eth0")
	if got := p.sh("udhcpc -i phone -n -q -t 2 -s /bin/true 2>&1 || true"); !strings.Contains(got, "no lease") {
		t.Errorf("it competes with the router: %s", got)
	}
	p.sh("ip address add 192.0.2.9/24 dev phone")
	if p.lease["dns"] = "192.0.2.1"; p.findPortal(t).Host != "192.0.2.1" {
		t.Error("the probes do not lead to its address")
	}
	point.stop(syscall.SIGTERM)

	refused := func(cause string, args ...string) {
		t.Helper()
		out, err := exec.Command("floodlight", append([]string{"node", "--data", t.TempDir()}, args...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), cause) {
			t.Errorf("%q gave %v: %s", args, err, out)
		}
	}
	refused(`no adapter named "wlan9"`, "--help-point=wlan9")
	refused("1 to 32 bytes", "--help-point", "--wifi-name", strings.Repeat("ñ", 17))
	sh("mv /bin/hostapd /tmp")
	refused("apt install hostapd", "--help-point")
	sh(`rm /bin/iw; printf '#!/bin/sh\necho " * managed"\n' >/bin/iw; chmod +x /bin/iw`)
	refused("cannot be an access point", "--help-point")
	sh("rmmod mac80211_hwsim")
	refused("has no Wi-Fi adapter", "--help-point")
	// A node that has run before must carry SOS all the same.
	startNode(t, "cannot start, and will be tried again", "--data", "/tmp/point", "--help-point")
	sh("floodlight send --sos 'Still running'")
}

// countyCertificate writes one with its key, and returns what a phone would trust.
func countyCertificate(host, path string) *x509.CertPool {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{DNSNames: []string{host}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0)}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))})
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	must(0, os.WriteFile(path, append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})...), 0o600))
	return roots
}
