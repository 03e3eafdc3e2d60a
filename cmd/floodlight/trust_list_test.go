package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"floodlight.example/floodlight/internal/dispatch/trust"
)

func TestTrustListPrintsTheKeysThatStillCount(t *testing.T) {
	u := newUser(t)
	sound, path := strings.Repeat("ab", 32)+" County EOC\n", trust.Path(filepath.Join(u.home, "desk"))
	check(t, os.MkdirAll(filepath.Dir(path), 0o700))
	check(t, os.WriteFile(path, []byte("zz Coast Guard\n"+sound), 0o600))
	if listed, said := u.exits(exitFailed, "trust", "list", "--data", "desk"); listed != sound || !strings.Contains(said, "line 1") {
		t.Errorf("it printed %q and %q", listed, said)
	}
}
