package shelter

import (
	"os"
	"path/filepath"
	"testing"

	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/web/api"
)

func TestATokenThatCouldNotBeSavedIsSavedLater(t *testing.T) {
	dir := t.TempDir()
	busy, err := vfs.Lock(filepath.Join(dir, "https")) // which fails each write, as a full disk does
	if err != nil {
		t.Fatal(err)
	}
	s, _ := open(dir)
	if _, err := os.Stat(filepath.Join(dir, "https", "desk.token")); err == nil || busy.Close() != nil {
		t.Fatal("the token was saved at once, or the folder is still locked")
	}
	s.readTokens()
	if next, _ := open(dir); next.Tokens()[api.Desk] != s.Tokens()[api.Desk] {
		t.Error("a restart changes the token")
	}
}
