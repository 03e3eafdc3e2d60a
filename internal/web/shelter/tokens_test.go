package shelter

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/web/api"
)

func TestAReplacedTokenStopsWorkingWithoutARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const chosen = "chosen-by-the-county"
		dir := t.TempDir()
		s, _ := open(dir)
		go s.Watch(t.Context())
		handler := s.WithRoles(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, api.RoleOf(r)) }))
		expect := func(token string, want api.Role) {
			t.Helper()
			time.Sleep(3 * time.Second)
			synctest.Wait()
			got := httptest.NewRecorder()
			if handler.ServeHTTP(got, httptest.NewRequest(http.MethodGet, "/?token="+token, nil)); got.Body.String() != want.String() {
				t.Errorf("the role is %s, want %v", got.Body, want)
			}
		}
		folder, stolen := filepath.Join(dir, "https"), s.Tokens()[api.Desk]
		must(0, os.Rename(folder, folder+".away"))
		expect(stolen, api.Desk)
		must(0, os.Rename(folder+".away", folder))
		must(0, os.WriteFile(filepath.Join(folder, "desk.token"), []byte(chosen+"\r\n"), 0o600))
		expect(stolen, api.Resident)
		expect(chosen, api.Desk)
		must(0, os.Remove(filepath.Join(folder, "desk.token")))
		expect(chosen, api.Resident)
		restarted, _ := open(dir)
		expect(restarted.Tokens()[api.Desk], api.Desk)
	})
}

func TestACertificateOfWhichBrowsersWarnHasNoTimeLeft(t *testing.T) {
	for _, text := range []string{selfSigned("mail.example.org", time.Now()), selfSigned(school, time.Now().Add(2*backdated))} {
		s, _ := open(t.TempDir(), write(t, text))
		if s.Name = school; !s.CountyEnd().IsZero() {
			t.Errorf("that for %v from %v counts", served(s).DNSNames, served(s).NotBefore)
		}
	}
}
