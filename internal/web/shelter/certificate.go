package shelter

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"
)

const (
	day = 24 * time.Hour
	// A node's own certificate starts in the past, for phones with slow clocks. Apple refuses one that lasts over 825 days.
	backdated, lifetime = 30 * day, 820 * day
	// renewal is how long before its end a certificate is replaced, or warned of.
	renewal = 30 * day
)

// ownCertificates has one for each of the machine's addresses, made when it is first needed, since a laptop may
// start before its network does. They are kept, because a browser asks again about each new one.
type ownCertificates struct {
	mu     sync.Mutex
	byHost map[string]*tls.Certificate
}

// Certificate is a tls.Config.GetCertificate.
func (s *Shelter) Certificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if county := s.county.Load(); county != nil {
		return county, nil
	}
	return s.ownCertificate(cmp.Or(s.Name, hello.Conn.LocalAddr().(*net.TCPAddr).IP.String())), nil
}

func (s *Shelter) ownCertificate(host string) *tls.Certificate {
	s.own.mu.Lock()
	defer s.own.mu.Unlock()
	// The clock may have been set since, and a sheet must show the one that the next start will serve.
	if kept := s.own.byHost[host]; kept == nil || ends(kept, time.Now()) {
		s.own.byHost[host] = s.loadOwn(host, time.Now())
	}
	return s.own.byHost[host]
}

// loadOwn never discards a certificate for its dates: the clock may be wrong for this run only, and programs pin it.
// One that has ended is followed by another file, and the first that has not ended is served.
func (s *Shelter) loadOwn(host string, now time.Time) *tls.Certificate {
	for name, edition := strings.ReplaceAll(host, ":", "-")+".pem", 2; ; edition++ {
		certificate := keep(s, name, func() string { return selfSigned(host, now) }, parseOwn)
		if now.Before(certificate.Leaf.NotBefore) {
			s.Logger.Warn("the certificate is not yet valid; set the clock, or delete the file if the clock is right", "file", name)
		}
		if !ends(certificate, now) {
			return certificate
		}
		s.Logger.Warn("a certificate has ended or soon will, and is replaced", "file", name)
		name = fmt.Sprintf("%s.%d.pem", strings.ReplaceAll(host, ":", "-"), edition)
	}
}

func ends(certificate *tls.Certificate, now time.Time) bool {
	return !now.Add(renewal).Before(certificate.Leaf.NotAfter)
}

func parseOwn(text string) (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair([]byte(text), []byte(text))
	return &certificate, err
}

// selfSigned returns a certificate and its key, as PEM. It is no authority, so trusting it trusts only this host.
func selfSigned(host string, now time.Time) string {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Floodlight at " + host}, NotBefore: now.Add(-backdated), NotAfter: now.Add(lifetime - backdated),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, BasicConstraintsValid: true,
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})) +
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}))
}

// must is for what fails only with a host that CheckName refuses.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
