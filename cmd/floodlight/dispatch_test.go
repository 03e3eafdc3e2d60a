package main

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

func (u *user) prints(pattern string, args ...string) string {
	u.t.Helper()
	out := u.run(args...)
	found := regexp.MustCompile("(?s)" + pattern).FindStringSubmatch(out)
	if found == nil {
		u.t.Fatalf("%q printed %q, want %s", args, out, pattern)
	}
	return found[len(found)-1]
}

func TestAShiftAtTheCommandLine(t *testing.T) {
	u := newCounty(t)
	u.fails(exitUsage, "kinds", "station", "set", "--kind", "castle", "EOC")
	if _, said := u.exits(0, "station", "set", "--kind", "desk", "--at", "18S UH 7577 4161", "County", "EOC"); !strings.Contains(said, `"County EOC"`) {
		t.Errorf("naming the station says %q", said)
	}
	u.prints("desk +County EOC: heard", "station", "list")
	u.run("send", "--sos", "--at", "18S UH 7577 4161", "Two on the roof")
	code := u.prints(`- (\w{3}-\w{3})\n`, "report")
	duplicate := u.prints(`\w{32}`, "send", "--sos", "My mother")
	u.run("send", "--file", u.write("crew", string(call.Body{Act: call.SignOn, Call: call.NoCall, Name: "Boat 7", Device: "boat"}.Encode())))
	u.fails(exitFailed, "0 crews", "dispatch", "assign", code, "Boat 8")
	u.run("dispatch", "assign", code, "boat 7", "North road")
	u.run("dispatch", "join", duplicate, code)
	u.fails(exitFailed, "is the main call", "dispatch", "split", code)
	u.fails(exitFailed, "Assigned to Boat 7", "dispatch", "unassign", code, call.Crew(7).String())
	u.run("dispatch", "triage", code, "life")
	u.prints("assigned +Boat 7.*"+code+" waiting", "dispatch", "crews")
	u.prints("Open calls: 1.*LIFE.*18S UH 7577 4161.*Two on the roof.*My mother.*Assigned to Boat 7", "report")
	u.run("close", code)
	u.prints("Open calls: 0.*closed by County EOC", "report", "--format", "html")
	u.fails(exitFailed, "no check-in", "safe", "find", "ann")
	u.run("safe", "add", "Ann Lee", "At the school")
	u.prints("Ann Lee.*via County EOC.*At the school", "safe", "find", "lee")
	if _, said := u.exits(0, "safe", "find", "lee"); !strings.Contains(said, "only as new as its time") {
		t.Errorf("beside a check-in, it says %q", said)
	}
	u.run("station", "off")
	u.prints("^$", "station", "list")
}

func TestCallsReachATAKServer(t *testing.T) {
	u := newUser(t)
	u.startNode()
	u.run("send", "--sos", "Two on the roof")
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	form := &x509.Certificate{DNSNames: []string{"takserver"}, NotAfter: time.Now().Add(24 * time.Hour)}
	signed, err := x509.CreateCertificate(rand.Reader, form, form, public, private)
	check(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	check(t, err)
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{signed}, PrivateKey: private}}, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: x509.NewCertPool()}
	config.ClientCAs.AppendCertsFromPEM(both)
	file := u.write("tak.pem", string(both))

	for scheme, flags := range map[string][]string{"tcp": nil, "tls": {"--ca", file, "--cert", file, "--server-name", "takserver"}} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		defer listener.Close()
		if scheme == "tls" {
			listener = tls.NewListener(listener, config)
		}
		sender := u.start(append([]string{"tak", scheme + "://" + listener.Addr().String()}, flags...)...)
		came := sender.awaited()
		unheard := time.AfterFunc(patience, func() { listener.Close() })
		conn, err := listener.Accept()
		unheard.Stop()
		check(t, err)
		defer conn.Close()
		for in := bufio.NewScanner(conn); !strings.Contains(in.Text(), "Two on the roof"); {
			if !in.Scan() {
				t.Fatalf("over %s the call never comes: %v", scheme, in.Err())
			}
		}
		came()
		sender.kill()
	}
}
