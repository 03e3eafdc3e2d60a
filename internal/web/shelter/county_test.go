package shelter

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/web/api"
)

const school = "school.example.org"

type local struct{ net.Conn }

func (local) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(host)} }

func served(s *Shelter) *x509.Certificate {
	return must(s.Certificate(&tls.ClientHelloInfo{Conn: local{}})).Leaf
}

func TestTheCountysFilesAreFollowedAndNeverStopTheShelter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "chain.pem")
		s, log := open(t.TempDir(), path)
		go s.Watch(t.Context())
		if served(s).VerifyHostname(host) != nil || !s.CountyEnd().IsZero() || !strings.Contains(log.String(), "chain.pem") {
			t.Errorf("with no file it serves %v, and the log is %s", served(s).Subject, log)
		}
		first, renewed := selfSigned(school, time.Now()), selfSigned(school, time.Now().Add(day))
		for i, step := range []struct{ file, want string }{{first, first}, {renewed[:300], first}, {renewed, renewed}} {
			must(0, os.WriteFile(path, []byte(step.file), 0o600))
			time.Sleep(time.Minute)
			synctest.Wait()
			want, end := must(parseOwn(step.want)).Leaf, time.Time{}
			if step.file == step.want {
				end = want.NotAfter
			}
			if !served(s).Equal(want) || !s.CountyEnd().Equal(end) {
				t.Errorf("after step %d it serves one that ends at %v", i, served(s).NotAfter)
			}
		}
		if strings.Count(log.String(), "ERROR") != 2 {
			t.Errorf("the log is %s", log)
		}
	})
}

func TestACertificateWithoutItsChainIsWarnedOf(t *testing.T) {
	issuer, own := must(parseOwn(selfSigned("authority", time.Now()))), selfSigned(school, time.Now())
	leaf := must(parseOwn(own)).Leaf
	_, key := pem.Decode([]byte(own))
	encode := func(raw []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: raw}))
	}
	half := encode(must(x509.CreateCertificate(rand.Reader, leaf, issuer.Leaf, leaf.PublicKey, issuer.PrivateKey)))
	for chain, warns := range map[string]bool{half: true, half + encode(issuer.Leaf.Raw): false} {
		if s, log := open(t.TempDir(), write(t, chain+string(key))); strings.Contains(log.String(), "no chain") != warns || s.CountyEnd().IsZero() {
			t.Errorf("the log is %q, want a warning: %v", log, warns)
		}
	}
}

// A browser has no way past its warning for a name that is on its HSTS list, as those under .gov are.
func TestASheetWithANameAlsoHasTheAddressAndTheWayPastAWarning(t *testing.T) {
	s, _ := open(t.TempDir(), write(t, selfSigned(school, time.Now())))
	for path, query := range map[string]string{"/sheet": "", "/sheet/crew": "?token=" + s.Tokens()[api.Crew]} {
		got := httptest.NewRecorder()
		s.Sheets()["GET "+path].ServeHTTP(got, httptest.NewRequest(http.MethodGet, path, nil))
		for _, want := range []string{">https://" + school + "/" + query + "<", ">https://" + host + "/" + query + "<", "may warn"} {
			if !strings.Contains(got.Body.String(), want) {
				t.Errorf("%s lacks %s", path, want)
			}
		}
	}
}
