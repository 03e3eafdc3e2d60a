package shelter

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/web/api"
)

func TestATokenThatIsOverwrittenWithAMalformedOneStopsWorking(t *testing.T) {
	for _, text := range []string{"short", "", "long enough, but with spaces", "\xff\xfe\x00", strings.Repeat("x", 2*maxFileBytes)} {
		dir := t.TempDir()
		s, _ := open(dir)
		stolen, crews := s.Tokens()[api.Desk], s.Tokens()[api.Crew]
		must(0, os.WriteFile(filepath.Join(dir, "https", "desk.token"), []byte(text), 0o600))
		if s.readTokens(); s.Tokens()[api.Desk] != stolen {
			t.Errorf("one look at %.20q, which an editor may be saving, has replaced it", text)
		}
		s.readTokens()
		restarted, _ := open(dir)
		if now := s.Tokens(); now[api.Desk] == stolen || now[api.Desk] != restarted.Tokens()[api.Desk] || now[api.Crew] != crews {
			t.Errorf("after %.20q they are %v, and %v after a restart", text, now, restarted.Tokens())
		}
	}
}

func TestTokensGoWithTheirFolderButNotWithTheNodes(t *testing.T) {
	for gone, replaced := range map[string]bool{"https": true, ".": false} {
		dir := filepath.Join(t.TempDir(), "data")
		s, _ := open(dir)
		stolen := s.Tokens()[api.Desk]
		must(0, os.WriteFile(filepath.Join(dir, "lock"), nil, 0o600))
		must(0, os.RemoveAll(filepath.Join(dir, gone)))
		for range 3 {
			s.readTokens()
		}
		if (s.Tokens()[api.Desk] != stolen) != replaced {
			t.Errorf("without %s, the token %s is %s", gone, stolen, s.Tokens()[api.Desk])
		}
	}
}
