package shelter

import (
	"os"
	"path/filepath"
	"testing"

	"floodlight.example/floodlight/internal/web/api"
)

func TestATokenThatIsTypedSlowlyIntoItsFileIsKeptUnlessALaterOneWasWritten(t *testing.T) {
	const typed, later = "chosen-by-the-county", "written-in-the-meantime"
	for _, want := range []string{typed, later} {
		dir := t.TempDir()
		s, _ := open(dir)
		stolen, file := s.Tokens()[api.Desk], must(os.Create(filepath.Join(dir, "https", "desk.token")))
		s.readTokens()
		if s.readTokens(); s.Tokens()[api.Desk] == stolen {
			t.Error("the old token still works")
		}
		s.readTokens()
		if want == later {
			must(0, os.WriteFile(file.Name(), []byte(later), 0o600))
		}
		must(file.WriteString(typed))
		must(0, file.Close())
		s.readTokens()
		if restarted, _ := open(dir); s.Tokens()[api.Desk] != want || restarted.Tokens()[api.Desk] != want {
			t.Errorf("the token is %s, and %s after a restart, want %s", s.Tokens()[api.Desk], restarted.Tokens()[api.Desk], want)
		}
	}
}
