package shelter

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"
)

// countyCheck is how often the county's files are read again, and countyReminder how often a warning is repeated.
const countyCheck, countyReminder = 5 * time.Second, day

// loadCounty reads a chain and its key from PEM files, which may be one file.
func loadCounty(certFile, keyFile string) (*tls.Certificate, error) {
	var texts [2][]byte
	for i, path := range []string{certFile, keyFile} {
		text, err := readText(path)
		if _, unread := errors.AsType[*fs.PathError](err); unread {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%s must be a PEM file, not DER or PFX: %w", path, err)
		}
		if texts[i] = []byte(text); strings.Contains(text, "ENCRYPTED") {
			return nil, fmt.Errorf("the key in %s needs a password; remove that with 'openssl pkey'", path)
		}
	}
	certificate, err := tls.X509KeyPair(texts[0], texts[1])
	if err != nil {
		return nil, fmt.Errorf("the certificate in %s, with the key in %s: %w", certFile, keyFile, err)
	}
	return &certificate, nil
}

// Watch takes up the tokens and the county's certificate whenever their files change, until ctx ends.
func (s *Shelter) Watch(ctx context.Context) {
	for tokens, county := time.Tick(tokenCheck), time.Tick(countyCheck); ; {
		select {
		case <-ctx.Done():
			return
		case <-tokens:
			s.readTokens()
		case <-county:
			if s.CertFile != "" {
				s.readCounty()
			}
		}
	}
}

// readCounty keeps the certificate that it has if the files hold none, as when only one of them has been renewed so far.
func (s *Shelter) readCounty() {
	fresh, err := loadCounty(s.CertFile, cmp.Or(s.KeyFile, s.CertFile))
	found := fmt.Sprint(err)
	if s.spoilt.Store(err != nil); err == nil {
		found = string(bytes.Join(fresh.Certificate, nil))
		s.county.Store(fresh)
	}
	if found == s.found && time.Since(s.told) < countyReminder {
		return
	}
	switch s.found, s.told = found, time.Now(); {
	case err == nil:
		s.warnOf(fresh)
	case s.county.Load() == nil:
		s.Logger.Error("the county's certificate cannot be used, so browsers will warn of the node's own", "cause", err)
	default:
		s.Logger.Error("the county's certificate cannot be read again, so the one before stays", "cause", err)
	}
}

// warnOf only warns, because a certificate that a browser distrusts still carries an SOS.
func (s *Shelter) warnOf(c *tls.Certificate) {
	if end := chainEnd(c); time.Until(end) < renewal {
		s.Logger.Warn("the certificate has ended or soon will, and browsers then warn of it", "end", end)
	}
	if start := c.Leaf.NotBefore; time.Now().Before(start) {
		s.Logger.Warn("the certificate is not yet valid, so browsers will warn of it", "start", start)
	}
	if len(c.Certificate) == 1 && !bytes.Equal(c.Leaf.RawIssuer, c.Leaf.RawSubject) {
		s.Logger.Warn("the certificate has no chain, which browsers cannot fetch without the internet; give a file such as fullchain.pem",
			"issuer", c.Leaf.Issuer.String())
	}
	for _, door := range s.Doors() {
		if err := c.Leaf.VerifyHostname(door.host); err != nil {
			s.Logger.Warn("browsers will warn that the certificate is for another name", "cause", err)
		}
	}
}

// CountyEnd is when the county's certificate ends. It is zero if browsers will warn of that now, or after a restart.
func (s *Shelter) CountyEnd() time.Time {
	c := s.county.Load()
	misnamed := func(door Door) bool { return c.Leaf.VerifyHostname(door.host) != nil }
	if c == nil || s.spoilt.Load() || time.Now().Before(c.Leaf.NotBefore) || slices.ContainsFunc(s.Doors(), misnamed) {
		return time.Time{}
	}
	return chainEnd(c)
}

// chainEnd is the first end of the certificate and of those that are served with it. Browsers use their own copy of a root.
func chainEnd(c *tls.Certificate) time.Time {
	end := c.Leaf.NotAfter
	for _, raw := range c.Certificate[1:] {
		if link, err := x509.ParseCertificate(raw); err == nil && !bytes.Equal(link.RawIssuer, link.RawSubject) && link.NotAfter.Before(end) {
			end = link.NotAfter
		}
	}
	return end
}

// countyName is the first host that its certificate is good for, or empty if that has only wildcards or addresses.
func (s *Shelter) countyName() string {
	if c := s.county.Load(); c != nil {
		if i := slices.IndexFunc(c.Leaf.DNSNames, func(name string) bool { return !strings.HasPrefix(name, "*") }); i >= 0 {
			return c.Leaf.DNSNames[i]
		}
	}
	return ""
}
