package shelter

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/web/api"
)

func TestAnOpenRequestEndsWithItsTokenAndNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s, _ := open(dir)
		ended := make(chan api.Role, 3)
		handler := s.WithRoles(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			<-r.Context().Done()
			ended <- api.RoleOf(r)
		}))
		for _, role := range []api.Role{api.Desk, api.Crew, api.Resident} {
			go handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?token="+s.Tokens()[role], nil))
		}
		for _, role := range []api.Role{api.Desk, api.Crew} {
			synctest.Wait()
			must(0, os.WriteFile(filepath.Join(dir, "https", tokenFile(role)), []byte(rand.Text()), 0o600))
			s.readTokens()
			if synctest.Wait(); len(ended) != 1 || <-ended != role {
				t.Fatalf("the new token of the %v did not end its request alone", role)
			}
		}
	})
}

func TestASendThatIsHeldOpenDoesNotOutlastItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		s, _ := open(dir)
		node := must(floodlight.Open(floodlight.Config{Dir: t.TempDir()}))
		defer node.Close()
		body, rest := io.Pipe()
		request, got := httptest.NewRequest(http.MethodPost, "/v1/messages", body), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+s.Tokens()[api.Desk])
		go func() {
			_, _ = io.WriteString(rest, `{"kind": "sos", `)
			must(0, os.WriteFile(filepath.Join(dir, "https", "desk.token"), []byte(rand.Text()), 0o600))
			s.readTokens()
			synctest.Wait()
			_, _ = io.WriteString(rest, `"text": "Go home"}`)
			rest.Close()
		}()
		if s.WithRoles(api.New(node, api.Config{})).ServeHTTP(got, request); got.Code != http.StatusServiceUnavailable || node.Status().Messages != 0 {
			t.Errorf("it got %d %s", got.Code, got.Body)
		}
	})
}

func TestTheCertificateEndsWithItsChain(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	soon := time.Now().Add(5 * day).Truncate(time.Second)
	link := func(name, issuer string, end time.Time) string {
		own, parent := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: end}, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}
		return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, own, parent, public, key))}))
	}
	s, log := open(t.TempDir(), write(t, selfSigned(school, time.Now())+link("middle", "root", soon)+link("root", "root", time.Now())))
	if !s.CountyEnd().Equal(soon) || !strings.Contains(log.String(), "soon will") {
		t.Errorf("it ends at %v, and the log is %q", s.CountyEnd(), log)
	}
}
