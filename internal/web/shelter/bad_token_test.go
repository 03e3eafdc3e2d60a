package shelter

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANewTokenThatCannotBeUsedIsReportedOnce(t *testing.T) {
	dir := t.TempDir()
	s, log := open(dir)
	must(0, os.WriteFile(filepath.Join(dir, "https", "desk.token"), []byte("short"), 0o600))
	for range 5 {
		s.readTokens()
	}
	if strings.Count(log.String(), "desk.token") != 1 {
		t.Errorf("the log is %q", log)
	}
}
