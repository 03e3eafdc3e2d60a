package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestTAKTakesACommonNameOnlyFromItsOwnAuthority(t *testing.T) {
	issue := func(by *tls.Certificate, name string, others ...string) *tls.Certificate {
		public, key, _ := ed25519.GenerateKey(nil)
		form := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, DNSNames: others, NotAfter: time.Now().Add(time.Hour), IsCA: by == nil, BasicConstraintsValid: true,
		}
		if by == nil {
			by = &tls.Certificate{Leaf: form, PrivateKey: key}
		}
		der, err := x509.CreateCertificate(rand.Reader, form, by.Leaf, public, by.PrivateKey)
		if err != nil {
			t.Fatal(err)
		}
		leaf, _ := x509.ParseCertificate(der)
		return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}
	}
	authority, ca := issue(nil, "authority"), filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.Leaf.Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		shown *tls.Certificate
		flags takFlags
		taken bool
	}{
		"its common name":       {issue(authority, "Server"), takFlags{ca: ca, serverName: "server"}, true},
		"its address":           {issue(authority, "127.0.0.1"), takFlags{ca: ca}, true},
		"its alternative name":  {issue(authority, "x", "server"), takFlags{ca: ca, serverName: "server"}, true},
		"another common name":   {issue(authority, "boat"), takFlags{ca: ca, serverName: "server"}, false},
		"not the host's name":   {issue(authority, "server"), takFlags{ca: ca}, false},
		"another alternative":   {issue(authority, "server", "boat"), takFlags{ca: ca, serverName: "server"}, false},
		"another authority":     {issue(issue(nil, "authority"), "server"), takFlags{ca: ca, serverName: "server"}, false},
		"no authority is given": {issue(authority, "server"), takFlags{serverName: "server"}, false},
	} {
		server := httptest.NewUnstartedServer(nil)
		server.TLS = &tls.Config{Certificates: []tls.Certificate{*c.shown}}
		server.StartTLS()
		dial, err := c.flags.dialer("tls://" + server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		conn, err := dial(t.Context())
		if err == nil {
			conn.Close()
		}
		if server.Close(); (err == nil) != c.taken {
			t.Errorf("%s: got %v, want taken: %v", name, err, c.taken)
		}
	}
}
